package jobs

import (
	"slices"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/device"
)

// checkpointProgress tells whether the checkpoint that frees a compaction's victims will follow soon.
type checkpointProgress interface {
	isNextRunUnfunded() bool
	isNextRunLate() bool
	getRequiredBytes() int64
	sumUnchargedBytes() int64
	isFirstRunOfGenerationDue() bool
}

// compactor rewrites partly dead segments.
type compactor struct {
	*environment
	checkpoints checkpointProgress
	// reservedBytes is the part of the write budget that running tasks will spend.
	reservedBytes int64
	// sharedPartBytes is the live bytes of the shared victims since fillReportDelay before sharedPartResetAt.
	sharedPartBytes   int
	sharedPartResetAt time.Duration
	// refusedSince is the first refusal for lack of space since the last job that needed no reserve, or 0.
	// Jobs use the reserve until usesReserveUntil.
	refusedSince, usesReserveUntil time.Duration
	pressure                       pressureLimit
}

// scheduleCompaction starts the jobs that package compaction chooses. The caller holds the runner's lock.
func (c *compactor) scheduleCompaction(clusterMap *clustermap.Map) {
	for c.runner.canStart(jobCompaction) && !c.isWaitingForSpace(clusterMap) {
		isPaused := c.term.Governor.GetPause(admission.Compaction) > 0
		if (isPaused || c.checkpoints.isNextRunUnfunded()) && !c.capacity.isUnderPressure(clusterMap) {
			return
		}
		victims, cause := c.chooseVictims(clusterMap)
		if len(victims) == 0 || cause == device.CausePressure && !c.admitsPressureJob(clusterMap) {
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
		c.tableCredit.recordMove(victim)
		if cause == device.CausePressure {
			c.pressure.recordVictim(victim)
		}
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
		c.scheduleReclaim()
	}})
	return cost
}

func (c *compactor) chooseVictims(clusterMap *clustermap.Map) ([]*state.Segment, device.Cause) {
	if c.state.GetSegments().GetTotals().BacklogBytes == 0 && !c.capacity.isUnderPressure(clusterMap) {
		return nil, 0
	}
	if c.state.GetSegments().NeedsCandidates() && c.runner.canStart(jobCandidateLoad) {
		c.runner.start(task{kind: jobCandidateLoad, run: c.state.GetSegments().LoadCandidates})
	}
	segments := state.SelectSegments(c.state.GetSegments().VisitCandidates, func(candidate *state.Segment) bool {
		return c.locks.isIdle(candidate) && !c.chunks.isCompactionDelayed(candidate.Layout.ID)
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
	totals := c.state.GetTotals()
	conditions.BudgetBytes, conditions.Cluster = totals.GetCompactionBudget()-c.reservedBytes, c.node.Budget.getAvailable()
	conditions.BudgetBytes -= totals.Ledger.GetFirstWaveMargin(totals.GetSealedLiveBytes())
	conditions.BalanceBytes = totals.Ledger.GetBalance() - c.reservedBytes
	conditions.Cluster.IsLoadStopped = c.node.Budget.isLoadStopped()
	candidates := c.listCandidates(segments)
	indexes, cause := compaction.Choose(candidates, conditions)
	if len(indexes) == 0 {
		c.scheduleBudgetTransfer(clusterMap, compaction.GetShortfall(candidates, conditions))
	}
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
		MinJobBytes:    compaction.GetMinJobBytes(stripeCapacity),
		StripeCapacity: stripeCapacity,
		MinStripeBytes: limits.getMinBytes(),
		ReclaimTime:    clusterMap.Settings.ReclaimTime,
		FillPercent:    c.capacity.getFillPercent(clusterMap),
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
		layout := candidate.Layout
		candidates[index] = compaction.Candidate{
			TileBytes:       candidate.AttributedBytes,
			LiveBytes:       candidate.LiveBytes,
			StoredBytes:     candidate.GetAttributedPart(layout.GetStoredBytes()),
			PaddingBytes:    candidate.GetAttributedPart(layout.GetPaddingBytes() * layout.GetWidth() / layout.DataCount),
			SinceLastDelete: now - lastDeleteAt[candidate.FirstKey.GetLocality()],
			SinceDue:        getTimeSince(candidate.DueAt, clusterTime.Timestamp),
			Age:             now - candidate.AddedAt,
		}
	}
	return candidates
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
