package state

import (
	"cmp"
	"errors"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/densedata"
	"stripeseal/internal/transport/protocol"
)

var (
	fillSlideCount    = flag.Int("fill.slides", 0, "slides of each shard for BenchmarkDenseFill; 5000 are 42 TB of tiles for each node")
	fillHasEqualSizes = flag.Bool("fill.equal-sizes", false, "give indexed tiles one size, so that their blocks take little space")
)

// storedBlock is the two records of a block. name follows the locality in its last key.
type storedBlock struct {
	name    tile.RoutingKey
	records [2][]byte
}

// denseTemplate is the slide index that every generated slide has.
type denseTemplate struct {
	blocks []storedBlock
	totals IndexTotals
}

func getDenseLocality(slide int) tile.RoutingKey {
	return tile.NewRoutingKey(densedata.Bucket, densedata.GetSegmentKey(slide, 0)).GetLocality()
}

// listDenseTiles returns a slide that was uploaded by row, with log-normal sizes of about 6 KB, in key order.
func listDenseTiles() (tiles []tileindex.Record) {
	const segmentSize = 32 << 20
	random, location := rand.New(rand.NewPCG(1, 0)), tileindex.Location{Offset: segmentSize}
	for index := range densedata.SideLength * densedata.SideLength {
		key := tile.NewRoutingKey(densedata.Bucket, densedata.GetIndexedKey(0, index%densedata.SideLength, index/densedata.SideLength))
		info := tile.Info{Size: 6000, ModifiedAt: time.Now().UnixMilli()}
		if !*fillHasEqualSizes {
			info.Size = min(int(4500*math.Exp(0.75*random.NormFloat64())), 256<<10)
		}
		if location.Offset+info.Size > segmentSize {
			location.Segment.Shard, location.Segment.Term, location.Offset = 1, 1, 0
			location.Segment.Sequence++
		}
		location.Trailer = tileindex.PlanTrailer(key, &info, true)
		tiles = append(tiles, tileindex.Record{Key: key, Exists: true, Entry: tileindex.Entry{Location: location, Info: info}})
		location.Offset += info.Size + int(location.Trailer.Size)
	}
	slices.SortFunc(tiles, func(a, b tileindex.Record) int { return cmp.Compare(a.Key, b.Key) })
	return tiles
}

func buildDenseTemplate() (template denseTemplate, err error) {
	blocks, err := tileindex.BuildBlocks(listDenseTiles(), tileindex.DefaultBlockTileCount, math.MaxInt)
	for _, block := range blocks {
		record, body := block.EncodeRecords()
		template.blocks = append(template.blocks, storedBlock{block.LastKey[len(getDenseLocality(0)):], [2][]byte{record, body}})
		template.totals.TileCount += int64(block.TileCount)
		template.totals.Bytes += int64(block.GetStoredSize())
	}
	return template, err
}

// newDenseLayout has 3.67 chunks on node 1, which so holds as many as a node of a large cluster with as many replicas,
// and one chunk on each of four other nodes.
func newDenseLayout(id clustermap.ShardID, number int) *segment.Layout {
	nodes := []clustermap.NodeID{2, 3, 4, 5, 1, 1, 1, 1}[:7+min(number%3, 1)]
	layout := &segment.Layout{
		ID:       chunkstore.SegmentID{Shard: id, WriteID: chunkstore.WriteID{Term: 1, Sequence: uint64(number + 1)}},
		Geometry: segment.Geometry{DataCount: len(nodes) - 4, ParityCount: 4}, Chunks: make([]segment.Chunk, len(nodes)),
		ChunkDataSize: 2<<20 - chunkstore.HeaderSize, TileBytes: densedata.SegmentTileSize, DirectorySize: 64,
	}
	for position, node := range nodes {
		layout.Chunks[position] = segment.Chunk{Node: node, Write: layout.ID.WriteID, Checksum: rand.Uint32()}
	}
	return layout
}

// applyDenseSlides applies a direct seal for each slide, and counts the blocks that loadDenseBlocks adds.
func applyDenseSlides(store kv.Store, id clustermap.ShardID, slides []int, template denseTemplate) error {
	machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: id})
	_, err := machine.Load(0)
	for index := 0; index < len(slides) && err == nil; index++ {
		write := &WriteOperation{Bucket: densedata.Bucket, ModifiedAt: time.Now().UnixMilli(), IsInsert: true}
		for number := range densedata.SegmentsPerSlide {
			key := densedata.GetSegmentKey(slides[index], number)
			routingKey, layout := tile.NewRoutingKey(densedata.Bucket, key), newDenseLayout(id, index*densedata.SegmentsPerSlide+number)
			write.Segments = append(write.Segments, SegmentRecord{Layout: layout, FirstKey: routingKey, LastKey: routingKey})
			write.Mutations = append(write.Mutations, protocol.Mutation{Key: key, Info: tile.Info{Size: densedata.SegmentTileSize}})
			write.Placements = append(write.Placements, Placement{SegmentNumber: number + 1})
		}
		// The first write must find an empty shard, which needs no migration of its slide records.
		if count := int64(len(slides)); index == len(slides)-1 {
			machine.totals.Indexed = IndexTotals{count * template.totals.TileCount, count * int64(len(template.blocks)), count * template.totals.Bytes}
			machine.totals.TileCount += machine.totals.Indexed.TileCount
		}
		for store.IsOverloaded() {
			time.Sleep(10 * time.Millisecond)
		}
		entry := replication.Entry{Index: uint64(index + 1)}
		header := AppendCommandHeader(nil, level3CommandVersion, protocol.Fence{Term: 1, Index: entry.Index})
		entry.Command = AppendOperation(header, write.Append([]byte{0}))
		_, err = machine.Apply([]replication.Entry{entry}, store.NewBatch(), nil)
	}
	return err
}

func loadDenseBlocks(store kv.Store, id clustermap.ShardID, slides []int, template denseTemplate) (err error) {
	localities := make([]tile.RoutingKey, len(slides))
	for index, slide := range slides {
		localities[index] = getDenseLocality(slide)
	}
	slices.Sort(localities)
	loader := store.NewLoader()
	for index, kind := range [...]byte{codec.BlockRecordKind, codec.BlockBodyRecordKind} { //nolint:forbidigo // An apply would encode each copy.
		for _, locality := range localities {
			for _, block := range template.blocks {
				err = cmp.Or(err, loader.Add(append(codec.GetRecordKey(id, kind), locality+block.name...), block.records[index]))
			}
		}
	}
	return errors.Join(err, loader.Commit())
}

// BenchmarkDenseFill writes a new index for BenchmarkDenseNode. Its segment records are applied, and each slide gets a
// copy of one slide index, whose tiles have no contents. Run it with -benchtime 1x.
func BenchmarkDenseFill(b *testing.B) {
	if *fillDirectory == "" || *fillSlideCount == 0 {
		b.Skip("-fill.dir or -fill.slides is not set")
	}
	directory, store := openBenchmarkStore(b, *fillDirectory)
	template, err := buildDenseTemplate()
	slides, failures := densedata.ListSlides(*fillSlideCount), make([]error, densedata.ShardCount)
	visitShards := func(visit func(kv.Store, clustermap.ShardID, []int, denseTemplate) error) error {
		sched.RunLimited(sched.Real{}, len(slides), fillWorkerCount/2, func(index int) {
			failures[index] = visit(store, clustermap.ShardID(index+1), slides[index], template)
		})
		return cmp.Or(append(failures, store.Flush())...)
	}
	if err := cmp.Or(err, visitShards(applyDenseSlides), visitShards(loadDenseBlocks)); err != nil {
		b.Fatal(err)
	}
	waitForCompactions(directory)
	tileCount := float64(template.totals.TileCount) * float64(*fillSlideCount*densedata.ShardCount)
	b.ReportMetric(tileCount/1e9, "billion-entries")
	b.ReportMetric(float64(sumTableSizes(b))/1e9, "index-GB")
	b.ReportMetric(float64(sumTableSizes(b))/tileCount, "stored-B/entry")
}
