package state

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// minIsolatedDirectorySize is the directories of about 8,000 tiles. It limits a node with 333
// million entries to 40,000 isolated slides.
const minIsolatedDirectorySize = 48 << 10

// slideSizes is the total directory size of the segments that hold one locality, by locality.
type slideSizes map[tile.RoutingKey]int

// add counts a segment, and reports whether that has made its locality large enough to isolate.
func (s slideSizes) add(record SegmentRecord) bool {
	locality := record.FirstKey.GetLocality()
	if locality != record.LastKey.GetLocality() {
		return false
	}
	previousSize := s[locality]
	s[locality] += record.Layout.DirectorySize
	return previousSize < minIsolatedDirectorySize && s[locality] >= minIsolatedDirectorySize
}

// isolateSlides gives the index entries of each large slide tables of their own, which later slides
// do not cause to be rewritten. The caller holds the mutex.
func (m *Machine) isolateSlides() {
	m.slideSizes = slideSizes{}
	var spans []kv.Span
	for _, counted := range m.segments {
		if m.slideSizes.add(counted.SegmentRecord) {
			locality := counted.FirstKey.GetLocality()
			spans = append(spans, codec.GetIndexSpan(m.id, tile.Range{Start: locality, End: tile.GetPrefixEnd(locality)}))
		}
	}
	shardSpan := codec.GetShardSpan(m.id)
	// A table that ends in another shard would overlap the snapshot of one between them, and cause it to be rewritten.
	if len(spans) > 0 {
		spans = append(spans, kv.Span{Start: shardSpan.Start, End: slices.Concat(shardSpan.Start, []byte{0xff, 0xff})})
	}
	m.store.IsolateSpans(shardSpan, spans)
}
