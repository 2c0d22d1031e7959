package feed

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/rpc"
)

// This file reads what the sender of a marker verifies.

// readStates returns the state of each slide, whose marker is in this shard. It does not confirm the leadership.
func (s Slides) readStates(bucket string, names []string) (states []tile.SlideState, err error) {
	states = make([]tile.SlideState, len(names))
	for index, name := range names {
		slide := tile.NewRoutingKey(bucket, name)
		if name == "" || !tile.Scope(name).IsDirectory() {
			return nil, codec.ErrMalformedRequest
		} else if !s.term.State.GetRange().Contains(slide + tile.CompletionMarker) {
			return nil, codec.ErrWrongShard
		}
		err := runWithMap(s.term, func(clusterMap *clustermap.Map) (err error) {
			states[index], err = s.sumParts(slide, s.listParts(clusterMap, tileindex.GetLocalityRange(slide)))
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

// sumParts returns the zero state if a leader of version 3.0 has one of the parts.
func (s Slides) sumParts(slide tile.RoutingKey, parts []part) (none tile.SlideState, _ error) {
	found := newPartStates(parts)
	err := sequencer.VisitInParallel(s.term.Scheduler, found, maxParallelCallCount, func(target *partState) (err error) {
		if target.shard == s.term.ID {
			target.SlideState, err = s.readContent(slide, target.keys)
			return err
		}
		request := &PartRequest{Slide: slide, Start: target.keys.Start, End: target.keys.End, NeedsContent: true}
		target.SlideState, err = callShard[SlideState](s.term, target.shard, rpc.MethodDescribeSlidePart, request)
		return err
	})
	whole, versions := tile.SlideState{IsComplete: true}, []byte(nil)
	for _, summed := range found {
		if err != nil || summed.Content == nil {
			return none, err
		}
		whole.TileCount, whole.HasMarker = whole.TileCount+summed.Content.TileCount, whole.HasMarker || summed.Content.HasMarker
		whole.IsComplete, versions = whole.IsComplete && summed.IsComplete, wire.AppendUint64(versions, summed.Content.Version)
	}
	if whole.IsComplete = whole.IsComplete && whole.HasMarker; whole.HasMarker {
		whole.TileCount--
	}
	whole.Version = fmt.Sprintf("%016x", xxh3.Hash(versions))
	return whole, nil
}

// readContent is readPart for a PartRequest with NeedsContent.
func (s Slides) readContent(slide tile.RoutingKey, keys tile.Range) (SlideState, error) {
	before := s.term.State.GetRangeState()
	content, isComplete, err := s.term.Index.ReadSlideContent(slide, keys, before.Phase == state.PhaseActive || s.isLocal(slide))
	if shard := s.term.State.GetRange(); clipRange(tileindex.GetLocalityRange(slide), shard) != keys {
		err = codec.ErrWrongShard
	}
	return SlideState{IsComplete: isComplete, Content: &content}, err
}
