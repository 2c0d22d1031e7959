package control

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// A fenced node sets its state aside when it sees the map. Fenced members of the control group can still
// be a quorum of its earlier generation, so heartbeats are not enough: a starting node asks other nodes
// before it opens its replicas, and the leader tells the fenced nodes that may be paused or cut off.

const (
	// fenceCheckPeerCount is the number of nodes, spread over the cluster, that a starting node asks.
	fenceCheckPeerCount = 12
	// fenceCheckDelay bounds how long the start waits for them. Later answers still take effect.
	fenceCheckDelay = 250 * time.Millisecond
)

// mapQuery asks a node for the changes after KnownVersion. If Asker is set, it asks for them only if they
// replace that incarnation, are of a later generation, or may have revoked a credential.
type mapQuery struct {
	KnownVersion uint64             `json:"known_version"`
	Asker        clustermap.Founder `json:"asker,omitzero"`
}

func (a *Agent) handleMapQuery(_ string, query mapQuery) (*delta, error) {
	newest := a.getNewestState()
	asker := newest.GetNode(query.Asker.Node)
	isUrgent := isLaterGeneration(newest.Version, query.KnownVersion) || newest.access.Version > query.KnownVersion
	if asker != nil && asker.Incarnation == query.Asker.Incarnation {
		if a.recordWitnessPoll(asker.ID); !isUrgent {
			return nil, nil
		}
	}
	return newest.getDelta(query.KnownVersion), nil
}

func isLaterGeneration(version, other uint64) bool {
	return clustermap.GetGeneration(version) > clustermap.GetGeneration(other)
}

func (a *Agent) fetchMap(address string, query mapQuery) error {
	query.KnownVersion = a.GetMap().Version
	changes, err := rpc.CallJSON[*delta](context.Background(), a.config.Transport, address, methodQueryMap, refreshTimeout, query)
	if err != nil {
		return err
	}
	return a.install(changes)
}

// handleFenceNotice takes the address of a node that has the map.
func (a *Agent) handleFenceNotice(_ string, address string) (struct{}, error) {
	return struct{}{}, a.fetchMap(address, mapQuery{Asker: clustermap.Founder{Node: a.identity.NodeID, Incarnation: a.identity.Incarnation}})
}

// CheckFence asks other nodes whether this incarnation has been replaced, which calls OnFailure. It also
// fetches the revocations that the node has missed, without the control group.
func (a *Agent) CheckFence() {
	nodes := a.GetMap().Nodes
	count := min(len(nodes), fenceCheckPeerCount)
	var answered sched.Event
	a.config.Scheduler.Go(func() {
		sched.RunParallel(a.config.Scheduler, count, func(index int) {
			if node := &nodes[index*len(nodes)/count]; node.ID != a.identity.NodeID && node.State != clustermap.NodeRemoved {
				_, _ = a.handleFenceNotice("", node.Address) // The heartbeats and the leader's notices follow.
			}
		})
		answered.Set()
	})
	answered.Wait(context.Background(), a.config.Scheduler, fenceCheckDelay)
}

// IsFenced reports whether a forced recovery has fenced incarnation.
func (a *Agent) IsFenced(incarnation uint64) bool {
	return slices.ContainsFunc(a.state.Load().nodeRecords, func(record nodeRecord) bool { return slices.Contains(record.FencedIncarnations, incarnation) })
}

// notifyFencedNodes does not wait. Each notice ends within a few rounds of the monitor.
func (l *leader) notifyFencedNodes() {
	for _, node := range l.group.getState().Nodes {
		if node.Incarnation == FencedIncarnation && node.State != clustermap.NodeRemoved {
			l.config.Scheduler.Go(func() {
				_, _ = rpc.CallJSON[struct{}](context.Background(), l.config.Transport, node.Address, methodNotifyFenced, refreshTimeout, l.config.Location.Address)
			})
		}
	}
}
