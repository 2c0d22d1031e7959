package writehistory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/golden"
	"stripeseal/internal/transport/protocol"
)

// testShard is a stored History, and a model of the last change of each key.
type testShard struct {
	t         *testing.T
	history   *History
	store     kv.Store
	depth     uint64
	index     uint64
	hasLevel4 bool
	// now is in Unix milliseconds.
	now         int64
	entries     map[tile.RoutingKey]Entry
	lastChanges map[tile.RoutingKey]Position
}

func newTestShard(t *testing.T) *testShard {
	shard := &testShard{
		t: t, store: kv.NewMemory().Attach(sched.Real{}), now: 1e12,
		entries: map[tile.RoutingKey]Entry{}, lastChanges: map[tile.RoutingKey]Position{},
	}
	shard.history = shard.loadHistory(Position{})
	return shard
}

func (s *testShard) getPosition() Position {
	return NewPosition(s.depth, protocol.Fence{Term: 1, Index: s.index})
}

func (s *testShard) loadHistory(position Position) *History {
	loaded := &History{}
	if err := loaded.Load(s.store, clustermap.ShardID(s.depth+1), position, 0); err != nil {
		s.t.Fatal(err)
	}
	return loaded
}

func (s *testShard) storeHistory(stored *History) {
	batch := s.store.NewBatch()
	stored.Store(batch, true)
	if err := batch.Commit(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *testShard) addWrite(log Log, origin Origin, keys ...tile.RoutingKey) {
	s.index++
	var results []KeyResult
	for _, key := range keys {
		results = append(results, NewKeyResult(key, protocol.OutcomeOK, false))
		s.entries[key], s.lastChanges[key] = Entry{Exists: log == PutLog, ModifiedAt: s.now}, s.getPosition()
	}
	s.history.Add(log, &Write{Origin: origin, Position: s.getPosition(), ModifiedAt: s.now}, results, s.hasLevel4)
	s.storeHistory(s.history)
}

// addGenerations fills count generations of log with other keys of slide.
func (s *testShard) addGenerations(log Log, slide string, count int) {
	keys := make([]tile.RoutingKey, minKeyCounts[log])
	for index := range keys {
		keys[index] = newKey(fmt.Sprint(slide, "/other-", index))
	}
	for range count {
		s.now += generationDuration.Milliseconds()
		s.addWrite(log, Origin{}, keys...)
	}
}

// splitShard continues as a child. The parent calls write between its two exports, and sends each record twice.
func (s *testShard) splitShard(write func()) {
	s.depth++
	child, cursor := s.loadHistory(Position{}), ExportCursor{}
	s.depth--
	for _, isFinal := range []bool{false, true} {
		write()
		for _, record := range s.history.Export(cursor, s.depth, isFinal) {
			child.Import([]Record{record, ReadRecord(wire.NewReader(record.Append(nil)))}, Position{}, 0)
			s.storeHistory(child)
		}
	}
	s.depth, s.index, s.history = s.depth+1, 0, child
	child.FinishImport(clustermap.ShardID(s.depth), s.getPosition(), 0)
}

func (s *testShard) mayHaveChanged(key tile.RoutingKey, fence Position) bool {
	changes := s.history.FindChanges(&Query{Keys: []tile.RoutingKey{key}, Entries: []Entry{s.entries[key]}})
	return len(changes) > 0 && changes[0].Position.IsAfter(fence)
}

func newKey(name string) tile.RoutingKey { return tile.NewRoutingKey("bucket", name) }

func TestHistoryHidesNoChangeAcrossRestartsAndSplits(t *testing.T) {
	shard, random := newTestShard(t), rand.New(rand.NewPCG(1, 2))
	var keys []tile.RoutingKey
	for index := range 40 {
		keys = append(keys, newKey(fmt.Sprintf("slide-%d/%d", index%8, index)))
	}
	write := func() {
		shard.now += random.Int64N(60_000) - 20_000 // The clock may step back.
		if log := Log(random.IntN(2)); random.IntN(2) == 0 {
			shard.addGenerations(log, "filler", 1)
		} else {
			shard.addWrite(log, Origin{}, keys[random.IntN(len(keys))])
		}
	}
	for step := range 150 {
		switch write(); random.IntN(20) {
		case 0:
			shard.splitShard(write)
		case 1, 2:
			shard.history = shard.loadHistory(shard.getPosition())
		}
		for _, key := range keys {
			if last := shard.lastChanges[key]; last.Index > 0 && !shard.mayHaveChanged(key, Position{last.Term, last.Index - 1}) {
				t.Fatalf("after step %d, the history hides the change of %q at %v", step, key, last)
			}
		}
	}
	if floors := shard.history.summary.floors; floors[PutLog].Term == 0 || floors[TombstoneLog].Term == 0 || shard.depth < 2 {
		t.Fatalf("the floors are %v at depth %d, expected summaries and splits", floors, shard.depth)
	}
	if ancestor := shard.history.FindShard(NewPosition(1, protocol.Fence{})); ancestor != 2 {
		t.Errorf("depth 1 is in shard %d, expected 2", ancestor)
	}
}

func TestSummarizedChangesOfOtherKeysAreNotReported(t *testing.T) {
	shard, existing, absent := newTestShard(t), newKey("slide/existing"), newKey("slide/absent")
	shard.addWrite(PutLog, Origin{}, existing)
	fence := shard.getPosition()
	shard.addGenerations(TombstoneLog, "expired", 2*detailedGenerationCount)
	shard.addGenerations(TombstoneLog, "slide", detailedGenerationCount-1)
	shard.addGenerations(PutLog, "slide", 100)
	for _, key := range []tile.RoutingKey{existing, absent} {
		if shard.mayHaveChanged(key, fence) {
			t.Errorf("the history reports a change of %q", key)
		}
	}
}

func TestInvocationIDIsKnownThenSuspectedThenForgotten(t *testing.T) {
	shard, key := newTestShard(t), newKey("slide/0")
	origin := Origin{InvocationID: protocol.NewInvocationID([]byte("call"))}
	similar := origin
	similar.InvocationID[len(similar.InvocationID)-1]++
	shard.addWrite(PutLog, origin, key)
	if copies := shard.history.FindCopies(&similar, []tile.RoutingKey{key}); copies != nil {
		t.Errorf("an ID with another last byte has the copies %v", copies)
	}
	for _, expected := range []struct {
		generationCount      int
		isFound, isSuspected bool
	}{{detailedGenerationCount, true, false}, {1, false, true}, {6, false, true}, {2, false, false}} {
		shard.addGenerations(PutLog, "slide", expected.generationCount)
		shard.history = shard.loadHistory(shard.getPosition())
		isFound := shard.history.FindCopies(&origin, []tile.RoutingKey{key}) != nil
		isSuspected := shard.history.MayHaveForgotten(origin.InvocationID, time.UnixMilli(shard.now))
		if isFound != expected.isFound || isSuspected != expected.isSuspected {
			t.Errorf("the ID is found: %t, and suspected: %t, expected %+v", isFound, isSuspected, expected)
		}
	}
}

func TestPrefixDeleteCoversOnlyItsKeys(t *testing.T) {
	shard := newTestShard(t)
	shard.addWrite(PrefixLog, Origin{}, tile.NewCatalogKey("bucket", "slide-1"))
	for name, isCovered := range map[string]bool{"slide-1": true, "slide-10/0": true, "slide-": false, "slide-2/0": false} {
		keys := []tile.RoutingKey{tile.NewCatalogKey("bucket", "slid"), tile.NewCatalogKey("bucket", name)}
		if changes := shard.history.FindPrefixDeletes(keys); (len(changes) > 0) != isCovered {
			t.Errorf("key %q has the prefix deletes %v", name, changes)
		}
	}
}

func TestReceiptTimesAreBoundedUpperBounds(t *testing.T) {
	const count, step = 1_000_000, 3 * time.Millisecond
	history := newTestShard(t).history
	for index := range uint64(count) {
		history.NoteReceipt(Position{1, index}, time.Duration(index)*step)
	}
	for index := uint64(0); index < count; index += 97 {
		exact := time.Duration(index) * step
		limit := exact + receiptResolution + (count*step-exact)/receiptAgeDivisor
		if receivedBy, _ := history.FindReceipt(Position{1, index}); receivedBy < exact || receivedBy > limit {
			t.Fatalf("position %d was received by %v, expected %v to %v", index, receivedBy, exact, limit)
		}
	}
	if len(history.receipts) > count/50 {
		t.Errorf("%d receipts take %d intervals", count, len(history.receipts))
	}
}

func exportSampleHistory(t *testing.T) []Record {
	shard := newTestShard(t)
	origin := Origin{Age: time.Second, InvocationID: protocol.InvocationID{1, 15: 2}, ConnectionID: 3, SignatureAge: time.Minute}
	for log := range logCount {
		shard.addWrite(log, origin, newKey("slide/0"))
		shard.history.summary.addGeneration(shard.history.logs[log][0])
		shard.history.logs[log] = append(shard.history.logs[log], &generation{id: generationID{log, 1}})
		shard.addWrite(log, origin, newKey("slide/1"))
		shard.addWrite(log, Origin{CallHash: 4}, newKey("slide/2"), newKey("other/3"))
	}
	return shard.history.Export(ExportCursor{}, 0, true)
}

func TestGoldenRecords(t *testing.T) {
	records := exportSampleHistory(t)
	reader := wire.NewReader(golden.Check(t, "records", codec.AppendSlice(nil, records)))
	child := newTestShard(t).history
	child.Import(codec.ReadSlice(reader, ReadRecord), Position{}, 0)
	if exported := child.Export(ExportCursor{}, 0, true); !slices.Equal(codec.AppendSlice(nil, exported), reader.GetSource()) {
		t.Errorf("the recorded history does not decode to itself")
	}
}

func FuzzImport(f *testing.F) {
	f.Add(new(newSummary(Position{})).newRecord().Append(nil))
	f.Fuzz(func(_ *testing.T, input []byte) {
		var history History
		history.Reset(Position{}, 0)
		for reader := wire.NewReader(input); reader.Len() > 0; {
			history.Import([]Record{ReadRecord(reader)}, Position{}, 0)
		}
		history.FindChanges(&Query{Keys: []tile.RoutingKey{newKey("slide/0")}})
	})
}
