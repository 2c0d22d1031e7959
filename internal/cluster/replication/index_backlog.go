package replication

import (
	"fmt"

	"stripeseal/internal/cluster/clustermap"
)

// A commit waits for no follower's apply. Uploads would therefore outrun the index of the slowest node, whose own
// leaders could then propose nothing. Such a node says so in its batches, and uploads to its groups wait.

const (
	// indexBacklogBit is above the fields of a journalSpace. It needs feature level 3.
	indexBacklogBit = 1 << 62
	// maxNodeApplyBacklog is the size of a node's committed and unapplied entries from which it sets that bit.
	maxNodeApplyBacklog = 16 << 20
	// maxIndexBacklogTicks bounds the time for which one node stops uploads.
	maxIndexBacklogTicks = 100
)

var errVoterIndexBacklog = fmt.Errorf("%w: the index of a voter is behind", ErrOverloaded)

// updateIndexBacklog is called at each tick.
func (h *Host) updateIndexBacklog(tick int64) {
	var backlogSize int64
	for _, r := range h.replicas.list() {
		backlogSize += r.polledApplyBacklog
	}
	if backlogSize <= maxNodeApplyBacklog && !h.config.Store.IsOverloaded() {
		h.indexCurrentTick = tick
	}
	tickCount := tick - h.indexCurrentTick
	h.hasIndexBacklog.Store(tickCount > 0 && tickCount <= maxIndexBacklogTicks && h.config.Maps.GetMap().HasLevel(clustermap.Level3))
}

// getSentSpace returns the journalSpace for a batch.
func (h *Host) getSentSpace() journalSpace {
	if h.hasIndexBacklog.Load() {
		return h.getSpace() | indexBacklogBit
	}
	return h.getSpace()
}

// CheckIndexBacklogs implements Replica.
func (r *replica) CheckIndexBacklogs() error {
	table := r.table.Load()
	hasBacklog := r.host.hasIndexBacklog.Load()
	for _, index := range table.followerOrder {
		p := table.peers[index]
		hasBacklog = hasBacklog || table.isLive(index) && !p.isDemoted.Load() && p.getSpace()&indexBacklogBit != 0
	}
	if hasBacklog {
		return errVoterIndexBacklog
	}
	return nil
}
