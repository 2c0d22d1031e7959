package leadership

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// Node is what all leaders of a node share. It is immutable.
type Node struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Maps      clustermap.Source
	Router    *router.Router
	Transport rpc.Transport
	Stripes   stripe.Store
	Clock     *clock.Clock
	Chunks    chunkstore.Client
	Governor  *admission.Governor
	Proposer  *sequencer.Proposer

	ReadMemory, SealMemory, BackgroundMemory *admission.Account
}

// Term is one term of leadership of a shard: how its requests and jobs read the state, and
// change it through the log.
type Term struct {
	*Node
	ID        clustermap.ShardID
	Number    uint64
	Replica   replication.Replica
	State     state.View
	Index     tileindex.Index
	Payloads  *sequencer.PayloadCache
	Sequencer *sequencer.Sequencer
	// DatedWrites is empty unless a bucket has an undelete period.
	DatedWrites sequencer.DatedWrites

	startedAt time.Duration
	// inheritedAt is changelog.Outbox.GetLastChangeTime at startedAt.
	inheritedAt int64
	stopped     sched.Event
}

// Start completes a term whose other exported fields are set.
func (t *Term) Start() {
	t.startedAt, t.inheritedAt = t.Now(), t.State.GetOutbox().GetLastChangeTime()
	t.Sequencer = sequencer.New(sequencer.Config{Scheduler: t.Scheduler, Maps: t.Maps, Governor: t.Governor, Proposer: t.Proposer, Replica: t.Replica, State: t.State, Term: t.Number, Cache: t.Payloads})
}

// Stop ends the term.
func (t *Term) Stop() {
	t.stopped.Set()
	t.Sequencer.Stop()
	t.Payloads.Clear()
}

// GetStartedAt returns the monotonic time at which the term began.
func (t *Term) GetStartedAt() time.Duration { return t.startedAt }

// BoundInheritedChange takes the last change of some tiles, and returns an upper bound of their last change before this
// term. Both are in Unix milliseconds.
func (t *Term) BoundInheritedChange(changedAt int64) int64 {
	if t.inheritedAt != 0 {
		return min(changedAt, t.inheritedAt)
	}
	now, _ := t.Clock.Read()
	return min(changedAt, now.Timestamp.Add(t.startedAt-t.Now()).UnixMilli())
}

// IsStopped reports whether the term has ended.
func (t *Term) IsStopped() bool { return t.stopped.IsSet() }

// ReadInRange is ReadConfirmed for a read of the index, which a split may have emptied since the shard had keys.
func (t *Term) ReadInRange(keys tile.Range, read func() error) error {
	err := t.ReadConfirmed(read)
	if err == nil && t.State.GetRange() != keys {
		return codec.ErrWrongShard
	}
	return err
}

// Now returns the node's monotonic time.
func (t *Term) Now() time.Duration { return t.Scheduler.Now() }

// Sleep returns replication.ErrNotLeader if leadership ends within duration.
func (t *Term) Sleep(duration time.Duration) error {
	if t.IsStopped() || (duration > 0 && t.stopped.Wait(context.Background(), t.Scheduler, duration)) {
		return replication.ErrNotLeader
	}
	return nil
}

// ReadConfirmed calls read, and returns nil only if the state that it saw was current.
func (t *Term) ReadConfirmed(read func() error) error {
	confirmation := t.Replica.ConfirmLeadership(t.Number)
	readErr := read()
	if err := confirmation.Wait(); err != nil {
		return err
	}
	// A former leader's part of the index may have been replaced or deleted under the reader.
	if t.IsStopped() {
		return replication.ErrNotLeader
	}
	return readErr
}

// RunWithoutHandover runs work that writes stripes. A change of leader would waste them.
func (t *Term) RunWithoutHandover(work func() error) error {
	finish, err := t.Replica.DeferHandover(t.Number, false)
	if err != nil {
		return err
	}
	defer finish()
	return work()
}

// RunWhileLeading returns the result of work, or replication.ErrNotLeader as soon as leadership
// ends. A leader that is cut off from its peers then does not hold a request for their timeouts.
// The work goes on, so it must change nothing that the caller still reads.
func RunWhileLeading[T any](t *Term, work func() (T, error)) (T, error) {
	const pollInterval = 10 * time.Millisecond
	var done sched.Event
	var result T
	var err error
	t.Scheduler.Go(func() {
		result, err = work()
		done.Set()
	})
	for !done.Wait(context.Background(), t.Scheduler, pollInterval) {
		if t.stopped.IsSet() {
			return *new(T), replication.ErrNotLeader
		}
	}
	return result, err
}

// CommitWithRetry commits an operation whose preparation would be costly to repeat. It waits out
// refusals for as long as this leader lasts, except that of a payload for lack of space.
func (t *Term) CommitWithRetry(committed state.Operation, payload [][]byte) error {
	for {
		_, _, err := t.Sequencer.Submit(committed, &sequencer.Submission{Payload: payload, UsesReserve: len(payload) > 0})
		isTransient := errors.Is(err, replication.ErrOverloaded) || errors.Is(err, replication.ErrNoQuorum) || errors.Is(err, replication.ErrNotLeader)
		if !isTransient || t.Sleep(sequencer.AdmissionRetryDelay) != nil {
			return err
		}
	}
}

// ReadClusterTime returns the time by a round of this term. Only the term's first requests can wait for it.
func (t *Term) ReadClusterTime() (clock.Reading, error) {
	reading, err := t.Clock.ReadSince(t.startedAt, sequencer.AdmissionTimeout)
	if err != nil {
		// A leader that is cut off from its peers sends the caller to its successor.
		if confirmErr := t.ReadConfirmed(func() error { return nil }); confirmErr != nil {
			return reading, confirmErr
		}
		return reading, protocol.NewError(protocol.StatusUnavailable, "shard %d has no cluster time: %v", t.ID, err)
	}
	return reading, nil
}

// GetInheritedTerm returns a number above those of all earlier leaders of this shard and its ancestors.
func (t *Term) GetInheritedTerm() uint64 { return t.State.GetRangeState().Depth<<40 | t.Number }

// GetVersionID returns the start of the IDs of the versions that a write leaves, if it is submitted after the call. The
// result rises with each accepted write, each term and each split.
func (t *Term) GetVersionID() string {
	fence := t.Sequencer.GetFence()
	return tileindex.NewVersionID(t.State.GetRangeState().Depth, fence.Term, fence.Index)
}

// RefreshMap fetches the current cluster map, unless leadership ends first.
func (t *Term) RefreshMap() (*clustermap.Map, error) {
	return RunWhileLeading(t, func() (*clustermap.Map, error) { return t.Maps.RefreshMap(context.Background()) })
}
