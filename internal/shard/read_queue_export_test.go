package shard

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// queueingResponder starts each task after queueTime.
type queueingResponder struct {
	relayResponder
	queueTime time.Duration
}

func (r *queueingResponder) Go(task func()) {
	r.Scheduler.Go(func() {
		sched.Sleep(r.Scheduler, r.queueTime)
		task()
	})
}

// ReadAfterQueueing returns the status of a read whose task waits for a processor for queueTime.
func (s *Service) ReadAfterQueueing(id clustermap.ShardID, request protocol.ReadRequest, queueTime time.Duration) protocol.Status {
	responder := &queueingResponder{relayResponder{Scheduler: s.Scheduler}, queueTime}
	if starter := s.startRead(id, rpc.Sender{}, slices.Concat(request.Encode()...), responder); starter != nil {
		starter.Start()
	}
	responder.flushed.Wait(context.Background(), s.Scheduler, sched.Forever)
	return protocol.ReadHeader(wire.NewReader(responder.response[0])).Status
}
