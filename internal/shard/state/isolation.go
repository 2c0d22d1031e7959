package state

import (
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
)

const (
	// minIsolatedDirectorySize is the directories of about 8,000 tiles.
	minIsolatedDirectorySize = 48 << 10
	// maxIsolatedSlideCount bounds the isolated slides of a shard. The latest ones are kept.
	maxIsolatedSlideCount = 2048
	// maxSizedSlideCount bounds slideIsolation.directorySizes.
	maxSizedSlideCount = 4 * maxIsolatedSlideCount
	// minIsolatedIndexSize is the tile count from which the entries of a shard get tables of their own.
	minIsolatedIndexSize = 8000
)

// slideIsolation selects the large slides. It has only the hashes of their localities, so it keeps no purged name.
type slideIsolation struct {
	// directorySizes is the total directory size of the recently added segments that hold one locality.
	directorySizes map[tile.RoutingKey]int
	// hashes is the isolated slides, oldest first.
	hashes    []tile.RoutingKey
	isChanged bool
}

// getSlideHash returns "" unless the segment holds one locality.
func getSlideHash(record SegmentRecord) tile.RoutingKey {
	if record.FirstKey == redactedKey || record.FirstKey.GetLocality() != record.LastKey.GetLocality() {
		return ""
	}
	return tile.RoutingKey(strings.Clone(string(record.FirstKey.GetHashPrefix())))
}

func (s *slideIsolation) addSegment(record SegmentRecord) {
	hash := getSlideHash(record)
	if hash == "" {
		return
	}
	if s.directorySizes == nil || len(s.directorySizes) >= maxSizedSlideCount {
		s.directorySizes = map[tile.RoutingKey]int{}
	}
	previousSize := s.directorySizes[hash]
	s.directorySizes[hash] += record.Layout.DirectorySize
	if previousSize < minIsolatedDirectorySize && s.directorySizes[hash] >= minIsolatedDirectorySize && !slices.Contains(s.hashes, hash) {
		s.hashes, s.isChanged = append(s.hashes[max(len(s.hashes)+1-maxIsolatedSlideCount, 0):], hash), true
	}
}

func (s *slideIsolation) removeSegment(record SegmentRecord) {
	hash := getSlideHash(record)
	if s.directorySizes[hash] > record.Layout.DirectorySize {
		s.directorySizes[hash] -= record.Layout.DirectorySize
		return
	}
	delete(s.directorySizes, hash)
	if index := slices.Index(s.hashes, hash); index >= 0 {
		s.hashes, s.isChanged = slices.Delete(s.hashes, index, index+1), true
	}
}

// isolateSlides gives the index entries of each large slide tables of their own, which later slides
// do not cause to be rewritten. The caller holds the mutex.
func (m *Machine) isolateSlides() {
	m.isIndexIsolated, m.segments.isolation.isChanged = m.totals.TileCount >= minIsolatedIndexSize, false
	m.GetView().GetIndex().IsolateLocalities(m.segments.isolation.hashes, m.isIndexIsolated)
}

// updateIsolation ends each apply.
func (c *applyContext) updateIsolation() {
	t := c.segments
	if t.isPaged && t.isolation.isChanged {
		c.batch.Set(t.store.getSummaryKey(isolationSuffix), codec.AppendRoutingKeys([]byte{codec.RecordVersion1}, t.isolation.hashes))
	}
	if t.isolation.isChanged || !c.isIndexIsolated && c.totals.TileCount >= minIsolatedIndexSize {
		c.isolateSlides()
	}
}
