package tileindex

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/golden"
)

// drawKey returns names with coordinates, leading zeros, long numbers and no numbers.
func drawKey(random *rand.Rand) string {
	parts := []string{"0", "00", "7", "03", "10", "4294967296", "123456789012345678901", "_", ".", "a", "é", ".jpeg"}
	key := "slide_files/"
	for range 1 + random.IntN(7) {
		key += parts[random.IntN(len(parts))]
	}
	return key
}

// drawTiles returns indexable records in key order.
func drawTiles(random *rand.Rand, count int) []Record {
	tiles := map[tile.RoutingKey]Record{}
	location := Location{Segment: chunkstore.SegmentID{Shard: 3, WriteID: chunkstore.WriteID{Term: 2, Sequence: 9}}}
	for range count {
		record := Record{Key: tile.NewRoutingKey("tiles", drawKey(random)), Exists: true}
		info := &record.Entry.Info
		*info = tile.Info{Checksum: random.Uint32(), ModifiedAt: random.Int64N(1 << random.IntN(48))}
		binary.BigEndian.PutUint64(info.MD5[random.IntN(9):], random.Uint64())
		if random.IntN(count) > 0 {
			info.Attributes = fmt.Appendf(nil, "ab%sab", strings.Repeat("ab", random.IntN(3))+"c"[random.IntN(2):])
		}
		if info.Size = random.IntN(1 << random.IntN(21)); info.Size > 0 {
			if random.IntN(20) == 0 {
				location.Segment.Shard, location.Segment.Term = clustermap.ShardID(random.Uint32()), 1+random.Uint64N(1<<40)
				location.Segment.Sequence, location.Offset = random.Uint64(), 0
			}
			location.Offset += random.IntN(2) * random.IntN(1<<20)
			location.Trailer = PlanTrailer(record.Key, info, random.IntN(2) == 0)
			record.Entry.Location = location
			location.Offset += info.Size + int(location.Trailer.Size)
		}
		tiles[record.Key] = record
	}
	return slices.SortedFunc(maps.Values(tiles), func(a, b Record) int { return cmp.Compare(a.Key, b.Key) })
}

func buildOneBlock(t testing.TB, tiles []Record) NewBlock {
	t.Helper()
	blocks, err := BuildBlocks(tiles, len(tiles), math.MaxInt)
	if err != nil || len(blocks) != 1 {
		t.Fatalf("BuildBlocks returned %d blocks and the error %v", len(blocks), err)
	}
	return blocks[0]
}

func TestBlockGivesExactlyItsEntries(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		tiles := drawTiles(random, 1+random.IntN(400))
		built := buildOneBlock(t, tiles)
		reader := wire.NewReader(built.Append(nil))
		block := ReadNewBlock(reader)
		if reader.Err() != nil || reader.Len() > 0 {
			t.Fatalf("seed %d: the block does not decode: %v", seed, reader.Err())
		}
		var decoded []Record
		for key, entry := range block.VisitEntries {
			if ordinal := block.body.findOrdinal(key); ordinal != entry.ordinal {
				t.Fatalf("seed %d: %q has the ordinal %d, expected %d", seed, key, ordinal, entry.ordinal)
			}
			whole, err := entry.ParsePage(built.EncodedPage)
			if modifiedAt := whole.Info.ModifiedAt; err != nil || modifiedAt < entry.GetOldestAt() || modifiedAt > entry.Info.ModifiedAt {
				t.Fatalf("seed %d: %+v is completed to %+v, with the error %v", seed, entry, whole, err)
			}
			decoded = append(decoded, Record{Key: key, Exists: true, Entry: whole})
		}
		if !reflect.DeepEqual(decoded, tiles) {
			t.Fatalf("seed %d: the block has other entries than its %d tiles", seed, len(tiles))
		}
		for range 200 {
			key := tile.NewRoutingKey("tiles", drawKey(random))
			if block.GetRange().Contains(key) && (block.body.findOrdinal(key) >= 0) != (tiles[searchRecords(tiles, key)].Key == key) {
				t.Fatalf("seed %d: the block is wrong about whether %q exists", seed, key)
			}
		}
	}
}

func TestDamagedBodyIsRefused(t *testing.T) {
	built := buildOneBlock(t, drawTiles(rand.New(rand.NewPCG(1, 0)), 50))
	for bit := range 8 * len(built.encodedBody) {
		damaged := bytes.Clone(built.encodedBody)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := decodeBody(&built.Block, damaged); err == nil {
			t.Fatalf("a body whose bit %d is flipped was decoded", bit)
		}
		// A writer's bug would have a matching checksum. The decoder must not panic.
		block := built.Block
		block.bodyChecksum = wire.Checksum(damaged)
		if body, err := decodeBody(&block, damaged); err == nil && len(body.sortKeys()) != block.TileCount {
			t.Fatalf("a body whose bit %d is flipped has another tile count", bit)
		}
	}
}

func TestTrailerBelongsToOneKeyAndSegment(t *testing.T) {
	content, key := []byte("content"), tile.NewRoutingKey("tiles", "slide/0_0")
	info := tile.Info{
		Size: len(content), Checksum: wire.Checksum(content), MD5: md5.Sum(content), ModifiedAt: 1 << 40, Attributes: []byte("type"),
	}
	for _, isDated := range []bool{true, false} {
		location := Location{Segment: chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 2, Sequence: 3}}}
		location.Trailer = PlanTrailer(key, &info, isDated)
		stored := location.Trailer.Append(bytes.Clone(content), key, location.Segment, &info)
		golden.Check(t, fmt.Sprint("trailer-", location.Trailer.State), stored)
		whole := Entry{Location: location, Info: info}
		for _, entry := range buildOneBlock(t, []Record{{Key: key, Exists: true, Entry: whole}}).VisitEntries {
			parsed, isIntact := entry.ParseTrailer(key, stored)
			if !isIntact || !reflect.DeepEqual(parsed, whole) || wire.Checksum(stored) != entry.GetTrailerChecksum(key) {
				t.Errorf("the trailer gives %+v, expected %+v", parsed, whole)
			}
			_, fitsOtherKey := entry.ParseTrailer(key+"0", stored)
			entry.Location.Segment.Sequence++
			if _, fitsOtherSegment := entry.ParseTrailer(key, stored); fitsOtherKey || fitsOtherSegment {
				t.Error("the trailer passes for that of another key or segment")
			}
		}
	}
}

// TestGoldenBlock decodes recorded bytes, because another release of the compressor may write others.
func TestGoldenBlock(t *testing.T) {
	tiles := drawTiles(rand.New(rand.NewPCG(1, 0)), 60)
	built := buildOneBlock(t, tiles)
	page := golden.Check(t, "page", built.EncodedPage)
	reader := wire.NewReader(golden.Read(t, "block", built.Append(nil)))
	block := ReadNewBlock(reader)
	if reader.Err() != nil {
		t.Fatal(reader.Err())
	}
	var decoded []*Record
	for key, entry := range block.VisitEntries {
		whole, _ := entry.ParsePage(page)
		decoded = append(decoded, &Record{Key: key, Entry: whole})
	}
	if digest := HashRecords(decoded); digest != block.Digest || digest != built.Digest {
		t.Errorf("the recorded block has the digest %x, expected %x and %x", digest, block.Digest, built.Digest)
	}
}
