package shard

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

const (
	// A refused write waits for an overwrite until its key has been idle for supersedeIdleTime, or its call times out.
	supersedeIdleTime     = time.Second
	supersedePollInterval = 10 * time.Millisecond
	// A leader whose clock stands still for over maxUndeposedPause is replaced, unless the other replicas lack a quorum.
	maxUndeposedPause = time.Minute
)

// correctSignatureAge measures the age of a write's signature in cluster time, if that proves it to be older than
// its gateway has found. The gateway's clock may have stood still.
func (w *tileWriter) correctSignatureAge(arrived *sequencer.WritePrecondition) {
	timing := &arrived.Timing
	if timing.SignedAt == 0 {
		return
	}
	// sentAt is when the gateway would have sent a write whose signature had no age.
	sentAt := time.Unix(timing.SignedAt, 0).Add(timing.Age)
	if now, isKnown := w.term.Clock.Read(); isKnown && now.Elapsed.Sub(sentAt) > max(timing.SignatureAge, protocol.MaxFreshSignatureAge) {
		arrived.AgeCorrection = now.ClusterTime.Sub(sentAt) - timing.SignatureAge
		timing.SignatureAge, timing.StartedAt = now.ClusterTime.Sub(sentAt), arrived.ReceivedAt
	}
}

// waitForChangeLog returns once the change log has the accepted writes that the fence does not guard against.
func (w *tileWriter) waitForChangeLog(precondition *sequencer.WritePrecondition) {
	w.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return len(precondition.Keys) > 1 || slices.Contains(earlier.Keys, precondition.Keys[0])
	})
}

// checkTicketFence returns ErrStaleFence if a key may have changed between the write's TicketFence and its fence.
func (w *tileWriter) checkTicketFence(precondition *sequencer.WritePrecondition) error {
	w.waitForChangeLog(precondition)
	isStale := false
	err := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		isStale = slices.ContainsFunc(precondition.Keys, func(key tile.RoutingKey) bool {
			return w.changeLog.MayHaveChanged(key, !tileindex.ReadRecord(reader, key).Exists, precondition.TicketFence)
		})
	})
	if err == nil && isStale {
		return sequencer.ErrStaleFence
	}
	return err
}

// checkDelayedWrite returns ErrDelayed if a write that may be abandoned could replace one that started after
// its caller gave up.
func (w *tileWriter) checkDelayedWrite(sender caller, write *state.WriteOperation, precondition *sequencer.WritePrecondition) error {
	w.waitForChangeLog(precondition)
	since := w.term.Now()
	for _, query := range w.listHistoryQueries(precondition) {
		if err := w.checkUnchanged(write.Mutations, query); err != nil {
			return err
		}
		since = min(since, query.Since)
	}
	return w.checkPrefixDeletes(sender.clusterMap, selectPutKeys(write.Mutations, precondition.Keys), precondition, since)
}

// checkPrefixDeletes returns ErrDelayed if a prefix delete of one of putKeys may have started after since. It returns
// ErrStaleFence once an overwrite supersedes the write, since the catalog may be unavailable for the rest of this term.
func (w *tileWriter) checkPrefixDeletes(clusterMap *clustermap.Map, putKeys []tile.RoutingKey, precondition *sequencer.WritePrecondition, since time.Duration) error {
	var done sched.Event
	var prefixesDeletedBy time.Duration
	var isLogged bool
	var err error
	w.term.Scheduler.Go(func() {
		prefixesDeletedBy, isLogged, err = w.catalog.FindPrefixDelete(clusterMap, precondition.Bucket, putKeys, since)
		done.Set()
	})
	for !done.Wait(context.Background(), w.term.Scheduler, supersedePollInterval) {
		if len(precondition.Keys) == 1 && precondition.IsOverwrite && w.term.Sequencer.WaitUntilSuperseded(precondition) {
			return sequencer.ErrStaleFence
		}
	}
	// The gateway may have converted since by a reading from before a stop of this clock, which makes prefixesDeletedBy too early.
	isRecent := prefixesDeletedBy > since-maxUndeposedPause
	if err == nil && (prefixesDeletedBy > since || isRecent && w.term.Clock.HasLostTime(since) || !isRecent && isLogged && w.term.Clock.HasStopped(since)) {
		return sequencer.ErrDelayed
	}
	return err
}

// listHistoryQueries extends the write's queries by what this node's clock may have gained, which makes changes seem older.
func (w *tileWriter) listHistoryQueries(precondition *sequencer.WritePrecondition) []sequencer.HistoryQuery {
	queries := precondition.ListHistoryQueries()
	if !slices.ContainsFunc(queries, func(query sequencer.HistoryQuery) bool { return w.term.Clock.HasRunFast(query.Since) }) {
		return queries
	}
	extended := *precondition
	timing := &extended.Timing
	timing.Deadline -= (w.term.Now() - timing.Deadline) / clock.MaxGainDivisor
	if timing.HasOldSignature() {
		maxGain := (timing.SignatureAge + timing.Age) / clock.MaxGainDivisor
		timing.SignatureAge, timing.SignedAfter = timing.SignatureAge+maxGain, precondition.GetSignedAfter()-maxGain
	}
	return extended.ListHistoryQueries()
}

// checkUnchanged returns ErrDelayed, unless each mutation has no effect, or some replica has the complete
// history of its key since query.Since, and that has no change.
func (w *tileWriter) checkUnchanged(mutations []protocol.Mutation, query sequencer.HistoryQuery) error {
	local := w.changeLog.Describe(query)
	if local.IsUnchanged() {
		return nil
	}
	// If a record changes after this read, the write's fence becomes stale.
	remaining := sequencer.HistoryQuery{Since: query.Since, IsEarlier: query.IsEarlier}
	err := w.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for index, key := range query.Keys {
			if local.StartedBy[index] <= query.Since {
				continue
			}
			if current := tileindex.ReadRecord(reader, key); hasEffect(&mutations[index], &current) {
				remaining.Keys, remaining.IsAbsent = append(remaining.Keys, key), append(remaining.IsAbsent, !current.Exists)
			}
		}
	})
	if err != nil || len(remaining.Keys) == 0 {
		return err
	}
	// Later calls overtake a write that stays at a deposed leader.
	startedBy, err := leadership.RunWhileLeading(w.term, func() (time.Duration, error) {
		return slices.Max(w.service.completeHistory(w.term, w.changeLog.Describe(remaining))), nil
	})
	if err == nil && startedBy > query.Since {
		return sequencer.ErrDelayed
	}
	return err
}

func hasEffect(mutation *protocol.Mutation, current *tileindex.Record) bool {
	return state.CheckCondition(mutation, current) == protocol.OutcomeOK && (current.Exists || mutation.Kind != protocol.MutationDelete)
}

// resolveDelayedWrite answers a write of one key that has had a final refusal with ErrDelayed. A late
// write of a contended key waits for the next change that lets it be ordered where it has no effect.
func (w *tileWriter) resolveDelayedWrite(sender caller, mutation *protocol.Mutation, refused *sequencer.WritePrecondition) (state.WriteResult, error) {
	watch, stop := sequencer.WatchOverwrites(mutation, refused, w.term.Sequencer)
	defer stop()
	w.term.Sequencer.Reservations.Release(refused)
	for deadline := w.term.Now() + supersedeIdleTime; !watch.Done.IsSet(); {
		if outcome, isResolved := w.resolveConflict(sender, mutation, refused); isResolved {
			return w.newResolvedResult(outcome), nil
		}
		if w.changeLog.HasRetriedWriteAfter(refused.ReceivedAt) {
			return state.WriteResult{}, sequencer.ErrStaleFence // The next attempt is checked against a better history.
		}
		// The writes that have queued behind this one are late too, so only those that follow them can supersede it.
		if w.running.HasOverwrite(refused.Keys[0], w.term.Now()) {
			deadline = max(deadline, min(w.term.Now()+supersedeIdleTime, refused.GetStartedAt()+router.DefaultTimeout))
		}
		if !refused.Timing.IsLate || w.term.Now() >= deadline {
			return state.WriteResult{}, sequencer.ErrDelayed
		}
		if err := w.term.Sleep(supersedePollInterval); err != nil {
			return state.WriteResult{}, err
		}
	}
	return w.newResolvedResult(watch.Outcome), nil
}
