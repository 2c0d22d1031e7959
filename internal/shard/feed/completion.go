package feed

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A slide is complete if each of its parts is. The put of a marker completes only the part that has its key, so its
// leader completes the others before it acknowledges the put. No clock decides whether a change followed the marker.

const maxParallelCallCount = 64

// CompleteOtherParts follows a successful put of key at the time putAt. It does nothing unless key is the marker of a
// slide that spans shards. Repeating it for the same put completes no part that has changed since.
func (s Slides) CompleteOtherParts(key tile.RoutingKey, putAt int64) error {
	slide, isMarker := tileindex.GetCompletedSlide(key)
	if !isMarker || s.isLocal(slide) || !s.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		return nil
	}
	err := runWithMap(s.term, func(clusterMap *clustermap.Map) error {
		marker, err := s.fetchPart(clusterMap.FindShard(key).ID, slide, tile.Range{Start: key, End: key + "\x00"})
		if err != nil || marker.CompletedAt != putAt {
			return err
		}
		parts := s.listParts(clusterMap, tileindex.GetLocalityRange(slide))
		return sequencer.VisitInParallel(s.term.Scheduler, parts, maxParallelCallCount, func(target part) error {
			return s.completePart(slide, target, putAt)
		})
	})
	if err != nil {
		return protocol.NewError(protocol.StatusInterrupted, "the marker is stored, but not all shards of its slide have it: %v", err)
	}
	return nil
}

// completePart takes two rounds if the part has no record yet. Its last read also shows that the part has not split.
func (s Slides) completePart(slide tile.RoutingKey, target part, putAt int64) error {
	const maxRoundCount = 3
	for round := 0; ; round++ {
		found, err := s.fetchPart(target.shard, slide, target.keys)
		if err != nil || found.CompletedAt == putAt || found.IsUnknown {
			return err
		} else if round == maxRoundCount {
			return protocol.NewError(protocol.StatusUnavailable, "other puts of the marker keep changing shard %d", target.shard)
		}
		completion := &tileindex.PartCompletion{Slide: slide, LastChange: found.LastChange, Time: putAt}
		if _, err := callShard[struct{}](s.term, target.shard, rpc.MethodCompleteSlidePart, completion); err != nil {
			return err
		}
	}
}

// CompletePart serves rpc.MethodCompleteSlidePart.
func (s Slides) CompletePart(completion *tileindex.PartCompletion) (none struct{}, err error) {
	operation := &state.SlideOperation{Work: tileindex.SlideMaintenance{Completion: completion}}
	_, _, err = s.term.Sequencer.Submit(operation, &sequencer.Submission{NeedsWholeRange: true})
	return none, err
}
