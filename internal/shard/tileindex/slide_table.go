package tileindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// maxCachedSlideCount bounds the records that a replica keeps in memory between two updates.
const maxCachedSlideCount = 512

// SlideTable is the only writer of a replica's slide records. It works only for an Update, and follows the
// operations one by one, so the records do not depend on how a replica groups its log entries.
type SlideTable struct {
	// OnChange, unless nil, is called for each change, in log order.
	OnChange func(Change)

	index     Index
	header    slideHeader
	ungrouped *Slide
	// cached has nil for a locality that is known to have no record.
	cached      map[tile.RoutingKey]*Slide
	cachedCount int64

	// These describe the running update.
	records     []Record
	store       *slideStore
	changed     []*Slide
	removedKeys [][]byte
	// removedBlocks has their last keys.
	removedBlocks []tile.RoutingKey
	// changedAt is that of Update.DateChanges.
	changedAt int64
	isCleared bool
	err       error
	// key and value are buffers.
	key, value []byte

	// mutex guards stored against GetStatus.
	mutex  sync.Mutex
	stored slideHeader
}

// LoadSlideTable reads a fixed number of records.
func (x Index) LoadSlideTable() (*SlideTable, error) {
	store, err := x.openSlideStore()
	if err != nil {
		return nil, err
	}
	header := store.readHeader()
	table := &SlideTable{
		index: x, header: header, stored: header, ungrouped: store.readUngrouped(),
		cached: map[tile.RoutingKey]*Slide{}, key: codec.GetRecordKey(x.id, 0),
	}
	return table, store.close()
}

// GetStatus is safe for concurrent use.
func (t *SlideTable) GetStatus() SlideStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.stored.SlideStatus
}

// findSlide returns nil if locality has no record.
func (t *SlideTable) findSlide(locality tile.RoutingKey) *Slide {
	if locality == Ungrouped {
		return t.ungrouped
	}
	slide, isCached := t.cached[locality]
	if isCached || t.cachedCount == t.header.SlideCount+t.header.TombstoneCount || t.err != nil {
		return slide
	}
	if t.store == nil {
		if t.store, t.err = t.index.openSlideStore(); t.err != nil {
			return nil
		}
	}
	if slide = t.store.findSlide(locality); slide != nil {
		t.cached[slide.Locality] = slide
		t.cachedCount++
	}
	return slide
}

// addSlide adds a record without tiles.
func (t *SlideTable) addSlide(locality tile.RoutingKey) *Slide {
	added := &Slide{Locality: tile.RoutingKey(strings.Clone(string(locality)))}
	t.cached[added.Locality] = added
	t.cachedCount++
	t.countRecord(added, 1)
	t.markChanged(added)
	return added
}

func (t *SlideTable) removeSlide(removed *Slide) {
	t.removePartitions(removed, 0, len(removed.Partitions))
	t.removedKeys = append(t.removedKeys, getSlideKey(t.index.id, removed.Locality))
	t.cached[removed.Locality] = nil
	t.cachedCount--
	t.countRecord(removed, -1)
}

// removePartitions removes slide.Partitions[start:end].
func (t *SlideTable) removePartitions(slide *Slide, start, end int) {
	for _, removed := range slide.Partitions[start:end] {
		t.removedKeys = append(t.removedKeys, getPartitionKey(t.index.id, slide.Locality, removed.Start))
	}
	slide.Partitions = slices.Delete(slide.Partitions, start, end)
	t.markChanged(slide)
}

// countRecord adds (sign 1) or subtracts (sign -1) a record in the header.
func (t *SlideTable) countRecord(slide *Slide, sign int64) {
	switch {
	case slide == t.ungrouped:
	case slide.TileCount > 0:
		t.header.SlideCount += sign
	default:
		t.header.TombstoneCount += sign
	}
}

func (t *SlideTable) markChanged(slide *Slide) {
	if !slide.isChanged {
		slide.isChanged, t.changed = true, append(t.changed, slide)
	}
}

// replaceTile is Slide.replaceTile for a record of the table.
func (t *SlideTable) replaceTile(slide *Slide, key tile.RoutingKey, before, after TileTotals, history History) {
	if history != (History{}) && slide != t.ungrouped {
		slide.endPeriod(t.changedAt)
	}
	t.countRecord(slide, -1)
	slide.replaceTile(key, before, after, history)
	t.countRecord(slide, 1)
	t.markChanged(slide)
}

// clear returns to the phase SlidesNotStarted.
func (t *SlideTable) clear() {
	if t.header.Phase != SlidesNotStarted {
		clear(t.cached)
		t.header, t.ungrouped, t.cachedCount, t.isCleared = slideHeader{}, &Slide{}, 0, true
	}
}

// begin starts an update of records.
func (t *SlideTable) begin(records []Record) {
	t.records, t.changed = records, slices.Delete(t.changed, 0, len(t.changed))
	t.removedBlocks = nil
	if len(t.cached) > maxCachedSlideCount {
		t.cached, t.cachedCount = map[tile.RoutingKey]*Slide{}, 0
	}
}

// write ends the update, and adds its changes to batch.
func (t *SlideTable) write(batch kv.Batch) error {
	if t.isCleared {
		batch.DeleteSpan(getSlideSpan(t.index.id))
	}
	for _, key := range t.removedKeys {
		batch.Delete(key)
	}
	t.changed = slices.DeleteFunc(t.changed, func(slide *Slide) bool {
		return slide != t.ungrouped && slide != t.cached[slide.Locality]
	})
	for _, slide := range t.changed {
		t.writeSlide(batch, slide)
	}
	if t.header != t.stored || t.isCleared {
		if t.header.Phase != SlidesNotStarted {
			t.value = t.header.append(append(t.value[:0], codec.RecordVersion1))
			batch.Set(append(t.key[:codec.RecordKeyPrefixLength-1], codec.SlideHeaderRecordKind), t.value)
		}
		t.mutex.Lock()
		t.stored = t.header
		t.mutex.Unlock()
	}
	if t.store != nil {
		t.err = errors.Join(t.err, t.store.close())
	}
	t.records, t.store, t.removedKeys, t.isCleared = nil, nil, nil, false
	return t.err
}

func (t *SlideTable) writeSlide(batch kv.Batch, slide *Slide) {
	if slide.TileCount < 0 || slide.Bytes < 0 || slide.TileCount == 0 && slide.Bytes != 0 {
		err := fmt.Errorf("a slide of shard %d has %d bytes in %d tiles", t.index.id, slide.Bytes, slide.TileCount)
		t.err = cmp.Or(t.err, err)
	}
	slide.isChanged = false
	t.key = append(append(t.key[:codec.RecordKeyPrefixLength-1], codec.SlideRecordKind), slide.Locality...)
	t.value = slide.appendFields(append(t.value[:0], codec.RecordVersion1))
	batch.Set(t.key, t.value)
	for index := range slide.Partitions {
		if partition := &slide.Partitions[index]; partition.isChanged {
			partition.isChanged = false
			t.key = appendPartitionKey(t.key, slide.Locality, partition.Start)
			t.value = appendSummary(append(t.value[:0], codec.RecordVersion1), &partition.TileTotals, &partition.History)
			batch.Set(t.key, t.value)
		}
	}
}
