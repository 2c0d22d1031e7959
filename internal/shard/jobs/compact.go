package jobs

import (
	"errors"
	"math"
	"slices"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// compactor rewrites partly dead segments.
type compactor struct {
	*environment
	sealer    *Sealer
	reclaimer *Reclaimer
	// reservedBytes is the part of the write budget that running tasks will spend.
	reservedBytes int64
	// sharedPartBytes is the live bytes of the shared victims since fillReportDelay before sharedPartResetAt.
	sharedPartBytes   int
	sharedPartResetAt time.Duration
	// refusedSince is the first refusal for lack of space since the last job that needed no reserve, or 0.
	// Jobs use the reserve until usesReserveUntil.
	refusedSince, usesReserveUntil time.Duration
}

// scheduleCompaction starts the jobs that package compaction chooses. The caller holds the runner's lock.
func (c *compactor) scheduleCompaction(clusterMap *clustermap.Map) {
	for c.runner.canStart(jobCompaction) && !c.isWaitingForReserve() {
		isPaused := c.term.Governor.GetPause(admission.Compaction) > 0
		if (isPaused || c.Checkpointer.isCompactionPostponed()) && c.getFillPercent(clusterMap) < compaction.PressureFillPercent {
			return
		}
		shortage := c.Checkpointer.shortage
		victims, cause := c.chooseVictims(clusterMap, shortage)
		// One job whose free waits makes the next run due, which shows whether a checkpoint fits by now.
		if len(victims) == 0 && shortage != nil && !c.Checkpointer.isFreeWaiting(c.state.GetCheckpointStatus()) {
			victims, cause = c.chooseVictims(clusterMap, nil)
		}
		if len(victims) == 0 {
			return
		}
		if cost := c.startCompaction(victims, cause); !isPaused {
			c.term.Governor.Reserve(admission.Compaction, cost)
		}
	}
}

// startCompaction returns the estimated capacity bytes of the job. The caller holds the runner's lock.
func (c *compactor) startCompaction(victims []*state.Segment, cause device.Cause) (cost int64) {
	for _, victim := range victims {
		cost += int64(victim.LiveBytes) * int64(victim.Layout.GetStoredBytes()) / int64(victim.Layout.TileBytes)
		if victim.IsShared() {
			c.sharedPartBytes += victim.LiveBytes
		}
	}
	c.reservedBytes += cost
	c.node.Budget.startJob(cost)
	records, writer := listRecords(victims), &relocator{environment: c.environment, usesReserve: c.usesReserve()}
	c.runner.start(task{kind: jobCompaction, segments: records, run: func() error {
		return c.term.RunWithoutHandover(func() error { return writer.rewriteSegments(records, cause) })
	}, finish: func(err error) {
		c.recordAdmission(err, writer.usesReserve)
		c.reservedBytes -= cost
		c.node.Budget.finishJob(cost)
		latest := c.term.Maps.GetMap()
		c.Checkpointer.scheduleCheckpoint(latest)
		c.reclaimer.scheduleFree(latest)
		c.scheduleCompaction(latest)
	}})
	return cost
}

// chooseVictims omits the segments whose free shortage blocks.
func (c *compactor) chooseVictims(clusterMap *clustermap.Map, shortage *spaceShortage) ([]*state.Segment, device.Cause) {
	segments := c.state.SelectSegments(func(candidate *state.Segment) bool {
		return candidate.LiveBytes > 0 && candidate.LiveBytes < candidate.AttributedBytes && c.locks.isIdle(candidate) && c.chunks.getBackoff(candidate.Layout.ID) == 0 &&
			!shortage.blocksFree(candidate)
	})
	if len(segments) == 0 {
		return nil, 0
	}
	conditions, err := c.getConditions(clusterMap)
	if err != nil {
		return nil, 0
	}
	if limit := c.getSharedPartLimit(clusterMap); limit <= 0 {
		segments = slices.DeleteFunc(segments, (*state.Segment).IsShared)
	} else if slices.ContainsFunc(segments, (*state.Segment).IsShared) {
		conditions.StripeCapacity = min(conditions.StripeCapacity, limit)
	}
	conditions.BudgetBytes, conditions.Cluster = c.state.GetTotals().GetCompactionBudget()-c.reservedBytes, c.node.Budget.getAvailable()
	conditions.Cluster.IsLoadStopped = c.node.Budget.isLoadStopped()
	indexes, cause := compaction.Choose(c.listCandidates(segments), conditions)
	victims := make([]*state.Segment, len(indexes))
	for position, index := range indexes {
		victims[position] = segments[index]
	}
	return victims, cause
}

// getConditions returns conditions without a budget. The caller holds the runner's lock.
func (c *compactor) getConditions(clusterMap *clustermap.Map) (compaction.Conditions, error) {
	limits, err := c.relocator.chooseStripeLimits(device.CauseCompaction)
	stripeCapacity := limits.getCapacity() * 97 / 100 // The rest is for the directory.
	if c.usesReserve() {
		stripeCapacity = 0 // A job then has one victim.
	}
	return compaction.Conditions{
		StripeCapacity: stripeCapacity,
		MinStripeBytes: limits.getMinBytes(),
		ReclaimTime:    clusterMap.Settings.ReclaimTime,
		FillPercent:    c.getFillPercent(clusterMap),
	}, err
}

// listCandidates describes this shard's part of each segment. The caller holds the runner's lock.
func (c *compactor) listCandidates(segments []*state.Segment) []compaction.Candidate {
	now := c.term.Now()
	clusterTime, _ := c.term.Clock.Read()
	lastDeleteAt := map[tile.RoutingKey]time.Duration{}
	for _, candidate := range segments {
		locality := candidate.FirstKey.GetLocality()
		lastDeleteAt[locality] = max(lastDeleteAt[locality], candidate.LastDeleteAt)
	}
	candidates := make([]compaction.Candidate, len(segments))
	for index, candidate := range segments {
		candidates[index] = compaction.Candidate{
			TileBytes:       candidate.AttributedBytes,
			LiveBytes:       candidate.LiveBytes,
			StoredBytes:     candidate.GetAttributedPart(candidate.Layout.GetStoredBytes()),
			SinceLastDelete: now - lastDeleteAt[candidate.FirstKey.GetLocality()],
			SinceDue:        getTimeSince(candidate.DueAt, clusterTime.Timestamp),
			Age:             now - candidate.AddedAt,
		}
	}
	return candidates
}

// getFillPercent returns that of the cluster's usable capacity. The map lags, so a refused seal counts as full. The
// caller holds the runner's lock.
func (c *compactor) getFillPercent(clusterMap *clustermap.Map) int {
	if errors.Is(c.sealer.getSealError(), chunkstore.ErrFull) {
		return 100
	}
	return c.getReportedFillPercent(clusterMap)
}

// getReportedFillPercent depends only on the map. File systems that stop all seals put every shard under pressure,
// also one without puts: it may hold the dead bytes, or a part of each shared segment.
func (c *compactor) getReportedFillPercent(clusterMap *clustermap.Map) int {
	fillPercent := int(math.Round(float64(clustermap.GetFillPercent(clusterMap.Nodes)) / c.term.Stripes.GetGroups().GetUsableShare()))
	if areSealsBlockedByFileSystems(clusterMap.Nodes) {
		return max(fillPercent, compaction.PressureFillPercent)
	}
	return fillPercent
}

// areSealsBlockedByFileSystems reports whether some file systems are full, and too few other nodes have space for a stripe.
func areSealsBlockedByFileSystems(nodes []clustermap.Node) bool {
	hasFullFileSystem, usableCount := false, 0
	for index := range nodes {
		switch node := &nodes[index]; {
		case !isChunkDestination(node):
		case node.IsFileSystemFull:
			hasFullFileSystem = true
		case node.FillPercent < chunkstore.FullPercent:
			usableCount++
		}
	}
	return hasFullFileSystem && usableCount < clustermap.VoterCount
}

// maxFutureTime is how far a stored time may be ahead of the cluster time before it counts as unknown.
const maxFutureTime = time.Minute

// getTimeSince returns the time from storedAt until now. An unknown time is long past, so that it delays no reclaim.
func getTimeSince(storedAt int64, now time.Time) time.Duration {
	elapsed := now.Sub(time.UnixMilli(storedAt))
	if elapsed < -maxFutureTime {
		return now.Sub(time.UnixMilli(0))
	}
	return max(elapsed, 0)
}
