package chunkstore

import (
	"math/rand/v2"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

// BenchmarkTableReplay is the processor time that a restart spends on a disk with 12 TB of largest chunks in random order.
func BenchmarkTableReplay(b *testing.B) {
	const chunkCount = 6_000_000
	label := &Label{Version: blockVersion, UnitSize: defaultMaxChunkSize / unitsPerChunk, UnitCount: 8_000_000 * unitsPerChunk}
	var records []byte
	for number, position := range rand.Perm(chunkCount + chunkCount/10)[:chunkCount] {
		write := WriteID{Term: 3, Sequence: uint64(number / 40)}
		id := ChunkID{Segment: SegmentID{Shard: clustermap.ShardID(1 + rand.IntN(120)*40 + number%40), WriteID: write}, Write: write}
		entry := newSlot(id, position*countBlocks(defaultMaxChunkSize), defaultMaxChunkSize-HeaderSize, slotStored)
		entry.sequence = uint32(number + 1)
		records = recordEncoder{version: blockVersion, alignment: 1}.appendSlot(records, &entry, nil)
	}
	for b.Loop() {
		loaded := newTable(label, blockVersion, defaultMaxChunkSize)
		if err := loaded.replay([][]byte{records}); err != nil || len(loaded.listNewestSlots()) != newestCheckCount {
			b.Fatalf("the replay has returned %v", err)
		}
	}
}
