package feed

import (
	"errors"
	"strings"
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// Slides reads the state of slides. A slide has a part in each shard that overlaps its keys.
type Slides struct {
	term  *leadership.Term
	slots ReadSlots
	// hiddenChanges has the SlideState.HiddenChangeAt of the few slides that span a bound of the shard.
	hiddenChanges *sync.Map
}

// PartRequest is that of rpc.MethodDescribeSlidePart. The keys from Start to End are within the slide and the shard.
type PartRequest struct {
	Slide tile.RoutingKey `cbor:"1,keyasint"`
	Start tile.RoutingKey `cbor:"2,keyasint"`
	End   tile.RoutingKey `cbor:"3,keyasint"`
	// NeedsContent asks only for Content and IsComplete. The keys are then the whole part.
	NeedsContent bool `cbor:"4,keyasint,omitempty"`
	// AsOf, unless 0, asks only for Past, at these Unix milliseconds.
	AsOf int64 `cbor:"9,keyasint,omitempty"`
}

// SlideState describes some keys of a slide.
type SlideState struct {
	HasTiles        bool `cbor:"1,keyasint,omitempty"`
	IsComplete      bool `cbor:"2,keyasint,omitempty"`
	HasNestedSlides bool `cbor:"3,keyasint,omitempty"`
	// These are in Unix milliseconds. Only a leader of version 3.0 reads CompletedAt.
	ChangedAt   int64 `cbor:"4,keyasint,omitempty"`
	CompletedAt int64 `cbor:"5,keyasint,omitempty"`
	// LastChange is an encoded tileindex.Position. Like CompletedAt, it is set only for one part.
	LastChange []byte `cbor:"6,keyasint,omitempty"`
	// IsUnknown means that the shard is still counting its slides. The other fields are then zero.
	IsUnknown bool `cbor:"7,keyasint,omitempty"`
	// Content is nil unless the request has NeedsContent.
	Content *tileindex.SlideContent `cbor:"8,keyasint,omitempty"`
	Past    PastCompletion          `cbor:"9,keyasint,omitempty"`
	// HiddenChangeAt, unless 0, is an earlier ChangedAt, which an upload that may be abandoned has replaced in this term.
	HiddenChangeAt int64 `cbor:"10,keyasint,omitempty"`
	// InheritedChangeAt bounds the last change before this term. Nothing shows which earlier ones it has hidden.
	InheritedChangeAt int64 `cbor:"11,keyasint,omitempty"`
}

func (s *SlideState) getEvent() protocol.Event {
	switch {
	case !s.HasTiles:
		return protocol.EventDeleted
	case s.IsComplete:
		return protocol.EventCompleted
	}
	return protocol.EventChanged
}

// clipRange returns the keys that are in shard too. keys is bounded. The result is empty unless its Start is below its End.
func clipRange(keys, shard tile.Range) tile.Range {
	if keys.Start = max(keys.Start, shard.Start); shard.End != "" {
		keys.End = min(keys.End, shard.End)
	}
	return keys
}

// isLocal reports whether the shard has all keys of slide.
func (s Slides) isLocal(slide tile.RoutingKey) bool {
	keys := tileindex.GetLocalityRange(slide)
	return clipRange(keys, s.term.State.GetRange()) == keys
}

// DescribePart serves rpc.MethodDescribeSlidePart.
func (s Slides) DescribePart(request *PartRequest) (part SlideState, err error) {
	read := s.readPart
	if request.NeedsContent {
		read = s.readContent
	} else if request.AsOf != 0 {
		read = func(tile.RoutingKey, tile.Range) (SlideState, error) { return s.readPastPart(request) }
	}
	err = s.term.ReadConfirmed(func() error {
		part, err = read(request.Slide, tile.Range{Start: request.Start, End: request.End})
		return err
	})
	return part, err
}

// readPart does not confirm the leadership.
func (s Slides) readPart(slide tile.RoutingKey, keys tile.Range) (SlideState, error) {
	var part tileindex.SlidePart
	isCounted := keys == tileindex.GetLocalityRange(slide)
	err := s.term.Index.ReadSlides(keys, func(reader *tileindex.SlideReader) { part = reader.DescribePart(slide, keys, isCounted) })
	if clipRange(keys, s.term.State.GetRange()) != keys {
		err = codec.ErrWrongShard
	} else if errors.Is(err, tileindex.ErrSlidesUnknown) {
		return SlideState{IsUnknown: true}, nil
	}
	// A nested slide ends when its empty record is removed. No event would follow for the later tiles of its directory.
	if slide.GetLocality() != slide && part.LastChange == (tileindex.Position{}) {
		part.HasTiles = false
	}
	stored, _ := s.hiddenChanges.Load(slide)
	hiddenChangeAt, _ := stored.(int64)
	return SlideState{
		HiddenChangeAt: hiddenChangeAt, InheritedChangeAt: s.term.BoundInheritedChange(part.ChangedAt),
		HasTiles: part.HasTiles, IsComplete: part.IsComplete, HasNestedSlides: part.HasNestedSlides,
		ChangedAt: part.ChangedAt, CompletedAt: part.CompletedAt, LastChange: part.LastChange.Append(nil),
	}, err
}

// fetchPart describes the keys of slide in one shard.
func (s Slides) fetchPart(shard clustermap.ShardID, slide tile.RoutingKey, keys tile.Range) (SlideState, error) {
	if shard == s.term.ID {
		return s.readPart(slide, keys)
	}
	request := &PartRequest{Slide: slide, Start: keys.Start, End: keys.End}
	return callShard[SlideState](s.term, shard, rpc.MethodDescribeSlidePart, request)
}

// part is the keys of a slide in one shard.
type part struct {
	shard clustermap.ShardID
	keys  tile.Range
}

// listParts divides keys, which is bounded, by shard. This shard's part is first.
func (s Slides) listParts(clusterMap *clustermap.Map, keys tile.Range) (parts []part) {
	for keys.Start < keys.End {
		shard := clusterMap.FindShard(keys.Start)
		added := part{shard: shard.ID, keys: clipRange(keys, shard.Range)}
		if parts, keys.Start = append(parts, added), added.keys.End; shard.ID == s.term.ID {
			parts[0], parts[len(parts)-1] = added, parts[0]
		}
	}
	return parts
}

func newCountingError(shard clustermap.ShardID) error {
	return protocol.NewError(protocol.StatusUnavailable, "shard %d is still counting its slides", shard)
}

// describeSlide sums up the parts of slide in keys. It stops once the event is known, so a leader that has tiles of a
// flat directory asks no other.
func (s Slides) describeSlide(slide tile.RoutingKey, keys tile.Range) (whole SlideState, err error) {
	err = runWithMap(s.term, func(clusterMap *clustermap.Map) error {
		parts := s.listParts(clusterMap, keys)
		whole = SlideState{IsComplete: true, HasNestedSlides: len(parts) > 1}
		for index := 0; index < len(parts) && (whole.IsComplete || !whole.HasTiles); index++ {
			found, err := s.fetchPart(parts[index].shard, slide, parts[index].keys)
			if err != nil {
				return err
			} else if found.IsUnknown {
				return newCountingError(parts[index].shard)
			}
			whole.HasTiles, whole.IsComplete = whole.HasTiles || found.HasTiles, whole.IsComplete && found.IsComplete
			whole.HasNestedSlides, whole.ChangedAt = whole.HasNestedSlides || found.HasNestedSlides, max(whole.ChangedAt, found.ChangedAt)
		}
		return nil
	})
	return whole, err
}

// Describe serves rpc.MethodDescribeSlides.
func (s Slides) Describe(request *protocol.DescribeSlidesRequest) (response protocol.DescribeSlidesResponse, err error) {
	if len(request.Slides)+len(request.StateSlides) > protocol.MaxDescribedSlideCount {
		return response, codec.ErrMalformedRequest
	}
	err = s.term.ReadConfirmed(func() error {
		if len(request.StateSlides) > 0 {
			response.States, err = s.readStates(request.Filter.Bucket, request.StateSlides)
			return err
		}
		var spanning []string
		err := runInSlot(s.term, s.slots.selectDescriptionSlot(request), func() (err error) {
			spanning, err = s.describeLocalSlides(&response, request)
			return err
		})
		for index := 0; index < len(spanning) && err == nil; index++ {
			err = s.addDescription(&response, &request.Filter, spanning[index])
		}
		return err
	})
	return response, err
}

// describeLocalSlides returns the slides of request that it has left out, because they have a part in another shard.
func (s Slides) describeLocalSlides(response *protocol.DescribeSlidesResponse, request *protocol.DescribeSlidesRequest) (spanning []string, err error) {
	names := request.Slides
	if request.NestedFrom != "" {
		names, response.NestedFrom, err = s.listNestedSlides(request)
	}
	for index := 0; index < len(names) && err == nil; index++ {
		if s.isLocal(tile.NewRoutingKey(request.Filter.Bucket, names[index])) {
			err = s.addDescription(response, &request.Filter, names[index])
		} else {
			spanning = append(spanning, names[index])
		}
	}
	return spanning, err
}

// addDescription adds the slide name to response, if it has a tile that filter selects.
func (s Slides) addDescription(response *protocol.DescribeSlidesResponse, filter *protocol.ChangeFilter, name string) error {
	if !tile.Scope(name).IsDirectory() {
		return codec.ErrMalformedRequest
	}
	slide := tile.NewRoutingKey(filter.Bucket, name)
	keys, base := tileindex.GetLocalityRange(slide), slide[:len(slide)-len(name)]
	isSelected := filter.ContainsSlide(name)
	for intervals := filter.ListIntervals(name); !isSelected && len(intervals) > 0; intervals = intervals[1:] {
		selected := tile.Range{Start: base + tile.RoutingKey(intervals[0].Start), End: base + tile.RoutingKey(intervals[0].End)}
		found, err := s.describeSlide(slide, selected)
		if isSelected = found.HasTiles; err != nil {
			return err
		}
	}
	if !isSelected {
		return nil
	}
	whole, err := s.describeSlide(slide, keys)
	if err != nil || !whole.HasTiles {
		return err
	}
	change := protocol.Change{Bucket: filter.Bucket, Slide: name, Event: whole.getEvent(), Time: whole.ChangedAt}
	response.Changes = append(response.Changes, change)
	if whole.HasNestedSlides && slide.GetLocality() == slide && name != "" {
		response.Parents = append(response.Parents, name)
	}
	return nil
}

// listNestedSlides returns a page of the nested slides that start in this shard, and where the next one starts. It
// skips those that neither start with the filter's prefix nor contain it.
func (s Slides) listNestedSlides(request *protocol.DescribeSlidesRequest) (names []string, next string, err error) {
	if len(request.Slides) != 1 || !strings.HasPrefix(request.NestedFrom, request.Slides[0]) {
		return nil, "", codec.ErrMalformedRequest
	}
	filter, own := &request.Filter, s.term.State.GetRange()
	base := tile.NewPositionKey(filter.Bucket, request.Slides[0], "")
	end := tile.GetPrefixEnd(base + tile.RoutingKey(filter.GetNestedStart(request.Slides[0])))
	keys := tile.Range{Start: base + tile.RoutingKey(request.NestedFrom), End: end}
	if !own.Contains(keys.Start) {
		return nil, "", codec.ErrWrongShard
	}
	keys = clipRange(keys, own)
	err = s.term.Index.ReadSlides(own, func(reader *tileindex.SlideReader) {
		var slides []tile.RoutingKey
		if request.NestedFrom == filter.GetNestedStart(request.Slides[0]) {
			slides = reader.ListEnclosingSlides(keys.Start, base+tile.RoutingKey(request.Slides[0]))
		}
		found := reader.ListNestedSlides(keys, protocol.MaxDescribedSlideCount+1)
		if len(found) > protocol.MaxDescribedSlideCount {
			found, keys.End = found[:len(found)-1], found[len(found)-1]
		}
		for _, slide := range append(slides, found...) {
			names = append(names, string(slide[len(base):]))
		}
	})
	if s.term.State.GetRange() != own {
		return nil, "", codec.ErrWrongShard
	} else if keys.End < end {
		next = string(keys.End[len(base):])
	}
	return names, next, err
}
