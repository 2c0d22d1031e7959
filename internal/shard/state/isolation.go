package state

import (
	"stripeseal/internal/base/tile"
)

// minIsolatedDirectorySize is the directories of about 8,000 tiles. It limits a node with 333
// million entries to 40,000 isolated slides.
const minIsolatedDirectorySize = 48 << 10

// minIsolatedIndexSize is the tile count from which the entries of a shard get tables of their own.
const minIsolatedIndexSize = 8000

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
	var localities []tile.RoutingKey
	for _, counted := range m.segments {
		if m.slideSizes.add(counted.SegmentRecord) {
			localities = append(localities, counted.FirstKey.GetLocality())
		}
	}
	m.isIndexIsolated = m.totals.TileCount >= minIsolatedIndexSize
	m.GetView().GetIndex().IsolateLocalities(localities, m.isIndexIsolated)
}

// isolateGrownIndex follows each apply. The caller holds the mutex.
func (m *Machine) isolateGrownIndex() {
	if !m.isIndexIsolated && m.totals.TileCount >= minIsolatedIndexSize {
		m.isolateSlides()
	}
}
