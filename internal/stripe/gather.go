package stripe

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/sched"
)

// See journal/read-ahead.md for the measurements behind these values.
const (
	// A miss waits for others for the mean latency of a read divided by gatherDivisor. Disks that
	// are too fast for minGatherDelay have no seeks to save.
	gatherDivisor  = 8
	minGatherDelay = 500 * time.Microsecond
	maxGatherDelay = 2 * time.Millisecond
	// browserConnectionCount misses or fewer are only the start of a viewport, and need read-ahead.
	browserConnectionCount = 6
	maxGatheredCount       = 256
)

// missGatherer joins the misses of concurrent single reads of a segment. A viewport that arrives as
// such reads then costs as much as a batch, whose ranges are known and need no read-ahead.
type missGatherer struct {
	mutex  sync.Mutex
	groups map[chunkstore.SegmentID]*missGroup
}

type missGroup struct {
	pending []pendingTile
	// planned publishes pending with its parts.
	planned sched.Event
}

// joinGroup adds tile to the open group of its segment. The first caller must close the group.
func (g *missGatherer) joinGroup(tile pendingTile) (group *missGroup, isFirst bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if group = g.groups[tile.Layout.ID]; group == nil || len(group.pending) == maxGatheredCount {
		group = &missGroup{}
		g.groups[tile.Layout.ID] = group
	}
	group.pending = append(group.pending, tile)
	return group, len(group.pending) == 1
}

func (g *missGatherer) closeGroup(id chunkstore.SegmentID, group *missGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.groups[id] == group {
		delete(g.groups, id)
	}
}

// planGathered sets the parts of the only tile in pending, together with those of the misses that
// arrive within delay. It returns the extents that this caller must read.
func (s *store) planGathered(pending []pendingTile, delay time.Duration) (extentReads []extentRead) {
	read := pending[0].TileRead
	group, isFirst := s.gatherer.joinGroup(pending[0])
	if isFirst {
		sched.Sleep(s.Scheduler, delay)
		s.gatherer.closeGroup(read.Layout.ID, group)
		batchSize := 1
		if len(group.pending) > browserConnectionCount {
			batchSize = len(group.pending)
		}
		for batch := range slices.Chunk(group.pending, batchSize) {
			extentReads = append(extentReads, planReads(batch, s.claimExtents)...)
		}
		group.planned.Set()
	}
	group.planned.Wait(context.Background(), s.Scheduler, sched.Forever)
	pending[0] = group.pending[slices.IndexFunc(group.pending, func(member pendingTile) bool { return member.TileRead == read })]
	return extentReads
}
