package feed

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A slide is complete if each of its parts is. The put of a marker completes only the part that has its key, and is the
// last step: its leader first completes the other parts. A fence is a position of one shard, so it guards those parts only
// if the leader has read them before it gave that fence out. No clock decides whether a change followed the fence.

const maxParallelCallCount = 64

// SpanningSlides completes the slides that have parts in other shards. At most a few span each bound of a shard.
type SpanningSlides struct {
	slides   Slides
	mutex    sync.Mutex
	readings map[tile.RoutingKey]partsReading
}

// partState is a part of a slide, and what a read of it has returned.
type partState struct {
	part
	SlideState
}

func newPartStates(parts []part) (states []*partState) {
	for _, listed := range parts {
		states = append(states, &partState{part: listed})
	}
	return states
}

// partsReading is a state of the other parts of a slide.
type partsReading struct {
	parts []*partState
	// The parts had this state before the sequence firstReadBy was given out, and still after lastReadFrom was.
	firstReadBy, lastReadFrom uint64
}

func (r partsReading) hasSameRanges(parts []*partState) bool {
	return slices.EqualFunc(r.parts, parts, func(a, b *partState) bool { return a.part == b.part })
}

func (r partsReading) hasSameChanges(parts []*partState) bool {
	return slices.EqualFunc(r.parts, parts, func(a, b *partState) bool { return bytes.Equal(a.LastChange, b.LastChange) })
}

// SlideParts is the parts of a slide, as the leader of its marker has read them.
type SlideParts struct {
	// LocalEnd is the end of the part that has the marker.
	LocalEnd tile.RoutingKey
	// ChangedAt is the last change of the other parts in Unix milliseconds, or 0.
	ChangedAt int64
	// HiddenChangeTimes has the SlideState.HiddenChangeAt of each other part that has one.
	HiddenChangeTimes []int64
	// InheritedChangeAt is the latest SlideState.InheritedChangeAt of the other parts.
	InheritedChangeAt int64
	// ReadBy is a sequence since which they have not changed.
	ReadBy uint64
	// ChangedAfter, unless 0, is a sequence after which one of them has changed.
	ChangedAfter uint64

	slide  tile.RoutingKey
	local  SlideState
	others []*partState
}

// ReadParts precedes the put of the marker of slide. It makes no call if the slide is in this shard only.
func (s *SpanningSlides) ReadParts(slide tile.RoutingKey) (*SlideParts, error) {
	term, found := s.slides.term, &SlideParts{slide: slide, LocalEnd: tileindex.GetLocalityRange(slide).End}
	if s.slides.isLocal(slide) {
		return found, nil
	}
	readFrom := term.Sequencer.AdvanceFence()
	err := runWithMap(term, func(clusterMap *clustermap.Map) (err error) {
		parts := s.slides.listParts(clusterMap, tileindex.GetLocalityRange(slide))
		if parts[0].shard != term.ID {
			return codec.ErrWrongShard
		}
		// CompleteOtherParts needs the local part's state from before those of the others.
		if found.local, err = s.slides.readPart(slide, parts[0].keys); err != nil {
			return err
		}
		found.LocalEnd, found.others = parts[0].keys.End, newPartStates(parts[1:])
		return sequencer.VisitInParallel(term.Scheduler, found.others, maxParallelCallCount, func(other *partState) error { return s.readWithRecord(slide, other) })
	})
	if err != nil {
		return nil, newPartsError(err)
	}
	for _, other := range found.others {
		found.InheritedChangeAt = max(found.InheritedChangeAt, other.InheritedChangeAt)
		if found.ChangedAt = max(found.ChangedAt, other.ChangedAt); other.HiddenChangeAt != 0 {
			found.HiddenChangeTimes = append(found.HiddenChangeTimes, other.HiddenChangeAt)
		}
	}
	s.recordReading(found, readFrom)
	return found, nil
}

// HasPartWithoutMarker reports whether this shard has keys of slide, and another has its marker.
func (s *SpanningSlides) HasPartWithoutMarker(slide tile.RoutingKey) bool {
	own := s.slides.term.State.GetRange()
	return own.Overlaps(tileindex.GetLocalityRange(slide)) && !own.Contains(slide+tile.CompletionMarker)
}

// NoteHiddenChange makes the last change of slide its SlideState.HiddenChangeAt, unless that change is from startedAt on.
func (s *SpanningSlides) NoteHiddenChange(slide tile.RoutingKey, startedAt time.Duration) error {
	term := s.slides.term
	changedAt, _, err := term.Index.FindChangeTime(slide)
	if err != nil {
		return err
	}
	now, err := term.ReadClusterTime()
	if err == nil && now.Timestamp.Sub(time.UnixMilli(changedAt)) > term.Now()-startedAt {
		s.slides.hiddenChanges.Store(slide, changedAt)
	}
	return err
}

func newPartsError(cause error) error {
	return protocol.NewError(protocol.StatusUnavailable, "a marker needs all shards of its slide: %v", cause)
}

// readWithRecord sets the state of target. A part has no LastChange until a completion without one gives it a record.
func (s *SpanningSlides) readWithRecord(slide tile.RoutingKey, target *partState) (err error) {
	target.SlideState, err = s.slides.fetchPart(target.shard, slide, target.keys)
	if target.IsUnknown && s.slides.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return newCountingError(target.shard)
	}
	if err != nil || target.IsUnknown || tileindex.ReadPosition(wire.NewReader(target.LastChange)) != (tileindex.Position{}) {
		return err
	}
	target.SlideState, err = s.sendCompletion(slide, target, 0)
	return err
}

// sendCompletion returns the state of target afterwards. That read also shows that the part has not split.
func (s *SpanningSlides) sendCompletion(slide tile.RoutingKey, target *partState, completedAt int64) (SlideState, error) {
	completion := &tileindex.PartCompletion{Slide: slide, LastChange: target.LastChange, Time: completedAt}
	if _, err := callShard[struct{}](s.slides.term, target.shard, rpc.MethodCompleteSlidePart, completion); err != nil {
		return SlideState{}, err
	}
	return s.slides.fetchPart(target.shard, slide, target.keys)
}

// recordReading sets the ReadBy and the ChangedAfter of found, whose read began after readFrom was given out.
func (s *SpanningSlides) recordReading(found *SlideParts, readFrom uint64) {
	readBy := s.slides.term.Sequencer.AdvanceFence()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last, isKnown := s.readings[found.slide]
	isComparable := isKnown && last.hasSameRanges(found.others)
	if isComparable && last.hasSameChanges(found.others) {
		last.lastReadFrom = max(last.lastReadFrom, readFrom)
	} else {
		if isComparable {
			// Of two overlapping reads, either may have the later state.
			found.ChangedAfter = min(last.lastReadFrom, readFrom)
		}
		last = partsReading{parts: found.others, firstReadBy: readBy, lastReadFrom: readFrom}
	}
	s.readings[found.slide], found.ReadBy = last, last.firstReadBy
}

// CompleteOtherParts completes exactly the states in found. The slide stays incomplete until the put of its marker.
func (s *SpanningSlides) CompleteOtherParts(found *SlideParts) error {
	term, isPending := s.slides.term, func(other *partState) bool { return !other.IsComplete && !other.IsUnknown }
	if !slices.ContainsFunc(found.others, isPending) {
		return nil
	}
	now, err := term.ReadClusterTime()
	if err == nil && found.local.IsComplete && term.Maps.GetMap().HasLevel(clustermap.Level4) {
		err = s.slides.commitCompletion(&tileindex.PartCompletion{Slide: found.slide, LastChange: found.local.LastChange, Time: now.Timestamp.UnixMilli(), IsRevoked: true})
	}
	if err != nil {
		return err
	}
	err = sequencer.VisitInParallel(term.Scheduler, found.others, maxParallelCallCount, func(other *partState) (err error) {
		if isPending(other) {
			_, err = s.sendCompletion(found.slide, other, now.Timestamp.UnixMilli())
		}
		return err
	})
	if protocol.GetStatus(err) == protocol.StatusWrongShard {
		return sequencer.ErrStaleFence
	} else if err != nil {
		return newPartsError(err)
	}
	return nil
}

func (s Slides) commitCompletion(completion *tileindex.PartCompletion) error {
	operation := &state.SlideOperation{Work: tileindex.SlideMaintenance{Completion: completion}}
	_, _, err := s.term.Sequencer.Submit(operation, &sequencer.Submission{NeedsWholeRange: true})
	return err
}
