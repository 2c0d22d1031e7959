package shard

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

	"stripeseal/internal/bench/dataset"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/tile"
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

// fillReplica has no log, so it has no payloads to release.
type fillReplica struct{ replication.Replica }

func (fillReplica) ReleasePayload(uint64) {}

// filledShard appends slides to one replica through Apply, as staged puts and then seals.
type filledShard struct {
	*stateMachine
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

func openFilledIndex(b *testing.B) *filledIndex {
	if *fillDirectory == "" {
		b.Skip("-fill.dir is not set")
	}
	directory, err := device.OpenDirectory(*fillDirectory, device.Options{})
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
	data, err := dataset.New(dataset.Options{Seed: 7, Layout: dataset.LayoutDeepZoom, SlideTileCount: fillSlideTileCount})
	if err != nil {
		b.Fatal(err)
	}
	index := &filledIndex{directory: directory, store: store}
	service := &Service{Config: Config{Scheduler: sched.Real{}, Store: store}}
	for id := clustermap.ShardID(1); id <= fillReplicaCount; id++ {
		machine := &stateMachine{service: service, id: id, replica: fillReplica{}}
		if _, err := machine.Load(0); err != nil {
			b.Fatal(err)
		}
		index.shards = append(index.shards, &filledShard{stateMachine: machine, data: data, random: rand.New(rand.NewPCG(uint64(id), uint64(machine.totals.tileCount)))})
	}
	return index
}

func (f *filledIndex) countEntries() (count int64) {
	for _, counted := range f.shards {
		count += counted.totals.tileCount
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
func (s *filledShard) applyOperations(operations []operation, payloadSizes []int) error {
	entry := replication.Entry{Index: s.totals.position.Index + 1}
	entry.Payload = replication.PayloadRef{Term: 1, Index: entry.Index}
	entry.Command = appendCommandHeader(nil, framedCommandVersion, protocol.Fence{Term: 1, Index: entry.Index})
	for index, applied := range operations {
		entry.Command = appendOperation(entry.Command, applied.append(binary.AppendUvarint(nil, uint64(payloadSizes[index]))))
		entry.Payload.Size += payloadSizes[index]
	}
	return s.Apply([]replication.Entry{entry}, s.service.Store.NewBatch())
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
func (s *filledShard) buildSegment(maxCount int) *writeOperation {
	slide, first := s.locateTile(int(s.totals.tileCount))
	write := &writeOperation{bucket: fillBucket, modifiedAt: 1_800_000_000_000 + int64(slide*fillSlideTileCount+first)}
	layout := &segment.Layout{
		ID:       chunkstore.SegmentID{Shard: s.id, WriteID: chunkstore.WriteID{Term: 1, Sequence: uint64(len(s.segments) + 1)}},
		Geometry: fillGeometry,
	}
	for index := first; index < min(first+maxCount, fillSlideTileCount) && layout.TileBytes < fillSegmentBytes; index++ {
		put := s.buildPut(slide, index)
		write.mutations, write.placements = append(write.mutations, put), append(write.placements, placement{segmentNumber: 1, offset: layout.TileBytes})
		layout.TileBytes += put.Info.Size
	}
	layout.DirectorySize = fillDirectoryEntrySize * len(write.mutations)
	layout.ChunkDataSize = device.RoundUp((layout.TileBytes+layout.DirectorySize)/fillGeometry.DataCount + 1)
	for _, node := range s.random.Perm(fillNodeCount)[:fillGeometry.GetWidth()] {
		layout.Chunks = append(layout.Chunks, segment.Chunk{Node: clustermap.NodeID(fillFirstNode + node), Write: layout.ID.WriteID, Checksum: s.random.Uint32()})
	}
	byKey := func(a, b protocol.Mutation) int { return strings.Compare(a.Key, b.Key) }
	write.segments = []segmentRecord{{
		layout:   layout,
		firstKey: tile.NewRoutingKey(fillBucket, slices.MinFunc(write.mutations, byKey).Key),
		lastKey:  tile.NewRoutingKey(fillBucket, slices.MaxFunc(write.mutations, byKey).Key),
	}}
	return write
}

// stageAndSeal has the effect of a direct write, but applies staged puts and then relocations.
func (s *filledShard) stageAndSeal(direct *writeOperation) error {
	var moves []move
	for puts := range slices.Chunk(direct.mutations, fillEntryTileCount) {
		var operations []operation
		var payloadSizes []int
		source := location{payloadIndex: s.totals.position.Index + 1}
		for request := range slices.Chunk(puts, fillRequestTileCount) {
			write := &writeOperation{bucket: fillBucket, modifiedAt: direct.modifiedAt + int64(len(moves)), mutations: request}
			binary.BigEndian.PutUint64(write.id[:], s.random.Uint64())
			startOffset := source.offset
			for _, put := range request {
				moves = append(moves, move{key: tile.NewRoutingKey(fillBucket, put.Key), source: source, offset: direct.placements[len(moves)].offset})
				source.offset += put.Info.Size
			}
			operations, payloadSizes = append(operations, write), append(payloadSizes, source.offset-startOffset)
		}
		if err := s.applyOperations(operations, payloadSizes); err != nil {
			return err
		}
	}
	slices.SortFunc(moves, func(a, b move) int { return strings.Compare(string(a.key), string(b.key)) })
	added := direct.segments
	for slice := range slices.Chunk(moves, relocateSliceCount) {
		relocation := &relocateOperation{cause: device.CauseSeal, target: direct.segments[0].layout.ID, added: added, moves: slice}
		if err := s.applyOperations([]operation{relocation}, []int{0}); err != nil {
			return err
		}
		added = nil
	}
	return nil
}

func (s *filledShard) addSegment(maxCount int) error {
	write := s.buildSegment(maxCount)
	if *fillIsDirect {
		return s.applyOperations([]operation{write}, []int{0})
	}
	return s.stageAndSeal(write)
}

// fillShards adds one segment to each shard in turn, until each has tileCount tiles.
func (f *filledIndex) fillShards(shards []*filledShard, tileCount int) error {
	for isFilled := false; !isFilled; {
		isFilled = true
		for _, filled := range shards {
			if missingCount := tileCount - int(filled.totals.tileCount); missingCount > 0 {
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
	// Compactions are finished once no table is written for 2 s.
	for written := int64(-1); written != index.directory.GetCounters().Written[device.CauseIndex]; time.Sleep(2 * time.Second) {
		written = index.directory.GetCounters().Written[device.CauseIndex]
	}
	count := index.countEntries()
	b.ReportMetric(float64(count), "entries")
	b.ReportMetric(float64(sumTableSizes(b))/float64(count), "stored-B/entry")
	b.ReportMetric(float64(index.directory.GetCounters().Written[device.CauseIndex])/float64(max(count-initialCount, 1)), "written-B/entry")
}

// BenchmarkErase is the index's part of a purge of one slide. Run it with -benchtime 1x.
func BenchmarkErase(b *testing.B) {
	index := openFilledIndex(b)
	filled := index.shards[0]
	slide, _ := filled.locateTile(0)
	locality := tile.NewRoutingKey(fillBucket, filled.data.GetKey(slide, 0)).GetLocality()
	b.ResetTimer()
	if err := index.store.Compact(getIndexSpan(filled.id, tile.Range{Start: locality, End: tile.GetPrefixEnd(locality)})); err != nil {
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
		slide, position := filled.locateTile(filled.random.IntN(int(filled.totals.tileCount)))
		key := tile.NewRoutingKey(fillBucket, filled.data.GetKey(slide, position))
		var entry indexEntry
		startedAt := time.Now()
		err := filled.readIndex(allKeys, func(reader *indexReader) { entry, _ = reader.findEntry(key) })
		latencies = append(latencies, time.Since(startedAt))
		if expected := len(filled.data.GetContent(slide, position, 0)); err != nil || entry.info.Size != expected || filled.segments[entry.location.segment] == nil {
			b.Fatalf("entry is %+v with error %v, expected a sealed tile of size %d", entry, err, expected)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(loadTime.Milliseconds()), "load-ms")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}
