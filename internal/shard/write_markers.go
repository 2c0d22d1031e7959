package shard

import (
	"cmp"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// A marker completes exactly the state that its slide had at the marker's fence, or nothing. If the slide has changed
// since then, the fence is stale. Once a fence from after the marker's first arrival is stale too, the change is
// concurrent with the call, and the marker is stored as if it had preceded that change.

// maxNotedSlideCount bounds the calls of NoteLateUpload for one write, since each may scan the leader's recent changes.
const maxNotedSlideCount = 16

// markerWriter is the stages of a write that concern its markers.
type markerWriter struct{ *tileWriter }

func (w markerWriter) getFences() sequencer.SlideFences {
	return sequencer.SlideFences{Sequencer: w.term.Sequencer}
}

// prepareMarkers precedes the submission of a write. It sets precondition.MarkedSlides, and completes the parts of
// those slides in other shards. A second call has no effect.
func (w markerWriter) prepareMarkers(write *state.WriteOperation, precondition *sequencer.WritePrecondition, isUpload bool) error {
	if slices.ContainsFunc(write.Mutations, func(mutation protocol.Mutation) bool { return mutation.CompletesNoSlide }) {
		if err := w.term.Maps.GetMap().RequireLevel(clustermap.Level4, "a marker that completes no slide"); err != nil {
			return protocol.NewError(protocol.StatusUnavailable, "%v", err) // The sender may have a later map.
		}
	}
	if isUpload && precondition.MayBeAbandoned() && w.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		if err := w.noteHiddenChanges(write, precondition); err != nil {
			return err
		}
	}
	slides := listCompletedSlides(write)
	if len(slides) == 0 || precondition.MarkedSlides != nil || !w.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		return nil
	}
	if isKnown, err := w.term.Sequencer.FindAttemptOrRejection(precondition); isKnown || err != nil {
		return cmp.Or[error](err, sequencer.ErrStaleFence) // Sequencer.Refuse returns the result of a known attempt.
	}
	precondition.MarkedSlides = &sequencer.MarkedSlides{}
	var guarded []*feed.SlideParts
	var changed []tile.RoutingKey
	isStale := false
	for _, slide := range slides {
		parts, err := w.spanningSlides.ReadParts(slide)
		if err == nil {
			err = w.orderer.CheckLateMarker(precondition, slide, parts.ChangedAt, isUpload)
		}
		for index := 0; err == nil && index < len(parts.HiddenChangeTimes); index++ {
			err = w.orderer.CheckLateMarker(precondition, slide, parts.HiddenChangeTimes[index], isUpload)
		}
		if err == nil && isUpload {
			err = w.orderer.CheckHiddenChanges(precondition, slide, parts.InheritedChangeAt)
		}
		if err == nil {
			err = w.spanningSlides.CheckImageParts(slide, precondition, isUpload)
		}
		if err != nil {
			return err
		}
		switch precondition.MarkedSlides.AddSlide(slide, parts.LocalEnd); {
		case parts.ReadBy <= precondition.GetOldestFence().Index:
			guarded = append(guarded, parts)
		case w.getFences().IsAfterFirstArrival(precondition, parts.ChangedAfter):
			changed = append(changed, slide)
		default:
			isStale = true
		}
	}
	if isStale {
		return sequencer.ErrStaleFence
	}
	if err := w.checkMarkers(write, precondition, changed); err != nil {
		return err
	}
	return sequencer.VisitInParallel(w.term.Scheduler, guarded, 1, w.spanningSlides.CompleteOtherParts)
}

// noteHiddenChanges precedes an upload that may be abandoned. Its call may go on to put the marker of a slide, whose
// leader sees only the last changes. So the changes that it must not complete are noted first.
func (w markerWriter) noteHiddenChanges(write *state.WriteOperation, precondition *sequencer.WritePrecondition) error {
	isVisited := map[string]bool{"": true}
	for _, mutation := range write.Mutations {
		name := tile.GetSlide(mutation.Key)
		slide := tile.NewRoutingKey(write.Bucket, name)
		var err error
		switch {
		case isVisited[name]:
		case w.spanningSlides.HasPartWithoutMarker(slide):
			if w.orderer.CheckLateMarker(precondition, slide, 0, true) != nil {
				err = w.spanningSlides.NoteHiddenChange(slide, precondition.GetStartedAt())
			}
		case len(isVisited) <= maxNotedSlideCount && w.term.State.GetRange().Contains(slide+tile.CompletionMarker):
			err = w.orderer.NoteLateUpload(precondition, slide)
		}
		if err != nil {
			return err
		}
		isVisited[name] = true
	}
	return nil
}

// checkImagePart serves rpc.MethodCheckLateMarker.
func (w markerWriter) checkImagePart(request *feed.LatePartRequest) (none struct{}, err error) {
	bucket, _ := request.Part.Split()
	marker := request.Marker.NewPrecondition(bucket, w.term.Now())
	return none, w.term.ReadConfirmed(func() error {
		err := w.orderer.CheckImagePart(marker, request.Part, request.Marker.IsUpload)
		if own := w.term.State.GetRange(); !own.Contains(request.Start) || own.End != "" && own.End < request.End {
			return codec.ErrWrongShard
		}
		return err
	})
}

// checkMarkers keeps the markers of write from completing changed, and the slides that have changed in this shard
// since the fence.
func (w markerWriter) checkMarkers(write *state.WriteOperation, precondition *sequencer.WritePrecondition, changed []tile.RoutingKey) error {
	local, err := w.getFences().FindChangedSlides(precondition)
	if changed = append(changed, local...); err != nil || len(changed) == 0 {
		return err
	}
	if !w.term.Maps.GetMap().HasLevel(clustermap.Level4) || !w.getFences().IsAfterFirstArrival(precondition, precondition.GetOldestFence().Index) {
		return sequencer.ErrStaleFence
	}
	for index := range write.Mutations {
		if slide, isMarker := getCompletedSlide(write, index); isMarker && slices.Contains(changed, slide) {
			write.Mutations[index].CompletesNoSlide = true
			precondition.MarkedSlides.RemoveSlide(slide)
		}
	}
	return nil
}

// listCompletedSlides returns the sorted slides that write completes if all its puts succeed.
func listCompletedSlides(write *state.WriteOperation) (slides []tile.RoutingKey) {
	for index := range write.Mutations {
		if slide, isMarker := getCompletedSlide(write, index); isMarker {
			slides = append(slides, slide)
		}
	}
	slices.Sort(slides)
	return slices.Compact(slides)
}

// getCompletedSlide returns the slide that the mutation at index completes, if any.
func getCompletedSlide(write *state.WriteOperation, index int) (slide tile.RoutingKey, isMarker bool) {
	mutation := &write.Mutations[index]
	if mutation.Kind != protocol.MutationPut || !tile.IsCompletionMarker(mutation.Key) || write.CompletesNoSlide(index) {
		return "", false
	}
	return tileindex.GetCompletedSlide(tile.NewRoutingKey(write.Bucket, mutation.Key))
}
