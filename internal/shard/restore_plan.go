package shard

import (
	"bytes"
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

const (
	// selectionVisitCount bounds the keys and versions that one request examines.
	selectionVisitCount = 1 << 15
	// maxDeferredMarkerCount bounds the markers of one response, which the result log keeps.
	maxDeferredMarkerCount = 32
)

// selectionScan finds the keys of a protocol.SelectionSlice in one shard. It needs no catalog, which lacks the
// localities that have only versions.
type selectionScan struct {
	bucket    string
	selection tile.Selection
	// keys is the part of the slice that the response covers. A limit lowers its end.
	keys     tile.Range
	sliceEnd tile.RoutingKey
	// The sender's map has visibleEnd in place of shardEnd.
	shardEnd, visibleEnd tile.RoutingKey
}

// newSelectionScan checks that sender is an administrator of all selected keys.
func newSelectionScan(sender caller, slice *protocol.SelectionSlice) (*selectionScan, error) {
	scan := &selectionScan{bucket: slice.Bucket, selection: slice.GetSelection(), sliceEnd: slice.End}
	scan.keys = tile.Range{Start: slice.Start, End: slice.End}
	// A range is empty in the sender's map if both of its boundaries are masked.
	isEmpty := slice.Start != "" && slice.Start == slice.End && slice.Start == sender.maskBoundary(sender.keys.Start)
	if tile.IsInternalBucket(slice.Bucket) || len(slice.Prefix) > tile.MaxKeyLength || !scan.keys.Contains(slice.Start) && !isEmpty {
		return nil, protocol.NewError(protocol.StatusInvalid, "the bucket, the prefix or the range of the request is invalid")
	}
	keys, prefixes := scan.selection.Expand()
	if slice.Start == sender.maskBoundary(sender.keys.Start) {
		scan.keys.Start = sender.keys.Start
	}
	if isEmpty {
		scan.keys.End, scan.sliceEnd = scan.keys.Start, scan.keys.Start
	}
	err := sender.checkRouting(slice.Bucket, scan.keys.Start)
	if sender.clusterMap.HasLevel(clustermap.Level4) {
		scan.shardEnd, scan.visibleEnd = sender.keys.End, sender.maskBoundary(sender.keys.End)
	}
	if !isEmpty && scan.visibleEnd != "" && slice.Start == scan.visibleEnd {
		err = codec.ErrWrongShard
	}
	for _, key := range keys {
		err = cmp.Or(err, sender.authorize(clustermap.VerbAdmin, slice.Bucket, key))
	}
	for _, prefix := range prefixes {
		err = cmp.Or(err, sender.authorizePrefix(clustermap.VerbAdmin, slice.Bucket, prefix))
	}
	if sender.keys.End != "" {
		scan.limitEnd(sender.keys.End)
	}
	return scan, err
}

func (s *selectionScan) limitEnd(end tile.RoutingKey) {
	if s.keys.End == "" || end < s.keys.End {
		s.keys.End = end
	}
}

// getNext returns the start of the rest of the slice, or "".
func (s *selectionScan) getNext() tile.RoutingKey {
	switch s.keys.End {
	case s.sliceEnd:
		return ""
	case s.shardEnd:
		return s.visibleEnd
	}
	return s.keys.End
}

// visitKeys calls visit for the selected ones of the keys that findKey gives, and ends the scan before the first one
// at which visit returns false. findKey returns the first key in its argument.
func (s *selectionScan) visitKeys(findKey func(tile.Range) (tile.RoutingKey, bool), visit func(tile.RoutingKey) bool) {
	for rest, visitCount := s.keys, 0; rest.Contains(rest.Start); visitCount++ {
		key, isFound := findKey(rest)
		if !isFound {
			return
		}
		isSelected, next := s.selection.MatchRoutingKey(s.bucket, key)
		switch isAtLimit := visitCount == selectionVisitCount; {
		case isSelected && (isAtLimit || !visit(key)):
			s.limitEnd(key)
			return
		case isSelected:
			next = tile.GetKeyRange(key).End
		case next == "":
			return
		case isAtLimit:
			s.limitEnd(next) // The response has this end, and key may be outside the sender's scope.
			return
		}
		rest.Start = next
	}
}

// newLiveKeyFinder returns the findKey of visitKeys for the index of reader, which it leaves at the result.
func newLiveKeyFinder(reader *tileindex.Reader) func(tile.Range) (tile.RoutingKey, bool) {
	var last tile.RoutingKey
	return func(keys tile.Range) (tile.RoutingKey, bool) {
		isFound := false
		if last != "" && keys.Start == tile.GetKeyRange(last).End {
			isFound = reader.Next()
		} else {
			isFound = reader.Seek(keys.Start)
		}
		if isFound {
			last = reader.GetKey()
		}
		return last, isFound && keys.Contains(last)
	}
}

// restorePlan is what one request of a restore changes.
type restorePlan struct {
	*selectionScan
	asOf int64
	// maxKeyCount bounds the keys that may have changed after asOf.
	maxKeyCount int
	// repeatsMarker is that of the request.
	repeatsMarker bool
	// hasOutdatedMarker means that the only step is a marker whose slide had changed again by asOf.
	hasOutdatedMarker bool
	// mayLackPurgedTiles is that of protocol.RestoreCounts.
	mayLackPurgedTiles bool
	// latestTime bounds the times of all changes. It is set with steps.
	latestTime int64
	steps      []restoreStep
}

// restoreStep is a key that may have changed after asOf.
type restoreStep struct {
	live tileindex.Record
	past tileindex.PastState
	// block, unless nil, is the retained block that has the past state as the last version of an absent key.
	block *tileindex.Block
	// slideMarkers has the marker of each slide whose first step this is, and whose completion may need another put of it.
	slideMarkers []string
}

// listCandidates returns the sorted keys that have a version or a tile from after asOf, or may have had such a version.
func (p *restorePlan) listCandidates(index tileindex.Index, limits *restoreLimits) (candidates []tile.RoutingKey, err error) {
	collectKeys := func(findKey func(tile.Range) (tile.RoutingKey, bool), isChanged func(tile.RoutingKey) bool) {
		count := 0
		p.visitKeys(findKey, func(key tile.RoutingKey) bool {
			if count < p.maxKeyCount && isChanged(key) {
				candidates, count = append(candidates, key), count+1
				return true
			}
			return count < p.maxKeyCount
		})
	}
	err = index.Read(p.keys, func(reader *tileindex.Reader) {
		collectKeys(reader.FindVersionedKey, func(key tile.RoutingKey) bool {
			for version := range reader.VisitVersions(tile.GetKeyRange(key)) {
				if version.Version.MayFollow(p.asOf) {
					return true
				}
			}
			return false
		})
	})
	if err != nil {
		return nil, err
	}
	// The narrower bounds keep this reader from stepping over all deleted entries of a slide.
	err = index.Read(p.keys, func(reader *tileindex.Reader) {
		collectKeys(newLiveKeyFinder(reader), func(key tile.RoutingKey) bool {
			return p.repeatsMarker || reader.GetEntry().Info.ModifiedAt > p.asOf || limits.mayLackVersion(key)
		})
	})
	slices.Sort(candidates)
	if candidates = slices.Compact(candidates); len(candidates) > p.maxKeyCount {
		p.limitEnd(candidates[p.maxKeyCount])
	}
	err = cmp.Or(err, p.alignToBlocks(index))
	return slices.DeleteFunc(candidates, func(key tile.RoutingKey) bool { return !p.keys.Contains(key) }), err
}

// planRestore sets the steps of plan. The sequencer refuses them if one of their keys changes after the request's fence.
func (w restorer) planRestore(sender caller, plan *restorePlan) error {
	limits, err := loadRestoreLimits(w.term, plan.bucket, plan.asOf)
	if err != nil {
		return err
	}
	// A restore asks every shard, so the first one reports the purges that have left no limits.
	if plan.keys.Start == "" {
		if plan.mayLackPurgedTiles, err = w.mayHavePurgedAtLevel3(plan, plan.selection); err != nil {
			return err
		}
	}
	plan.mayLackPurgedTiles = plan.mayLackPurgedTiles || limits.mayLackTiles(plan.selectionScan)
	candidates, err := plan.listCandidates(w.term.Index, limits)
	if err != nil || len(candidates) == 0 {
		return err
	}
	records, err := w.jobs.Details.ReadRecords(candidates)
	if err == nil {
		err = w.completeReadableRecords(sender, records)
	}
	if err != nil {
		return err
	}
	pasts := make([]tileindex.PastRecords, len(records))
	plan.steps = make([]restoreStep, len(records))
	err = w.term.Index.Read(plan.keys, func(reader *tileindex.Reader) {
		for index := range records {
			past := reader.FindPastRecords(&records[index], plan.asOf)
			if pasts[index], plan.steps[index].live = past, records[index]; !records[index].Exists && past.First == past.Holder && past.IsHolderLast {
				plan.steps[index].block = past.Holder.Entry.GetBlock()
			}
		}
	})
	if err == nil {
		err = w.completeHolders(sender, pasts)
	}
	if err != nil {
		return err
	}
	return w.resolveStates(plan, pasts)
}

// resolveStates follows the read of pasts, so it sees the limit of each purge that has removed one of their versions.
func (w restorer) resolveStates(plan *restorePlan, pasts []tileindex.PastRecords) error {
	limits, err := loadRestoreLimits(w.term, plan.bucket, plan.asOf)
	if err != nil {
		return err
	}
	now, err := w.term.ReadClusterTime()
	if err != nil {
		return err
	}
	// An earlier leader's clock may have been ahead of this one's.
	plan.latestTime = now.Timestamp.Add(2 * clock.Tolerance).UnixMilli()
	plan.mayLackPurgedTiles = plan.mayLackPurgedTiles || limits.mayLackTiles(plan.selectionScan)
	for index := range pasts {
		step := &plan.steps[index]
		step.past = pasts[index].ResolveState(limits.findLimit(step.live.Key).UndatedThrough, plan.latestTime)
		step.past.IsUnknown = step.past.IsUnknown || limits.mayLackVersion(step.live.Key)
	}
	if err := w.markUnrecordedPasts(plan); err != nil {
		return err
	}
	return w.markUnreadableStates(plan)
}

// mayHavePurgedAtLevel3 reports whether a purge below feature level 4 may have erased a tile that selection had at the plan's time.
func (w restorer) mayHavePurgedAtLevel3(plan *restorePlan, selection tile.Selection) (bool, error) {
	losses, err := w.jobs.ListHistoryLosses(w.service.AuditLog, plan.asOf)
	return losses.MayHavePurged(plan.bucket, selection, plan.asOf), err
}

// markUnrecordedPasts keeps plan from deleting a key whose past tile a purge or a salvage below feature level 4 may hide.
func (w restorer) markUnrecordedPasts(plan *restorePlan) error {
	isDelete := func(step restoreStep) bool { return step.getAction() == protocol.RestoreDelete }
	if !slices.ContainsFunc(plan.steps, isDelete) {
		return nil
	}
	losses, err := w.jobs.ListHistoryLosses(w.service.AuditLog, plan.asOf)
	for index, step := range plan.steps {
		if bucket, key := step.live.Key.Split(); isDelete(step) && losses.MayAffect(bucket, key, plan.asOf) {
			plan.steps[index].past.IsUnknown = true
		}
	}
	return err
}

// listFailedKeys returns the keys that cannot get their past state.
func (p *restorePlan) listFailedKeys() (keys []tile.RoutingKey) {
	for index := range p.steps {
		if p.steps[index].getAction().IsFailure() {
			keys = append(keys, p.steps[index].live.Key)
		}
	}
	return keys
}

// getAction returns "" if the key has its past state. It does not compare contents, whose digests a client can forge.
func (s *restoreStep) getAction() protocol.RestoreAction {
	live, past := &s.live.Entry.Info, &s.past.Info
	switch {
	case s.past.IsUnknown:
		return protocol.RestoreUnknown
	case s.past.IsLost:
		return protocol.RestoreLost
	case !s.past.Exists && !s.live.Exists,
		s.past.Exists && s.past.Holder == "" && live.ModifiedAt == past.ModifiedAt && bytes.Equal(live.Attributes, past.Attributes):
		return ""
	case s.live.Exists && s.live.Entry.IsIndexed():
		return protocol.RestoreUnknown // Without its details, the live tile could not be retained.
	case !s.past.Exists:
		return protocol.RestoreDelete
	}
	return protocol.RestorePut
}
