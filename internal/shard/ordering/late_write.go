package ordering

import (
	"cmp"
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
)

const (
	// A refused write waits for an overwrite until its key has been idle for supersedeIdleTime, or its call times out.
	supersedeIdleTime     = time.Second
	supersedePollInterval = 10 * time.Millisecond
	// A wait at the leader of up to minLoggedWaitTime is not worth a confirmation. Its write seems that much later.
	minLoggedWaitTime = 20 * time.Millisecond
	// loggedWaitTimeout limits that confirmation, which on a slow network would wait for the slowest of all peers.
	loggedWaitTimeout = 10 * time.Millisecond
)

// correctSignatureAge measures the age of a write's signature in cluster time, if that proves it to be older than
// its gateway has found. The gateway's clock may have stood still.
func (o *Orderer) correctSignatureAge(arrived *sequencer.WritePrecondition) {
	timing, signature := &arrived.Timing, &arrived.Signature
	if signature.SignedAt == 0 {
		return
	}
	// sentAt is when the gateway would have sent a write whose signature had no age.
	sentAt := time.Unix(signature.SignedAt, 0).Add(timing.Age)
	if now, isKnown := o.term.Clock.Read(); isKnown && now.Elapsed.Sub(sentAt) > max(signature.Age, protocol.MaxFreshSignatureAge) {
		arrived.AgeCorrection = now.ClusterTime.Sub(sentAt) - signature.Age
		signature.Age, timing.StartedAt = now.ClusterTime.Sub(sentAt), arrived.ReceivedAt
	}
}

// waitForHistory returns once the write history has the accepted writes that the fence does not guard against.
func (o *Orderer) waitForHistory(write *Write) {
	o.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool {
		return len(write.Keys) > 1 || len(earlier.DeletedBlocks) > 0 || slices.Contains(earlier.Keys, write.Keys[0])
	})
}

// readEntries sets query.Entries. Unless mutations is nil, it removes the keys on which they have no effect.
// If an entry changes after this read, the write's fence becomes stale.
func (o *Orderer) readEntries(query *writehistory.Query, mutations []protocol.Mutation) error {
	keys := query.Keys
	query.Keys = nil
	return o.term.Index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for index, key := range keys {
			if current := tileindex.ReadRecord(reader, key); mutations == nil || hasEffect(&mutations[index], &current) {
				query.Keys = append(query.Keys, key)
				query.Entries = append(query.Entries, writehistory.Entry{Exists: current.Exists, ModifiedAt: current.Entry.Info.ModifiedAt})
			}
		}
	})
}

// hasChangeAfter reports whether keys may have a change after fence, of at least minCertainty. It uses no clock.
func (o *Orderer) hasChangeAfter(keys []tile.RoutingKey, fence protocol.Fence, minCertainty writehistory.Certainty) bool {
	query := &writehistory.Query{Keys: keys}
	return o.readEntries(query, nil) != nil || slices.ContainsFunc(o.history.FindChanges(query), func(change writehistory.Change) bool {
		return change.Certainty >= minCertainty && change.Position.IsAfter(o.term.State.GetPosition(fence))
	})
}

// checkLateWrite returns ErrDelayed if a write that may be abandoned could replace one that started after
// its caller gave up.
func (o *Orderer) checkLateWrite(write *Write) error {
	o.waitForHistory(write)
	// maxLoss is the time that this node's clock may have lost, without invalidating an age from another node.
	earliest, maxLoss := sched.Forever, sched.Forever
	noteRemoteTime := func(startedBy, since time.Duration) {
		if startedBy != clock.Never {
			maxLoss = min(maxLoss, since-startedBy)
		}
	}
	checkKeys := func(since time.Duration, compare func(*writehistory.Origin) (time.Duration, bool)) error {
		times, err := o.findKeyTimes(writehistory.Query{Keys: write.Keys, Compare: compare}, write.Mutations, since, writehistory.Known)
		if err != nil || times.getLatest() > since {
			return cmp.Or[error](err, sequencer.ErrDelayed)
		}
		earliest = min(earliest, since)
		noteRemoteTime(times.remoteStartedBy, since)
		return nil
	}
	var err error
	if write.Timing.IsLate {
		err = checkKeys(write.Timing.Deadline, write.CompareWithDeadline)
	}
	if err == nil && write.Signature.IsOld() {
		err = checkKeys(write.GetSignedAfter(), write.CompareWithSignature)
	}
	if err != nil {
		return err
	}
	deletedBy, err := o.findPrefixDelete(write, earliest)
	if err != nil {
		return err
	}
	noteRemoteTime(deletedBy, earliest)
	// The gateway has read this node's clock in this term. If the clock has stopped since, converted ages are too early.
	readAfter := max(write.Timing.Deadline, o.term.GetStartedAt())
	if maxLoss < 0 || maxLoss != sched.Forever && !o.term.Clock.ConfirmProgress(readAfter, maxLoss) {
		return sequencer.ErrDelayed
	}
	return nil
}

// findKeyTimes dates the changes from minCertainty on that query finds. It may overstate a time up to since. Unless
// mutations is nil, it may omit the keys on which they have no effect.
func (o *Orderer) findKeyTimes(query writehistory.Query, mutations []protocol.Mutation, since time.Duration, minCertainty writehistory.Certainty) (*changeTimes, error) {
	query.Horizon = o.history.FindPositionAt(since - queryDelayMargin)
	findChanges := func() []writehistory.Change {
		return slices.DeleteFunc(o.history.FindChanges(&query), func(change writehistory.Change) bool { return change.Certainty < minCertainty })
	}
	// Most late writes need neither the index nor another replica.
	if times := o.node.findLocalTimes(o.history, findChanges(), since, since); times.getLatest() <= since {
		return times, nil
	}
	if err := o.readEntries(&query, mutations); err != nil {
		return nil, err
	}
	// Later calls overtake a write that stays at a deposed leader.
	changes := findChanges()
	return leadership.RunWhileLeading(o.term, func() (*changeTimes, error) {
		return o.node.findTimes(o.term, query.Keys, changes, since, since), nil
	})
}

// hasHistorySinceSignature reports whether the history has, in detail, each change of the write's keys since an old
// signature. A fresh signature needs none.
func (o *Orderer) hasHistorySinceSignature(write *Write) bool {
	if !write.Signature.IsOld() {
		return true
	}
	times, err := o.findKeyTimes(writehistory.Query{Keys: write.Keys}, nil, write.GetSignedAfter(), writehistory.Summarized)
	return err == nil && times.getLatest() <= write.GetSignedAfter()
}

// findPrefixDelete is catalog.Registry.FindPrefixDelete. It returns ErrStaleFence once an overwrite supersedes the write,
// since the catalog may be unavailable for the rest of this term.
func (o *Orderer) findPrefixDelete(write *Write, since time.Duration) (time.Duration, error) {
	var done sched.Event
	var startedBy time.Duration
	bucket, putKeys := write.Bucket, write.PutKeys
	var err error
	o.term.Scheduler.Go(func() {
		startedBy, err = o.catalog.FindPrefixDelete(o.term.Maps.GetMap(), bucket, putKeys, since)
		done.Set()
	})
	for !done.Wait(context.Background(), o.term.Scheduler, supersedePollInterval) {
		if len(write.Keys) == 1 && write.IsOverwrite && o.term.Sequencer.WaitUntilSuperseded(write.WritePrecondition) {
			return 0, sequencer.ErrStaleFence
		}
	}
	return startedBy, err
}

// SetOrigin precedes each submission of a write. The wait at this node counts only as far as other clocks confirm it.
func (o *Orderer) SetOrigin(write *state.WriteOperation, precondition *sequencer.WritePrecondition) {
	write.HasOrigin = o.term.Maps.GetMap().HasLevel(clustermap.Level3)
	if len(write.SliceEnd) > 0 {
		return
	}
	var startedAt time.Duration
	write.Origin, startedAt = precondition.DescribeLoggedOrigin(o.term.Sequencer)
	write.Origin.Age = max(min(precondition.Timing.Age, precondition.ReceivedAt-startedAt), 0)
	if arrivedAt := startedAt + write.Origin.Age; o.term.Now()-arrivedAt > minLoggedWaitTime {
		confirmedAt := o.term.Clock.ConfirmWaitStart(arrivedAt, minLoggedWaitTime, loggedWaitTimeout)
		write.Origin.Age += o.term.Now() - confirmedAt
	}
}

func hasEffect(mutation *protocol.Mutation, current *tileindex.Record) bool {
	return state.CheckCondition(mutation, current) == protocol.OutcomeOK && (current.Exists || mutation.Kind != protocol.MutationDelete)
}
