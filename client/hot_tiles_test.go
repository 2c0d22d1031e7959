package client

import (
	"math/rand/v2"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestHotTilesStayWithinTheirSize(t *testing.T) {
	const size = 1 << 20
	cache, random, content := newHotTiles(size), rand.New(rand.NewPCG(1, 1)), make([]byte, maxHotTileSize)
	sumSizes := func() (total int) {
		for index := range cache.slots {
			if stored := cache.slots[index].Load(); stored != nil {
				total += len(stored.data)
			}
		}
		return total
	}
	for range 5000 {
		cache.offer(random.Uint64(), &tile.Info{}, content[:1000])
	}
	if total := sumSizes(); total > 0 {
		t.Errorf("a scan has left %d bytes in the cache", total)
	}
	for range 5000 {
		keyHash, data := random.Uint64(), content[:random.IntN(1<<random.IntN(19))]
		cache.offer(keyHash, &tile.Info{}, data)
		cache.offer(keyHash, &tile.Info{}, data)
	}
	if total := sumSizes(); total < size/4 || total > size || int64(total) != size-cache.freeBytes.Load() {
		t.Errorf("the cache holds %d bytes and counts %d as free, of %d", total, cache.freeBytes.Load(), size)
	}
}
