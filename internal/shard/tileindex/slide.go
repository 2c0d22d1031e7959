package tileindex

import (
	"cmp"
	"sort"

	"stripeseal/internal/base/tile"
)

// This file has what a shard knows about each of its slides. See journal/decisions/slide-records.md.

const (
	// MinSlideTileCount is the size from which a locality without a completion marker gets a record. The tiles of
	// the other localities are ungrouped, and share one record.
	MinSlideTileCount = 16
	// Ungrouped is the Slide.Locality of that record.
	Ungrouped tile.RoutingKey = ""
)

// Position identifies an operation in the log of a shard. All positions of a child follow those that it has
// inherited from its parent. Those of other shards, or from before a forced recovery, are not comparable.
type Position struct {
	// Depth counts the ancestors of the shard.
	Depth, Term, Index uint64
	// Operation counts within the log entry.
	Operation int
}

// Compare returns -1, 0 or 1, as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Depth, other.Depth), cmp.Compare(p.Term, other.Term),
		cmp.Compare(p.Index, other.Index), cmp.Compare(p.Operation, other.Operation))
}

// raiseTo sets p to the later of the two.
func (p *Position) raiseTo(other Position) {
	if p.Compare(other) < 0 {
		*p = other
	}
}

// Stamp is the position of an operation, and its cluster time in Unix milliseconds.
type Stamp struct {
	Position Position
	Time     int64
}

// TileTotals sums up a set of tiles. A large object counts as one tile of its whole size.
type TileTotals struct {
	TileCount, Bytes int64
	// OldestAt and NewestAt bound the ModifiedAt of the tiles. A removal does not narrow them, unless it is of the
	// last tile.
	OldestAt, NewestAt int64
}

// getTotals returns the totals of the one tile that r may have.
func (r *Record) getTotals() TileTotals {
	if !r.Exists || r.IsVersion() {
		return TileTotals{}
	}
	info := &r.Entry.Info
	size := int64(info.GetObjectSize())
	return TileTotals{TileCount: 1, Bytes: size, OldestAt: r.Entry.GetOldestAt(), NewestAt: info.ModifiedAt}
}

func (t *TileTotals) add(added TileTotals) {
	if t.TileCount == 0 {
		*t = added
	} else if added.TileCount > 0 {
		t.TileCount, t.Bytes = t.TileCount+added.TileCount, t.Bytes+added.Bytes
		t.OldestAt, t.NewestAt = min(t.OldestAt, added.OldestAt), max(t.NewestAt, added.NewestAt)
	}
}

func (t *TileTotals) subtract(removed TileTotals) {
	if t.TileCount, t.Bytes = t.TileCount-removed.TileCount, t.Bytes-removed.Bytes; t.TileCount == 0 {
		t.OldestAt, t.NewestAt = 0, 0
	}
}

// History has upper bounds of when a set of tiles last changed. Only a put, a change of attributes and a delete
// are changes. The bounds are exact for the changes that follow the creation of their record.
type History struct {
	LastChange, LastDelete Position
	// ChangedAt is a Stamp.Time, so a backdated put does not lower it.
	ChangedAt int64
}

func (h *History) merge(other History) {
	h.LastChange.raiseTo(other.LastChange)
	h.LastDelete.raiseTo(other.LastDelete)
	h.ChangedAt = max(h.ChangedAt, other.ChangedAt)
}

// getHistory returns the history of the operation alone.
func (s Stamp) getHistory(isDelete bool) History {
	history := History{LastChange: s.Position, ChangedAt: s.Time}
	if isDelete {
		history.LastDelete = s.Position
	}
	return history
}

// Slide is the record of one locality in one shard. A slide that spans shards has one in each. A record without
// tiles is a tombstone.
type Slide struct {
	Locality tile.RoutingKey
	TileTotals
	History
	// Completion is the last put of the completion marker, or zero. In a shard without the marker's key, it has the
	// position of the last change before that put; see PartCompletion.
	Completion        Stamp
	CompletionHistory CompletionHistory
	// HasNestedSlides is false if no nested slide of the locality has a record.
	HasNestedSlides bool
	// Partitions divides a large slide into at least two key ranges. It is empty for any other slide.
	Partitions []Partition

	isChanged bool
}

// Partition is the tiles of a slide from Start up to the Start of the next one.
type Partition struct {
	// Start is empty for the first partition.
	Start tile.RoutingKey
	TileTotals
	History

	isChanged bool
}

// IsComplete reports that the last change of the slide in this shard was the put of its completion marker.
func (s *Slide) IsComplete() bool {
	return s.Completion != Stamp{} && s.Completion.Position == s.LastChange
}

// findPartition returns the index of the partition that has key, or -1 if the slide has none.
func (s *Slide) findPartition(key tile.RoutingKey) int {
	return sort.Search(len(s.Partitions), func(index int) bool { return s.Partitions[index].Start > key }) - 1
}

// GetPartitionRange returns the keys of the partition at index.
func (s *Slide) GetPartitionRange(index int) tile.Range {
	keys := GetLocalityRange(s.Locality)
	keys.Start = max(keys.Start, s.Partitions[index].Start)
	if index+1 < len(s.Partitions) {
		keys.End = s.Partitions[index+1].Start
	}
	return keys
}

// FindTotals returns the smallest range around key that has totals of its own.
func (s *Slide) FindTotals(key tile.RoutingKey) (tile.Range, TileTotals) {
	if index := s.findPartition(key); index >= 0 {
		return s.GetPartitionRange(index), s.Partitions[index].TileTotals
	}
	return GetLocalityRange(s.Locality), s.TileTotals
}

// replaceTile accounts for a change of the tile key.
func (s *Slide) replaceTile(key tile.RoutingKey, before, after TileTotals, history History) {
	s.subtract(before)
	s.add(after)
	s.merge(history)
	if index := s.findPartition(key); index >= 0 {
		partition := &s.Partitions[index]
		partition.subtract(before)
		partition.add(after)
		partition.merge(history)
		partition.isChanged = true
	}
}

// getHistory returns the closest bounds that the record has for keys.
func (s *Slide) getHistory(keys tile.Range) (history History) {
	if len(s.Partitions) == 0 {
		return s.History
	}
	for _, partition := range s.listPartitions(keys) {
		history.merge(partition.History)
	}
	return history
}

// listPartitions returns the part of Partitions that overlaps keys.
func (s *Slide) listPartitions(keys tile.Range) []Partition {
	start := max(s.findPartition(keys.Start), 0)
	end := start
	for end < len(s.Partitions) && (keys.End == "" || s.Partitions[end].Start < keys.End) {
		end++
	}
	return s.Partitions[start:end]
}

// IsSlideKey reports whether slide records count key. They leave out the catalog, the audit log, and the pieces
// and records of uploads.
func IsSlideKey(key tile.RoutingKey) bool {
	bucket, _ := key.Split()
	return !key.IsCatalog() && !key.IsVersion() && bucket != tile.AuditBucket && !tile.IsInternalBucket(bucket)
}

// isCompletionMarker takes the locality of key.
func isCompletionMarker(key, locality tile.RoutingKey) bool {
	return key[len(locality)-1:] == "/"+tile.CompletionMarker
}
