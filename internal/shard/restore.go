package shard

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// A slice of a restore is an ordinary write of deletes and backdated puts, which take their contents from versions.
// So it is fenced, deduplicated, protected and reported like any other, and leaves versions itself.

const (
	// restoreSliceCount bounds the keys of one request, and exceeds the tiles of a block. From maxRestoreRefusalCount
	// refusals on a request takes only one key, which it can reserve against other writes.
	restoreSliceCount, maxRestoreRefusalCount = tileindex.DefaultBlockTileCount * 5 / 4, 4
	// restoreSliceBytes bounds the keys and attributes of one request. To finish a retained block, it may reach maxRestoreSliceBytes.
	restoreSliceBytes, maxRestoreSliceBytes = 256 << 10, 1 << 20
)

// restorer serves the restores of one term.
type restorer struct{ *tileWriter }

// restore serves rpc.MethodRestore.
func (w restorer) restore(sender caller, request *protocol.RestoreRequest) (codec.Encodable, error) {
	precondition := &sequencer.WritePrecondition{ID: request.ID, Fence: request.Fence, Bucket: request.Slice.Bucket}
	if !request.IsDryRun {
		precondition.Restore = &sequencer.RestoreTarget{Selection: request.Slice.GetSelection(), AsOf: request.AsOf}
	}
	response, result, err := w.restoreSlice(sender, request, precondition)
	if err != nil {
		result, err = w.term.Sequencer.Refuse(precondition, err)
		response = &protocol.RestoreResponse{}
		if err == nil {
			err = decodeSliceEnd(request.ID, result, response.Decode)
		}
	}
	if reservations := &w.term.Sequencer.Reservations; errors.Is(err, sequencer.ErrStaleFence) && len(precondition.Keys) == 1 {
		reservations.Reserve(w.term.Scheduler, precondition, w.term.Sequencer.CountRefusals(precondition))
	} else {
		reservations.Release(precondition)
	}
	if err != nil {
		return nil, err
	}
	addOutcomes(&response.Counts, &result)
	return response, nil
}

// addOutcomes corrects counts, whose RestoredCount has all mutations of a write, by its result.
func addOutcomes(counts *protocol.RestoreCounts, result *state.WriteResult) {
	counts.RestoredCount, counts.DeletedCount = counts.RestoredCount-result.DeletedCount, counts.DeletedCount+result.DeletedCount
	for _, outcome := range result.Outcomes {
		if outcome != protocol.OutcomeOK {
			counts.RestoredCount--
			counts.AddAction(describeRestoreOutcome(outcome, ""))
		}
	}
}

// describeRestoreOutcome returns "" for a key that stays as it is without a failure.
func describeRestoreOutcome(outcome protocol.Outcome, planned protocol.RestoreAction) protocol.RestoreAction {
	switch {
	case outcome == protocol.OutcomeOK:
		return planned
	case outcome == protocol.OutcomeUnchanged:
		return ""
	case outcome.IsDenial():
		return protocol.RestoreDenied
	}
	return protocol.RestoreLost
}

func (w restorer) restoreSlice(
	sender caller, request *protocol.RestoreRequest, precondition *sequencer.WritePrecondition,
) (_ *protocol.RestoreResponse, none state.WriteResult, _ error) {
	scan, err := newSelectionScan(sender, &request.Slice)
	if err != nil {
		return nil, none, err
	}
	if isKnown, err := w.term.Sequencer.FindAttemptOrRejection(precondition); isKnown || err != nil {
		return nil, none, cmp.Or[error](err, errUnknownSliceEnd) // Sequencer.Refuse returns the result.
	}
	plan := &restorePlan{selectionScan: scan, asOf: request.AsOf, maxKeyCount: restoreSliceCount, repeatsMarker: request.RepeatsMarker}
	if w.term.Sequencer.CountRefusals(precondition) >= maxRestoreRefusalCount {
		plan.maxKeyCount = 1
	}
	// The index then has each write that the fence does not guard against.
	w.term.Sequencer.WaitForWrites(func(*sequencer.WritePrecondition) bool { return true })
	if err := w.term.ReadInRange(sender.keys, func() error { return w.planRestore(sender, plan) }); err != nil {
		return nil, none, err
	}
	// A write between the reads of the plan makes an intact tile seem lost. Such a key has no mutation that would check the fence.
	fences := sequencer.RestoreFences{Sequencer: w.term.Sequencer}
	if failedKeys := plan.listFailedKeys(); fences.HasChangeAfterFence(precondition, failedKeys) {
		precondition.Keys = failedKeys
		return nil, none, sequencer.ErrStaleFence
	}
	if request.DefersMarkers {
		err = plan.findSlideMarkers(w.term.Index, sender.keys)
	} else if !request.IsDryRun {
		err = w.checkMarker(plan)
	}
	if err != nil {
		return nil, none, err
	}
	// The versions that pass the following check then still exist when the write is applied.
	resumeExpiry, err := w.jobs.PauseVersionExpiry()
	if err != nil {
		return nil, none, err
	}
	defer resumeExpiry()
	holds, err := w.checkRestorable(sender, request)
	if err == nil && request.DefersMarkers {
		// The markers follow the requests to all shards, and checkMarker reads the completion history.
		err = w.publisher.ReportImageChanges(request.AsOf)
	}
	if err != nil {
		return nil, none, err
	}
	response := &protocol.RestoreResponse{Counts: protocol.RestoreCounts{MayLackPurgedTiles: plan.mayLackPurgedTiles}}
	write, steps := plan.buildWrite(request, response)
	response.Next = plan.getNext()
	if len(steps) == 0 {
		return response, none, fences.ClaimSelection(precondition)
	}
	for _, step := range steps {
		precondition.Keys = append(precondition.Keys, step.live.Key)
	}
	ordered := &ordering.Write{WritePrecondition: precondition, Mutations: write.Mutations, PutKeys: selectPutKeys(write.Mutations, precondition.Keys)}
	if err := w.admitWrite(sender, &protocol.WriteRequest{Bucket: write.Bucket, Mutations: write.Mutations}, ordered); err != nil {
		return nil, none, err
	} else if precondition.LegalHolds.GetPolicy(write.Bucket) != holds.GetPolicy(write.Bucket) {
		return nil, none, sequencer.ErrStaleFence
	}
	keepPastTimes(write.Mutations, steps)
	if request.IsDryRun {
		for index, step := range steps {
			addChange(response, step, describeRestoreOutcome(state.CheckCondition(&write.Mutations[index], &step.live), step.getAction()), true)
		}
		return response, none, nil
	}
	response.Counts.RestoredCount = len(steps)
	write.SliceEnd = encodeSliceEnd(request.ID, response)
	result, err := w.commitRestore(sender, request, write, ordered)
	return response, result, err
}

// keepPastTimes follows admitWrite, which lets no client backdate a tile under a retention. The times of a restore are
// the shard's own. It gets no grace time, in which it could replace a protected tile by one that is old enough to delete.
func keepPastTimes(mutations []protocol.Mutation, steps []*restoreStep) {
	for index := range mutations {
		mutation := &mutations[index]
		mutation.Info.ModifiedAt = steps[index].past.Info.ModifiedAt
		if mutation.IsBackdated = mutation.Kind == protocol.MutationPut; mutation.Retention != nil {
			mutation.Retention = new(*mutation.Retention)
			mutation.Retention.GraceTime = 0
		}
	}
}

// checkRestorable returns the holds in force, unless the bucket may lack a version from after the request's AsOf. It
// follows the read of the versions, because they expire.
func (w restorer) checkRestorable(sender caller, request *protocol.RestoreRequest) (*clustermap.LegalHolds, error) {
	holds, err := w.holds.getHolds(sender.clusterMap)
	if err != nil {
		return nil, err
	}
	now, err := w.term.ReadClusterTime()
	if err != nil {
		return nil, err
	}
	policy, asOf := holds.GetPolicy(request.Slice.Bucket), time.UnixMilli(request.AsOf)
	if policy.PendingVersion != 0 {
		return nil, protocol.NewError(protocol.StatusUnavailable, "the undelete period starts only once every shard has confirmed it")
	} else if w.isKeptByHold(&request.Slice, asOf) && !asOf.After(now.LikelyTime) {
		return holds, nil
	} else if err := policy.CheckRestorable(asOf, now.LikelyTime); err != nil && now.DateError == 0 {
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", err)
	} else if err != nil || asOf.Before(policy.GetRestorableStart(now.Timestamp)) {
		return nil, protocol.NewError(protocol.StatusUnavailable, "the clocks of the reachable nodes differ by %v, so versions may have expired",
			max(now.Timestamp.Sub(now.LikelyTime), now.DateError))
	}
	return holds, nil
}

// isKeptByHold reads the latest map, because a sweep may have seen a release since the request has arrived.
func (w restorer) isKeptByHold(slice *protocol.SelectionSlice, asOf time.Time) bool {
	start, isHeld := w.term.Maps.GetMap().LegalHolds.FindRestorableStart(slice.Bucket, slice.GetSelection())
	return isHeld && asOf.UnixMilli() >= start
}

func addChange(response *protocol.RestoreResponse, step *restoreStep, action protocol.RestoreAction, isListed bool) {
	if response.Counts.AddAction(action); isListed && action != "" {
		_, key := step.live.Key.Split()
		response.Changes = append(response.Changes, protocol.RestoreChange{Key: key, Action: action})
	}
}

// buildWrite returns the write of the plan, and the step of each mutation. It adds the other steps to response.
func (p *restorePlan) buildWrite(request *protocol.RestoreRequest, response *protocol.RestoreResponse) (write *state.WriteOperation, steps []*restoreStep) {
	write = &state.WriteOperation{ID: request.ID, Bucket: p.bucket}
	write.Versioning = &state.Versioning{CompletesNoSlide: p.hasOutdatedMarker || request.CompletesNoSlide}
	var blockEnd tile.RoutingKey
	for index, size := 0, 0; index < len(p.steps); index++ {
		step := &p.steps[index]
		isFull := size >= restoreSliceBytes && step.live.Key > blockEnd || size >= maxRestoreSliceBytes
		if step.block != nil {
			blockEnd = step.block.LastKey
		}
		if isFull || len(response.DeferredMarkers)+len(response.ChangedSlideMarkers) >= maxDeferredMarkerCount {
			p.limitEnd(step.live.Key)
			break
		}
		_, key := step.live.Key.Split()
		_, isMarker := tileindex.GetCompletedSlide(step.live.Key)
		mutation := protocol.Mutation{Kind: protocol.MutationDelete, Key: key}
		response.ChangedSlideMarkers = append(response.ChangedSlideMarkers, step.slideMarkers...)
		switch action := step.getAction(); {
		case p.repeatsMarker && (action != "" || !isMarker || !step.past.Exists || p.hasOutdatedMarker):
			continue
		case p.repeatsMarker:
			mutation.Kind, mutation.Info = protocol.MutationPut, step.past.Info
		case action == protocol.RestoreUnknown && !request.AcceptsUnknown:
			addChange(response, step, protocol.RestoreLost, request.IsDryRun)
			continue
		case action == "", action == protocol.RestoreLost, action == protocol.RestoreUnknown:
			addChange(response, step, action, request.IsDryRun)
			continue
		case action == protocol.RestorePut && request.DefersMarkers && isMarker:
			response.DeferredMarkers = append(response.DeferredMarkers, key)
			continue
		case action == protocol.RestorePut:
			mutation.Kind, mutation.Info = protocol.MutationPut, step.past.Info
		}
		_, holder := step.past.Holder.SplitVersion()
		write.Mutations, write.Versioning.Holders = append(write.Mutations, mutation), append(write.Versioning.Holders, holder)
		steps, size = append(steps, step), size+len(key)+len(mutation.Info.Attributes)
	}
	write.Versioning.RestoredBlocks = listWholeBlocks(steps)
	return write, steps
}

func (w restorer) commitRestore(
	sender caller, request *protocol.RestoreRequest, write *state.WriteOperation, ordered *ordering.Write,
) (none state.WriteResult, err error) {
	if err := w.waitForIndexes(len(ordered.Keys)); err != nil {
		return none, err
	}
	w.jobs.Splitter.WaitForCopy(ordered.Keys)
	ordered.PutLocalities, err = w.catalog.PinLocalities(ordered.PutKeys)
	defer w.catalog.Unpin(ordered.PutLocalities)
	if err != nil {
		return none, err
	}
	result, isDuplicate, err := w.submitWrite(write, ordered.WritePrecondition)
	if isDuplicate {
		return none, cmp.Or[error](err, errUnknownSliceEnd)
	}
	w.service.recordRestore(sender, request, write.Mutations, result.Outcomes, err)
	return result, err
}

// recordRestore records the mutations of a restore whose commit has ended with outcomes, or with err.
func (s *Service) recordRestore(sender caller, request *protocol.RestoreRequest, mutations []protocol.Mutation, outcomes []protocol.Outcome, err error) {
	event := audit.Event{Caller: sender.getAuditCaller(), Action: audit.ActionRestore, Bucket: request.Slice.Bucket}
	event.Detail = fmt.Sprintf(`{"as_of":%q}`, time.UnixMilli(request.AsOf).UTC().Format(time.RFC3339Nano))
	count := 0
	for index := range mutations {
		slide, outcome := audit.GetSlide(mutations[index].Key), classifyFailure(err)
		if len(outcomes) > 0 {
			outcome = classifyOutcome(outcomes[index])
		}
		if outcome == "" {
			return
		}
		if count > 0 && (slide != event.Slide || outcome != event.Outcome) {
			s.Audit.Add(new(event), count)
			count = 0
		}
		event.Slide, event.Outcome, count = slide, outcome, count+1
	}
	s.Audit.Add(&event, count)
}
