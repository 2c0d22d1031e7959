package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/retries"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/monitoring/operations"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// startGateway serves s3_address before the node has started, so that probes get an answer. The
// returned function gives the started node to the gateway and to p.service.
func (p *process) startGateway(tlsConfigs TLSConfigs, endpoint *rpc.Endpoint) (attach func(*Node), err error) {
	hasWrongClock := func() bool { return p.node.Load().Clock.GetMajorityError().Abs() > sigv4.MaxClockSkew }
	p.gateway = s3.NewServer(s3.Config{
		Logger: p.logger, TLS: tlsConfigs.S3, Domains: p.config.S3Domains, ExtraHandler: p.service, GetTime: p.getTime, Audit: p.audit,
		HasCurrentCredentials: func() bool { return p.node.Load().Agent.HasCurrentCredentials() },
		IsCongested:           func() bool { return endpoint.HasReadBacklog() || p.node.Load().Prober.IsCongested() },
		HasWrongClock:         hasWrongClock,
		GetNodeID:             func() clustermap.NodeID { return p.node.Load().Identity.NodeID },
		OnWriteArrival:        func() { p.node.Load().Clock.RequestSamples() },
	})
	if p.config.S3Address != "" {
		listener, err := net.Listen("tcp", p.config.S3Address)
		if err != nil {
			return nil, fmt.Errorf("listen on s3_address: %w", err)
		}
		go func() {
			if err := p.gateway.Serve(listener); err != nil {
				p.reportFailure(fmt.Errorf("serve s3_address: %w", err))
			}
		}()
	}
	return func(running *Node) {
		p.gateway.LoadResponses(running.config.SSD)
		running.config.Server.Handle(rpc.MethodQueryResponse, func(query rpc.Request) ([][]byte, error) {
			return [][]byte{p.gateway.GetResponseState(protocol.DecodeResponseID(query.Body)).Encode()}, nil
		})
		running.config.Server.Handle(rpc.MethodCopyResponses, func(request rpc.Request) ([][]byte, error) {
			return nil, p.gateway.StoreResponseCopy(request.Body)
		})
		go func() {
			for range time.Tick(s3.ResponseCopyInterval) {
				p.copyResponses(running)
			}
		}()
		p.gateway.Attach(running.Client, running.Agent)
		p.service.Attach(operations.Node{
			ID: running.Identity.NodeID, Maps: running.Agent, GetDeviceCounters: running.GetDeviceCounters,
			Logger: p.logger, SSD: running.config.SSD, IsSSDHung: running.IsSSDHung, GetRefusal: running.Shards.GetRefusal,
			IsDemoted: running.Prober.IsDemoted, HasWrongClock: hasWrongClock,
			GetDiskStatuses: running.GetDiskStatuses, GetJournalUsage: running.Host.GetJournalUsage,
			GetStagingCounts: running.Host.GetStagingCounts, VisitS3RequestCounts: p.gateway.VisitRequestCounts, HasCurrentCredentials: running.Agent.HasCurrentCredentials,
		})
	}, nil
}

// copyResponses sends the gateway's response log to its holders, if they need it.
func (p *process) copyResponses(running *Node) {
	p.gateway.CopyResponses(func(content []byte) error {
		holders := retries.ListLogHolders(running.Agent.GetMap(), running.Identity.NodeID)
		failures := make([]error, len(holders))
		sched.RunParallel(running.config.Scheduler, len(holders), func(index int) {
			_, failures[index] = running.config.Transport.Call(context.Background(), holders[index].Address, rpc.MethodCopyResponses, s3.ResponseCopyInterval, content)
		})
		return errors.Join(failures...)
	})
}

// countGatewayRequests must follow startGateway.
func (p *process) countGatewayRequests() (total int64) {
	p.gateway.VisitRequestCounts(func(_, _ string, count int64) { total += count })
	return total
}
