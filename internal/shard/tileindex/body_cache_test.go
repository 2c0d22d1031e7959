package tileindex

import (
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"
)

// Each round has the same keys at other locations. Its second lookups find no body in the store.
func TestLookupsDecodeEachBodyOnce(t *testing.T) {
	store, _ := openIsolatedStore(t)
	bodies := &CachedBodies{Cache: &BodyCache{}}
	index, tiles := New(store, 1).WithBodyCache(bodies), drawTiles(rand.New(rand.NewPCG(1, 0)), 3000)
	for round := range 3 {
		for position := range tiles {
			if entry := &tiles[position].Entry; entry.Info.Size > 0 {
				entry.Location.Segment.Sequence++
			}
		}
		removeBodies := replaceBlocks(t, store, tiles)
		for _, prepare := range []func(){func() {}, removeBodies} {
			prepare()
			for _, record := range tiles {
				requireNoError(t, index.Read(AllKeys, func(reader *Reader) {
					if entry, isFound := reader.FindEntry(record.Key); !isFound || entry.Location != record.Entry.Location {
						t.Fatalf("round %d: %q is found: %v, at %+v, expected %+v", round, record.Key, isFound, entry.Location, record.Entry.Location)
					}
				}))
			}
		}
		if missedCount := bodies.MissedTileCount.Swap(0); missedCount != int64(len(tiles)) {
			t.Errorf("round %d: the missed blocks have %d tiles, expected %d", round, missedCount, len(tiles))
		}
	}
}

func TestBodyCacheKeepsItsSize(t *testing.T) {
	var cache BodyCache
	body := &blockBody{tiles: make([]blockTile, 2048)}
	maxCount := bodyCacheSize / body.getMemorySize()
	for number := range 3 * maxCount {
		cache.addBody(xxh3.Uint128{Hi: uint64(number)}, body)
	}
	if len(cache.bodies) != maxCount || len(cache.identities) != maxCount {
		t.Errorf("the cache has %d bodies and %d identities, expected %d", len(cache.bodies), len(cache.identities), maxCount)
	}
}
