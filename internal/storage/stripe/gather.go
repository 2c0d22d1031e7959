package stripe

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
)

// See journal/decisions/read-ahead.md for the measurements behind these values.
const (
	// A miss waits for others for the mean latency of a read divided by gatherDivisor. That latency includes the network,
	// whose delays spread the arrivals of a viewport. Disks that are too fast for minGatherDelay have no seeks to save.
	gatherDivisor  = 4
	minGatherDelay = time.Millisecond
	maxGatherDelay = 8 * time.Millisecond
	// Only the latency of a credential's own viewports extends its wait beyond maxGatherDelay, so other readers cannot.
	maxSlowGatherDelay = 40 * time.Millisecond
	// browserConnectionCount misses or fewer are only the start of a viewport, and need read-ahead.
	browserConnectionCount = 6
	maxGatheredCount       = 256
)

// missGatherer joins the misses of concurrent single reads of a segment. A viewport that arrives as
// such reads then costs as much as a batch, whose ranges are known and need no read-ahead.
type missGatherer struct {
	mutex  sync.Mutex
	groups map[missGroupKey]*missGroup
}

type missGroupKey struct {
	segment chunkstore.SegmentID
	reader  Reader
}

type missGroup struct {
	pending []pendingTile
	// planned publishes pending with its parts.
	planned sched.Event
}

// joinGroup adds tile to the open group of key. The first caller must close the group.
func (g *missGatherer) joinGroup(key missGroupKey, tile pendingTile) (group *missGroup, isFirst bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if group = g.groups[key]; group == nil || len(group.pending) == maxGatheredCount {
		group = &missGroup{}
		g.groups[key] = group
	}
	group.pending = append(group.pending, tile)
	return group, len(group.pending) == 1
}

func (g *missGatherer) closeGroup(key missGroupKey, group *missGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.groups[key] == group {
		delete(g.groups, key)
	}
}

// startGathered sets the flow and the parts of the only tile in pending, together with those of the
// reader's misses that arrive within delay. The first of these starts their reads.
func (s *store) startGathered(reader Reader, pending []pendingTile, delay time.Duration) {
	read := pending[0].TileRead
	key := missGroupKey{read.Layout.ID, reader}
	group, isFirst := s.gatherer.joinGroup(key, pending[0])
	if isFirst {
		startedAt := s.Scheduler.Now()
		sched.Sleep(s.Scheduler, delay)
		latency.ReadGather.Record(s.Scheduler.Now() - startedAt)
		s.gatherer.closeGroup(key, group)
		s.startGroup(reader, group.pending)
		group.planned.Set()
	}
	group.planned.Wait(context.Background(), s.Scheduler, sched.Forever)
	pending[0] = group.pending[slices.IndexFunc(group.pending, func(member pendingTile) bool { return member.TileRead == read })]
}

// startGroup classifies members again, now that their neighbors have arrived. The interactive ones form
// one flow and claim their extents first.
func (s *store) startGroup(reader Reader, members []pendingTile) {
	for index := range members {
		members[index].flow = s.classifyReads(reader, []TileRead{{Key: members[index].Key}})
	}
	slices.SortStableFunc(members, func(a, b pendingTile) int { return int(b.flow.shape) - int(a.flow.shape) })
	interactiveCount := 0
	for ; interactiveCount < len(members) && members[interactiveCount].flow.isInteractive(); interactiveCount++ {
		members[interactiveCount].flow = members[0].flow
	}
	for _, class := range [][]pendingTile{members[:interactiveCount], members[interactiveCount:]} {
		batchSize := 1
		if len(class) > browserConnectionCount {
			batchSize = len(class)
		}
		var extentReads []extentRead
		for batch := range slices.Chunk(class, batchSize) {
			extentReads = append(extentReads, planReads(batch, s.claimExtents)...)
		}
		s.startExtents(reader, extentReads)
	}
}
