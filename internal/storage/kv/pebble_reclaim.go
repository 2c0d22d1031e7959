package kv

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A table is compacted if the keys that it deletes take a reclaimDivisor-th of the bytes that this rewrites.
const reclaimDivisor = 4

// ReclaimDeleted implements Store. Pebble itself compacts by the sizes of its levels, which an idle store never exceeds.
func (p *Pebble) ReclaimDeleted() error {
	p.waitForSnapshots()
	return p.runUntilFailure(func() error { return p.classifyError(p.reclaimDeleted()) })
}

func (p *Pebble) reclaimDeleted() error {
	if err := p.database.Flush(); err != nil {
		return err
	}
	const statisticsTimeout = 10 * time.Second
	hasStatistics := func(table pebble.SSTableInfo) bool { return table.TableStats.CompressionType != nil }
	var levels [][]pebble.SSTableInfo
	for deadline := time.Now().Add(statisticsTimeout); p.lifetime.Err() == nil; time.Sleep(retiredSnapshotDelay) {
		var err error
		if levels, err = p.database.SSTables(); err != nil {
			return err
		}
		isPending := slices.ContainsFunc(levels[0], func(table pebble.SSTableInfo) bool { return !hasStatistics(table) })
		if !isPending || time.Now().After(deadline) {
			break
		}
	}
	for _, span := range selectReclaimedSpans(slices.Concat(levels...)) {
		if err := p.compactSpan(span); err != nil {
			return err
		}
	}
	return p.mergeSmallTables()
}

// selectReclaimedSpans returns disjoint spans, in order.
func selectReclaimedSpans(tables []pebble.SSTableInfo) (spans []Span) {
	slices.SortFunc(tables, compareTableStarts)
	for _, table := range tables {
		deletedSize := table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
		if reclaimDivisor*deletedSize < table.Size {
			continue
		}
		span := getTableSpan(table)
		switch last := len(spans) - 1; {
		case reclaimDivisor*deletedSize < sumOverlappingTables(span, tables):
		case last < 0 || bytes.Compare(span.Start, spans[last].End) > 0:
			spans = append(spans, span)
		case bytes.Compare(span.End, spans[last].End) > 0:
			spans[last].End = span.End
		}
	}
	return spans
}

func compareTableStarts(a, b pebble.SSTableInfo) int {
	return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
}

func getTableSpan(table pebble.SSTableInfo) Span {
	return Span{Start: table.Smallest.UserKey, End: slices.Concat(table.Largest.UserKey, []byte{0})}
}

// sumOverlappingTables returns the bytes that a compaction of span rewrites.
func sumOverlappingTables(span Span, tables []pebble.SSTableInfo) (size uint64) {
	for _, table := range tables {
		if overlapsTable(span, table) {
			size += table.Size
		}
	}
	return size
}
