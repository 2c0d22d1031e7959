package feed

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxBatchBytes bounds the keys that one batch reads from the outbox.
	maxBatchBytes = 4 << 20
	// maxRangeGap is the most unchanged tiles between two changed keys of one range of a large slide.
	maxRangeGap = 32
	// maxNamedDeleteCount is the most deleted keys of a slide that are each a bound of a range. A follower can then tell
	// that it has missed a name of a renamed tile.
	maxNamedDeleteCount = 16
	// maxRangeCount bounds the ranges of one protocol.Change.
	maxRangeCount = 256
)

// batch sums up consecutive changes of an outbox by slide.
type batch struct {
	// changedImages has the times of the changes for each result of tile.ListOuterImages.
	changedImages map[tile.RoutingKey]tileindex.ChangeSpans
	// slides is in the order of their first changes.
	slides []*changedSlide
	byName map[batchKey]*changedSlide
}

// batchKey separates a directory of deleted slides from the slide with the same name.
type batchKey struct {
	name               tile.RoutingKey
	isDeletedDirectory bool
}

// changedSlide is the changes of one slide in a batch.
type changedSlide struct {
	batchKey
	keys []tile.RoutingKey
	// otherKeys has the first of keys that may be deleted, and one more than maxNamedDeleteCount if there are as many.
	otherKeys []tile.RoutingKey
	// flags is that of the last change.
	flags   tileindex.ChangeFlags
	isWhole bool
	change  protocol.Change
	// isConfirmed means that the slide still had the state of change after its publication.
	isDescribed, isConfirmed bool
}

func (b *batch) addImageChanges(change tileindex.Change) {
	bucket, key := change.Key.Split()
	for _, name := range tile.ListOuterImages(key) {
		if b.changedImages == nil {
			b.changedImages = map[tile.RoutingKey]tileindex.ChangeSpans{}
		}
		image := tile.NewRoutingKey(bucket, name)
		b.changedImages[image] = b.changedImages[image].Add(tileindex.ChangeSpan{First: change.Time, Last: change.Time})
	}
}

func (b *batch) addChange(change tileindex.Change) {
	b.addImageChanges(change)
	key := batchKey{change.Slide, change.Flags&tileindex.ChangeIsDeletedDirectory != 0}
	slide := b.byName[key]
	if slide == nil {
		if b.byName == nil {
			b.byName = map[batchKey]*changedSlide{}
		}
		slide = &changedSlide{batchKey: key}
		slide.change.Bucket, slide.change.Slide = change.Slide.Split()
		b.slides, b.byName[key] = append(b.slides, slide), slide
	}
	slide.keys, slide.flags = append(slide.keys, change.Key), change.Flags
	if change.Flags&tileindex.ChangeIsPlain == 0 && len(slide.otherKeys) <= maxNamedDeleteCount {
		slide.otherKeys = append(slide.otherKeys, change.Key)
	}
	slide.isWhole = slide.isWhole || change.Flags&tileindex.ChangeIsWhole != 0
	slide.change.Time = max(slide.change.Time, change.Time)
}

// updateChange sets change from the present state, and reports whether it differs from that of the previous call.
func (s *changedSlide) updateChange(slides Slides) (isNew bool, err error) {
	if s.isDeletedDirectory {
		s.change.Event, s.isConfirmed = protocol.EventPurged, true
		return true, nil
	}
	event, isLocal := protocol.EventChanged, slides.isLocal(s.name)
	if !isLocal || s.flags&tileindex.ChangeIsPlain == 0 {
		described, err := slides.describeSlide(s.name, tileindex.GetLocalityRange(s.name))
		if err != nil {
			return false, err
		}
		// A coalesced change also stands for later ones.
		if event = described.getEvent(); s.isWhole {
			s.change.Time = max(s.change.Time, described.ChangedAt)
		}
	}
	if !s.isDescribed {
		s.change.Ranges, err = s.findRanges(slides, !isLocal || s.flags&tileindex.ChangeIsInLargeSlide != 0)
	}
	s.isConfirmed = s.isDescribed && event == s.change.Event
	s.isDescribed, s.change.Event = true, event
	return !s.isConfirmed, err
}

// findRanges returns one range around all changed keys, unless isLarge or a few of them are deleted.
func (s *changedSlide) findRanges(slides Slides, isLarge bool) (ranges []protocol.KeyRange, err error) {
	keyOffset := len(s.name) - len(s.change.Slide)
	addRange := func(first, last tile.RoutingKey) {
		ranges = append(ranges, protocol.KeyRange{First: string(first[keyOffset:]), Last: string(last[keyOffset:])})
	}
	if s.isWhole {
		return nil, nil
	}
	deleted, err := s.findDeletedKeys(slides)
	if err != nil {
		return nil, err
	} else if !isLarge && len(deleted) == 0 {
		addRange(slices.Min(s.keys), slices.Max(s.keys))
		return ranges, nil
	}
	slices.Sort(s.keys)
	keys, own := slices.Compact(s.keys), slides.term.State.GetRange()
	err = slides.term.Index.Read(tileindex.GetLocalityRange(s.name), func(entries *tileindex.Reader) {
		for start, end := 0, 1; start < len(keys); end++ {
			if end == len(keys) || end-1 > start && slices.Contains(deleted, keys[end-1]) ||
				isLarge && (!own.Contains(keys[end-1]) || !own.Contains(keys[end]) || !areNear(entries, keys[end-1], keys[end])) {
				addRange(keys[start], keys[end-1])
				start = end
			}
		}
	})
	return ranges, err
}

// findDeletedKeys returns none if there may be over maxNamedDeleteCount, or if the bounds of one range name all keys.
func (s *changedSlide) findDeletedKeys(slides Slides) (deleted []tile.RoutingKey, err error) {
	const boundCount = 2
	if len(s.otherKeys) == 0 || len(s.otherKeys) > maxNamedDeleteCount || len(s.keys) <= boundCount {
		return nil, nil
	}
	err = slides.term.Index.Read(tileindex.GetLocalityRange(s.name), func(entries *tileindex.Reader) {
		deleted = slices.DeleteFunc(slices.Clone(s.otherKeys), func(key tile.RoutingKey) bool { return entries.Seek(key) && entries.GetKey() == key })
	})
	return deleted, err
}

// areNear reports whether at most maxRangeGap tiles are between low and high.
func areNear(entries *tileindex.Reader, low, high tile.RoutingKey) bool {
	isValid := entries.Seek(low)
	for count := 0; isValid && entries.GetKey() < high; count++ {
		if isValid = entries.Next(); count > maxRangeGap {
			return false
		}
	}
	return true
}

// appendChanges divides change by maxRangeCount. Only the last part has its event.
func (s *changedSlide) appendChanges(changes protocol.Changes) protocol.Changes {
	rest := s.change
	for len(rest.Ranges) > maxRangeCount {
		part := rest
		part.Event, part.Ranges, rest.Ranges = protocol.EventChanged, rest.Ranges[:maxRangeCount], rest.Ranges[maxRangeCount:]
		changes = append(changes, part)
	}
	return append(changes, rest)
}
