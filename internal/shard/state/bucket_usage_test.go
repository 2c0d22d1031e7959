package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// usageModel applies random writes to a shard, and knows the size of each tile.
type usageModel struct {
	*filledShard
	t     *testing.T
	sizes map[[2]string]int
}

func (m *usageModel) requireNoError(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *usageModel) applyWrites(count int) {
	write, payloadSize := &WriteOperation{Bucket: fmt.Sprint("bucket-", m.random.IntN(3))}, 0
	for range count {
		mutation := protocol.Mutation{Kind: protocol.MutationDelete, Key: fmt.Sprintf("slide-%d/%d", m.random.IntN(50), m.random.IntN(100))}
		delete(m.sizes, [2]string{write.Bucket, mutation.Key})
		if m.random.IntN(4) > 0 {
			mutation.Kind, mutation.Info = protocol.MutationPut, tile.Info{Size: m.random.IntN(100)}
			m.sizes[[2]string{write.Bucket, mutation.Key}] = mutation.Info.Size
			payloadSize += mutation.Info.Size
		}
		write.Mutations = append(write.Mutations, mutation)
	}
	m.requireNoError(m.applyOperations([]Operation{write}, []int{payloadSize}))
}

func (m *usageModel) applyCommand(version byte, operation Operation, payloadSize int) {
	command := AppendOperation(AppendCommandHeader(nil, version, protocol.Fence{Term: 1}), operation.Append(wire.AppendUvarint(nil, payloadSize)))
	index := m.totals.AppliedIndex + 1
	entry := replication.Entry{Index: index, Command: command, Payload: replication.PayloadRef{Index: index, Size: payloadSize}}
	_, err := m.Apply([]replication.Entry{entry}, m.store.NewBatch(), nil)
	m.requireNoError(err)
}

func (m *usageModel) reload() {
	_, err := m.Load(m.totals.AppliedIndex)
	m.requireNoError(err)
}

func (m *usageModel) checkUsage() {
	m.t.Helper()
	expected := map[string]BucketUsage{}
	for key, size := range m.sizes {
		sum := expected[key[0]]
		expected[key[0]] = BucketUsage{TileCount: sum.TileCount + 1, Bytes: sum.Bytes + int64(size), StagedBytes: sum.Bytes + int64(size)}
	}
	if usage := maps.Collect(m.GetView().VisitUsage); !m.GetView().IsUsageComplete() || !maps.Equal(usage, expected) {
		m.t.Fatalf("the usage is %v (complete: %v), expected %v", usage, m.GetView().IsUsageComplete(), expected)
	}
}

func TestUsageIsCountedAgainAfterAReleaseThatKeepsNone(t *testing.T) {
	store := kv.NewMemory().Attach(sched.Real{})
	filled := &filledShard{Machine: NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1}), random: rand.New(rand.NewPCG(1, 2))}
	model := &usageModel{filledShard: filled, t: t, sizes: map[[2]string]int{}}
	model.reload()
	for range 20 {
		model.applyWrites(500)
	}
	model.reload()
	model.checkUsage()

	// The first release changes the index, and leaves these records as they are.
	span, staleRecords := model.getUsageSpan(), store.NewBatch()
	iterator, err := store.NewIterator(span)
	model.requireNoError(err)
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		staleRecords.Set(iterator.Key(), iterator.Value())
	}
	staleRecords.Set(append(span.Start, "deleted"...), []byte{1, 5, 5, 5})
	model.requireNoError(iterator.Close())
	model.applyWrites(500)
	model.requireNoError(staleRecords.Commit())

	for _, sliceLimit := range []int{2, 1000} {
		model.reload()
		if model.GetView().IsUsageComplete() {
			t.Fatal("stale or partial records count as complete")
		}
		for isComplete := false; !isComplete && sliceLimit > 0; sliceLimit-- {
			isComplete, err = model.CountUsage()
			model.requireNoError(err)
			model.applyWrites(200)
		}
	}
	model.checkUsage()
	model.reload()
	model.checkUsage()
}

func TestPiecesAreCountedAgainUntilTheirUsageIsStored(t *testing.T) {
	const pieces = "slides" + tile.PiecesSuffix
	filled := &filledShard{Machine: NewMachine(sched.Real{}, kv.NewMemory().Attach(sched.Real{}), clustermap.Shard{ID: 1})}
	model := &usageModel{filledShard: filled, t: t, sizes: map[[2]string]int{{pieces, "piece"}: 100}}
	model.reload()
	model.applyCommand(framedCommandVersion, &WriteOperation{Bucket: pieces, Mutations: []protocol.Mutation{{Key: "piece", Info: tile.Info{Size: 100}}}}, 100)
	model.checkUsage()
	if model.reload(); model.GetView().IsUsageComplete() {
		t.Fatal("at feature level 2, the usage is complete without its pieces")
	}
	_, err := model.CountUsage()
	model.requireNoError(err)
	model.applyCommand(level3CommandVersion, &MapVersionOperation{Version: 1}, 0)
	model.reload()
	model.checkUsage()
}

func TestRetainedTilesAreCountedAgainInSlices(t *testing.T) {
	const bucket, keyCount, tileSize = "slides", 3 * countSliceSize, 10
	store := kv.NewMemory().Attach(sched.Real{})
	model := &usageModel{filledShard: &filledShard{Machine: NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1})}, t: t}
	model.reload()
	writeCount := uint64(0)
	writeKeys := func(kind protocol.MutationKind) {
		writeCount++
		write := &WriteOperation{Bucket: bucket, Versioning: &Versioning{ID: tileindex.NewVersionID(writeCount)}}
		payloadSize := 0
		for index := range keyCount {
			mutation := protocol.Mutation{Kind: kind, Key: fmt.Sprint("slide-", index%7, "/", index)}
			if kind == protocol.MutationPut {
				mutation.Info.Size, payloadSize = tileSize, payloadSize+tileSize
			}
			write.Mutations = append(write.Mutations, mutation)
		}
		model.applyCommand(level3CommandVersion, write, payloadSize)
	}
	requireRetained := func(count int64) {
		t.Helper()
		if usage, expected := model.GetView().GetBucketUsage(bucket), (BucketUsage{RetainedCount: count, RetainedBytes: count * tileSize}); usage != expected {
			t.Fatalf("the usage is %+v, expected %+v", usage, expected)
		}
	}
	writeKeys(protocol.MutationPut)
	writeKeys(protocol.MutationDelete)
	model.reload()
	requireRetained(keyCount)

	batch := store.NewBatch()
	batch.DeleteSpan(model.getUsageSpan())
	model.requireNoError(batch.Commit())
	model.reload()
	sliceCount := int64(0)
	for isComplete := false; !isComplete; sliceCount++ {
		var err error
		isComplete, err = model.CountUsage()
		model.requireNoError(err)
		writeKeys(protocol.MutationPut)
		writeKeys(protocol.MutationDelete)
	}
	if requireRetained(keyCount * (sliceCount + 1)); sliceCount < 3 {
		t.Errorf("the count took %d slices, expected at least 3", sliceCount)
	}
}
