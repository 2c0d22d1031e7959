package replication

import (
	"errors"

	"stripeseal/internal/cluster/clustermap"
)

// ErrSSDsFull describes a group whose Replica.HasSSDSpace is false.
var ErrSSDsFull = errors.New("the SSDs of three or more replicas are nearly full; enlarge the SSDs or add nodes")

// HasSSDSpace implements Replica.
func (r *replica) HasSSDSpace() bool {
	table, fullCount := r.table.Load(), 0
	for index, p := range table.peers {
		space := p.getSpace()
		if p == r.host.self {
			space = r.host.getSpace()
		}
		if table.members[index].isVoter && space.isSSDNearlyFull() {
			fullCount++
		}
	}
	return clustermap.VoterCount-fullCount >= clustermap.QuorumSize
}

// GetSpareSSDSize implements Replica.
func (r *replica) GetSpareSSDSize() int64 { return r.host.journal.GetUsage().SpareSize }

// GetJournalCapacity implements Replica.
func (r *replica) GetJournalCapacity() int64 { return r.host.journal.GetUsage().Capacity }

// handOverIfSSDIsFull moves the leadership to a voter whose SSD has space, since the leader's index may stall.
func (r *replica) handOverIfSSDIsFull(tick int64) {
	if !r.host.getSpace().isSSDNearlyFull() {
		return
	}
	var nodes []clustermap.NodeID
	for _, f := range r.leader.followers {
		if f.isVoter && !f.peer.getSpace().isSSDNearlyFull() {
			nodes = append(nodes, f.peer.node)
		}
	}
	if r.leader.transfer.target == nil {
		r.startTransfer(nodes, tick)
	}
}
