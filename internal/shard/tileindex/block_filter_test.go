package tileindex

import (
	"math"
	"math/rand/v2"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// replaceBlocks makes tiles the only indexed ones of shard 1.
func replaceBlocks(t *testing.T, store kv.Store, tiles []Record) (removeBodies func()) {
	t.Helper()
	blocks, err := BuildBlocks(tiles, 256, math.MaxInt)
	requireNoError(t, err)
	added, removed := store.NewBatch(), store.NewBatch()
	added.DeleteSpan(getBlockSpan(1))
	for _, block := range blocks {
		record, body := block.EncodeRecords()
		added.Set(getBlockKey(1, codec.BlockRecordKind, block.LastKey), record)
		added.Set(getBlockKey(1, codec.BlockBodyRecordKind, block.LastKey), body)
		removed.Delete(getBlockKey(1, codec.BlockBodyRecordKind, block.LastKey))
	}
	requireNoError(t, added.Commit())
	return func() { requireNoError(t, removed.Commit()) }
}

// Each round replaces the blocks. Its last lookups find no body, so only a filter can show that a key is new.
func TestNewKeysNeedNoBlockBody(t *testing.T) {
	store, _ := openIsolatedStore(t)
	index, random := New(store, 1).WithCaches(NewEntryTable(1<<20)), rand.New(rand.NewPCG(1, 0))
	isNew := func(key tile.RoutingKey) bool {
		areNew, _ := index.AreKeysNew(nil, []tile.RoutingKey{key}, 0)
		return areNew
	}
	for round := range 5 {
		tiles := drawTiles(random, 3000)
		removeBodies := replaceBlocks(t, store, tiles)
		for _, record := range tiles {
			if isNew(record.Key) || !isNew(record.Key+"!") {
				t.Fatalf("round %d: %q is new or its successor is not, expected the opposite", round, record.Key)
			}
		}
		removeBodies()
		readCount := 0
		for _, record := range tiles {
			if !isNew(record.Key + "?") {
				readCount++
			}
		}
		if readCount > len(tiles)/20 {
			t.Errorf("round %d: %d of %d new keys have needed a body, expected at most 5%%", round, readCount, len(tiles))
		}
	}
}
