package ordering

import (
	"slices"

	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// resolveOrReserve answers a write of one key whose fence is stale, or else prepares its next attempt.
func (o *Orderer) resolveOrReserve(write *Write) (state.WriteResult, error) {
	refused := write.WritePrecondition
	outcome, isResolved := o.resolveConflict(write)
	if !isResolved {
		o.term.Sequencer.Reservations.Reserve(o.term.Scheduler, refused, o.term.Sequencer.CountRefusals(refused))
		return state.WriteResult{}, sequencer.ErrStaleFence
	}
	o.term.Sequencer.Reservations.Release(refused)
	return o.newResolvedResult(outcome), nil
}

// newResolvedResult returns the result of a write that has no effect.
func (o *Orderer) newResolvedResult(outcomes ...protocol.Outcome) state.WriteResult {
	// This time is not stored, so any estimate will do.
	now, _ := o.term.Clock.Read()
	return state.WriteResult{ModifiedAt: now.Timestamp.UnixMilli(), Outcomes: outcomes}
}

// resolveConflict answers a write of one key that has had a final refusal for its stale fence, if
// the write can be ordered where it has no effect. Many writers of one key then finish in a few
// rounds, instead of one for each round.
func (o *Orderer) resolveConflict(write *Write) (outcome protocol.Outcome, isResolved bool) {
	refused := write.WritePrecondition
	if refused.IsOverwrite {
		return protocol.OutcomeOK, o.term.Sequencer.WaitUntilSuperseded(refused)
	}
	o.term.Sequencer.WaitForWrites(func(other *sequencer.WritePrecondition) bool { return slices.Contains(other.Keys, refused.Keys[0]) })
	var current tileindex.Record
	err := o.term.ReadInRange(write.shardKeys, func() error {
		return o.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { current.Entry, current.Exists = reader.FindEntry(refused.Keys[0]) })
	})
	if outcome = state.CheckCondition(&write.Mutations[0], &current); exceedsModificationLimit(&current, refused) {
		outcome = protocol.OutcomeConditionFailed
	}
	if current.Entry.IsIndexed() && (outcome == protocol.OutcomeUnavailable || refused.ModificationLimit != 0) {
		return outcome, false // The next attempt expands the tile.
	}
	// An unchanged put succeeds, so it needs a log entry that stops earlier, abandoned deletes.
	return outcome, err == nil && outcome != protocol.OutcomeOK && outcome != protocol.OutcomeUnchanged && refused.AgreesWith(o.term.Sequencer.GetLegalHolds())
}

func exceedsModificationLimit(current *tileindex.Record, write *sequencer.WritePrecondition) bool {
	return write.ModificationLimit != 0 && current.Exists && current.Entry.Info.ModifiedAt > write.ModificationLimit
}

// checkModificationLimit leaves a write whose limit is exceeded to resolveConflict, by returning ErrStaleFence. The log has
// no such condition, so this covers the writes that are accepted by now, and the write's fence covers the later ones.
func (o *Orderer) checkModificationLimit(write *Write) error {
	if write.ModificationLimit == 0 || len(write.Keys) != 1 {
		return nil
	}
	o.waitForHistory(write)
	var current tileindex.Record
	err := o.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) { current = tileindex.ReadRecord(reader, write.Keys[0]) })
	if err == nil && exceedsModificationLimit(&current, write.WritePrecondition) {
		return sequencer.ErrStaleFence
	}
	return err
}

// resolveLateWrite answers a write of one key that has had a final refusal with ErrDelayed, for its deadline or for
// its signature. It waits for the next change of a contended key that lets it be ordered where it has no effect.
func (o *Orderer) resolveLateWrite(write *Write) (state.WriteResult, error) {
	refused := write.WritePrecondition
	watch, stop := sequencer.WatchOverwrites(&write.Mutations[0], refused, o.term.Sequencer)
	defer stop()
	o.term.Sequencer.Reservations.Release(refused)
	for deadline := o.term.Now() + supersedeIdleTime; !watch.Done.IsSet(); {
		if outcome, isResolved := o.resolveConflict(write); isResolved {
			return o.newResolvedResult(outcome), nil
		}
		// The writes that have queued behind this one are late too, so only those that follow them can supersede it.
		if o.running.HasOverwrite(refused.Keys[0], o.term.Now()) {
			deadline = max(deadline, min(o.term.Now()+supersedeIdleTime, refused.GetStartedAt()+router.DefaultTimeout))
		}
		if o.term.Now() >= deadline {
			return state.WriteResult{}, sequencer.ErrDelayed
		}
		if err := o.term.Sleep(supersedePollInterval); err != nil {
			return state.WriteResult{}, err
		}
	}
	return o.newResolvedResult(watch.Outcome), nil
}
