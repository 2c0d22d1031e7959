package state

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/protocol"
)

// indexModel applies the same writes to two replicas, of which only one gets slide indexes.
type indexModel struct {
	indexed, plain *slideShard
	random         *rand.Rand
	// pages is keyed by checksum.
	pages        map[uint32][]byte
	lastSequence uint64
}

func (m *indexModel) newSegment(flags uint64, size int) SegmentRecord {
	m.lastSequence++
	id := chunkstore.SegmentID{Shard: 1, WriteID: chunkstore.WriteID{Term: 1, Sequence: m.lastSequence | flags}}
	layout := &segment.Layout{
		ID: id, Geometry: segment.Geometry{DataCount: 1, ParityCount: 1}, ChunkDataSize: size + 1, TileBytes: size,
		Chunks: make([]segment.Chunk, 2),
	}
	return SegmentRecord{Layout: layout, FirstKey: redactedKey, LastKey: redactedKey}
}

// listTiles returns whole entries, and which of them are indexed.
func (m *indexModel) listTiles(shard *slideShard, keys tile.Range) (tiles, indexed []tileindex.ExportedRecord) {
	shard.require(shard.getIndex().Read(keys, func(index *tileindex.Reader) {
		for isValid := index.Seek(keys.Start); isValid; isValid = index.Next() {
			record := tileindex.ExportedRecord{Key: index.GetKey(), Exists: true, Entry: index.GetEntry()}
			// The two logs have different lengths.
			record.Entry.Location.PayloadIndex = min(record.Entry.Location.PayloadIndex, 1)
			if record.Entry.IsIndexed() {
				var err error
				record.Entry, err = record.Entry.ParsePage(m.pages[record.Entry.GetPage().Checksum])
				shard.require(err)
				indexed = append(indexed, record)
			}
			tiles = append(tiles, record)
		}
	}))
	return tiles, indexed
}

func (m *indexModel) drawKey() tile.RoutingKey {
	return tile.NewRoutingKey(slideBucket, fmt.Sprintf("slide-%d/%d_%d", m.random.IntN(2), m.random.IntN(12), m.random.IntN(5)))
}

func (m *indexModel) expandRange(keys tile.Range) {
	_, indexed := m.listTiles(m.indexed, keys)
	m.indexed.commit(&ExpandOperation{Export: tileindex.Export{Records: indexed}}, 0)
}

func (m *indexModel) writeRandomly() {
	m.indexed.now++
	write, sealedSize, stagedSize := WriteOperation{Bucket: slideBucket, ModifiedAt: m.indexed.now}, 0, 0
	for range 1 + m.random.IntN(30) {
		key := m.drawKey()
		mutation, placed := protocol.Mutation{Kind: protocol.MutationDelete}, Placement{}
		switch draw := m.random.IntN(20); {
		case draw == 0:
			mutation = protocol.Mutation{Kind: protocol.MutationSetAttributes, Info: tile.Info{Attributes: []byte("new")}}
			m.expandRange(tile.Range{Start: key, End: key + "\x00"})
		case draw == 1:
			mutation, stagedSize = protocol.Mutation{Info: tile.Info{Size: 3}}, stagedSize+3
		case draw < 17:
			mutation = protocol.Mutation{Info: tile.Info{Size: m.random.IntN(9), Checksum: m.random.Uint32()}}
			if mutation.Info.Size > 0 {
				placed = Placement{SegmentNumber: 1, Offset: sealedSize, Trailer: tileindex.PlanTrailer(key, &mutation.Info, draw%2 == 0)}
				sealedSize += mutation.Info.Size
			}
		}
		_, mutation.Key = key.Split()
		write.Mutations, write.Placements = append(write.Mutations, mutation), append(write.Placements, placed)
	}
	write.Segments = []SegmentRecord{m.newSegment(0, sealedSize)}
	m.indexed.commit(&write, stagedSize)
	m.plain.commit(&write, stagedSize)
}

// insertRandomly puts absent keys, for which the apply need not read the index.
func (m *indexModel) insertRandomly() {
	for range 20 {
		key := m.drawKey()
		if tiles, _ := m.listTiles(m.indexed, tile.Range{Start: key, End: key + "\x00"}); len(tiles) == 0 {
			_, name := key.Split()
			write := WriteOperation{Bucket: slideBucket, ModifiedAt: m.indexed.now, IsInsert: true}
			write.Mutations = []protocol.Mutation{{Key: name, Info: tile.Info{Size: 3}}}
			m.indexed.commit(&write, 3)
			m.plain.commit(&write, 3)
		}
	}
}

// indexRandomly replaces the entries from a random key up to the next block. A write may overtake it.
func (m *indexModel) indexRandomly() {
	start := m.drawKey()
	keys := tile.Range{Start: start, End: tile.GetPrefixEnd(start.GetLocality())}
	var tiles []tileindex.Record
	m.indexed.require(m.indexed.getIndex().Read(keys, func(index *tileindex.Reader) {
		if block := index.FindBlock(start); block != nil {
			keys.End = block.FirstKey
		}
		for isValid := index.Seek(start); isValid && index.GetKey() < keys.End; isValid = index.Next() {
			if record := (tileindex.Record{Key: index.GetKey(), Exists: true, Entry: index.GetEntry()}); record.IsIndexable() {
				tiles = append(tiles, record)
			}
		}
	}))
	m.indexed.readSlides(func(slides *tileindex.SlideReader) {
		if _, hasRecord := slides.GetSlide(start.GetLocality()); !hasRecord {
			tiles = nil
		}
	})
	operation := m.newIndexOperation(tiles)
	if m.random.IntN(3) == 0 {
		m.writeRandomly()
	}
	m.indexed.commit(operation, 0)
}

func (m *indexModel) newIndexOperation(tiles []tileindex.Record) *IndexOperation {
	blocks, err := tileindex.BuildBlocks(tiles, 9, math.MaxInt)
	if err != nil {
		panic(err)
	}
	table, offset := m.newSegment(chunkstore.ListingTableFlag, 1<<20), 0
	for _, block := range blocks {
		block.Page.Segment, block.Page.Offset, offset = table.Layout.ID, offset, offset+block.Page.Size
		m.pages[block.Page.Checksum] = block.EncodedPage
	}
	return &IndexOperation{Added: []SegmentRecord{table}, Blocks: blocks}
}

func (m *indexModel) listBlocks(keys tile.Range) (blocks []*tileindex.Block) {
	m.indexed.require(m.indexed.getIndex().Read(keys, func(index *tileindex.Reader) { blocks = slices.Collect(index.VisitBlocks) }))
	return blocks
}

func (m *indexModel) movePages() {
	operation, offset := &MovePagesOperation{Target: m.newSegment(chunkstore.ListingTableFlag, 1<<20)}, 0
	for _, block := range m.listBlocks(tile.Range{Start: m.drawKey()}) {
		operation.Moves, offset = append(operation.Moves, PageMove{block.LastKey, block.Page, offset}), offset+block.Page.Size
	}
	m.writeRandomly()
	m.indexed.commit(operation, 0)
}

func (m *indexModel) deleteBlocks() {
	keys := tileindex.GetLocalityRange(m.drawKey().GetLocality())
	byBlock, byKey := &WriteOperation{Bucket: slideBucket}, &WriteOperation{Bucket: slideBucket}
	for _, block := range m.listBlocks(keys) {
		byBlock.DeletedBlocks = append(byBlock.DeletedBlocks, block.LastKey)
	}
	_, indexed := m.listTiles(m.indexed, keys)
	for _, record := range indexed {
		_, key := record.Key.Split()
		byKey.Mutations = append(byKey.Mutations, protocol.Mutation{Kind: protocol.MutationDelete, Key: key})
	}
	m.indexed.commit(byBlock, 0)
	m.plain.commit(byKey, 0)
}

func (m *indexModel) compareShards() {
	t := m.indexed.t
	tiles, indexed := m.listTiles(m.indexed, tileindex.AllKeys)
	if expected, _ := m.listTiles(m.plain, tileindex.AllKeys); !reflect.DeepEqual(tiles, expected) {
		t.Fatalf("the shard has %d tiles, which differ from the %d of a shard without slide indexes", len(tiles), len(expected))
	}
	expectedTotals, liveBytes := IndexTotals{TileCount: int64(len(indexed))}, map[chunkstore.SegmentID]int{}
	for _, record := range tiles {
		liveBytes[record.Entry.Location.Segment] += record.Entry.Info.Size
	}
	for _, block := range m.listBlocks(tileindex.AllKeys) {
		liveBytes[block.Page.Segment] += block.Page.Size
		expectedTotals.BlockCount, expectedTotals.Bytes = expectedTotals.BlockCount+1, expectedTotals.Bytes+int64(block.GetStoredSize())
	}
	view, plain := m.indexed.GetView(), m.plain.GetView()
	for id, size := range liveBytes {
		if holder, _ := view.FindSegment(id); id.Term != 0 && holder.LiveBytes != size {
			t.Fatalf("segment %v does not have %d live bytes", id, size)
		}
	}
	if totals := view.GetTotals(); totals.Indexed != expectedTotals || totals.TileCount != plain.GetTotals().TileCount ||
		totals.LiveBytes != plain.GetTotals().LiveBytes || view.GetBucketUsage(slideBucket) != plain.GetBucketUsage(slideBucket) {
		t.Fatalf("the totals are %+v and %+v, expected %+v", totals, view.GetBucketUsage(slideBucket), expectedTotals)
	}
	m.indexed.verifyRecords()
}

// dumpRecords returns the records that must not depend on how a replica groups its log entries.
func (s *slideShard) dumpRecords() (dump []byte) {
	snapshot := s.GetView().NewSnapshot()
	defer snapshot.Close()
	s.require(snapshot.ExportAll(func(key, value []byte) error {
		if key[0] != codec.TotalsRecordKind && key[0] != codec.ReclaimTimeRecordKind {
			dump = wire.AppendBytes(wire.AppendBytes(dump, key), value)
		}
		return nil
	}))
	return fmt.Append(dump, s.totals.Indexed, s.totals.TileCount, s.GetView().GetBucketUsage(slideBucket))
}

func TestSlideIndexesMatchPlainEntries(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			m := &indexModel{
				indexed: newSlideShard(t, 1, level3CommandVersion), plain: newSlideShard(t, 1, level3CommandVersion),
				random: rand.New(rand.NewPCG(seed, 0)), pages: map[uint32][]byte{},
			}
			m.writeRandomly()
			steps := []func(){
				m.writeRandomly, m.writeRandomly, m.indexRandomly, m.indexRandomly, m.indexRandomly, m.movePages, m.deleteBlocks,
				func() { m.indexed.balancePartitions(8, 20); m.deleteBlocks(); m.insertRandomly() },
				func() { m.expandRange(tile.Range{Start: m.drawKey()}) }, func() { m.indexed.balancePartitions(16, 2) },
			}
			other := newSlideShard(t, 1, level3CommandVersion)
			for range 200 {
				steps[m.random.IntN(len(steps))]()
				if m.compareShards(); m.random.IntN(6) > 0 || int(other.totals.AppliedIndex) == len(m.indexed.log) {
					continue
				}
				other.applyEntries(m.indexed.log[other.totals.AppliedIndex:]...)
				if other.reload(); !bytes.Equal(other.dumpRecords(), m.indexed.dumpRecords()) {
					t.Fatalf("a replica that applies entries in groups has other records after %d", len(m.indexed.log))
				}
			}
		})
	}
}

// listSlideIndexOperations returns a sample of each kind.
func listSlideIndexOperations() []Operation {
	m, key := &indexModel{pages: map[uint32][]byte{}}, tile.NewRoutingKey(slideBucket, "slide/0_0")
	entry := tileindex.Entry{Info: tile.Info{Size: 9, ModifiedAt: 1000}}
	entry.Location = tileindex.Location{Segment: m.newSegment(0, 9).Layout.ID, Trailer: tileindex.PlanTrailer(key, &entry.Info, true)}
	indexing := m.newIndexOperation([]tileindex.Record{{Key: key, Exists: true, Entry: entry}})
	return []Operation{
		indexing, &ExpandOperation{Export: tileindex.Export{Records: []tileindex.ExportedRecord{{Key: key, Exists: true, Entry: entry}}}},
		&MovePagesOperation{Target: indexing.Added[0], Moves: []PageMove{{key, indexing.Blocks[0].Page, 7}}},
		&DropBlocksOperation{Attempt: codec.SplitAttempt{Term: 2, Index: 1}, LastKeys: []tile.RoutingKey{key}},
		&WriteOperation{Bucket: slideBucket, HasOrigin: true, DeletedBlocks: []tile.RoutingKey{key}},
		&ExpireHistoryOperation{Before: 1000, Time: 2000},
	}
}
