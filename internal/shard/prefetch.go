package shard

import (
	"slices"
	"sync"

	"stripeseal/internal/tile"
)

// prefetchedCells holds the index records of the writes in flight, which their own tasks have read.
// Old tiles are in no cache, so the ordered apply would wait for the SSD once for each block, with
// all later writes of the shard behind it.
//
// A key is added before its record is read, and removed after each commit that changes it. So
// between two applies, every record here is the one in the index.
type prefetchedCells struct {
	mutex sync.Mutex
	slots map[tile.RoutingKey]*prefetchSlot
}

type prefetchSlot struct {
	// cell may be used by other tasks only once isRead is set.
	cell   cell
	isRead bool
}

// prefetchCells reads the records of keys. The caller passes the result to release once its write has ended.
func (l *leader) prefetchCells(keys []tile.RoutingKey) []prefetchSlot {
	slots := l.prefetched.reserve(keys)
	// After an error the apply repeats the reads, and handles theirs.
	err := l.readIndex(allKeys, func(index *indexReader) {
		for position := range slots {
			slots[position].cell = readCell(index, slots[position].cell.key)
		}
	})
	if err == nil {
		l.prefetched.publish(slots)
	}
	return slots
}

// reserve returns a slot for each key, in key order.
func (p *prefetchedCells) reserve(keys []tile.RoutingKey) []prefetchSlot {
	slots := make([]prefetchSlot, len(keys))
	for position, key := range slices.Sorted(slices.Values(keys)) {
		slots[position].cell.key = key
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slots == nil {
		p.slots = make(map[tile.RoutingKey]*prefetchSlot, len(slots))
	}
	for position := range slots {
		p.slots[slots[position].cell.key] = &slots[position]
	}
	return slots
}

func (p *prefetchedCells) publish(slots []prefetchSlot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range slots {
		slots[position].isRead = true
	}
}

func (p *prefetchedCells) release(slots []prefetchSlot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for position := range slots {
		if key := slots[position].cell.key; p.slots[key] == &slots[position] {
			delete(p.slots, key)
		}
	}
	// An emptied map keeps its memory.
	if len(p.slots) == 0 {
		p.slots = nil
	}
}

// findCell may be called only by the apply.
func (p *prefetchedCells) findCell(key tile.RoutingKey) (cell, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slot := p.slots[key]; slot != nil && slot.isRead {
		return slot.cell, true
	}
	return cell{}, false
}

// removeChanged is called by the apply, after it has committed cells.
func (p *prefetchedCells) removeChanged(cells []cell) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := 0; index < len(cells) && len(p.slots) > 0; index++ {
		if changed := &cells[index]; changed.isChanged || changed.isRelocated {
			delete(p.slots, changed.key)
		}
	}
}
