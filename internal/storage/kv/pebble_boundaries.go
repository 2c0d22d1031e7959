package kv

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// tableBoundaries is the keys before which a flush or compaction ends its table. A table that holds
// one isolated span overlaps no other, so Pebble moves it down the levels without rewriting it.
// See journal/decisions/pebble.md.
type tableBoundaries struct {
	mutex sync.Mutex
	// keys is sorted.
	keys []string
}

// IsolateSpans implements Store.
func (p *Pebble) IsolateSpans(within Span, spans []Span) {
	keys := make([]string, 0, 2*len(spans))
	for _, span := range spans {
		keys = append(keys, string(span.Start), string(span.End))
	}
	slices.Sort(keys)
	b := &p.boundaries
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first, _ := slices.BinarySearch(b.keys, string(within.Start))
	last, _ := slices.BinarySearch(b.keys, string(within.End))
	b.keys = slices.Replace(b.keys, first, last, keys...)
}

// FindTableEnd implements Store.
func (p *Pebble) FindTableEnd(key []byte) []byte {
	b := &p.boundaries
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index, _ := slices.BinarySearch(b.keys, string(key)+"\x00"); index < len(b.keys) {
		return []byte(b.keys[index])
	}
	return nil
}

// findSpanPolicy is a pebble.SpanPolicyFunc.
func (p *Pebble) findSpanPolicy(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	return pebble.SpanPolicy{}, p.FindTableEnd(start), nil
}
