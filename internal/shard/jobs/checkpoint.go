package jobs

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// A checkpoint refers to segments, so a segment whose tiles have moved or been overwritten is freed only once a checkpoint has
// their new locations. A segment whose tiles are deleted is freed at once: a recovery that undoes those
// deletes lists the tiles as unreadable.

const (
	// checkpointRetryDelay is the pause after a failure.
	checkpointRetryDelay = 2 * time.Second
	// maxFreeWait bounds the time until a run is due for a free.
	maxFreeWait = 30 * time.Second
	// minUrgentFreeBytes of overwritten tiles start a run at once on nearly full disks.
	minUrgentFreeBytes = 16 * checkpoint.SmallestRunSize
	// freeDelayDivisor gives the share of the reclaim time for which a free may wait for the next run.
	freeDelayDivisor = 16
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
	reclaimer *Reclaimer
	compactor *compactor
	sealer    *Sealer
	pacer     checkpoint.Pacer
	budget    checkpoint.Budget
	// isRequested makes a run due, and needsBase makes it a base.
	isRequested, needsBase bool
	// lastNumber is that of the last part. Only the running task uses it.
	lastNumber uint64
	// requiredBytes is the allowance that a run which has exceeded it waits for. It was measured at measuredTileCount tiles.
	requiredBytes, measuredTileCount int64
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
	// shortage is set while runs are refused for lack of space.
	shortage *spaceShortage
}

// checkpointPlan is the input of one task.
type checkpointPlan struct {
	previous   *checkpoint.Manifest
	rangeState state.RangeState
	tileCount  int64
	isBase     bool
	// isOnlyForMap means a run without records, which is written only if the map has changed.
	isOnlyForMap bool
	cause        device.Cause
	// allowance bounds the stored bytes, unless a free waits for the run, which isAwaited means.
	allowance int64
	isAwaited bool
}

// scheduleCheckpoint starts a run if one is due. The caller holds the runner's lock.
func (c *Checkpointer) scheduleCheckpoint(clusterMap *clustermap.Map) {
	c.sealer.scheduleUrgentSeal()
	status := c.state.GetCheckpointStatus()
	observation := c.observe(clusterMap, status)
	c.locks.checkpointedIndex = max(c.locks.checkpointedIndex, observation.CoveredIndex)
	isDue := c.pacer.Observe(observation) || c.isRequested || c.needsBase
	isOverdue := c.isOverwriteOverdue(status, observation.FreeDelay == 0, clusterMap.Settings.ReclaimTime)
	// The chunks of an earlier generation's checkpoints are kept until this one has its own.
	isRecovered := clustermap.GetGeneration(c.term.Number) > 0 && !status.Manifest.IsOfGeneration(c.term.Number)
	isMapDue := c.observeMap(clusterMap)
	c.releaseUnneededSegments()
	if !c.runner.canStart(jobCheckpoint) {
		return
	}
	if tileCount := c.state.GetTotals().TileCount; 2*tileCount < c.measuredTileCount {
		c.requiredBytes = 0
	}
	if (isDue || isOverdue || isRecovered) && c.isSettled(clusterMap) {
		plan := c.planRun(status, device.CauseCheckpoint)
		if isRecovered {
			plan.cause, plan.allowance = device.CauseRepair, math.MaxInt64
		}
		// The frees after a split need a base of this shard and of each child. They exceed the allowance only for a purge, on full disks or beyond the space bound.
		mayExceed := observation.FreeDelay == 0 || !c.isNarrowed() || c.sumUnreferencedBytes() > c.state.GetTotals().LiveBytes
		plan.isAwaited = c.isAwaitedByParent || isOverdue || mayExceed && c.mayHaveCheckpoint() && c.isFreeWaiting(status)
		if plan.allowance >= c.requiredBytes || plan.isAwaited {
			c.startRun(plan, nil)
			return
		}
		c.recordFailure()
	}
	if !isRecovered && isMapDue {
		c.startRun(checkpointPlan{previous: status.Manifest, isOnlyForMap: true, cause: device.CauseCheckpoint, allowance: math.MaxInt64}, nil)
	}
}

// isOverwriteOverdue reports whether a run must exceed the allowance so that overwritten content is freed. That content
// is never freed before the run, because the last checkpoint has no other for its key.
func (c *Checkpointer) isOverwriteOverdue(status state.CheckpointStatus, isFreeUrgent bool, reclaimTime time.Duration) bool {
	if status.OverwrittenIndex <= c.locks.checkpointedIndex || !c.mayHaveCheckpoint() {
		return false
	}
	isAfterSplit := c.isNarrowed() || !status.Manifest.HasRecords()
	return isFreeUrgent || c.getLag() >= reclaimTime/2 && (!isAfterSplit || c.sumUnreferencedBytes() > c.state.GetTotals().LiveBytes)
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
	observation.VacatedIndex = max(status.VacatedIndex, status.OverwrittenIndex)
	if c.mapWaitingSince != 0 {
		observation.MapLag = observation.Now - c.mapWaitingSince
	}
	if status.Manifest != nil {
		observation.CoveredIndex = status.Manifest.Index
	}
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
	fillPercent := c.compactor.getFillPercent(clusterMap)
	if fillPercent < compaction.PressureFillPercent {
		return false
	}
	if fillPercent >= chunkstore.FullPercent || status.VacatedIndex > coveredIndex || status.OverwrittenIndex <= coveredIndex {
		return true
	}
	// The pieces of an overwritten large object still count as live.
	waitingBytes := c.sumUnreferencedBytes()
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
	plan := checkpointPlan{previous: status.Manifest, rangeState: c.state.GetRangeState(), tileCount: totals.TileCount, cause: cause, allowance: math.MaxInt64}
	previous := plan.previous
	// The lost entries of an earlier generation may have freed parts of its checkpoint.
	plan.isBase = c.needsBase || !previous.HasRecords() || !previous.IsOfGeneration(c.term.Number) || previous.Keys != plan.rangeState.Keys
	if geometry, err := c.term.Stripes.ChooseGeometry(cause); err == nil && cause == device.CauseCheckpoint {
		age := c.pacer.GetLag()
		if now, _ := c.term.Clock.Read(); previous.HasRecords() {
			age = max(now.Timestamp.Sub(time.UnixMilli(previous.Time)), 0)
		}
		usage := checkpoint.Usage{
			SealCost:     max(totals.Ledger.GetSealCost(), float64(geometry.GetWidth())/float64(geometry.DataCount)),
			LogicalBytes: max(totals.LogicalWritten, totals.LiveBytes), SpentBytes: status.SpentBytes, StagedBytes: int64(totals.StagedBytes), Age: age,
			IsLoadStopped: c.node.Budget.isLoadStopped(),
		}
		usage.TurnoverBytes, usage.TurnoverBalance = totals.Ledger.GetTurnover(totals.GetSealedLiveBytes())
		plan.allowance = c.budget.GetAllowance(usage)
	}
	plan.isBase = plan.isBase || previous.IsBaseDue(totals.TileCount) && plan.allowance >= previous.EstimateBaseSize(totals.TileCount, c.sumPartBytes())
	return plan
}

func (c *Checkpointer) sumPartBytes() (total int64) {
	for part := range c.state.VisitSegments {
		if checkpoint.IsPart(part.Layout.ID) && part.LiveBytes > 0 {
			total += int64(part.Layout.GetStoredBytes())
		}
	}
	return total
}

// startRun calls finish, unless it is nil, with the runner's lock.
func (c *Checkpointer) startRun(plan checkpointPlan, finish func(err error)) {
	wasRequested, neededBase := c.isRequested, c.needsBase
	if !plan.isOnlyForMap {
		c.isRequested, c.needsBase = false, false
	}
	run := &checkpointRun{environment: c.environment, checkpointPlan: plan, lastNumber: &c.lastNumber, shortage: c.shortage, freeBytes: sumFreeBytes(c.term.Maps.GetMap())}
	if run.shortage == nil {
		run.shortage = c.anticipateShortage(run)
	}
	credentials := c.term.Maps.GetMap().Credentials
	c.runner.start(task{kind: jobCheckpoint, run: func() error { return run.updateShortage(run.writeCheckpoint()) }, finish: func(err error) {
		c.shortage = run.shortage
		if err == nil {
			c.mapCredentials = credentials
			c.recordSuccess(run)
		} else {
			c.isRequested, c.needsBase = c.isRequested || wasRequested, c.needsBase || neededBase || errors.Is(err, errUnreadableChain)
			if errors.Is(err, errOverAllowance) {
				// The margin is for the records that are added meanwhile.
				c.requiredBytes, c.measuredTileCount = run.storedBytes+run.storedBytes/4, plan.tileCount
			}
			if !plan.isOnlyForMap {
				c.recordFailure()
			}
			c.runner.postpone(jobCheckpoint, checkpointRetryDelay)
		}
		if finish != nil {
			finish(err)
		} else if err == nil && !plan.isOnlyForMap {
			// On full disks, the next compaction waits for these frees, and its own frees for the next run.
			c.reclaimer.scheduleFree(c.term.Maps.GetMap())
			c.scheduleCheckpoint(c.term.Maps.GetMap())
		}
	}})
}

func (c *Checkpointer) recordSuccess(run *checkpointRun) {
	c.mapVersion, c.mapSecretDigest, c.mapCheckAt = run.export.Version, run.export.SecretDigest, c.term.Now()+time.Second
	c.mapWriteTime, c.mapWaitingSince = 0, 0
	if run.manifest == nil {
		return
	}
	if run.isOnlyForMap {
		c.mapWriteTime = time.Duration(len(run.export.Encrypted)) * time.Second / mapBytesPerSecond
		return
	}
	c.isAwaitedByParent, c.requiredBytes = false, 0
	if run.storedBytes > run.allowance {
		c.requiredBytes, c.measuredTileCount = run.storedBytes, run.tileCount
	}
	c.locks.checkpointedIndex = max(c.locks.checkpointedIndex, run.manifest.Index)
	maps.DeleteFunc(c.locks.released, func(id chunkstore.SegmentID, _ struct{}) bool { return c.state.FindSegment(id) == nil })
	c.pacer.RecordRun()
}

// recordFailure lets the frees go ahead if no checkpoint can name their segments.
func (c *Checkpointer) recordFailure() {
	if !c.mayHaveCheckpoint() {
		c.locks.checkpointedIndex = max(c.locks.checkpointedIndex, c.state.GetCommittedIndex())
	}
}

// mayHaveCheckpoint reports whether a recovery may restore the shard from its own checkpoint or that of an ancestor.
func (c *Checkpointer) mayHaveCheckpoint() bool {
	return c.state.GetCheckpointStatus().Manifest.HasRecords() || c.state.GetRangeState().Depth > 0 || clustermap.GetGeneration(c.term.Number) > 0
}

// needsRedundancy reports whether a shard refers to the segment, or the last checkpoint may. The caller holds the runner's lock.
func (c *Checkpointer) needsRedundancy(candidate *state.Segment) bool {
	return candidate.IsReferenced() || c.locks.isKeptForCheckpoint(candidate)
}

// isFreeWaiting reports whether a segment is kept only until the next run.
func (c *Checkpointer) isFreeWaiting(status state.CheckpointStatus) bool {
	return status.VacatedIndex > c.locks.checkpointedIndex && len(c.state.SelectSegments(func(candidate *state.Segment) bool {
		return !candidate.IsReferenced() && c.locks.isKeptForCheckpoint(candidate)
	})) > 0
}

// sumUnreferencedBytes returns the size of the tiles in the segments that wait for their free.
func (c *Checkpointer) sumUnreferencedBytes() (total int64) {
	for candidate := range c.state.VisitSegments {
		if !candidate.IsReferenced() {
			total += int64(candidate.Layout.TileBytes)
		}
	}
	return total
}

// isCompactionPostponed reports whether the allowance lacks the run that the frees of a compaction would need. The
// caller holds the runner's lock.
func (c *Checkpointer) isCompactionPostponed() bool {
	// The allowance of a child may lack its first run.
	if c.isNarrowed() && c.runner.getLastError(jobCheckpoint) != nil {
		return true
	}
	return c.requiredBytes > 0 && c.mayHaveCheckpoint() && c.planRun(c.state.GetCheckpointStatus(), device.CauseCheckpoint).allowance < c.requiredBytes
}

// requestBase replaces all parts, because one cannot be repaired or must be rewritten. The caller holds the runner's lock.
func (c *Checkpointer) requestBase(part chunkstore.SegmentID) {
	if current := c.state.FindSegment(part); current != nil && current.LiveBytes > 0 && c.runner.countRunning(jobCheckpoint) == 0 {
		c.needsBase = true
	}
}

// isOrphanKept reports whether an unreferenced chunk may be the newest checkpoint that a recovery would find.
// The caller holds the runner's lock.
func (c *Checkpointer) isOrphanKept(id chunkstore.ChunkID) bool {
	return checkpoint.IsPart(id.Segment) && clustermap.GetGeneration(id.Segment.Term) < clustermap.GetGeneration(c.term.Number) &&
		!c.state.GetCheckpointStatus().Manifest.IsOfGeneration(c.term.Number)
}
