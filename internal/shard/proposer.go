package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

var (
	errStaleFence   = protocol.NewError(protocol.StatusStaleFence, "fence is stale")
	errFenceExpired = protocol.NewError(protocol.StatusFenceExpired, "fence is older than the remembered history")
	errInterrupted  = protocol.NewError(protocol.StatusInterrupted, "leadership ended before the write was applied")
)

// submission is an operation on its way into the log.
type submission struct {
	operation   operation
	encoded     []byte
	payload     [][]byte
	payloadSize int
	usesReserve bool
	// guard is nil for an operation of the leader itself.
	guard *guard
	// deadline ends the waits of a write for the staging window and for reservations.
	deadline time.Duration
	// keys is the records that an operation without a guard changes for another shard.
	keys []tile.RoutingKey

	done   sched.Event
	result writeResult
	err    error
}

// guard is what the leader checks before it accepts a client's write.
type guard struct {
	id     protocol.RequestID
	fence  protocol.Fence
	bucket string
	keys   []tile.RoutingKey
	// deletedPrefix is empty, unless the write is a slice of a prefix delete.
	deletedPrefix tile.RoutingKey
	// isLocalityBatch marks a slice of a prefix delete that has many localities, and so no deletedPrefix.
	isLocalityBatch bool
	// putLocalities is the localities of the write's puts.
	putLocalities []*registration
	// isOverwrite means that the write's effect does not depend on the current tiles.
	isOverwrite bool
	// lookupSequence is the last applied write that checkInsert has seen, and lastChangeSequence the
	// last earlier write that has any of the keys.
	lookupSequence, lastChangeSequence uint64
	// sequence is that of the write's last acceptance.
	sequence uint64
	// timing is that of a gateway's write, which reached the leader at receivedAt. See delayed_write.go.
	timing     protocol.Timing
	receivedAt time.Duration
	// fencedAfter is a time before the fence was given out, or 0.
	fencedAfter time.Duration
}

func (s *submission) encode() {
	s.encoded = s.operation.append(wire.AppendUvarint(make([]byte, 0, 192), s.payloadSize))
}

// keyChange is the last accepted write to a key.
type keyChange struct {
	sequence uint64
	// requestHash lets a request that replication has refused try again with the same fence.
	requestHash uint64
	acceptedAt  time.Duration
}

// proposer orders the operations of one term. It fences and deduplicates writes, merges operations
// into log entries, and reports their results.
//
// Only the leader of a fence's term accepts a write with that fence, and it proposes accepted
// writes in order. So the history of keys is its own, and only results are kept by every replica.
// attempts.go has the deduplication.
type proposer struct {
	machine *stateMachine
	term    uint64
	cache   *payloadCache
	// sequence rises with each accepted write. It is the index of the current fence.
	sequence atomic.Uint64
	// appliedSequence is that of the last write that is in the index.
	appliedSequence atomic.Uint64
	// stagedPutCount counts the tiles in the payloads of all writes that were accepted so far.
	stagedPutCount atomic.Int64
	reservations   reservations
	oldSignatures  oldSignatures
	// createdAt is before every fence of the term.
	createdAt time.Duration

	mutex     sync.Mutex
	isStopped bool
	// restriction, unless nil, is the range that stays writable while a split hands off the rest.
	restriction *tile.Range
	changes     history[uint64, keyChange]
	pending     map[protocol.RequestID]*submission
	queue       []*submission
	inFlight    []proposedEntry
	// entryTime is the smoothed time from the proposal of an entry to its apply.
	entryTime time.Duration
	// floors is keyed by the hash of a locality or a bucket, and maxFloor is its greatest value. See prefix_fence.go.
	floors   history[uint64, uint64]
	maxFloor uint64
	// results has the applied writes of this term. earlierResults is nil unless a fence has needed it.
	results        history[protocol.RequestID, writeResult]
	earlierResults *storedResults
	resultsLoad    *pendingCall // the running read of earlierResults, or nil
	refusals       history[protocol.RequestID, refusal]
	recentWrites   recentWrites
}

func newProposer(machine *stateMachine, term uint64, cache *payloadCache) proposer {
	return proposer{
		machine: machine, term: term, cache: cache, pending: map[protocol.RequestID]*submission{},
		createdAt: machine.service.Scheduler.Now(), oldSignatures: oldSignatures{refused: history[uint64, changeOrigin]{duration: changeDuration}},
		changes:  history[uint64, keyChange]{duration: changeDuration},
		floors:   history[uint64, uint64]{duration: changeDuration},
		results:  history[protocol.RequestID, writeResult]{duration: resultDuration},
		refusals: history[protocol.RequestID, refusal]{duration: changeDuration},
	}
}

func (p *proposer) getFence() protocol.Fence {
	return protocol.Fence{Term: p.term, Index: p.sequence.Load()}
}

// submit commits an operation and returns its result. Any error but errInterrupted means that this
// call had no effect. isDuplicate reports that the result or error is that of an earlier attempt.
func (p *proposer) submit(submitted operation, template *submission) (result writeResult, isDuplicate bool, err error) {
	template.operation, template.payloadSize = submitted, wire.SumLengths(template.payload)
	template.encode()
	accepted, err := p.accept(template)
	if err != nil {
		return writeResult{}, false, err
	}
	accepted.done.Wait(context.Background(), p.machine.service.Scheduler, sched.Forever)
	return accepted.result, accepted != template, accepted.err
}

// commit submits an operation of the leader itself that has no payload.
func (p *proposer) commit(submitted operation) error {
	_, _, err := p.submit(submitted, &submission{})
	return err
}

func (p *proposer) accept(submitted *submission) (*submission, error) {
	if err := p.lockForGuard(submitted.guard); err != nil {
		return nil, err
	}
	defer p.mutex.Unlock()
	if err := p.checkRange(submitted.keys); err != nil {
		return nil, err
	}
	if checked := submitted.guard; checked != nil {
		if earlier, err := p.checkGuard(checked); earlier != nil || err != nil {
			return earlier, err
		}
		if write, isWrite := submitted.operation.(*writeOperation); isWrite && write.isInsert && !p.isLookupCurrent(checked) {
			write.isInsert = false
			submitted.encode()
		}
		now := p.machine.service.Scheduler.Now()
		if released, _ := p.reservations.runIfFree(checked.isBlockedBy, now, submitted.deadline, func() { checked.sequence = p.advanceFence() }); released != nil {
			return nil, errReserved
		}
		accepted := keyChange{sequence: checked.sequence, requestHash: hashRequestID(checked.id), acceptedAt: now}
		position := p.getFence()
		for _, key := range checked.keys {
			p.changes.add(xxh3.HashString(string(key)), accepted, position, now)
		}
		p.pending[checked.id] = submitted
		p.stagedPutCount.Add(int64(len(submitted.payload)))
	}
	p.queue = append(p.queue, submitted)
	p.proposeQueue()
	return submitted, nil
}

// precheck reports whether an attempt of the write is known, or why submit would reject it.
func (p *proposer) precheck(checked *guard) (isKnown bool, err error) {
	if err := p.lockForGuard(checked); err != nil {
		return false, err
	}
	defer p.mutex.Unlock()
	earlier, err := p.checkGuard(checked)
	return earlier != nil, err
}

// checkGuard returns an earlier attempt of the write, or an error, or neither if it may proceed.
func (p *proposer) checkGuard(checked *guard) (*submission, error) {
	if earlier, err := p.findAttempt(checked); earlier != nil || err != nil {
		return earlier, err
	}
	if fence := checked.fence; fence.Term != p.term || !p.changes.covers(fence) || p.isRefused(checked) || p.isBelowFloor(checked) {
		return nil, errStaleFence
	}
	requestHash := hashRequestID(checked.id)
	for _, key := range checked.keys {
		last, _ := p.changes.find(xxh3.HashString(string(key)))
		if last.sequence > checked.fence.Index && last.requestHash != requestHash {
			return nil, errStaleFence
		}
		if last.sequence <= checked.fence.Index {
			checked.fencedAfter = max(checked.fencedAfter, last.acceptedAt)
		}
		checked.lastChangeSequence = max(checked.lastChangeSequence, last.sequence)
	}
	return nil, p.checkRange(checked.keys)
}

// listUnfinished returns the accepted submissions that have no result yet.
func (p *proposer) listUnfinished() []*submission {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unfinished := slices.Clone(p.queue)
	for _, entry := range p.inFlight {
		unfinished = append(unfinished, entry.submissions...)
	}
	return unfinished
}

func (p *proposer) checkRange(keys []tile.RoutingKey) error {
	writable := p.machine.getRange()
	if p.restriction != nil {
		writable = *p.restriction
	}
	if slices.ContainsFunc(keys, func(key tile.RoutingKey) bool { return !writable.Contains(key) }) {
		return errWrongShard
	}
	return nil
}

func (p *proposer) restrictRange(restriction *tile.Range) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.restriction = restriction
}

// complete reports the results of an applied entry, if this proposer made it.
func (p *proposer) complete(index uint64, position protocol.Fence, results []writeResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position.Term != p.term || len(p.inFlight) == 0 || p.inFlight[0].index != index {
		return
	}
	now := p.machine.service.Scheduler.Now()
	p.entryTime += (now - p.inFlight[0].proposedAt - p.entryTime) / 32
	for number, applied := range p.inFlight[0].submissions {
		if applied.guard != nil {
			p.appliedSequence.Store(applied.guard.sequence)
			p.rememberResult(applied.guard.id, results[number], position, now)
		}
		p.finish(applied, results[number], nil)
	}
	p.inFlight = slices.Delete(p.inFlight, 0, 1)
	p.proposeQueue()
}

func (p *proposer) finish(finished *submission, result writeResult, err error) {
	if finished.guard != nil {
		delete(p.pending, finished.guard.id)
		if err == nil {
			p.recentWrites.add(finished.guard)
		}
	}
	finished.result, finished.err = result, err
	finished.done.Set()
}

func (p *proposer) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopped = true
	for _, entry := range p.inFlight {
		for _, interrupted := range entry.submissions {
			p.finish(interrupted, writeResult{}, errInterrupted)
		}
	}
	for _, queued := range p.queue {
		p.finish(queued, writeResult{}, replication.ErrNotLeader)
	}
	p.inFlight, p.queue = nil, nil
}
