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
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// retentionModel is an indexModel of a bucket with an undelete period. Only one replica retains and restores whole blocks.
type retentionModel struct {
	indexModel
	// earliestAsOf is after all removed versions.
	earliestAsOf                 int64
	retainedCount, restoredCount int
}

func (m *retentionModel) listKeys() (keys []tile.RoutingKey) {
	for index := range 2 * 24 {
		keys = append(keys, tile.NewRoutingKey(slideBucket, fmt.Sprintf("slide-%d/%d_%d", index%2, index/8, index/2%4)))
	}
	return slices.Sorted(slices.Values(keys))
}

func (m *retentionModel) drawKeys() tile.Range {
	keys := m.listKeys()
	start := keys[m.random.IntN(len(keys))]
	return tile.Range{Start: []tile.RoutingKey{start, start.GetLocality()}[m.random.IntN(2)], End: tile.GetPrefixEnd(start.GetLocality())}
}

// newWrite returns a write at the current time, without mutations.
func (m *retentionModel) newWrite() *WriteOperation {
	return &WriteOperation{Bucket: slideBucket, ModifiedAt: m.indexed.now, Versioning: &Versioning{ID: tileindex.NewVersionID(uint64(m.indexed.now))}}
}

func addMutation(write *WriteOperation, key tile.RoutingKey, mutation protocol.Mutation) {
	_, mutation.Key = key.Split()
	write.Mutations = append(write.Mutations, mutation)
}

func (m *retentionModel) readIndex(shard *slideShard, read func(*tileindex.Reader)) {
	shard.require(shard.getIndex().Read(tileindex.AllKeys, read))
}

func (m *retentionModel) completeEntry(record *tileindex.Record) {
	if record.Version.Kind == tileindex.VersionGap {
		record.Entry = tileindex.Entry{}
	} else if record.Exists && record.Entry.IsIndexed() {
		var err error
		record.Entry, err = record.Entry.ParsePage(m.pages[record.Entry.GetPage().Checksum])
		m.indexed.require(err)
	}
}

// expandVersions expands the indexed versions in keys that isSelected accepts.
func (m *retentionModel) expandVersions(keys tile.Range, isSelected func(*tileindex.Record) bool) {
	expansion := &ExpandOperation{}
	m.readIndex(m.indexed, func(index *tileindex.Reader) {
		for version := range index.VisitVersions(keys) {
			if version.Entry.IsIndexed() && isSelected(version) {
				m.completeEntry(version)
				expansion.Records = append(expansion.Records, tileindex.ExportedRecord{Key: version.Key, Exists: true, Entry: version.Entry, Version: version.Version})
			}
		}
	})
	m.indexed.commit(expansion, 0)
}

func (m *retentionModel) changeTiles(share float64) {
	m.indexed.now++
	write, size, keys := m.newWrite(), 0, m.drawKeys()
	for _, key := range m.listKeys() {
		if !keys.Contains(key) || m.random.Float64() >= share {
			continue
		}
		mutation, placed := protocol.Mutation{Info: tile.Info{Size: 1 + m.random.IntN(9), Checksum: m.random.Uint32()}}, Placement{}
		switch m.random.IntN(12) {
		case 0:
			mutation = protocol.Mutation{Kind: protocol.MutationDelete}
		case 1:
			mutation = protocol.Mutation{Kind: protocol.MutationSetAttributes, Info: tile.Info{Attributes: fmt.Append(nil, m.indexed.now)}}
		default:
			placed, size = Placement{SegmentNumber: 1, Offset: size}, size+mutation.Info.Size
		}
		m.expandRange(tile.GetKeyRange(key))
		addMutation(write, key, mutation)
		write.Placements = append(write.Placements, placed)
	}
	write.Segments = []SegmentRecord{m.newSegment(0, size)}
	m.indexed.commit(write, 0)
	m.plain.commit(write, 0)
}

func (m *retentionModel) indexSlide() {
	keys := tileindex.GetLocalityRange(m.drawKeys().Start.GetLocality())
	hasRecord := false
	m.indexed.readSlides(func(slides *tileindex.SlideReader) { _, hasRecord = slides.GetSlide(keys.Start) })
	if !hasRecord || len(m.listBlocks(keys)) > 0 {
		return
	}
	var records []tileindex.Record
	tiles, _ := m.listTiles(m.indexed, keys)
	for _, listed := range tiles {
		records = append(records, tileindex.Record{Key: listed.Key, Exists: true, Entry: listed.Entry})
	}
	m.indexed.commit(m.newIndexOperation(records), 0)
}

func (m *retentionModel) deleteSlide() {
	m.indexed.now++
	keys, byBlock, byKey := tileindex.GetLocalityRange(m.drawKeys().Start.GetLocality()), m.newWrite(), m.newWrite()
	for _, block := range m.listBlocks(keys) {
		canRetain := false
		if m.readIndex(m.indexed, func(index *tileindex.Reader) { canRetain = index.CanRetainBlock(block) }); canRetain {
			byBlock.DeletedBlocks, m.retainedCount = append(byBlock.DeletedBlocks, block.LastKey), m.retainedCount+1
		} else {
			m.expandRange(block.GetRange())
		}
	}
	tiles, indexed := m.listTiles(m.indexed, keys)
	for _, record := range tiles {
		addMutation(byKey, record.Key, protocol.Mutation{Kind: protocol.MutationDelete})
		if !slices.ContainsFunc(indexed, func(other tileindex.ExportedRecord) bool { return other.Key == record.Key }) {
			addMutation(byBlock, record.Key, protocol.Mutation{Kind: protocol.MutationDelete})
		}
	}
	m.indexed.commit(byBlock, 0)
	m.plain.commit(byKey, 0)
}

// resolveState also returns the retained block that a restore could make live, or nil.
func (m *retentionModel) resolveState(index *tileindex.Reader, key tile.RoutingKey, asOf int64) (live tileindex.Record, _ tileindex.PastState, block *tileindex.Block) {
	live = tileindex.ReadRecord(index, key)
	m.completeEntry(&live)
	past := index.FindPastRecords(&live, asOf)
	if !live.Exists && past.First == past.Holder && past.IsHolderLast {
		block = past.Holder.Entry.GetBlock()
	}
	m.completeEntry(past.Holder)
	return live, past.ResolveState(0, math.MaxInt64), block
}

func (m *retentionModel) drawTime() int64 {
	return max(m.earliestAsOf, m.indexed.now-m.random.Int64N([]int64{2, 4, 40}[m.random.IntN(3)]))
}

func (m *retentionModel) restoreSlide() {
	keys, asOf := m.drawKeys(), m.drawTime()
	m.indexed.now++
	for _, shard := range []*slideShard{m.indexed, m.plain} {
		write, counts := m.newWrite(), map[tileindex.Block]int{}
		var changed, holders []tile.RoutingKey
		m.readIndex(shard, func(index *tileindex.Reader) {
			for _, key := range m.listKeys() {
				live, past, block := m.resolveState(index, key, asOf)
				if !keys.Contains(key) || past.Holder == "" && live.Exists == past.Exists && (!past.Exists || reflect.DeepEqual(live.Entry.Info, past.Info)) {
					continue
				}
				mutation := protocol.Mutation{Kind: protocol.MutationDelete}
				if past.Exists {
					mutation = protocol.Mutation{Info: past.Info, IsBackdated: true}
				}
				addMutation(write, key, mutation)
				_, holder := past.Holder.SplitVersion()
				write.Versioning.Holders, changed, holders = append(write.Versioning.Holders, holder), append(changed, key), append(holders, past.Holder)
				if block != nil && past.Exists && !index.HasLiveBlock(block.GetRange()) {
					if counts[*block]++; counts[*block] == block.CountLiveTiles() && len(write.Versioning.RestoredBlocks) < 2 &&
						!slices.ContainsFunc(write.Versioning.RestoredBlocks, func(other tile.RoutingKey) bool { return other.GetTileKey() == block.LastKey }) {
						write.Versioning.RestoredBlocks, m.restoredCount = append(write.Versioning.RestoredBlocks, block.GetKey()), m.restoredCount+1
					}
				}
			}
		})
		if shard == m.indexed {
			for _, key := range changed {
				m.expandRange(tile.GetKeyRange(key))
			}
			m.expandVersions(keys, func(version *tileindex.Record) bool {
				return slices.Contains(holders, version.Key) && !slices.Contains(write.Versioning.RestoredBlocks, version.Entry.GetBlock().GetKey())
			})
		}
		shard.commit(write, 0)
	}
}

func (m *retentionModel) moveRetainedPages() {
	operation, offset := &MovePagesOperation{Target: m.newSegment(chunkstore.ListingTableFlag, 1<<20)}, 0
	m.readIndex(m.indexed, func(index *tileindex.Reader) {
		for block := range index.VisitAllBlocks(m.drawKeys()) {
			if block.Version.Kind != tileindex.VersionGap {
				operation.Moves, offset = append(operation.Moves, PageMove{block.GetKey(), block.Page, offset}), offset+block.Page.Size
			}
		}
	})
	if m.random.IntN(2) == 0 {
		m.restoreSlide()
	}
	m.indexed.commit(operation, 0)
}

func (m *retentionModel) expireVersions() {
	m.earliestAsOf = m.drawTime()
	for _, shard := range []*slideShard{m.indexed, m.plain} {
		byKey, byBlock := &RemoveVersionsOperation{}, &RemoveBlocksOperation{}
		m.readIndex(shard, func(index *tileindex.Reader) {
			for version := range index.VisitVersions(tileindex.AllKeys) {
				if block := version.Entry.GetBlock(); version.Version.LatestAt > m.earliestAsOf {
					continue
				} else if block != nil && block.TileCount%2 == 1 {
					byBlock.Keys = append(byBlock.Keys, block.GetKey())
				} else {
					byKey.Keys = append(byKey.Keys, version.Key)
				}
			}
		})
		shard.commit(byKey, 0)
		shard.commit(byBlock, 0)
	}
}

func (m *retentionModel) compareStates(asOf int64) {
	var states [2][]string
	for position, shard := range []*slideShard{m.indexed, m.plain} {
		m.readIndex(shard, func(index *tileindex.Reader) {
			for _, key := range m.listKeys() {
				live, past, _ := m.resolveState(index, key, asOf)
				if past.Exists && past.Holder == "" {
					past.Location = live.Entry.Location
				}
				past.Holder, past.Location.Trailer = "", tileindex.Trailer{}
				states[position] = append(states[position], fmt.Sprintf("%q: %+v", key, past))
			}
		})
	}
	for index, expected := range states[1] {
		if states[0][index] != expected {
			m.indexed.t.Fatalf("the state as of %d is %s, expected %s", asOf, states[0][index], expected)
		}
	}
}

// verifyTotals counts the index again.
func (m *retentionModel) verifyTotals() {
	var records []tileindex.Record
	var indexed IndexTotals
	var versions VersionTotals
	liveBytes := map[chunkstore.SegmentID]int{}
	m.readIndex(m.indexed, func(index *tileindex.Reader) {
		for isValid := index.Seek(""); isValid; isValid = index.Next() {
			records = append(records, tileindex.Record{Key: index.GetKey(), Exists: true, Entry: index.GetEntry()})
		}
		for version := range index.VisitVersions(tileindex.AllKeys) {
			records = append(records, *version)
		}
		for block := range index.VisitAllBlocks(tileindex.AllKeys) {
			size := int64(block.GetStoredSize())
			indexed = IndexTotals{indexed.TileCount + int64(block.CountLiveTiles()), indexed.BlockCount + 1, indexed.Bytes + size}
			if liveBytes[block.Page.Segment] += block.Page.Size; block.IsRetained() {
				versions.BlockBytes += size
			}
		}
	})
	for index := range records {
		liveBytes[records[index].Entry.Location.Segment] += records[index].Entry.Info.Size
	}
	view, plain := m.indexed.GetView(), m.plain.GetView()
	for id, size := range liveBytes {
		if holder, _ := view.FindSegment(id); id.Term != 0 && holder.LiveBytes != size {
			m.indexed.t.Fatalf("segment %v has %d live bytes, expected %d", id, holder.LiveBytes, size)
		}
	}
	versions.addRecords(records, 1)
	if totals := view.GetTotals(); totals.Indexed != indexed || totals.Versions != versions || totals.TileCount != int64(len(records)) ||
		totals.LiveBytes != plain.GetTotals().LiveBytes || view.GetBucketUsage(slideBucket) != plain.GetBucketUsage(slideBucket) {
		m.indexed.t.Fatalf("the totals are %+v and %+v, expected %+v, %+v and %+v", totals, view.GetBucketUsage(slideBucket), indexed, versions, plain.GetBucketUsage(slideBucket))
	}
	m.indexed.verifyRecords()
}

func TestRetainedBlocksMatchPlainVersions(t *testing.T) {
	t.Parallel()
	retainedCount, restoredCount := 0, 0
	for seed := range uint64(12) {
		m := &retentionModel{indexModel: indexModel{
			indexed: newSlideShard(t, 1, level3CommandVersion), plain: newSlideShard(t, 1, level3CommandVersion),
			random: rand.New(rand.NewPCG(seed, 0)), pages: map[uint32][]byte{},
		}}
		steps := []func(){
			func() { m.changeTiles(1); m.indexSlide() }, func() { m.changeTiles(0.1) }, m.indexSlide, m.deleteSlide, m.restoreSlide,
			func() { m.deleteSlide(); m.restoreSlide() }, m.moveRetainedPages, m.expireVersions,
			func() { m.expandVersions(m.drawKeys(), func(*tileindex.Record) bool { return m.random.IntN(8) == 0 }) },
		}
		m.changeTiles(1)
		other := newSlideShard(t, 1, level3CommandVersion)
		for range 200 {
			steps[m.random.IntN(len(steps))]()
			m.compareStates(m.indexed.now)
			m.compareStates(m.drawTime())
			if m.verifyTotals(); m.random.IntN(6) > 0 || int(other.totals.AppliedIndex) == len(m.indexed.log) {
				continue
			}
			other.applyEntries(m.indexed.log[other.totals.AppliedIndex:]...)
			if other.reload(); !bytes.Equal(other.dumpRecords(), m.indexed.dumpRecords()) || other.totals.Versions != m.indexed.totals.Versions {
				t.Fatalf("seed %d: a replica that applies entries in groups has other records after %d", seed, len(m.indexed.log))
			}
		}
		retainedCount, restoredCount = retainedCount+m.retainedCount, restoredCount+m.restoredCount
	}
	if retainedCount < 100 || restoredCount < 30 {
		t.Errorf("%d blocks were retained and %d restored, expected at least 100 and 30", retainedCount, restoredCount)
	}
}

// listRetainedBlockOperations returns a sample of each form.
func listRetainedBlockOperations() []Operation {
	key, id := tile.NewRoutingKey(slideBucket, "slide/0_0"), tileindex.NewVersionID(0, 2, 9)
	versionKeys := []tile.RoutingKey{tile.NewVersionKey(key, id)}
	gap := tileindex.Version{Kind: tileindex.VersionGap, ChangedAt: 2000, LatestAt: 2001, AbsentSince: 1000}
	return []Operation{
		&WriteOperation{Bucket: slideBucket, HasOrigin: true, DeletedBlocks: []tile.RoutingKey{key}, Versioning: &Versioning{ID: id}},
		&WriteOperation{
			Bucket: slideBucket, HasOrigin: true, Mutations: []protocol.Mutation{{Key: "slide/0_0"}},
			Versioning: &Versioning{ID: id, Holders: []string{id}, RestoredBlocks: versionKeys},
		},
		&RemoveBlocksOperation{Keys: versionKeys, Time: 3000},
		&ExpandOperation{Export: tileindex.Export{Records: []tileindex.ExportedRecord{{Key: versionKeys[0], Exists: true, Version: gap}}}},
		&RestoreLimitsOperation{Added: []RestoreLimit{{slideBucket, HashSelection(tile.Selection{Prefix: "slide"}), "", 0, 1000, 2000}}},
		&RestoreLimitsOperation{Added: []RestoreLimit{{slideBucket, HashSelection(tile.Selection{Prefix: "a/slide"}), HashDirectories("a/slide"), 500, 1000, 2000}}},
		&WriteOperation{Bucket: slideBucket, HasOrigin: true, DeletedBlocks: []tile.RoutingKey{key}, Versioning: &Versioning{ID: id, DateError: 700}},
		&ExpandOperation{Export: tileindex.Export{Records: []tileindex.ExportedRecord{
			{Key: versionKeys[0], Exists: true, Version: tileindex.Version{Kind: tileindex.VersionTile, ChangedAt: 1000, LatestAt: 1700, DateError: 700}},
		}}},
	}
}
