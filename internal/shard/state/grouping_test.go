package state

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// stageTiles puts and deletes random keys through the log's payloads.
func (m *retentionModel) stageTiles() {
	m.indexed.now++
	write, payloadSize := m.newWrite(), 0
	for _, key := range m.listKeys() {
		if m.random.IntN(6) > 0 {
			continue
		}
		mutation := protocol.Mutation{Kind: protocol.MutationDelete}
		if m.random.IntN(3) > 0 {
			mutation = protocol.Mutation{Info: tile.Info{Size: 1 + m.random.IntN(9), Checksum: m.random.Uint32()}}
		}
		m.expandRange(tile.GetKeyRange(key))
		addMutation(write, key, mutation)
		payloadSize += mutation.Info.Size
	}
	m.indexed.commit(write, payloadSize)
}

// planSeal returns the relocation of all staged tiles, live or retained.
func (m *retentionModel) planSeal() *RelocateOperation {
	seal, size := &RelocateOperation{Cause: device.CauseSeal}, 0
	addMove := func(key tile.RoutingKey, entry tileindex.Entry) {
		if entry.Location.IsStaged() {
			seal.Moves, size = append(seal.Moves, Move{Key: key, Source: entry.Location, Offset: size}), size+entry.Info.Size
		}
	}
	m.readIndex(m.indexed, func(index *tileindex.Reader) {
		for isValid := index.Seek(""); isValid; isValid = index.Next() {
			addMove(index.GetKey(), index.GetEntry())
		}
		for version := range index.VisitVersions(tileindex.AllKeys) {
			addMove(version.Key, version.Entry)
		}
	})
	seal.Added = []SegmentRecord{m.newSegment(0, size)}
	seal.Target = seal.Added[0].Layout.ID
	return seal
}

// newGroupingModel returns a model with a random log. Its shard without slide indexes is not compared.
func newGroupingModel(t *testing.T, seed uint64, version byte) *retentionModel {
	m := &retentionModel{indexModel: indexModel{
		indexed: newSlideShard(t, 1, version), plain: newSlideShard(t, 1, version),
		random: rand.New(rand.NewPCG(seed, 1)), pages: map[uint32][]byte{},
	}}
	steps := []func(){
		m.stageTiles, m.stageTiles, m.deleteSlide, m.restoreSlide, m.expireVersions, func() { m.changeTiles(0.2) },
		func() { m.indexed.commit(m.planSeal(), 0); m.indexSlide() },
		func() { seal := m.planSeal(); m.stageTiles(); m.indexed.commit(seal, 0) },
		func() { m.indexed.balancePartitions(8, 2) },
	}
	m.changeTiles(1)
	for range 150 {
		steps[m.random.IntN(len(steps))]()
	}
	return m
}

func TestEveryGroupingOfALogGivesTheSameState(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		version := level3CommandVersion + byte(seed%2)
		m := newGroupingModel(t, seed, version)
		for _, maxGroupSize := range []int{3, 10, 40, 1000} {
			other := newSlideShard(t, 1, version)
			for rest := m.indexed.log; len(rest) > 0; {
				count := min(len(rest), 1+m.random.IntN(maxGroupSize))
				other.applyEntries(rest[:count]...)
				if rest = rest[count:]; m.random.IntN(8) == 0 {
					other.reload()
				}
			}
			if !other.usage.isComplete || !bytes.Equal(other.dumpRecords(), m.indexed.dumpRecords()) || other.totals.Versions != m.indexed.totals.Versions {
				t.Fatalf("seed %d: groups of up to %d entries give another state, with usage %+v, expected %+v", seed, maxGroupSize,
					other.GetView().GetBucketUsage(slideBucket), m.indexed.GetView().GetBucketUsage(slideBucket))
			}
		}
	}
}

func TestUsageThatVersion3MiscountedIsCountedAgain(t *testing.T) {
	m := newGroupingModel(t, 1, level3CommandVersion)
	shard := m.indexed
	expected := shard.GetView().GetBucketUsage(slideBucket)
	shard.usage.addUsage(slideBucket, BucketUsage{TileCount: -1, Bytes: -5, StagedBytes: -5})
	shard.commit(&MapVersionOperation{Version: 1}, 0)
	shard.reload()
	for isComplete := false; !isComplete; {
		var err error
		isComplete, err = shard.CountUsage()
		shard.require(err)
	}
	if usage := shard.GetView().GetBucketUsage(slideBucket); usage != expected {
		t.Fatalf("the usage is %+v, expected %+v", usage, expected)
	}
}
