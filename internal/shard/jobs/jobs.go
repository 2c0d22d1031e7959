package jobs

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// Node is what the jobs of all leaders of a node share.
type Node struct {
	// splits is nil if shards never split.
	splits SplitRegistry
	// A shard splits above splitTileCount tiles, or above splitLoad.
	splitTileCount, splitLoad int64
	Budget                    Budget
	CheckpointQuota           CheckpointQuota
	// ExportMap returns the cluster map for a checkpoint.
	ExportMap func() MapExport
	// GetSecretDigest returns the MapExport.SecretDigest that an export would have now.
	GetSecretDigest func() uint64

	SlideIndex SlideIndexOptions
	// slideIndexLock is held during each task of a SlideIndexer.
	slideIndexLock *sched.Semaphore

	failures jobFailureLog
	// repairLock is held during a paced rebuild, and guards repairIdleAt.
	repairLock   *sched.Semaphore
	repairIdleAt time.Duration
	// slideStepLock is held for slideStepInterval before each step on slide records.
	slideStepLock *sched.Semaphore
	// placementLoadLock is held while a leader reads all its segments, which all leaders do after the same failure.
	placementLoadLock *sched.Semaphore
	// These count running tasks. No rebalance starts during a repair.
	repairCount, rebalanceCount atomic.Int32
}

// NewNode uses defaults for limits that are 0.
func NewNode(scheduler sched.Scheduler, splits SplitRegistry, splitTileCount, splitLoad int64) *Node {
	return &Node{
		splits:            splits,
		splitTileCount:    cmp.Or(splitTileCount, defaultSplitTileCount),
		splitLoad:         cmp.Or(splitLoad, defaultSplitLoad),
		CheckpointQuota:   CheckpointQuota{baseLock: sched.NewSemaphore(scheduler, 1)},
		slideStepLock:     sched.NewSemaphore(scheduler, 1),
		placementLoadLock: sched.NewSemaphore(scheduler, 1),
		slideIndexLock:    sched.NewSemaphore(scheduler, 1),
		repairLock:        sched.NewSemaphore(scheduler, 1),
	}
}

// environment is the dependencies of every job. It is immutable.
type environment struct {
	node           *Node
	term           *leadership.Term
	state          state.View
	catalog        *catalog.Registry
	catalogSweeper *catalog.Sweeper
	runner         *runner
	locks          *segmentLocks
	chunks         *chunkTracker
	relocator      *relocator
	adoption       *adoptionState
	retention      *retention
	capacity       capacityModel
	tableCredit    tableCredit
	Details        *details.Source
	// mayHaveRestoreLimits is false if the shard has no state.RestoreLimit.
	mayHaveRestoreLimits atomic.Bool
	historyLosses        termHistoryLosses
	// requestBase is that of the Checkpointer, and scheduleReclaim that of the Set.
	requestBase     func(part chunkstore.SegmentID)
	scheduleReclaim func()
}

// Set is the background work of one term.
type Set struct {
	*environment
	Sealer       *Sealer
	Checkpointer *Checkpointer
	Purger       *Purger
	Splitter     *Splitter
	Reclaimer    *Reclaimer
	Rebalancer   *Rebalancer
	SlideIndexer *SlideIndexer
	compactor    *compactor
	repairer     *repairer
	slides       *slideMaintainer
	versions     *versionExpirer

	sharedCompactor *sharedCompactor
	adoptionLock    *sched.Semaphore
}

// NewSet starts no task.
func NewSet(node *Node, term *leadership.Term, registry *catalog.Registry) *Set {
	e := &environment{node: node, term: term, state: term.State, catalog: registry, locks: newSegmentLocks(), adoption: &adoptionState{term: term}}
	e.catalogSweeper = catalog.NewSweeper(registry, term.Now())
	e.runner = &runner{term: term, locks: e.locks, failures: &node.failures, running: map[uint64]jobKind{}}
	e.chunks = newChunkTracker(e)
	e.chunks.startTerm()
	e.relocator, e.capacity = &relocator{environment: e}, capacityModel{term: term, runner: e.runner}
	e.retention = &retention{term: term, locks: e.locks, adoption: e.adoption, pinned: map[chunkstore.SegmentID]struct{}{}}
	j := &Set{environment: e, repairer: &repairer{environment: e}, adoptionLock: sched.NewSemaphore(term.Scheduler, 1)}
	j.Sealer = &Sealer{environment: e, progress: &sched.Event{}}
	j.Checkpointer = &Checkpointer{environment: e, sealer: j.Sealer, sizer: &checkpointSizer{environment: e}}
	j.Rebalancer = &Rebalancer{environment: e, repairer: j.repairer, sealer: j.Sealer, checkpointer: j.Checkpointer}
	j.Reclaimer = &Reclaimer{environment: e, freedAt: map[chunkstore.SegmentID]time.Duration{}}
	j.compactor = &compactor{environment: e, checkpoints: j.Checkpointer}
	j.sharedCompactor = &sharedCompactor{compactor: j.compactor}
	e.requestBase, e.scheduleReclaim = j.Checkpointer.requestBase, j.scheduleReclaim
	j.Splitter = &Splitter{environment: e, sealer: j.Sealer, load: loadTracker{limit: node.splitLoad, windowStart: term.Now(), missedTileCount: term.State.GetMissedTileCount()}}
	j.slides = &slideMaintainer{environment: e, unbalanced: map[tile.RoutingKey]struct{}{}}
	e.Details, j.SlideIndexer = details.NewSource(term), newSlideIndexer(e, j.Checkpointer)
	limits, err := state.ListRestoreLimits(term.State)
	e.mayHaveRestoreLimits.Store(len(limits) > 0 || err != nil)
	j.versions = &versionExpirer{environment: e, lock: sched.NewSemaphore(term.Scheduler, maxRestoreCount)}
	j.Purger = &Purger{
		environment: e, reclaimer: j.Reclaimer, splitter: j.Splitter, sealer: j.Sealer, checkpointer: j.Checkpointer,
		requests: map[protocol.RequestID]*purgeProgress{},
	}
	return j
}

// Schedule starts the background work that is due. It does no I/O.
func (j *Set) Schedule() {
	clusterMap := j.term.Maps.GetMap()
	if clusterMap == nil {
		return
	}
	status := j.term.Replica.GetStatus()
	j.runner.lock()
	defer j.runner.unlock()
	if j.isAwaitingImport(clusterMap) {
		return
	}
	j.Sealer.updateSealThreshold(clusterMap, status.IsStagingUnderPressure, status.Refusal)
	j.Sealer.scheduleSeal()
	j.Checkpointer.scheduleCheckpoint(clusterMap)
	j.Reclaimer.scheduleFree(clusterMap)
	j.Reclaimer.scheduleReferenceGrowth(clusterMap)
	j.scheduleAdoption(clusterMap)
	j.repairer.scheduleRepair(clusterMap)
	j.compactor.scheduleCompaction(clusterMap)
	j.sharedCompactor.scheduleSharedCompaction(clusterMap)
	j.Rebalancer.scheduleRebalance(clusterMap)
	j.startPrepared(jobLossMarking, func() func() error { return j.relocator.prepareLossMarking(status.LostPayloads) })
	j.startPrepared(jobCatalogCleanup, j.catalog.PrepareCleanup)
	j.scheduleCatalogSweep(clusterMap)
	j.term.Index.RemoveIdleFilters(j.term.Now())
	j.Splitter.scheduleSplit(clusterMap)
	j.slides.scheduleMaintenance(clusterMap)
	j.SlideIndexer.scheduleIndexing(clusterMap)
	j.SlideIndexer.scheduleHistoryExpiry(clusterMap)
	j.versions.scheduleExpiry(clusterMap)
}

// isAwaitingImport reports whether the shard is the child of a split whose import has not begun. A task that started now
// could still be running during the import, and would then change the imported records.
func (j *Set) isAwaitingImport(clusterMap *clustermap.Map) bool {
	isOwn := func(pending clustermap.Shard) bool { return pending.ID == j.term.ID }
	return j.state.GetRangeState().Depth == 0 && slices.ContainsFunc(clusterMap.PendingShards, isOwn)
}

// scheduleReclaim follows a compaction or a checkpoint at once, because on full disks each step of reclaiming space
// waits for the previous one. The caller holds the runner's lock.
func (j *Set) scheduleReclaim() {
	clusterMap := j.term.Maps.GetMap()
	j.Checkpointer.scheduleCheckpoint(clusterMap)
	j.Reclaimer.scheduleFree(clusterMap)
	j.compactor.scheduleCompaction(clusterMap)
}

func (j *Set) scheduleCatalogSweep(clusterMap *clustermap.Map) {
	if !j.runner.canStart(jobCatalogSweep) {
		return
	}
	if run, finish := j.catalogSweeper.PrepareStep(clusterMap.Settings.ReclaimTime); run != nil {
		j.runner.start(task{kind: jobCatalogSweep, run: run, finish: finish})
	}
}

// StartCatalogCleanup starts the checks of localities that are due, unless one runs.
func (j *Set) StartCatalogCleanup() {
	j.runner.lock()
	defer j.runner.unlock()
	j.startPrepared(jobCatalogCleanup, j.catalog.PrepareCleanup)
}

// FinishApply starts the work that applied entries have caused.
func (j *Set) FinishApply(applied *state.Applied) {
	j.runner.lock()
	defer j.runner.unlock()
	j.chunks.noteLayoutChanges(applied.LayoutChanges)
	j.Splitter.noteChanges(applied)
	j.SlideIndexer.noteChanges(applied.Records)
	j.slides.noteChanges(applied.Slides)
	if clusterMap := j.term.Maps.GetMap(); applied.HasDeadSegment && clusterMap != nil {
		j.Reclaimer.scheduleFree(clusterMap)
	}
	j.Sealer.scheduleSeal()
}

// ScheduleKeyFilter starts the scan that gives locality a key filter.
func (j *Set) ScheduleKeyFilter(locality *tileindex.WrittenLocality) {
	j.runner.lock()
	defer j.runner.unlock()
	j.startPrepared(jobKeyFilter, func() func() error { return j.term.Index.PrepareFilter(locality, j.term.Now()) })
}

// startPrepared runs the result of prepare, unless that is nil.
func (j *Set) startPrepared(kind jobKind, prepare func() func() error) {
	if !j.runner.canStart(kind) {
		return
	}
	if run := prepare(); run != nil {
		j.runner.start(task{kind: kind, run: run})
	}
}
