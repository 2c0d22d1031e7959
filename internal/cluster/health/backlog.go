package health

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// By the time of the verdict, the connections over a slow link hold seconds of requests, and the messages of the
// handover would wait behind those. A reset discards them, and their senders retry as after the node's death.
const (
	maxBacklogTime = 250 * time.Millisecond
	// handoverTime ends the resets, because the node may later have to serve as a last resort.
	handoverTime = 3 * time.Second
)

// DiscardBacklogs resets the congested connections of the nodes that have become slow between two maps. It does not block.
func (p *Prober) DiscardBacklogs(previous, current *clustermap.Map) {
	for index := range current.Nodes {
		slow := &current.Nodes[index]
		if !slow.IsSlow() || previous.IsDemoted(slow.ID) {
			continue
		}
		pinged := []clustermap.NodeID{slow.ID}
		if slow.ID == p.config.NodeID {
			// Only the node itself can reset the connections of Go clients.
			pinged = ListPeers(current.Nodes, slow.ID)
		}
		p.config.Scheduler.Go(func() {
			scheduler := p.config.Scheduler
			for end := scheduler.Now() + handoverTime; scheduler.Now() < end && p.config.Maps.GetMap().IsDemoted(slow.ID); sched.Sleep(scheduler, maxBacklogTime) {
				if p.hasBacklog(current, pinged) {
					p.config.Transport.ResetConnections(slow.Address)
				}
			}
		})
	}
}

// hasBacklog reports whether a ping of any of ids takes over maxBacklogTime.
func (p *Prober) hasBacklog(current *clustermap.Map, ids []clustermap.NodeID) bool {
	errs := make([]error, len(ids))
	sched.RunParallel(p.config.Scheduler, len(ids), func(index int) {
		_, errs[index] = p.config.Transport.Call(context.Background(), current.GetNode(ids[index]).Address, rpc.MethodPing, maxBacklogTime)
	})
	return errors.Is(errors.Join(errs...), rpc.ErrTimeout)
}
