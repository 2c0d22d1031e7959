package chunkstore

import (
	"iter"
	"math/bits"

	"stripeseal/internal/cluster/clustermap"
)

type slotState uint8

const (
	slotUnused slotState = iota
	// slotWriting is a slot whose chunk may not be durable.
	slotWriting
	slotStored
)

// slot is one entry of the slot table: a ChunkID, flattened to avoid padding, and its location.
type slot struct {
	segment, write WriteID
	// block is the first of the slot.
	block  int
	shard  clustermap.ShardID
	length uint32
	// sequence orders the writes of one disk.
	sequence uint32
	// next links a hash chain or the unused entries of slotIndex, as an index plus one.
	next     uint32
	position uint8
	state    slotState
	// isSplit means that table.splitRuns has the runs of the slot.
	isSplit bool
}

func newSlot(id ChunkID, block, length int, state slotState) slot {
	return slot{
		segment: id.Segment.WriteID, write: id.Write, shard: id.Segment.Shard, position: id.Position,
		block: block, length: uint32(length), state: state,
	}
}

func (s *slot) getID() ChunkID {
	return ChunkID{Segment: SegmentID{Shard: s.shard, WriteID: s.segment}, Position: s.position, Write: s.write}
}

// slotIndex is a chained hash table of 68 bytes for each chunk. Unlike a map, it has a
// deterministic order, and an entry keeps its index, so that a scan can resume after unlocking.
type slotIndex struct {
	entries     []slot
	buckets     []uint32
	firstUnused uint32
	count       int
	// linkedCount is the first entries that the buckets cover. Linking many at once overlaps their cache misses.
	linkedCount int
}

func (x *slotIndex) getBucket(id ChunkID) *uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(id.Segment.Shard)<<8 | uint64(id.Position)
	for _, value := range [...]uint64{id.Segment.Term, id.Segment.Sequence, id.Write.Term, id.Write.Sequence} {
		hash = (hash*multiplier ^ hash>>32) + value
	}
	return &x.buckets[(hash*multiplier>>32)&uint64(len(x.buckets)-1)]
}

// find returns the entry of id, or nil. The pointer is valid until the next insert.
func (x *slotIndex) find(id ChunkID) *slot {
	if x.count == 0 {
		return nil
	}
	x.linkNewEntries()
	for link := *x.getBucket(id); link != 0; link = x.entries[link-1].next {
		if entry := &x.entries[link-1]; entry.getID() == id {
			return entry
		}
	}
	return nil
}

func (x *slotIndex) linkEntry(index int) {
	bucket := x.getBucket(x.entries[index].getID())
	x.entries[index].next, *bucket = *bucket, uint32(index+1)
}

func (x *slotIndex) linkNewEntries() {
	for ; x.linkedCount < len(x.entries); x.linkedCount++ {
		x.linkEntry(x.linkedCount)
	}
}

// reserve prepares an empty index for count entries.
func (x *slotIndex) reserve(count int) {
	x.entries, x.buckets = make([]slot, 0, count), make([]uint32, 1<<bits.Len(uint(count)))
}

// insert adds an entry whose ID is absent.
func (x *slotIndex) insert(entry slot) {
	if x.count == len(x.buckets) {
		x.buckets, x.linkedCount = make([]uint32, max(2*x.count, 16)), 0
	}
	if x.firstUnused == 0 {
		x.entries = append(x.entries, entry)
	} else {
		index := int(x.firstUnused - 1)
		x.firstUnused, x.entries[index] = x.entries[index].next, entry
		x.linkEntry(index)
	}
	x.count++
}

// remove deletes an entry that find or iterate returned.
func (x *slotIndex) remove(entry *slot) {
	x.linkNewEntries()
	link := x.getBucket(entry.getID())
	for &x.entries[*link-1] != entry {
		link = &x.entries[*link-1].next
	}
	removed := *link
	*link = entry.next
	*entry, x.firstUnused = slot{next: x.firstUnused}, removed
	x.count--
}

// iterate yields the entries that are in state.
func (x *slotIndex) iterate(state slotState) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for index := range x.entries {
			if x.entries[index].state == state && !yield(&x.entries[index]) {
				return
			}
		}
	}
}
