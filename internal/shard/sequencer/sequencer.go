package sequencer

import (
	"cmp"
	"context"
	"crypto/md5"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// These errors are sent as their status.
var (
	ErrStaleFence   = protocol.NewError(protocol.StatusStaleFence, "fence is stale")
	errFenceExpired = protocol.NewError(protocol.StatusFenceExpired, "fence is older than the remembered history")
	ErrInterrupted  = protocol.NewError(protocol.StatusInterrupted, "leadership ended before the write was applied")
)

// Submission is an operation on its way into the log.
type Submission struct {
	operation   state.Operation
	encoded     []byte
	Payload     [][]byte
	payloadSize int
	UsesReserve bool
	// Precondition is nil for an operation of the leader itself.
	Precondition *WritePrecondition
	// Deadline ends the waits of a write for the staging window and for reservations.
	Deadline time.Duration
	// Keys is the records that an operation without a precondition changes for another shard.
	Keys []tile.RoutingKey
	// NeedsWholeRange refuses the operation while a split hands off a part of the range.
	NeedsWholeRange bool

	// applied is the decoded copy of operation that the state machine has applied.
	applied state.Operation
	done    sched.Event
	result  state.WriteResult
	err     error
}

// WritePrecondition is what the leader checks before it accepts a client's write.
type WritePrecondition struct {
	ID     protocol.RequestID
	Fence  protocol.Fence
	Bucket string
	Keys   []tile.RoutingKey
	// The sequencer checks the TicketFence of the trailer against floors and probes, but not against writes.
	protocol.WriteTrailer
	// DeletedPrefix is empty, unless the write is a slice of a prefix delete.
	DeletedPrefix tile.RoutingKey
	// DeletedBlocks is that of the state.WriteOperation.
	DeletedBlocks []tile.RoutingKey
	// IsLocalityBatch marks a slice of a prefix delete that has many localities, and so no DeletedPrefix.
	IsLocalityBatch bool
	// PutLocalities is the localities of the write's puts.
	PutLocalities []*tileindex.WrittenLocality
	// MarkedSlides is nil unless the write completes slides.
	MarkedSlides *MarkedSlides
	// Restore is nil unless the write is a slice of a restore.
	Restore *RestoreTarget
	// IsOverwrite means that the write's effect does not depend on the current tiles.
	IsOverwrite bool
	// IsRepetition means that the write may be the second effect of a call whose first is the last change of its key.
	IsRepetition bool
	// ContentMD5 is that of the write's first mutation.
	ContentMD5 [md5.Size]byte
	// LegalHolds is those that the write was checked against.
	LegalHolds *clustermap.LegalHolds
	// lookupSequence is the last applied write that checkInsert has seen, and LastChangeSequence the
	// last earlier write that has any of the keys.
	lookupSequence, LastChangeSequence uint64
	// Sequence is that of the write's last acceptance.
	Sequence uint64
	// ReceivedAt is when the write reached the leader. See delayed_write.go.
	ReceivedAt time.Duration
	// AgeCorrection is the part of Signature.Age that the leader has added.
	AgeCorrection time.Duration
	// arrivalSequence is the index of the current fence at ReceivedAt.
	arrivalSequence uint64
	// precedesBatch means that a running batch has one of the keys, and can follow only if the write keeps its own start.
	precedesBatch bool
	// fencedAfter is a time before the fence was given out, or 0.
	fencedAfter time.Duration
	// loggedStartedAt is the start that the write history has for the write.
	loggedStartedAt time.Duration
}

func (s *Submission) encode() {
	s.encoded = s.operation.Append(wire.AppendUvarint(make([]byte, 0, 192), s.payloadSize))
}

// keyChange is the last accepted write to a key.
type keyChange struct {
	sequence uint64
	// requestHash lets a request that replication has refused try again with the same fence.
	requestHash uint64
	acceptedAt  time.Duration
}

// Sequencer orders the operations of one term. It fences and deduplicates writes, merges operations
// into log entries, and reports their results.
//
// Only the leader of a fence's term accepts a write with that fence, and it proposes accepted
// writes in order. So the history of keys is its own, and only results are kept by every replica.
// attempts.go has the deduplication.
type Sequencer struct {
	Config
	// sequence rises with each accepted write. It is the index of the current fence.
	sequence atomic.Uint64
	// appliedSequence is that of the last write that is in the index.
	appliedSequence atomic.Uint64
	// stagedPutCount counts the tiles in the payloads of all writes that were accepted so far.
	stagedPutCount atomic.Int64
	Reservations   Reservations
	// createdAt is before every fence of the term.
	createdAt time.Duration

	// proposalMutex is held while the queue is proposed, and is taken before mutex.
	proposalMutex sync.Mutex
	// proposedIndex is that of the last entry that was added to inFlight.
	proposedIndex atomic.Uint64

	mutex     sync.Mutex
	isStopped bool
	// restriction, unless nil, is the range that stays writable while a split hands off the rest.
	restriction *tile.Range
	legalHolds  *clustermap.LegalHolds
	changes     history[uint64, keyChange]
	pending     map[protocol.RequestID]*Submission
	queue       []*Submission
	inFlight    []proposedEntry
	// isScheduled means that a round of the Proposer will take the whole queue.
	isScheduled bool
	// floors is keyed by the hash of a locality or a bucket, and maxFloor is its greatest value. See prefix_fence.go.
	floors   history[uint64, uint64]
	maxFloor uint64
	// results has the applied writes of this term. earlierResults is nil unless a fence has needed it.
	results        history[protocol.RequestID, state.WriteResult]
	earlierResults *state.StoredResults
	resultsLoad    *PendingCall // the running read of earlierResults, or nil
	refusals       history[protocol.RequestID, refusal]
	// probes has the least index of a TicketFence with which a write may still be accepted.
	probes       history[protocol.RequestID, uint64]
	recentWrites recentWrites
	slideChanges slideChanges
	restores     restoreClaims
	watches      []*OverwriteWatch
}

// Config is the dependencies of a sequencer.
type Config struct {
	Scheduler sched.Scheduler
	Maps      clustermap.Source
	Governor  *admission.Governor
	Proposer  *Proposer
	Replica   replication.Replica
	State     state.View
	Term      uint64
	// Cache gets each proposed payload.
	Cache *PayloadCache
}

// New returns the sequencer of one term.
func New(config Config) *Sequencer {
	return &Sequencer{
		Config: config, pending: map[protocol.RequestID]*Submission{},
		createdAt: config.Scheduler.Now(),
		changes:   history[uint64, keyChange]{duration: changeDuration},
		floors:    history[uint64, uint64]{duration: ticketDuration},
		probes:    history[protocol.RequestID, uint64]{duration: ticketDuration},
		results:   history[protocol.RequestID, state.WriteResult]{duration: state.ResultDuration},
		refusals:  history[protocol.RequestID, refusal]{duration: changeDuration},
	}
}

// GetFence returns the current position in the order of writes.
func (p *Sequencer) GetFence() protocol.Fence {
	return protocol.Fence{Term: p.Term, Index: p.sequence.Load()}
}

// Submit commits an operation and returns its result. Any error but ErrInterrupted means that this
// call had no effect. isDuplicate reports that the result or error is that of an earlier attempt.
func (p *Sequencer) Submit(submitted state.Operation, template *Submission) (result state.WriteResult, isDuplicate bool, err error) {
	template.operation, template.payloadSize = submitted, wire.SumLengths(template.Payload)
	template.encode()
	accepted, needsRound, err := p.accept(template)
	if err != nil {
		return state.WriteResult{}, false, err
	}
	if accepted == template {
		p.Proposer.schedule(p, needsRound, template.Precondition != nil && template.Precondition.MayWait)
	}
	accepted.done.Wait(context.Background(), p.Scheduler, sched.Forever)
	return accepted.result, accepted != template, accepted.err
}

// Commit submits an operation of the leader itself that has no payload.
func (p *Sequencer) Commit(submitted state.Operation) error {
	_, _, err := p.Submit(submitted, &Submission{})
	return err
}

// accept queues submitted, or returns an earlier attempt of it.
func (p *Sequencer) accept(submitted *Submission) (accepted *Submission, needsRound bool, err error) {
	if err := p.lockForPrecondition(submitted.Precondition); err != nil {
		return nil, false, err
	}
	defer p.mutex.Unlock()
	if submitted.NeedsWholeRange && p.restriction != nil {
		return nil, false, codec.ErrWrongShard
	}
	if err := p.checkRange(submitted.Keys); err != nil {
		return nil, false, err
	}
	if precondition := submitted.Precondition; precondition != nil {
		if earlier, err := p.checkPrecondition(precondition); earlier != nil || err != nil {
			return earlier, false, err
		}
		if err := (SlideFences{p}).checkMarkedSlides(precondition); err != nil {
			return nil, false, err
		}
		if write, isWrite := submitted.operation.(*state.WriteOperation); isWrite && write.IsInsert && !p.isLookupCurrent(precondition) {
			write.IsInsert = false
			submitted.encode()
		}
		now := p.Scheduler.Now()
		if released, _ := p.Reservations.runIfFree(precondition.IsBlockedBy, now, submitted.Deadline, func() { precondition.Sequence = p.AdvanceFence() }); released != nil {
			return nil, false, ErrReserved
		}
		change := keyChange{sequence: precondition.Sequence, requestHash: state.HashRequestID(precondition.ID), acceptedAt: now}
		position := p.GetFence()
		for _, key := range precondition.Keys {
			p.changes.add(xxh3.HashString(string(key)), change, position, now)
		}
		if len(precondition.DeletedBlocks) > 0 {
			locality := precondition.DeletedBlocks[0].GetLocality()
			p.floors.add(xxh3.HashString(string(locality)), precondition.Sequence, position, now)
			p.maxFloor = precondition.Sequence
		}
		p.restores.addClaim(precondition, precondition.Sequence)
		p.pending[precondition.ID] = submitted
		p.stagedPutCount.Add(int64(len(submitted.Payload)))
	}
	p.queue = append(p.queue, submitted)
	needsRound = !p.isScheduled
	p.isScheduled = true
	return submitted, needsRound, nil
}

// FindAttemptOrRejection reports whether an attempt of the write is known, or why submit would reject it.
func (p *Sequencer) FindAttemptOrRejection(precondition *WritePrecondition) (isKnown bool, err error) {
	if err := p.lockForPrecondition(precondition); err != nil {
		return false, err
	}
	defer p.mutex.Unlock()
	earlier, err := p.checkPrecondition(precondition)
	return earlier != nil, err
}

// checkPrecondition returns an earlier attempt of the write, or an error, or neither if it may proceed.
func (p *Sequencer) checkPrecondition(precondition *WritePrecondition) (*Submission, error) {
	if earlier, err := p.findAttempt(precondition); earlier != nil || err != nil {
		return earlier, err
	}
	if fence := precondition.Fence; fence.Term != p.Term || !p.changes.covers(fence) || p.isRefused(precondition) || p.isBelowFloor(precondition) {
		return nil, ErrStaleFence
	}
	if !precondition.AgreesWith(p.legalHolds) || p.restores.isStale(precondition) {
		return nil, ErrStaleFence
	}
	requestHash := state.HashRequestID(precondition.ID)
	for _, key := range precondition.Keys {
		last, _ := p.changes.find(xxh3.HashString(string(key)))
		if last.sequence > precondition.Fence.Index && last.requestHash != requestHash {
			return nil, ErrStaleFence
		}
		precondition.LastChangeSequence = max(precondition.LastChangeSequence, last.sequence)
	}
	return nil, cmp.Or(p.checkRange(precondition.Keys), p.checkRange(precondition.DeletedBlocks))
}

// listUnfinished returns the accepted submissions that have no result yet.
func (p *Sequencer) listUnfinished() []*Submission {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unfinished := slices.Clone(p.queue)
	for _, entry := range p.inFlight {
		unfinished = append(unfinished, entry.submissions...)
	}
	return unfinished
}

func getWritableRange(p *Sequencer) tile.Range {
	if p.restriction != nil {
		return *p.restriction
	}
	return p.State.GetRange()
}

func (p *Sequencer) checkRange(keys []tile.RoutingKey) error {
	writable := getWritableRange(p)
	if slices.ContainsFunc(keys, func(key tile.RoutingKey) bool { return !writable.Contains(key) }) {
		return codec.ErrWrongShard
	}
	return nil
}

// RestrictRange refuses writes outside restriction, or lifts that if it is nil.
func (p *Sequencer) RestrictRange(restriction *tile.Range) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.restriction = restriction
}

// Complete reports the results of an applied entry, if this sequencer made it.
func (p *Sequencer) Complete(index uint64, command *state.Command, results []state.WriteResult) {
	position := command.Position
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position.Term != p.Term || len(p.inFlight) == 0 || p.inFlight[0].index != index {
		return
	}
	now := p.Scheduler.Now()
	if p.inFlight[0].isSmallWrite() {
		p.Governor.RecordLatency(admission.WriteCommit, now-p.inFlight[0].proposedAt)
	}
	for number, applied := range p.inFlight[0].submissions {
		applied.applied = command.Operations[number]
		if write, isWrite := applied.operation.(*state.WriteOperation); isWrite {
			results[number].SliceEnd = write.SliceEnd // Feature level 2 does not log it.
		}
		if applied.Precondition != nil {
			p.appliedSequence.Store(applied.Precondition.Sequence)
			p.rememberResult(applied.Precondition.ID, results[number], position, now)
			if write, isWrite := applied.applied.(*state.WriteOperation); isWrite {
				p.slideChanges.addWrite(write, results[number].Outcomes, applied.Precondition.Sequence, now)
			}
		}
		p.finish(applied, results[number], nil)
	}
	p.Proposer.finishEntry(p.inFlight[0].round)
	p.inFlight = slices.Delete(p.inFlight, 0, 1)
}

func (p *Sequencer) finish(finished *Submission, result state.WriteResult, err error) {
	if finished.Precondition != nil {
		delete(p.pending, finished.Precondition.ID)
		if err == nil {
			p.recentWrites.add(finished.Precondition)
			p.notifyWatches(finished)
		}
	}
	finished.result, finished.err = result, err
	finished.done.Set()
}

// Stop fails all unfinished and later submissions.
func (p *Sequencer) Stop() {
	p.proposalMutex.Lock()
	defer p.proposalMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopped = true
	p.Reservations.releaseAll()
	for _, entry := range p.inFlight {
		for _, interrupted := range entry.submissions {
			p.finish(interrupted, state.WriteResult{}, ErrInterrupted)
		}
		p.Proposer.finishEntry(entry.round)
	}
	for _, queued := range p.queue {
		p.finish(queued, state.WriteResult{}, replication.ErrNotLeader)
	}
	p.inFlight, p.queue = nil, nil
}

// WaitForWrites returns once each accepted write that matches has its result.
func (p *Sequencer) WaitForWrites(matches func(*WritePrecondition) bool) {
	for _, earlier := range p.listUnfinished() {
		if earlier.Precondition != nil && matches(earlier.Precondition) {
			earlier.done.Wait(context.Background(), p.Scheduler, sched.Forever)
		}
	}
}

// GetStagedPutCount returns the number of tiles in the payloads of all writes that were accepted so far.
func (p *Sequencer) GetStagedPutCount() int64 { return p.stagedPutCount.Load() }

// BeginLookup precedes the lookup that shows a write to be an insert.
func (p *Sequencer) BeginLookup(precondition *WritePrecondition) {
	precondition.lookupSequence = p.appliedSequence.Load()
}

// isLookupCurrent reports that no write which the lookup may have missed has any of the keys. It requires the mutex.
func (p *Sequencer) isLookupCurrent(precondition *WritePrecondition) bool {
	return precondition.LastChangeSequence <= precondition.lookupSequence && p.changes.covers(protocol.Fence{Term: p.Term, Index: precondition.lookupSequence})
}

// isSmallWrite reports whether the entry has only client writes, and so few that its own size does not delay it.
func (e *proposedEntry) isSmallWrite() bool {
	const maxKeyCount, maxPayloadSize = 32, 256 << 10
	keyCount, payloadSize := 0, 0
	for _, included := range e.submissions {
		if included.Precondition == nil {
			return false
		}
		keyCount += len(included.Precondition.Keys)
		payloadSize += included.payloadSize
	}
	return keyCount < maxKeyCount && payloadSize < maxPayloadSize
}
