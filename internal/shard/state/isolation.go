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
	// A slide stays isolated until maxIndexedSlideCount later ones have slide indexes, so that the deletes of its
	// entries overlap no other slide. Its few remaining entries then share a table again.
	maxIndexedSlideCount = 16
	// minIsolatedIndexSize is the tile count from which the entries of a shard get tables of their own.
	minIsolatedIndexSize = 8000
)

// slideIsolation selects the large slides. It has only the hashes of their localities, so it keeps no purged name.
type slideIsolation struct {
	// directorySizes is the total directory size of the recently added segments that hold one locality.
	directorySizes map[tile.RoutingKey]int
	// hashes is the isolated slides, oldest first.
	hashes []tile.RoutingKey
	// indexedHashes is the further ones that have a slide index, oldest first. It is not stored.
	indexedHashes []tile.RoutingKey
	isChanged     bool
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

// addBlock starts the end of the isolation of the block's slide.
func (s *slideIsolation) addBlock(lastKey tile.RoutingKey) {
	if index := slices.Index(s.hashes, lastKey.GetHashPrefix()); index >= 0 {
		s.indexedHashes = append(s.indexedHashes[max(len(s.indexedHashes)+1-maxIndexedSlideCount, 0):], s.hashes[index])
		s.hashes, s.isChanged = slices.Delete(s.hashes, index, index+1), true
	}
}

// isolateSlides gives the index entries of each large slide tables of their own, which later slides
// do not cause to be rewritten. The caller holds the mutex.
func (m *Machine) isolateSlides() {
	isolation := &m.segments.isolation
	m.isIndexIsolated, isolation.isChanged = m.totals.TileCount >= minIsolatedIndexSize, false
	m.GetView().GetIndex().IsolateLocalities(slices.Concat(isolation.hashes, isolation.indexedHashes), m.isIndexIsolated)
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
