package node

import (
	"fmt"
	"net"

	"stripeseal/internal/operations"
	"stripeseal/internal/s3"
)

// startGateway serves s3_address before the node has started, so that probes get an answer. The
// returned function gives the started node to the gateway and to service.
func (p *process) startGateway(service *operations.Service, tlsConfigs TLSConfigs) (attach func(*Node), err error) {
	server := s3.NewServer(s3.Config{Logger: p.logger, TLS: tlsConfigs.S3, Domains: p.config.S3Domains, ExtraHandler: service})
	if p.config.S3Address != "" {
		listener, err := net.Listen("tcp", p.config.S3Address)
		if err != nil {
			return nil, fmt.Errorf("listen on s3_address: %w", err)
		}
		go func() { p.reportFailure(fmt.Errorf("serve s3_address: %w", server.Serve(listener))) }()
	}
	return func(running *Node) {
		server.Attach(running.Client, running.Agent)
		service.Attach(operations.Node{
			ID: running.Identity.NodeID, Maps: running.Agent, GetDeviceCounters: running.GetDeviceCounters,
			GetStorageStatus: running.Chunks.GetStatus, GetJournalUsage: running.Host.GetJournalUsage, VisitS3RequestCounts: server.VisitRequestCounts,
		})
	}, nil
}
