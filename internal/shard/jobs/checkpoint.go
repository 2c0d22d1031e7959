package jobs

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

const (
	// checkpointRetryDelay is the pause after a failure.
	checkpointRetryDelay = 2 * time.Second
	// maxFreeWait bounds the time until a run is due for a free.
	maxFreeWait = 30 * time.Second
	// minUrgentFreeBytes of overwritten tiles start a run at once on nearly full disks.
	minUrgentFreeBytes = 16 * checkpoint.SmallestRunSize
	// freeDelayDivisor gives the share of the reclaim time for which a free may wait for the next run.
	freeDelayDivisor = 16
	// A base is due once the blocks that were removed since the last exceed the others, and a deadBlockDivisor-th of the chain.
	deadBlockDivisor = 8
	// The map is compared with the checkpoint's after a change, and after mapCheckInterval. It is written
	// at up to mapBytesPerSecond, unless a credential is created or revoked, or the node secret changes.
	mapCheckInterval  = 10 * time.Second
	mapBytesPerSecond = 16 << 10
)

// MapExport is the cluster map as a checkpoint has it.
type MapExport struct {
	Version uint64
	// ConfirmedAt is a scheduler time at which Version was the latest, or 0.
	ConfirmedAt time.Duration
	// Digest changes with all that a recovery needs of the map, and not with the health of nodes.
	Digest    uint64
	Encrypted []byte
	// SecretDigest identifies the node secret of Encrypted.
	SecretDigest uint64
}

// Checkpointer decides when the shard writes a checkpoint. The runner's lock guards its fields.
type Checkpointer struct {
	*environment
	sizer  *checkpointSizer
	sealer *Sealer
	pacer  checkpoint.Pacer
	budget checkpoint.Budget
	// isRequested makes a run due, and needsBase makes it a base.
	isRequested, needsBase bool
	// lastNumber is that of the last part. Only the running task uses it.
	lastNumber uint64
	// requiredBytes is the allowance that a run which has exceeded it waits for. It was measured at the getRecordWeight of measuredWeight.
	requiredBytes, measuredWeight int64
	// isAwaitedByParent is CheckpointRequest.isAwaited, until the next run.
	isAwaitedByParent bool
	// mapVersion is the last one known to be in the checkpoint. The next comparison is from mapCheckAt on.
	mapVersion uint64
	mapCheckAt time.Duration
	// mapSecretDigest is the MapExport.SecretDigest of mapVersion.
	mapSecretDigest uint64
	// mapWriteTime is the size of the last run for the map at mapBytesPerSecond. mapCredentials is those at the start of the last run.
	mapWriteTime   time.Duration
	mapCredentials map[string]clustermap.Credential
	// mapWaitingSince is when a version after mapVersion was first seen, or 0.
	mapWaitingSince time.Duration
	// isMapRequested means that another shard waits for the map.
	isMapRequested bool
	refused        refusedRun
	deadline       runDeadline
	// peakBlockBytes is the greatest state.IndexTotals.Bytes in this term since the last base.
	peakBlockBytes int64
}

// checkpointPlan is the input of one task.
type checkpointPlan struct {
	previous   *checkpoint.Manifest
	rangeState state.RangeState
	tileCount  int64
	// blockBytes is state.IndexTotals.Bytes, and weight the result of getRecordWeight.
	blockBytes, weight int64
	logicalWritten     int64
	isBase             bool
	// isOnlyForMap means a run without records, which is written only if the map has changed.
	isOnlyForMap bool
	cause        device.Cause
	// allowance bounds the stored bytes, unless isAwaited: a free waits for the run, or it is past its deadline.
	allowance                 int64
	isAwaited, isPastDeadline bool
	size                      checkpointSize
	// maxIncrementBytes is the size above which a run would exceed the quota, so that a base is written instead.
	maxIncrementBytes int64
	growth            runGrowth
}

// scheduleCheckpoint starts a run if one is due. The caller holds the runner's lock.
func (c *Checkpointer) scheduleCheckpoint(clusterMap *clustermap.Map) {
	c.sealer.scheduleUrgentSeal()
	c.sizer.scheduleMeasurement(clusterMap)
	status := c.state.GetCheckpointStatus()
	c.peakBlockBytes = max(c.peakBlockBytes, c.state.GetTotals().Indexed.Bytes)
	observation := c.observe(clusterMap, status)
	isDue := c.pacer.Observe(observation) || c.isRequested || c.needsBase
	isOverdue := c.isOverwriteOverdue(status, observation.FreeDelay == 0, clusterMap.Settings.ReclaimTime)
	backlog := c.getBacklog(status)
	// The pacer knows only this term.
	isDue = isDue || backlog.Lag >= checkpoint.MaxDelay
	isRecovered := c.isFirstRunOfGenerationDue()
	isMapDue := c.observeMap(clusterMap)
	if !c.runner.canStart(jobCheckpoint) {
		return
	}
	if 2*getRecordWeight(c.state.GetTotals()) < c.measuredWeight {
		c.requiredBytes = 0
	}
	if (isDue || isOverdue || isRecovered) && c.isSettled(clusterMap) {
		plan := c.planRun(status, device.CauseCheckpoint)
		if isRecovered {
			plan.cause, plan.allowance, plan.growth = device.CauseRepair, math.MaxInt64, runGrowth{}
		}
		plan.isPastDeadline = backlog.IsPastDeadline()
		hasWaitingFree := isOverdue || c.retention.isFreeWaiting()
		plan.isAwaited = plan.isPastDeadline || c.isAwaitedByParent || hasWaitingFree && (observation.FreeDelay == 0 || c.mayFreesExceedAllowance())
		isDelayed := c.refused.delaysRun(c.term.Now(), c.capacity.getReportedFillPercent(clusterMap), plan.size)
		if (plan.allowance >= c.requiredBytes || plan.isAwaited) && !isDelayed {
			c.startRun(plan, nil)
			return
		}
	}
	if !isRecovered && isMapDue {
		c.startRun(checkpointPlan{previous: status.Manifest, isOnlyForMap: true, cause: device.CauseCheckpoint, allowance: math.MaxInt64}, nil)
	}
}

// isFirstRunOfGenerationDue reports whether the shard has no checkpoint since its forced recovery. The chunks of an earlier
// generation's checkpoints are kept until then. The caller holds the runner's lock.
func (c *Checkpointer) isFirstRunOfGenerationDue() bool {
	return clustermap.GetGeneration(c.term.Number) > 0 && !c.state.GetCheckpointStatus().Manifest.IsOfGeneration(c.term.Number)
}

// mayFreesExceedAllowance reports whether the frees that wait for the next run take priority over the write budget
// before that run's deadline. Under load they do so only beyond the space bound, because the run has every changed record.
// After a split it is a base of this shard and of each child.
func (c *Checkpointer) mayFreesExceedAllowance() bool {
	return c.node.Budget.isLoadStopped() && !c.isNarrowed() || c.retention.sumUnreferencedBytes() > c.state.GetTotals().LiveBytes
}

// isOverwriteOverdue reports whether a run is due so that overwritten content is freed. That content
// is never freed before the run, because the last checkpoint has no other for its key.
func (c *Checkpointer) isOverwriteOverdue(status state.CheckpointStatus, isFreeUrgent bool, reclaimTime time.Duration) bool {
	if status.OverwrittenIndex <= c.retention.getCheckpointedIndex() {
		return false
	}
	isAfterSplit := c.isNarrowed() || !status.Manifest.HasRecords() && c.state.GetRangeState().Depth > 0
	return isFreeUrgent || c.getLag() >= reclaimTime/2 && (!isAfterSplit || c.retention.sumUnreferencedBytes() > c.state.GetTotals().LiveBytes)
}

// getLag is checkpoint.Pacer.GetLag, and includes the wait before this term. The caller holds the runner's lock.
func (c *Checkpointer) getLag() time.Duration {
	lag, status := c.pacer.GetLag(), c.state.GetCheckpointStatus()
	if lag == 0 || status.WaitingSince == 0 || !status.Manifest.HasRecords() {
		return lag
	}
	if now, isAgreed := c.term.Clock.Read(); isAgreed {
		return max(lag, now.Elapsed.Sub(time.UnixMilli(status.WaitingSince)))
	}
	return lag
}

// isNarrowed reports whether the checkpoint is from before a split.
func (c *Checkpointer) isNarrowed() bool {
	manifest := c.state.GetCheckpointStatus().Manifest
	return manifest.HasRecords() && manifest.Keys != c.state.GetRangeState().Keys
}

// isSettled is false during a split's handoff, and for a child that is not published.
func (c *Checkpointer) isSettled(clusterMap *clustermap.Map) bool {
	record := clusterMap.GetShard(c.term.ID)
	return record != nil && record.Parent == 0 && c.state.GetRangeState().Phase == state.PhaseActive
}

func (c *Checkpointer) observe(clusterMap *clustermap.Map, status state.CheckpointStatus) checkpoint.Observation {
	totals := c.state.GetTotals()
	observation := checkpoint.Observation{
		Now: c.term.Now(), Activity: status.Activity, TrafficBytes: 2*totals.LogicalWritten - totals.LiveBytes,
		KeyLogSize: c.state.GetKeyLog().GetSize(), FreeDelay: min(clusterMap.Settings.ReclaimTime/freeDelayDivisor, maxFreeWait),
	}
	observation.VacatedIndex = max(status.VacatedIndex, status.OverwrittenIndex, c.retention.getEmptiedTableIndex())
	if c.mapWaitingSince != 0 {
		observation.MapLag = observation.Now - c.mapWaitingSince
	}
	observation.CoveredIndex = c.retention.getCheckpointedIndex()
	// A run after an overwrite also pads a stripe, which the next overwrite of that key empties.
	if status.VacatedIndex <= observation.CoveredIndex {
		observation.FreeDelay = clusterMap.Settings.ReclaimTime / 2
	}
	if c.runner.countRunning(jobPurge) > 0 || c.isSpaceNeeded(clusterMap, status, observation.CoveredIndex) {
		observation.FreeDelay = 0
	}
	return observation
}

// isSpaceNeeded reports whether the disks are too full for frees to wait. Until seals fail, the frees after a few small
// overwrites do wait, because their run would take as much space as they return.
func (c *Checkpointer) isSpaceNeeded(clusterMap *clustermap.Map, status state.CheckpointStatus, coveredIndex uint64) bool {
	if !c.capacity.isUnderPressure(clusterMap) {
		return false
	}
	if c.capacity.isFull(clusterMap) || status.VacatedIndex > coveredIndex || status.OverwrittenIndex <= coveredIndex {
		return true
	}
	// The pieces of an overwritten large object still count as live.
	waitingBytes := c.retention.sumUnreferencedBytes()
	return waitingBytes == 0 || waitingBytes >= minUrgentFreeBytes
}

// observeMap reports whether a comparison of the map with the checkpoint's is due. None is until the cluster
// has had a bucket, so that an unused one writes nothing.
func (c *Checkpointer) observeMap(clusterMap *clustermap.Map) bool {
	isUsed := len(clusterMap.Buckets) > 0 || c.isMapRequested || c.state.GetCheckpointStatus().Manifest != nil
	if c.term.ID != checkpoint.MapShard || !isUsed {
		return false
	}
	now := c.term.Now()
	hasSameSecret := c.node.GetSecretDigest() == c.mapSecretDigest
	if clusterMap.Version <= c.mapVersion && hasSameSecret {
		return now >= c.mapCheckAt+c.mapWriteTime+mapCheckInterval
	}
	c.mapWaitingSince = cmp.Or(c.mapWaitingSince, now)
	hasSameKeys := maps.EqualFunc(clusterMap.Credentials, c.mapCredentials, func(_, _ clustermap.Credential) bool { return true })
	return now >= c.mapCheckAt+c.mapWriteTime || now >= c.mapCheckAt && (!hasSameKeys || !hasSameSecret)
}

func (c *Checkpointer) planRun(status state.CheckpointStatus, cause device.Cause) checkpointPlan {
	totals := c.state.GetTotals()
	plan := checkpointPlan{previous: status.Manifest, rangeState: c.state.GetRangeState(), tileCount: totals.CountTileRecords(), cause: cause, allowance: math.MaxInt64}
	plan.blockBytes, plan.weight, plan.logicalWritten = totals.Indexed.Bytes, getRecordWeight(totals), totals.LogicalWritten
	previous := plan.previous
	// The lost entries of an earlier generation may have freed parts of its checkpoint.
	plan.isBase = c.needsBase || !previous.HasRecords() || !previous.IsOfGeneration(c.term.Number) || previous.Keys != plan.rangeState.Keys || previous.IsBaseOverdue(plan.weight)
	clusterMap := c.term.Maps.GetMap()
	plan.size = c.sizer.estimateSize()
	if cause == device.CauseCheckpoint {
		plan.growth = c.planGrowth(clusterMap)
	}
	plan.maxIncrementBytes = plan.size.getMaxBaseBytes() + c.sizer.getSlackBytes(clusterMap) - plan.size.chainBytes
	if c.refused.delay > 0 {
		// The disks lack the quota, so the smaller of the two runs is the one that may fit.
		plan.maxIncrementBytes = plan.size.baseBytes
	}
	isBudgeted := cause == device.CauseCheckpoint && !c.capacity.isUnderPressure(clusterMap)
	if geometry, err := c.term.Stripes.ChooseGeometry(cause); err == nil && isBudgeted {
		age := c.pacer.GetLag()
		if now, _ := c.term.Clock.Read(); previous.HasRecords() {
			age = max(now.Timestamp.Sub(time.UnixMilli(previous.Time)), 0)
		}
		usage := checkpoint.Usage{
			SealCost:     max(totals.Ledger.GetSealCost(), float64(geometry.GetWidth())/float64(geometry.DataCount)),
			LogicalBytes: totals.LogicalWritten, LiveBytes: totals.LiveBytes, SpentBytes: status.SpentBytes, StagedBytes: int64(totals.StagedBytes),
			Age: age, IsLoadStopped: c.node.Budget.isLoadStopped(),
		}
		usage.TurnoverBytes, usage.TurnoverBalance = totals.Ledger.GetTurnover(totals.GetSealedLiveBytes())
		plan.allowance = c.budget.GetAllowance(usage)
	}
	// The records of blocks are too large for their count to show the garbage in the chain.
	hasDeadBlocks := c.peakBlockBytes-totals.Indexed.Bytes > max(totals.Indexed.Bytes, plan.size.chainBytes/deadBlockDivisor, checkpoint.SmallestRunSize)
	plan.isBase = plan.isBase || hasDeadBlocks && plan.allowance >= maxStripeCost*entrySize*(plan.weight+previous.OtherRecordCount)
	plan.isBase = plan.isBase || previous.IsBaseDue(totals.CountTileRecords()) && plan.allowance >= previous.EstimateBaseSize(totals.CountTileRecords(), plan.size.chainBytes)
	return plan
}

// startRun calls finish, unless it is nil, with the runner's lock.
func (c *Checkpointer) startRun(plan checkpointPlan, finish func(err error)) {
	wasRequested, neededBase := c.isRequested, c.needsBase
	if !plan.isOnlyForMap {
		c.isRequested, c.needsBase = false, false
	}
	run := &checkpointRun{environment: c.environment, checkpointPlan: plan, lastNumber: &c.lastNumber, sealer: c.sealer}
	clusterMap, sample, startedAt := c.term.Maps.GetMap(), c.sizer.startSample(), c.term.Now()
	c.runner.start(task{kind: jobCheckpoint, run: run.writeCheckpoint, finish: func(err error) {
		if run.isBase && (err == nil || errors.Is(err, errOverAllowance)) {
			c.sizer.finishSample(sample, cmp.Or(run.storedBytes, run.measuredBytes), run.expansionBytes)
		}
		if err == nil {
			c.mapCredentials = clusterMap.Credentials
			c.recordSuccess(run, c.term.Now()-startedAt)
		} else {
			c.isRequested, c.needsBase = c.isRequested || wasRequested, c.needsBase || neededBase || errors.Is(err, errUnreadableChain)
			if errors.Is(err, errOverAllowance) {
				// The margin is for the records that are added meanwhile.
				c.requiredBytes, c.measuredWeight = run.measuredBytes+run.measuredBytes/4, plan.weight
			}
			if errors.Is(err, chunkstore.ErrFull) && len(run.parts) > 0 {
				c.refused.recordRefusal(c.term.Now(), c.capacity.getReportedFillPercent(clusterMap), plan.size)
			}
			c.runner.postpone(jobCheckpoint, checkpointRetryDelay)
		}
		if finish != nil {
			finish(err)
		} else if err == nil && !plan.isOnlyForMap {
			c.scheduleReclaim()
		}
	}})
}

func (c *Checkpointer) recordSuccess(run *checkpointRun, duration time.Duration) {
	c.mapVersion, c.mapSecretDigest, c.mapCheckAt = run.export.Version, run.export.SecretDigest, c.term.Now()+time.Second
	c.mapWriteTime, c.mapWaitingSince = 0, 0
	if run.manifest == nil {
		return
	}
	if run.isOnlyForMap {
		c.mapWriteTime = time.Duration(len(run.export.Encrypted)) * time.Second / mapBytesPerSecond
		return
	}
	if run.isBase {
		c.peakBlockBytes = run.blockBytes
	}
	c.isAwaitedByParent, c.requiredBytes, c.refused = false, 0, refusedRun{}
	if run.storedBytes > run.allowance {
		c.requiredBytes, c.measuredWeight = run.storedBytes, run.weight
	}
	c.deadline.recordRun(run, duration)
	c.pacer.RecordRun()
}

// isNextRunUnfunded reports whether the allowance lacks the run that the frees of a compaction would need. The
// caller holds the runner's lock.
func (c *Checkpointer) isNextRunUnfunded() bool {
	// The allowance of a child may lack its first run.
	if c.isNarrowed() && c.runner.getLastError(jobCheckpoint) != nil {
		return true
	}
	return c.requiredBytes > 0 && c.planRun(c.state.GetCheckpointStatus(), device.CauseCheckpoint).allowance < c.requiredBytes
}

// getRequiredBytes returns the allowance that the next run waits for, or 0. The caller holds the runner's lock.
func (c *Checkpointer) getRequiredBytes() int64 { return c.requiredBytes }

// isNextRunLate reports whether the last run has failed, or a change has waited well beyond maxFreeWait. The caller
// holds the runner's lock.
func (c *Checkpointer) isNextRunLate() bool {
	return c.runner.getLastError(jobCheckpoint) != nil || c.pacer.GetLag() > maxFreeWait+checkpointWaitTimeout
}

// requestBase replaces all parts, because one cannot be repaired or must be rewritten. The caller holds the runner's lock.
func (c *Checkpointer) requestBase(part chunkstore.SegmentID) {
	if current, _ := c.state.GetSegments().FindLoaded(part); current != nil && current.LiveBytes > 0 && c.runner.countRunning(jobCheckpoint) == 0 {
		c.needsBase = true
	}
}

// getRecordWeight returns the size of the records that locate a shard's tiles and versions, in entries.
func getRecordWeight(totals state.Totals) int64 {
	return totals.CountTileRecords() + totals.Indexed.Bytes/entrySize
}
