package state

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/transport/protocol"
)

// The benchmarks in this file share one index, which grows from run to run. See docs/scale.md.
var (
	fillDirectory  = flag.String("fill.dir", "", "directory of the index; without it, the fill benchmarks are skipped")
	fillEntryCount = flag.Int("fill.entries", 1_000_000, "number of entries at which BenchmarkFill stops")
	fillIsDirect   = flag.Bool("fill.direct", false, "fill by direct seal, which applies each tile once instead of twice")
	fillCacheSize  = flag.Int64("fill.cache", 1<<30, "index cache in bytes; the default is that of a deployed node")
)

const (
	fillBucket         = "tiles"
	fillReplicaCount   = 40
	fillWorkerCount    = 8
	fillSlideTileCount = 30_000
	fillNodeCount      = 600
	// fillFirstNode keeps the chunks off the nodes of the cluster that BenchmarkRestart starts.
	fillFirstNode          = 6
	fillRequestTileCount   = 8
	fillEntryTileCount     = 256
	fillDirectoryEntrySize = 6
	fillSegmentBytes       = 31 << 20
)

var fillGeometry = segment.Geometry{DataCount: 16, ParityCount: 3}

// filledShard appends slides to one replica through Apply, as staged puts and then seals.
type filledShard struct {
	*Machine
	data   *dataset.Dataset
	random *rand.Rand
	// slides is the slide numbers that hash into the shard, as far as they have been needed.
	slides []int
}

type filledIndex struct {
	directory *device.Directory
	store     *kv.Pebble
	shards    []*filledShard
}

func openBenchmarkStore(b *testing.B, path string) (*device.Directory, *kv.Pebble) {
	directory, err := device.OpenDirectory(path, device.Options{})
	if err != nil {
		b.Fatal(err)
	}
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{CacheSize: *fillCacheSize})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		if err := store.Close(); err != nil {
			b.Error(err)
		}
	})
	return directory, store
}

// waitForCompactions returns once no table has been written for 2 s.
func waitForCompactions(directory *device.Directory) {
	for written := int64(-1); written != directory.GetCounters().Written[device.CauseIndex]; time.Sleep(2 * time.Second) {
		written = directory.GetCounters().Written[device.CauseIndex]
	}
}

func openFilledIndex(b *testing.B) *filledIndex {
	if *fillDirectory == "" {
		b.Skip("-fill.dir is not set")
	}
	directory, store := openBenchmarkStore(b, *fillDirectory)
	data, err := dataset.New(dataset.Options{Seed: 7, Layout: dataset.LayoutDeepZoom, SlideTileCount: fillSlideTileCount})
	if err != nil {
		b.Fatal(err)
	}
	index := &filledIndex{directory: directory, store: store}
	for id := clustermap.ShardID(1); id <= fillReplicaCount; id++ {
		machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: id})
		if _, err := machine.Load(0); err != nil {
			b.Fatal(err)
		}
		index.shards = append(index.shards, &filledShard{Machine: machine, data: data, random: rand.New(rand.NewPCG(uint64(id), uint64(machine.totals.TileCount)))})
	}
	return index
}

func (f *filledIndex) countEntries() (count int64) {
	for _, counted := range f.shards {
		count += counted.totals.TileCount
	}
	return count
}

// locateTile returns the slide and the index in it of the shard's tile with the given ordinal.
func (s *filledShard) locateTile(ordinal int) (slide, index int) {
	for len(s.slides) <= ordinal/fillSlideTileCount {
		candidate := 0
		if len(s.slides) > 0 {
			candidate = s.slides[len(s.slides)-1] + 1
		}
		for ; ; candidate++ {
			hash := binary.BigEndian.Uint64([]byte(tile.NewRoutingKey(fillBucket, s.data.GetKey(candidate, 0))))
			if position, _ := bits.Mul64(hash, fillReplicaCount); clustermap.ShardID(position+1) == s.id {
				break
			}
		}
		s.slides = append(s.slides, candidate)
	}
	return s.slides[ordinal/fillSlideTileCount], ordinal % fillSlideTileCount
}

// applyOperations applies one log entry. Its term is 1, which precedes the term of any leader.
func (s *filledShard) applyOperations(operations []Operation, payloadSizes []int) error {
	entry := replication.Entry{Index: s.totals.position.Index + 1}
	entry.Payload = replication.PayloadRef{Term: 1, Index: entry.Index}
	entry.Command = AppendCommandHeader(nil, framedCommandVersion, protocol.Fence{Term: 1, Index: entry.Index})
	for index, applied := range operations {
		entry.Command = AppendOperation(entry.Command, applied.Append(binary.AppendUvarint(nil, uint64(payloadSizes[index]))))
		entry.Payload.Size += payloadSizes[index]
	}
	_, err := s.Apply([]replication.Entry{entry}, s.store.NewBatch(), nil)
	return err
}

// buildPut returns the put of an AWS SDK: a content type and a CRC32, in the client's encoding.
func (s *filledShard) buildPut(slide, index int) protocol.Mutation {
	const jpegTag, crc32Tag = 0x40, 0x10
	info := tile.Info{Size: len(s.data.GetContent(slide, index, 0)), Checksum: s.random.Uint32()}
	info.Attributes = binary.BigEndian.AppendUint32([]byte{jpegTag, crc32Tag}, s.random.Uint32())
	binary.BigEndian.PutUint64(info.MD5[:], s.random.Uint64())
	binary.BigEndian.PutUint64(info.MD5[8:], s.random.Uint64())
	return protocol.Mutation{Key: s.data.GetKey(slide, index), Info: info}
}

// buildSegment returns the direct write of the current slide's next tiles: one stripe of them, or
// at most maxCount. A scanner writes 1,000 tiles a second.
func (s *filledShard) buildSegment(maxCount int) *WriteOperation {
	slide, first := s.locateTile(int(s.totals.TileCount))
	write := &WriteOperation{Bucket: fillBucket, ModifiedAt: 1_800_000_000_000 + int64(slide*fillSlideTileCount+first)}
	layout := &segment.Layout{
		ID:       chunkstore.SegmentID{Shard: s.id, WriteID: chunkstore.WriteID{Term: 1, Sequence: uint64(s.segments.summary.totals.Count + 1)}},
		Geometry: fillGeometry,
	}
	for index := first; index < min(first+maxCount, fillSlideTileCount) && layout.TileBytes < fillSegmentBytes; index++ {
		put := s.buildPut(slide, index)
		write.Mutations, write.Placements = append(write.Mutations, put), append(write.Placements, Placement{SegmentNumber: 1, Offset: layout.TileBytes})
		layout.TileBytes += put.Info.Size
	}
	layout.DirectorySize = fillDirectoryEntrySize * len(write.Mutations)
	layout.ChunkDataSize = device.RoundUp((layout.TileBytes+layout.DirectorySize)/fillGeometry.DataCount + 1)
	for _, node := range s.random.Perm(fillNodeCount)[:fillGeometry.GetWidth()] {
		layout.Chunks = append(layout.Chunks, segment.Chunk{Node: clustermap.NodeID(fillFirstNode + node), Write: layout.ID.WriteID, Checksum: s.random.Uint32()})
	}
	byKey := func(a, b protocol.Mutation) int { return strings.Compare(a.Key, b.Key) }
	write.Segments = []SegmentRecord{{
		Layout:   layout,
		FirstKey: tile.NewRoutingKey(fillBucket, slices.MinFunc(write.Mutations, byKey).Key),
		LastKey:  tile.NewRoutingKey(fillBucket, slices.MaxFunc(write.Mutations, byKey).Key),
	}}
	return write
}

// stageAndSeal has the effect of a direct write, but applies staged puts and then relocations.
func (s *filledShard) stageAndSeal(direct *WriteOperation) error {
	var moves []Move
	for puts := range slices.Chunk(direct.Mutations, fillEntryTileCount) {
		var operations []Operation
		var payloadSizes []int
		source := tileindex.Location{PayloadIndex: s.totals.position.Index + 1}
		for request := range slices.Chunk(puts, fillRequestTileCount) {
			write := &WriteOperation{Bucket: fillBucket, ModifiedAt: direct.ModifiedAt + int64(len(moves)), Mutations: request}
			binary.BigEndian.PutUint64(write.ID[:], s.random.Uint64())
			startOffset := source.Offset
			for _, put := range request {
				moves = append(moves, Move{Key: tile.NewRoutingKey(fillBucket, put.Key), Source: source, Offset: direct.Placements[len(moves)].Offset})
				source.Offset += put.Info.Size
			}
			operations, payloadSizes = append(operations, write), append(payloadSizes, source.Offset-startOffset)
		}
		if err := s.applyOperations(operations, payloadSizes); err != nil {
			return err
		}
	}
	slices.SortFunc(moves, func(a, b Move) int { return strings.Compare(string(a.Key), string(b.Key)) })
	added := direct.Segments
	for slice := range slices.Chunk(moves, fillEntryTileCount) {
		relocation := &RelocateOperation{Cause: device.CauseSeal, Target: direct.Segments[0].Layout.ID, Added: added, Moves: slice}
		if err := s.applyOperations([]Operation{relocation}, []int{0}); err != nil {
			return err
		}
		added = nil
	}
	return nil
}

func (s *filledShard) addSegment(maxCount int) error {
	write := s.buildSegment(maxCount)
	if *fillIsDirect {
		return s.applyOperations([]Operation{write}, []int{0})
	}
	return s.stageAndSeal(write)
}

// fillShards adds one segment to each shard in turn, until each has TileCount tiles.
func (f *filledIndex) fillShards(shards []*filledShard, tileCount int) error {
	for isFilled := false; !isFilled; {
		isFilled = true
		for _, filled := range shards {
			if missingCount := tileCount - int(filled.totals.TileCount); missingCount > 0 {
				for f.store.IsOverloaded() {
					time.Sleep(10 * time.Millisecond)
				}
				isFilled = false
				if err := filled.addSegment(missingCount); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func sumTableSizes(b *testing.B) (total int64) {
	paths, err := filepath.Glob(filepath.Join(*fillDirectory, "index", "*.sst"))
	if err != nil {
		b.Fatal(err)
	}
	for _, path := range paths {
		// A compaction may have removed the file.
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

// BenchmarkFill grows the index to -fill.entries. Run it with -benchtime 1x.
func BenchmarkFill(b *testing.B) {
	index := openFilledIndex(b)
	initialCount := index.countEntries()
	failures := make([]error, fillWorkerCount)
	groups := slices.Collect(slices.Chunk(index.shards, fillReplicaCount/fillWorkerCount))
	sched.RunParallel(sched.Real{}, fillWorkerCount, func(worker int) {
		failures[worker] = index.fillShards(groups[worker], *fillEntryCount/fillReplicaCount)
	})
	if err := cmp.Or(append(failures, index.store.Flush())...); err != nil {
		b.Fatal(err)
	}
	waitForCompactions(index.directory)
	count := index.countEntries()
	b.ReportMetric(float64(count), "entries")
	b.ReportMetric(float64(sumTableSizes(b))/float64(count), "stored-B/entry")
	b.ReportMetric(float64(index.directory.GetCounters().Written[device.CauseIndex])/float64(max(count-initialCount, 1)), "written-B/entry")
}

// BenchmarkErase is the index's part of a purge of one slide, in all replicas. Run it with -benchtime 1x.
func BenchmarkErase(b *testing.B) {
	index := openFilledIndex(b)
	filled := index.shards[0]
	slide, _ := filled.locateTile(0)
	prefix := tile.GetLocalityPrefix(filled.data.GetKey(slide, 0))
	b.ResetTimer()
	failures := make([]error, len(index.shards))
	sched.RunParallel(sched.Real{}, len(index.shards), func(position int) {
		id := index.shards[position].id
		pattern := tileindex.GetErasePattern(id, tile.NewRoutingPrefixSet([]string{fillBucket}, []string{prefix}))
		failures[position] = index.store.Compact(codec.GetShardSpan(id), pattern)
	})
	if err := cmp.Or(failures...); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(index.directory.GetCounters().Written[device.CauseIndex])/1e6, "written-MB")
}

// BenchmarkLookup loads the replicas, and then looks up b.N uniformly random tiles.
func BenchmarkLookup(b *testing.B) {
	startedAt := time.Now()
	index := openFilledIndex(b)
	loadTime := time.Since(startedAt)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	var latencies []time.Duration
	for b.Loop() {
		filled := index.shards[len(latencies)%fillReplicaCount]
		slide, position := filled.locateTile(filled.random.IntN(int(filled.totals.TileCount)))
		key := tile.NewRoutingKey(fillBucket, filled.data.GetKey(slide, position))
		var entry tileindex.Entry
		startedAt := time.Now()
		err := filled.GetView().GetIndex().Read(tileindex.AllKeys, func(reader *tileindex.Reader) { entry, _ = reader.FindEntry(key) })
		latencies = append(latencies, time.Since(startedAt))
		holder, _ := filled.segments.find(entry.Location.Segment)
		if expected := len(filled.data.GetContent(slide, position, 0)); err != nil || entry.Info.Size != expected || holder == nil {
			b.Fatalf("entry is %+v with error %v, expected a sealed tile of size %d", entry, err, expected)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(loadTime.Milliseconds()), "load-ms")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}
