package shard

import (
	"cmp"
	"context"
	"errors"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// jobRetryDelay is the pause after a background job has failed.
const jobRetryDelay = 400 * time.Millisecond

// background is the context of all work that ends with its process or its leader.
var background = context.Background()

// leader is the state of one term of leadership. All of it can be rebuilt by a successor.
type leader struct {
	*stateMachine
	term       uint64
	startedAt  time.Duration
	stopped    sched.Event
	proposer   proposer
	cache      payloadCache
	entries    *entryCache
	prefetched prefetchedCells
	keyFilters keyFilters
	uploads    uploadLocks
	catalog    catalogRegistry
	deletions  deletionLog
	load       loadTracker
	// minMapVersion is that of the earlier terms. See bucket_fence.go.
	minMapVersion uint64

	// The fields below are guarded by stateMachine.mutex.

	lastJobNumber     uint64
	runningJobs       map[uint64]*jobClass
	lastWriteSequence uint64
	// openWrites is the stripe writes whose chunks may still become referenced.
	openWrites map[chunkstore.WriteID]struct{}
	// busySegments is the segments that a job is compacting, repairing or freeing.
	busySegments map[chunkstore.SegmentID]struct{}

	sealing    sealState
	compacting compactionState
	freeing    freeState
	repairing  repairState
	splitting  splitState
	purging    purgeState
}

func newLeader(machine *stateMachine, term uint64) *leader {
	l := &leader{
		stateMachine: machine,
		term:         term,
		cache:        payloadCache{freeBytes: &machine.service.payloadCacheFreeBytes, payloads: map[uint64]cachedPayload{}},
		entries:      machine.service.entryTable.newCache(),
		catalog:      catalogRegistry{localities: map[tile.RoutingKey]*registration{}, shrunkAt: map[tile.RoutingKey]time.Duration{}},
		openWrites:   map[chunkstore.WriteID]struct{}{},
		busySegments: map[chunkstore.SegmentID]struct{}{},
		sealing:      sealState{progress: &sched.Event{}},
		freeing:      freeState{freedAt: map[chunkstore.SegmentID]time.Duration{}},
		repairing:    repairState{presence: map[chunkstore.SegmentID][]chunkPresence{}},
		purging:      purgeState{requests: map[protocol.RequestID]*purgeProgress{}},
		runningJobs:  map[uint64]*jobClass{},
	}
	l.proposer = newProposer(machine, term, &l.cache)
	l.catalog.cursors = map[clustermap.ShardID]deletionCursor{}
	l.minMapVersion = machine.totals.minMapVersion
	l.load.limit, l.load.windowStart = machine.service.SplitLoad, l.now()
	l.startedAt = l.now()
	machine.service.NotifyMapChanged()
	return l
}

func (l *leader) stop() {
	l.stopped.Set()
	l.proposer.stop()
	l.cache.clear()
}

func (l *leader) now() time.Duration { return l.service.Scheduler.Now() }

// sleep returns replication.ErrNotLeader if leadership ends within duration.
func (l *leader) sleep(duration time.Duration) error {
	if l.stopped.IsSet() || (duration > 0 && l.stopped.Wait(background, l.service.Scheduler, duration)) {
		return replication.ErrNotLeader
	}
	return nil
}

// readConfirmed calls read, and returns nil only if the state that it saw was current.
func (l *leader) readConfirmed(read func() error) error {
	confirmation := l.replica.ConfirmLeadership(l.term)
	readErr := read()
	if err := confirmation.Wait(); err != nil {
		return err
	}
	// A former leader's part of the index may have been replaced or deleted under the reader.
	if l.stopped.IsSet() {
		return replication.ErrNotLeader
	}
	return readErr
}

// finishApply is called after each group of applied entries.
func (l *leader) finishApply(releasedPayloads []uint64, shrunkLocalities []tile.RoutingKey, cells []cell) {
	if len(releasedPayloads) > 0 {
		l.cache.remove(releasedPayloads)
	}
	l.keyFilters.addCells(cells)
	l.catalog.noteShrunk(shrunkLocalities, l.now())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.splitting.copy != nil {
		l.splitting.copy.noteChanges(cells)
	}
	if clusterMap := l.service.Maps.GetMap(); l.hasDeadSegment && clusterMap != nil {
		l.hasDeadSegment = false
		l.scheduleFree(clusterMap)
	}
	l.scheduleSeal()
}

// scheduleJobs starts the background work that is due.
func (l *leader) scheduleJobs() {
	clusterMap := l.service.Maps.GetMap()
	if clusterMap == nil {
		return
	}
	isUnderPressure := l.replica.GetStatus().IsStagingUnderPressure
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateSealThreshold(clusterMap, isUnderPressure)
	l.scheduleSeal()
	l.scheduleFree(clusterMap)
	l.scheduleLoanGrowth()
	l.scheduleRepair(clusterMap)
	l.scheduleCompaction(clusterMap)
	l.scheduleCatalogCleanup()
	l.keyFilters.removeIdle(l.now())
	l.scheduleSplit(clusterMap)
}

// jobClass limits the concurrency of one kind of job, and pauses it after a failure.
type jobClass struct {
	runningCount int
	retryAt      time.Duration
	lastError    error
}

func (l *leader) canStart(class *jobClass, limit int) bool {
	return class.runningCount < limit && l.now() >= class.retryAt && !l.stopped.IsSet() && l.lineage.Load().phase != phaseImporting
}

// startJob runs work in a task, and then finish with the mutex held. The caller holds the mutex.
func (l *leader) startJob(class *jobClass, name string, work func() error, finish func()) {
	class.runningCount++
	l.lastJobNumber++
	number := l.lastJobNumber
	l.runningJobs[number] = class
	l.service.Scheduler.Go(func() {
		err := work()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		class.runningCount--
		delete(l.runningJobs, number)
		if err != nil {
			class.retryAt = l.now() + jobRetryDelay
			if !l.stopped.IsSet() && !errors.Is(err, replication.ErrNotLeader) {
				l.service.logJobFailure(name, l.id, err)
			}
		}
		if class.lastError = err; err == nil {
			l.service.Logger.Debug("finished a job", "job", name, "shard", l.id)
		}
		if finish != nil {
			finish()
		}
	})
}

// runWithoutHandover runs work that writes stripes. A change of leader would waste them.
func (l *leader) runWithoutHandover(work func() error) error {
	finish, err := l.replica.DeferHandover(l.term, false)
	if err != nil {
		return err
	}
	defer finish()
	return work()
}

// runWhileLeading returns the result of work, or replication.ErrNotLeader as soon as leadership
// ends. A leader that is cut off from its peers then does not hold a request for their timeouts.
// The work goes on, so it must change nothing that the caller still reads.
func runWhileLeading[T any](l *leader, work func() (T, error)) (T, error) {
	const pollInterval = 50 * time.Millisecond
	var done sched.Event
	var result T
	var err error
	l.service.Scheduler.Go(func() {
		result, err = work()
		done.Set()
	})
	for !done.Wait(background, l.service.Scheduler, pollInterval) {
		if l.stopped.IsSet() {
			return *new(T), replication.ErrNotLeader
		}
	}
	return result, err
}

// pendingCall is a request of one task, whose result other tasks wait for.
type pendingCall struct {
	done sched.Event
	err  error
}

func (c *pendingCall) finish(err error) {
	c.err = err
	c.done.Set()
}

func (c *pendingCall) waitForResult(scheduler sched.Scheduler) error {
	c.done.Wait(background, scheduler, sched.Forever)
	return c.err
}

// visitInParallel calls visit for all elements, at most limit at a time. It returns the error of the
// first element that has one.
func visitInParallel[T any](scheduler sched.Scheduler, elements []T, limit int, visit func(T) error) error {
	failures := make([]error, len(elements))
	sched.RunLimited(scheduler, len(elements), limit, func(index int) { failures[index] = visit(elements[index]) })
	return cmp.Or(failures...)
}

// openWrite returns a new WriteID, whose chunks are not orphans until closeWrite.
func (l *leader) openWrite() chunkstore.WriteID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastWriteSequence++
	id := chunkstore.WriteID{Term: l.term, Sequence: l.lastWriteSequence}
	l.openWrites[id] = struct{}{}
	return id
}

// closeWrite is called once every operation that refers to the write has been applied or refused,
// or leadership has ended.
func (l *leader) closeWrite(id chunkstore.WriteID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.openWrites, id)
}

// isIdle reports that no job uses the segment, so that its live bytes can only fall. The caller
// holds the mutex.
func (l *leader) isIdle(candidate *sealedSegment) bool {
	_, isBusy := l.busySegments[candidate.layout.ID]
	return !isBusy && !l.isFilling(candidate)
}

// isFilling reports that tiles are still being relocated into the segment. The caller holds the mutex.
func (l *leader) isFilling(candidate *sealedSegment) bool {
	_, isOpen := l.openWrites[candidate.layout.ID.WriteID]
	return isOpen && candidate.lender == 0
}

// isFreeable reports that no shard refers to the segment, or ever will. The caller holds the mutex.
func (l *leader) isFreeable(candidate *sealedSegment) bool {
	if l.splitting.copy != nil {
		if _, isPinned := l.splitting.copy.pinned[candidate.layout.ID]; isPinned {
			return false
		}
	}
	return !candidate.isReferenced() && !l.isFilling(candidate)
}

// reserveSegments marks segments as busy and returns their records. The caller holds the mutex.
func (l *leader) reserveSegments(segments []*sealedSegment) []segmentRecord {
	records := make([]segmentRecord, len(segments))
	for index, reserved := range segments {
		records[index], l.busySegments[reserved.layout.ID] = reserved.segmentRecord, struct{}{}
	}
	return records
}

// releaseSegments reverses reserveSegments. The caller holds the mutex.
func (l *leader) releaseSegments(records []segmentRecord) {
	for _, record := range records {
		delete(l.busySegments, record.layout.ID)
	}
}

// commitWithRetry commits an operation whose preparation would be costly to repeat. It waits out
// refusals for as long as this leader lasts, except that of a payload for lack of room.
func (l *leader) commitWithRetry(committed operation, payload [][]byte) error {
	for {
		_, _, err := l.proposer.submit(committed, &submission{payload: payload, usesReserve: len(payload) > 0})
		isTransient := errors.Is(err, replication.ErrOverloaded) || errors.Is(err, replication.ErrNoQuorum) || errors.Is(err, replication.ErrNotLeader)
		if !isTransient || l.sleep(admissionRetryDelay) != nil {
			return err
		}
	}
}
