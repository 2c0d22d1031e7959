package control

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// A revoked node sets its state aside when it sees the map. Revoked members of the control group can still
// be a quorum of its earlier generation, so heartbeats are not enough: a starting node asks other nodes
// before it opens its replicas, and the leader tells the revoked nodes that may be paused or cut off.

const (
	// incarnationCheckPeerCount is the number of nodes, spread over the cluster, that a starting node asks.
	incarnationCheckPeerCount = 12
	// incarnationCheckDelay bounds how long the start waits for them. Later answers still take effect.
	incarnationCheckDelay = 250 * time.Millisecond
)

// mapQuery asks a node for the changes after KnownVersion. If Asker is set, it asks for them only if they
// replace that incarnation, are of a later generation, or may have revoked a credential.
type mapQuery struct {
	KnownVersion uint64                     `json:"known_version"`
	Asker        clustermap.NodeIncarnation `json:"asker,omitzero"`
}

func (a *Agent) handleMapQuery(_ string, query mapQuery) (*delta, error) {
	newest := a.getNewestState()
	asker := newest.GetNode(query.Asker.Node)
	isUrgent := isLaterGeneration(newest.Version, query.KnownVersion) || newest.access.Version > query.KnownVersion
	if asker != nil && asker.Incarnation == query.Asker.Incarnation {
		if a.recordLeaseVoterPoll(asker.ID); !isUrgent {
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
	changes, err := rpc.CallJSON[*delta](context.Background(), a.config.Transport, address, rpc.MethodQueryMap, refreshTimeout, query)
	if err != nil {
		return err
	}
	return a.install(changes)
}

// handleRevokedIncarnationNotice takes the address of a node that has the map.
func (a *Agent) handleRevokedIncarnationNotice(_ string, address string) (struct{}, error) {
	return struct{}{}, a.fetchMap(address, mapQuery{Asker: clustermap.NodeIncarnation{Node: a.identity.NodeID, Incarnation: a.identity.Incarnation}})
}

// CheckIncarnation asks other nodes whether this incarnation has been replaced, which calls OnFailure. It also
// fetches the revocations that the node has missed, without the control group.
func (a *Agent) CheckIncarnation() {
	nodes := a.GetMap().Nodes
	count := min(len(nodes), incarnationCheckPeerCount)
	var answered sched.Event
	a.config.Scheduler.Go(func() {
		sched.RunParallel(a.config.Scheduler, count, func(index int) {
			if node := &nodes[index*len(nodes)/count]; node.ID != a.identity.NodeID && node.State != clustermap.NodeRemoved {
				_, _ = a.handleRevokedIncarnationNotice("", node.Address) // The heartbeats and the leader's notices follow.
			}
		})
		answered.Set()
	})
	answered.Wait(context.Background(), a.config.Scheduler, incarnationCheckDelay)
}

// IsRevoked reports whether a forced recovery has revoked incarnation.
func (a *Agent) IsRevoked(incarnation uint64) bool {
	return slices.ContainsFunc(a.state.Load().nodeRecords, func(record nodeRecord) bool { return slices.Contains(record.RevokedIncarnations, incarnation) })
}

// notifyRevokedNodes does not wait. Each notice ends within a few rounds of the monitor.
func (l *leader) notifyRevokedNodes() {
	for _, node := range l.group.getState().Nodes {
		if node.Incarnation == RevokedIncarnation && node.State != clustermap.NodeRemoved {
			l.config.Scheduler.Go(func() {
				_, _ = rpc.CallJSON[struct{}](context.Background(), l.config.Transport, node.Address, rpc.MethodNotifyRevoked, refreshTimeout, l.config.Location.Address)
			})
		}
	}
}
