package tileindex

import (
	"slices"
	"sync"

	"stripeseal/internal/base/tile"
)

// prefetchedRecords holds the index records of the writes in flight, which their own tasks have read.
// Old tiles are in no cache, so the ordered apply would wait for the SSD once for each block, with
// all later writes of the shard behind it.
//
// A key is added before its record is read, and removed after each commit that changes it. So
// between two applies, every record here is the one in the index.
type prefetchedRecords struct {
	mutex sync.Mutex
	slots map[tile.RoutingKey]*prefetchSlot
}

// prefetchSlot holds the record of one key.
type prefetchSlot struct {
	// record may be used by other tasks only once isRead is set.
	record Record
	isRead bool
}

// Prefetch is the records that one write has read for its apply.
type Prefetch struct {
	records *prefetchedRecords
	slots   []prefetchSlot
}

// Release is called once the write has ended.
func (p Prefetch) Release() { p.records.release(p.slots) }

// Prefetch reads the records of keys, which a write is about to change. It is only for a leader.
func (x Index) Prefetch(keys []tile.RoutingKey) Prefetch {
	p := &x.caches.prefetched
	slots := p.reserve(keys)
	// After an error the apply repeats the reads, and handles theirs.
	err := x.Read(AllKeys, func(index *Reader) {
		for position := range slots {
			slots[position].record = ReadRecord(index, slots[position].record.Key)
		}
	})
	if err == nil {
		p.publish(slots)
	}
	return Prefetch{records: p, slots: slots}
}

// reserve returns a slot for each key, in key order.
func (p *prefetchedRecords) reserve(keys []tile.RoutingKey) []prefetchSlot {
	slots := make([]prefetchSlot, len(keys))
	for position, key := range slices.Sorted(slices.Values(keys)) {
		slots[position].record.Key = key
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slots == nil {
		p.slots = make(map[tile.RoutingKey]*prefetchSlot, len(slots))
	}
	for position := range slots {
		p.slots[slots[position].record.Key] = &slots[position]
	}
	return slots
}

func (p *prefetchedRecords) publish(slots []prefetchSlot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range slots {
		slots[position].isRead = true
	}
}

func (p *prefetchedRecords) release(slots []prefetchSlot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range slots {
		if key := slots[position].record.Key; p.slots[key] == &slots[position] {
			delete(p.slots, key)
		}
	}
	// An emptied map keeps its memory.
	if len(p.slots) == 0 {
		p.slots = nil
	}
}

// findRecord may be called only by the apply.
func (p *prefetchedRecords) findRecord(key tile.RoutingKey) (Record, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot := p.slots[key]; slot != nil && slot.isRead {
		return slot.record, true
	}
	return Record{}, false
}

// removeChanged is called by the apply, after it has committed records.
func (p *prefetchedRecords) removeChanged(records []Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(records) && len(p.slots) > 0; index++ {
		if changed := &records[index]; changed.IsChanged || changed.IsRelocated {
			delete(p.slots, changed.Key)
		}
	}
}

// removeAll is removeChanged for a commit that may have changed any key.
func (p *prefetchedRecords) removeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slots = nil
}
