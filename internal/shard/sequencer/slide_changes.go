package sequencer

import (
	"errors"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// The put of a completion marker has an effect on its whole slide, so its fence guards all keys of that slide.

// A generation of slideChanges ends at maxSlideChangeCount entries, or at minSlideChangeCount after slideChangeDuration.
const (
	minSlideChangeCount, maxSlideChangeCount = 1 << 12, 1 << 16
	slideChangeDuration                      = 5 * time.Second
)

// ErrSlideChanged means that FindChangedSlides must precede another Submit. It is not sent.
var ErrSlideChanged = errors.New("a write to a marked slide was accepted after the fence")

// MarkedSlides is the slides that a write completes.
type MarkedSlides struct {
	// byHash is keyed by tile.RoutingKey.GetHashPrefix.
	byHash map[tile.RoutingKey][]tile.RoutingKey
	// end is the least end that the shard's range must still have.
	end tile.RoutingKey
}

// AddSlide adds slide, whose keys from localEnd on are completed in other shards.
func (m *MarkedSlides) AddSlide(slide, localEnd tile.RoutingKey) {
	if m.byHash == nil {
		m.byHash = map[tile.RoutingKey][]tile.RoutingKey{}
	}
	hash := slide.GetHashPrefix()
	m.byHash[hash], m.end = append(m.byHash[hash], slide), max(m.end, localEnd)
}

// RemoveSlide follows AddSlide.
func (m *MarkedSlides) RemoveSlide(slide tile.RoutingKey) {
	hash := slide.GetHashPrefix()
	m.byHash[hash] = slices.DeleteFunc(m.byHash[hash], func(other tile.RoutingKey) bool { return other == slide })
}

// appendChanged appends the slides that change has a key of. A slide's own marker is left to the fence of that key.
func (m *MarkedSlides) appendChanged(changed []tile.RoutingKey, change slideChange) []tile.RoutingKey {
	for _, slide := range m.byHash[change.key.GetHashPrefix()] {
		name, isInSlide := strings.CutPrefix(string(change.key), string(slide))
		if (change.isBlock || isInSlide && name != tile.CompletionMarker) && !slices.Contains(changed, slide) {
			changed = append(changed, slide)
		}
	}
	return changed
}

// mayChangeSlides reports whether write may change one of the slides.
func (m *MarkedSlides) mayChangeSlides(write *WritePrecondition) bool {
	isInSlide := func(key tile.RoutingKey) bool { return m.appendChanged(nil, slideChange{key: key}) != nil }
	return slices.ContainsFunc(write.Keys, isInSlide) ||
		len(write.DeletedBlocks) > 0 && m.appendChanged(nil, slideChange{key: write.DeletedBlocks[0], isBlock: true}) != nil
}

// slideChange stands for the keys that one write has changed in the directory of key, or with isBlock in its locality.
type slideChange struct {
	key      tile.RoutingKey
	sequence uint64
	isBlock  bool
}

// slideChanges has the applied changes after floor, in order.
type slideChanges struct {
	previous, current []slideChange
	floor             uint64
	// These are the times at which the generations began.
	previousStartedAt, currentStartedAt time.Duration
}

func (c *slideChanges) addWrite(write *state.WriteOperation, outcomes []protocol.Outcome, sequence uint64, now time.Duration) {
	if count := len(c.current); count >= maxSlideChangeCount || count >= minSlideChangeCount && now-c.currentStartedAt >= slideChangeDuration {
		if len(c.previous) > 0 {
			c.floor = c.previous[len(c.previous)-1].sequence
		}
		c.previous, c.current = c.current, nil
		c.previousStartedAt, c.currentStartedAt = c.currentStartedAt, now
	}
	if len(write.DeletedBlocks) > 0 {
		c.current = append(c.current, slideChange{key: write.DeletedBlocks[0], sequence: sequence, isBlock: true})
	}
	var lastDirectory tile.RoutingKey
	for index, record := range write.Records {
		isMarker := tile.IsCompletionMarker(string(record.Key))
		if len(outcomes) > 0 && outcomes[index] != protocol.OutcomeOK && (!isMarker || outcomes[index] != protocol.OutcomeUnchanged) ||
			write.Mutations[index].Kind == protocol.MutationDelete && !write.GetReplaced(index).Exists {
			continue
		}
		key := write.Mutations[index].Key
		directory := record.Key[:len(record.Key)-len(key)+strings.LastIndexByte(key, '/')+1]
		if isMarker || directory != lastDirectory {
			c.current = append(c.current, slideChange{key: record.Key, sequence: sequence})
		}
		if !isMarker {
			lastDirectory = directory
		}
	}
}

// visitChanges yields the changes, newest first.
func (c *slideChanges) visitChanges(yield func(slideChange) bool) {
	for _, generation := range [...][]slideChange{c.current, c.previous} {
		for _, change := range slices.Backward(generation) {
			if !yield(change) {
				return
			}
		}
	}
}

// GetOldestFence returns the fence after which no change may have preceded the write.
func (g *WritePrecondition) GetOldestFence() protocol.Fence {
	if g.TicketFence != (protocol.Fence{}) {
		return g.TicketFence
	}
	return g.Fence
}

// isConcurrentChange reports whether other was accepted after the fence of g, and may change a slide that g completes.
func (g *WritePrecondition) isConcurrentChange(other *WritePrecondition) bool {
	return other.ID != g.ID && other.Sequence > g.GetOldestFence().Index && g.MarkedSlides.mayChangeSlides(other)
}

// SlideFences is the part of a Sequencer that checks the fences of markers.
type SlideFences struct{ *Sequencer }

// FindChangedSlides returns the MarkedSlides of a write that have changed since its fence, which is of this term.
func (p SlideFences) FindChangedSlides(precondition *WritePrecondition) ([]tile.RoutingKey, error) {
	p.WaitForWrites(precondition.isConcurrentChange)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.findChangedSlides(precondition)
}

// findChangedSlides requires the mutex.
func (p SlideFences) findChangedSlides(precondition *WritePrecondition) (changed []tile.RoutingKey, err error) {
	fence := precondition.GetOldestFence()
	if fence.Index < p.slideChanges.floor {
		return nil, ErrStaleFence
	}
	for change := range p.slideChanges.visitChanges {
		if change.sequence <= fence.Index {
			break
		}
		changed = precondition.MarkedSlides.appendChanged(changed, change)
	}
	return changed, nil
}

// checkMarkedSlides precedes the acceptance of a write. It requires the mutex.
func (p SlideFences) checkMarkedSlides(precondition *WritePrecondition) error {
	if precondition.MarkedSlides == nil {
		return nil
	}
	if end := getWritableRange(p.Sequencer).End; end != "" && end < precondition.MarkedSlides.end {
		return codec.ErrWrongShard
	}
	changed, err := p.findChangedSlides(precondition)
	if err != nil {
		return err
	}
	isChanged := len(changed) > 0
	for _, other := range p.pending {
		isChanged = isChanged || precondition.isConcurrentChange(other.Precondition)
	}
	if isChanged {
		return ErrSlideChanged
	}
	return nil
}

// ListChangedKeys returns a key from each of the last limit changes of slide. If there is none, the slide has not changed
// in this shard since the local time unchangedSince.
func (p SlideFences) ListChangedKeys(slide tile.RoutingKey, limit int) (keys []tile.RoutingKey, unchangedSince time.Duration) {
	var marked MarkedSlides
	marked.AddSlide(slide, tileindex.GetLocalityRange(slide).End)
	p.WaitForWrites(marked.mayChangeSlides)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for change := range p.slideChanges.visitChanges {
		if len(keys) == limit {
			break
		} else if marked.appendChanged(nil, change) != nil {
			keys = append(keys, change.key)
		}
	}
	return keys, max(p.slideChanges.previousStartedAt, p.createdAt)
}

// IsAfterFirstArrival reports whether this leader has refused an attempt of the write that arrived before sequence was given out.
func (p SlideFences) IsAfterFirstArrival(precondition *WritePrecondition, sequence uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record, isRecorded := p.refusals.find(precondition.ID)
	return isRecorded && sequence >= record.firstSequence
}
