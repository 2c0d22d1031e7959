package jobs

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
)

// jobRetryDelay is the pause after a background job has failed.
const jobRetryDelay = 400 * time.Millisecond

// jobKind is one kind of task, with its own limit and its own pause after a failure.
type jobKind int

const (
	jobSealPlan jobKind = iota
	jobSeal
	jobRestage
	jobFree
	jobReferenceGrowth
	jobPresenceQuery
	jobPlacementLoad
	jobCandidateLoad
	jobRepairPlan
	jobRepair
	jobLayoutRefresh
	jobCompaction
	jobPurge
	jobSplit
	jobCatalogCleanup
	jobCatalogSweep
	jobKeyFilter
	jobLossMarking
	jobCheckpoint
	jobCheckpointSizing
	jobRebalance
	jobSharedCompaction
	jobAdoption
	jobSlideRecords
	jobSlideIndex
	jobHistoryExpiry
	jobVersionExpiry
	jobBudgetTransfer
	jobKindCount
)

// jobRules has the number of tasks of a kind that one shard runs at a time, and the kinds during
// which none starts.
var jobRules = [jobKindCount]struct {
	name       string
	limit      int
	excludedBy []jobKind
}{
	// A tile that is restaged during its seal is not relocated, and must be sealed again.
	jobSealPlan:        {"seal", 1, []jobKind{jobRestage}},
	jobSeal:            {"seal", maxSealJobs, nil},
	jobRestage:         {"restage", 1, []jobKind{jobSealPlan, jobSeal}},
	jobFree:            {"free", 1, nil},
	jobReferenceGrowth: {"reference growth", 1, nil},
	jobPresenceQuery:   {"survey", 1, nil},
	jobPlacementLoad:   {"placement load", 1, nil},
	jobCandidateLoad:   {"candidate load", 1, nil},
	jobRepairPlan:      {"repair plan", 1, nil},
	jobRepair:          {"repair", 2, nil},
	jobLayoutRefresh:   {"layout refresh", 1, nil},
	// A child would keep the segments that a compaction has just emptied, or the tiles that a purge erases.
	jobCompaction:     {"compaction", 2, []jobKind{jobSplit}},
	jobPurge:          {"purge", 1, []jobKind{jobSplit}},
	jobSplit:          {"split", 1, []jobKind{jobPurge}},
	jobRebalance:      {"rebalance", 1, []jobKind{jobSplit, jobPurge}},
	jobCatalogCleanup: {"catalog cleanup", 1, nil},
	// A removal would write the name of a purged locality to the journal again.
	jobCatalogSweep: {"catalog sweep", 1, []jobKind{jobPurge}},
	jobKeyFilter:    {"key filter scan", 1, nil},
	jobLossMarking:  {"loss marking", 1, nil},
	jobCheckpoint:   {"checkpoint", 1, nil},

	jobCheckpointSizing: {"checkpoint sizing", 1, nil},
	jobSharedCompaction: {"shared compaction", 1, nil},
	jobBudgetTransfer:   {"budget transfer", 1, nil},
	jobAdoption:         {"adoption", 1, nil},
	// A child takes over the partitions and tombstones, and a step would write a purged name to the journal again.
	jobHistoryExpiry: {"history expiry", 1, []jobKind{jobSplit}},
	jobVersionExpiry: {"version expiry", 1, []jobKind{jobSplit, jobPurge}},
	jobSlideIndex:    {"slide index", 1, []jobKind{jobSplit, jobPurge}},
	jobSlideRecords:  {"slide records", 1, []jobKind{jobSplit, jobPurge}},
}

// task is the I/O that a job has planned.
type task struct {
	kind jobKind
	// segments are locked until run has returned.
	segments []state.SegmentRecord
	// run is called without the runner's lock, and finish, which may be nil, with it.
	run    func() error
	finish func(err error)
}

// runner runs the tasks of one term. Its lock guards the state of all jobs, and includes the lock of
// the replicated state, so a job plans on a state that stands still. The methods other than
// those that lock or wait need it.
type runner struct {
	term     *leadership.Term
	locks    *segmentLocks
	failures *jobFailureLog

	mutex sync.RWMutex
	kinds [jobKindCount]struct {
		runningCount int
		retryAt      time.Duration
		lastError    error
	}
	lastNumber uint64
	running    map[uint64]jobKind
}

func (r *runner) lock() {
	r.mutex.Lock()
	r.term.State.RLock()
}

func (r *runner) unlock() {
	r.term.State.RUnlock()
	r.mutex.Unlock()
}

func (r *runner) lockShared() {
	r.mutex.RLock()
	r.term.State.RLock()
}

func (r *runner) unlockShared() {
	r.term.State.RUnlock()
	r.mutex.RUnlock()
}

func (r *runner) countRunning(kinds ...jobKind) (count int) {
	for _, kind := range kinds {
		count += r.kinds[kind].runningCount
	}
	return count
}

func (r *runner) canStart(kind jobKind) bool {
	return r.countRunning(kind) < jobRules[kind].limit && r.countRunning(jobRules[kind].excludedBy...) == 0 &&
		r.term.Now() >= r.kinds[kind].retryAt && !r.term.IsStopped() && !r.term.State.IsImporting()
}

// postpone starts no task of kind for delay.
func (r *runner) postpone(kind jobKind, delay time.Duration) {
	r.kinds[kind].retryAt = r.term.Now() + delay
}

func (r *runner) getLastError(kind jobKind) error { return r.kinds[kind].lastError }

// getSealError returns the error of the last plan or seal.
func (r *runner) getSealError() error {
	return cmp.Or(r.getLastError(jobSealPlan), r.getLastError(jobSeal))
}

func (r *runner) clearLastError(kind jobKind) { r.kinds[kind].lastError = nil }

func (r *runner) start(started task) {
	r.kinds[started.kind].runningCount++
	r.lastNumber++
	number := r.lastNumber
	r.running[number] = started.kind
	r.locks.lockSegments(started.segments)
	r.term.Scheduler.Go(func() {
		err := started.run()
		r.lock()
		defer r.unlock()
		r.locks.unlockSegments(started.segments)
		delete(r.running, number)
		r.recordResult(started.kind, err)
		if started.finish != nil {
			started.finish(err)
		}
	})
}

func (r *runner) recordResult(kind jobKind, err error) {
	r.kinds[kind].runningCount--
	r.kinds[kind].lastError = err
	if err == nil {
		r.term.Logger.Debug("finished a job", "job", jobRules[kind].name, "shard", r.term.ID)
		return
	}
	r.postpone(kind, jobRetryDelay)
	if !r.term.IsStopped() && !errors.Is(err, replication.ErrNotLeader) {
		r.failures.logFailure(r.term, jobRules[kind].name, err)
	}
}

const pollInterval = 50 * time.Millisecond

// waitUntil polls isDone, with the runner's lock held, until it is true or leadership ends.
func (r *runner) waitUntil(isDone func() bool) error {
	for {
		r.lock()
		isFinished := isDone()
		r.unlock()
		if isFinished {
			return nil
		}
		if err := r.term.Sleep(pollInterval); err != nil {
			return err
		}
	}
}

// waitForEarlierJobs waits out the jobs that may have read a tile before it was deleted, and are
// still copying it. Later jobs copy only tiles that were live after this call.
func (r *runner) waitForEarlierJobs() error {
	r.lockShared()
	lastJob, lastWrite := r.lastNumber, r.locks.lastWriteSequence
	r.unlockShared()
	return r.waitUntil(func() bool {
		for id := range r.locks.openWrites {
			if id.Sequence <= lastWrite {
				return false
			}
		}
		for number, kind := range r.running {
			if number <= lastJob && kind != jobPurge {
				return false
			}
		}
		return true
	})
}

// openWrite returns a new WriteID, whose chunks are not orphans until closeWrite.
func (r *runner) openWrite() chunkstore.WriteID { return r.openFlaggedWrite(0) }

// openFlaggedWrite is openWrite for an ID that has flags in its Sequence.
func (r *runner) openFlaggedWrite(flags uint64) chunkstore.WriteID {
	r.lock()
	defer r.unlock()
	r.locks.lastWriteSequence++
	id := chunkstore.WriteID{Term: r.term.Number, Sequence: r.locks.lastWriteSequence | flags}
	r.locks.openWrites[id] = r.term.Maps.GetMap()
	return id
}

// closeWrite is called once every operation that refers to the write has been applied or refused,
// or leadership has ended.
func (r *runner) closeWrite(id chunkstore.WriteID) {
	r.lock()
	defer r.unlock()
	delete(r.locks.openWrites, id)
}
