package feed

import (
	"cmp"
	"errors"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/rpc"
)

// PastCompletion is whether a slide, or a part of it, was complete at some time. A slide has the greatest value of its parts.
type PastCompletion uint8

// The zero value is the answer of a leader of version 3.0, and stands for PastUnknown.
const (
	PastComplete PastCompletion = iota + 1
	PastUnknown
	PastIncomplete
)

// ReadPastCompletion returns that of slide at the Unix milliseconds asOf.
func (s *SpanningSlides) ReadPastCompletion(slide tile.RoutingKey, asOf int64) (whole PastCompletion, err error) {
	term := s.slides.term
	err = runWithMap(term, func(clusterMap *clustermap.Map) error {
		found := newPartStates(s.slides.listParts(clusterMap, tileindex.GetLocalityRange(slide)))
		err := sequencer.VisitInParallel(term.Scheduler, found, maxParallelCallCount, func(target *partState) (err error) {
			request := &PartRequest{Slide: slide, Start: target.keys.Start, End: target.keys.End, AsOf: asOf}
			if target.shard == term.ID {
				target.SlideState, err = s.slides.readPastPart(request)
			} else {
				target.SlideState, err = callShard[SlideState](term, target.shard, rpc.MethodDescribeSlidePart, request)
			}
			return err
		})
		whole = PastComplete
		for _, part := range found {
			whole = max(whole, cmp.Or(part.Past, PastUnknown))
		}
		return err
	})
	if err != nil {
		return 0, newPartsError(err)
	}
	return whole, nil
}

// readPastPart is readPart for a request with an AsOf.
func (s Slides) readPastPart(request *PartRequest) (SlideState, error) {
	part, keys := SlideState{Past: PastUnknown}, tile.Range{Start: request.Start, End: request.End}
	err := s.term.Index.ReadSlides(keys, func(reader *tileindex.SlideReader) {
		if wasComplete, isKnown := reader.WasComplete(request.Slide, request.AsOf); isKnown && wasComplete {
			part.Past = PastComplete
		} else if isKnown {
			part.Past = PastIncomplete
		}
	})
	if clipRange(keys, s.term.State.GetRange()) != keys {
		return part, codec.ErrWrongShard
	} else if errors.Is(err, tileindex.ErrSlidesUnknown) {
		return part, nil
	}
	return part, err
}
