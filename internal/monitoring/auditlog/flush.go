package auditlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	flushTimeout = 3 * time.Second
)

type flushRequest struct {
	// Recipient, unless 0, is the only node that may confirm. Another may have taken its address.
	Recipient clustermap.NodeID `json:"recipient,omitempty"`
}

// ErrNotAuditor is the error of FlushCluster for a credential that may not read the log.
var ErrNotAuditor = errors.New("access denied: the audit log needs the verb audit or admin, without a bucket or prefix")

// Serve adds the methods of the audit log.
func (w *Writer) Serve(server rpc.Server) {
	rpc.HandleJSONFrom(server, rpc.MethodReplaceAuditBatch, w.replaceBatch)
	rpc.HandleJSON(server, rpc.MethodFlushForPurge, w.serveFlushForPurge)
	rpc.HandleJSONFrom(server, rpc.MethodLogPurge, w.logPurge)
	rpc.HandleJSONFrom(server, rpc.MethodFlushAuditLog, func(sender rpc.Sender, request flushRequest) (struct{}, error) {
		credential := w.GetMap().Credentials[sender.AccessKey]
		if sender.AccessKey != "" && !credential.MayReadAuditLog() {
			w.Recorder.Add(&audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionRead, Outcome: audit.OutcomeDenied, Bucket: tile.AuditBucket}, 1)
			return struct{}{}, ErrNotAuditor
		}
		if request.Recipient != 0 && request.Recipient != w.NodeID {
			return struct{}{}, fmt.Errorf("the request is for node %d, but this is node %d", request.Recipient, w.NodeID)
		}
		return struct{}{}, w.Flush(flushTimeout)
	})
}

// FlushCluster has every node store its records, and returns those that have not confirmed it.
func FlushCluster(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, addresses []string) (pending []clustermap.NodeID, err error) {
	var response protocol.MapResponse
	for _, address := range addresses {
		response, err = rpc.CallJSON[protocol.MapResponse](ctx, transport, address, rpc.MethodGetMap, flushTimeout, protocol.GetMapRequest{})
		if response.Map != nil {
			break
		}
	}
	if response.Map == nil {
		return nil, errors.Join(fmt.Errorf("none of %d nodes sent the cluster map", len(addresses)), err)
	}
	nodes := response.Map.Nodes
	failures := make([]error, len(nodes))
	sched.RunParallel(scheduler, len(nodes), func(index int) {
		if nodes[index].State != clustermap.NodeRemoved {
			_, failures[index] = rpc.CallJSON[struct{}](ctx, transport, nodes[index].Address, rpc.MethodFlushAuditLog, 2*flushTimeout, flushRequest{Recipient: nodes[index].ID})
		}
	})
	for index, failure := range failures {
		if errors.Is(failure, rpc.RemoteError(ErrNotAuditor.Error())) {
			return nil, ErrNotAuditor
		}
		if failure != nil {
			pending = append(pending, nodes[index].ID)
		}
	}
	return pending, ctx.Err()
}
