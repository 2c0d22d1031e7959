package kv

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The table of an isolated span keeps a few keys after the rest is deleted, and Pebble never merges tables that do not
// overlap. Each table costs memory, and time in each restart and purge.

const (
	smallTableSize = 64 << 10
	// A merge takes minMergedCount adjacent small tables or more, and rewrites at most maxMergedSize.
	minMergedCount = 4
	maxMergedSize  = 8 << 20
	// maxMergeCount bounds the merges of one call.
	maxMergeCount = 64
)

func (p *Pebble) mergeSmallTables() error {
	levels, err := p.database.SSTables()
	if err != nil {
		return err
	}
	tables := slices.SortedFunc(slices.Values(slices.Concat(levels...)), compareTableStarts)
	var spans []Span
	for rest := tables; len(rest) > 0 && len(spans) < maxMergeCount; {
		span, count := p.findSmallTables(rest)
		if rest = rest[max(count, 1):]; count >= minMergedCount && sumOverlappingTables(span, tables) <= maxMergedSize {
			spans = append(spans, span)
		}
	}
	if len(spans) == 0 {
		return nil
	}
	return p.rewriteSpans(spans...)
}

// findSmallTables counts the first of tables that are small and may share a table, and returns their span.
func (p *Pebble) findSmallTables(tables []pebble.SSTableInfo) (span Span, count int) {
	span.Start = tables[0].Smallest.UserKey
	boundary := p.FindTableEnd(span.Start)
	for _, table := range tables[:min(len(tables), maxMergedSize/smallTableSize)] {
		if table.Size >= smallTableSize || boundary != nil && bytes.Compare(table.Largest.UserKey, boundary) >= 0 {
			break
		}
		if end := getTableSpan(table).End; bytes.Compare(end, span.End) > 0 {
			span.End = end
		}
		count++
	}
	return span, count
}
