package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/golden"
	"stripeseal/internal/testing/slidecheck"
	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/transport/protocol"
)

const slideBucket = "tiles"

// slideShard is one replica that applies each operation at once, and keeps its log.
type slideShard struct {
	*Machine
	t       *testing.T
	version byte
	log     []replication.Entry
	// now is the time of the last write.
	now int64
}

func newSlideShard(t *testing.T, id clustermap.ShardID, version byte) *slideShard {
	s := &slideShard{t: t, version: version, now: 1000}
	s.Machine = NewMachine(sched.Real{}, kv.NewMemory().Attach(sched.Real{}), clustermap.Shard{ID: id})
	s.reload()
	return s
}

func (s *slideShard) require(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *slideShard) reload() {
	_, err := s.Load(s.totals.AppliedIndex)
	s.require(err)
}

func (s *slideShard) getIndex() tileindex.Index { return s.GetView().GetIndex() }

func (s *slideShard) applyEntries(entries ...replication.Entry) {
	_, err := s.Apply(entries, s.store.NewBatch(), nil)
	s.require(err)
}

func (s *slideShard) commit(committed Operation, payloadSize int) tileindex.Position {
	entry := replication.Entry{Index: uint64(len(s.log) + 1)}
	entry.Payload = replication.PayloadRef{Term: 1, Index: entry.Index, Size: payloadSize}
	entry.Command = encodeCommand(Command{
		version: s.version, Position: protocol.Fence{Term: 1, Index: entry.Index},
		Operations: []Operation{committed}, payloadSizes: []int{payloadSize},
	})
	s.log = append(s.log, entry)
	s.applyEntries(entry)
	return tileindex.Position{Depth: s.rangeState.Load().Depth, Term: 1, Index: entry.Index}
}

func (s *slideShard) write(bucket string, mutations ...protocol.Mutation) tileindex.Position {
	payloadSize := 0
	for _, mutation := range mutations {
		payloadSize += mutation.Info.Size
	}
	s.now++
	return s.commit(&WriteOperation{Bucket: bucket, ModifiedAt: s.now, Mutations: mutations}, payloadSize)
}

func listMutations(kind protocol.MutationKind, keys ...string) (mutations []protocol.Mutation) {
	for _, key := range keys {
		mutations = append(mutations, protocol.Mutation{Kind: kind, Key: key})
		if kind == protocol.MutationPut {
			mutations[len(mutations)-1].Info.Size = 10
		}
	}
	return mutations
}

func (s *slideShard) putKeys(keys ...string) tileindex.Position {
	return s.write(slideBucket, listMutations(protocol.MutationPut, keys...)...)
}

func (s *slideShard) deleteKeys(keys ...string) tileindex.Position {
	return s.write(slideBucket, listMutations(protocol.MutationDelete, keys...)...)
}

func (s *slideShard) maintain(work tileindex.SlideMaintenance) {
	work.Time = s.now
	s.commit(&SlideOperation{Work: work}, 0)
}

func (s *slideShard) finishMigration(stepCount int) {
	for s.slides.GetStatus().Phase != tileindex.SlidesKnown {
		s.maintain(tileindex.SlideMaintenance{MigratedCount: stepCount})
	}
}

// balancePartitions commits at most stepCount steps, and reports whether none is left.
func (s *slideShard) balancePartitions(maxTileCount int64, stepCount int) bool {
	for range stepCount {
		var work tileindex.SlideMaintenance
		for _, slide := range s.verifyRecords().Slides {
			if step, isDue := slide.PlanPartitionStep(maxTileCount); isDue {
				work.Steps = append(work.Steps, step)
			}
		}
		if len(work.Steps) == 0 {
			return true
		}
		s.maintain(work)
	}
	return false
}

func (s *slideShard) purgeNames(prefix string) {
	keys := tile.NewRoutingPrefixSet([]string{slideBucket}, []string{prefix})
	matches := func(name tile.RoutingKey) bool { return keys.Contains(name.TrimHash()) }
	s.require(s.getIndex().PurgeSlides(matches, func(work *tileindex.SlideMaintenance) error {
		s.maintain(*work)
		return nil
	}))
}

func (s *slideShard) verifyRecords() slidecheck.Records {
	s.t.Helper()
	records, err := slidecheck.Verify(s.getIndex())
	s.require(err)
	return records
}

func (s *slideShard) readSlides(read func(slides *tileindex.SlideReader)) {
	s.t.Helper()
	s.require(s.getIndex().ReadSlides(s.GetView().GetRange(), read))
}

func (s *slideShard) getSlide(key string) (slide *tileindex.Slide) {
	s.t.Helper()
	s.readSlides(func(slides *tileindex.SlideReader) {
		slide, _ = slides.GetSlide(tile.NewRoutingKey(slideBucket, key).GetLocality())
	})
	return slide
}

// dumpSlideRecords returns the keys and values that a checkpoint would have.
func (s *slideShard) dumpSlideRecords() (dump []byte) {
	snapshot := s.GetView().NewSnapshot()
	defer snapshot.Close()
	s.require(snapshot.ExportAll(func(key, value []byte) error {
		if (tileindex.StoredRecord{Key: key}).IsSlideRecord() {
			dump = wire.AppendBytes(wire.AppendBytes(dump, key), value)
		}
		return nil
	}))
	return dump
}

func listKeys(format string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	return keys
}

func TestSlideIsCompleteUntilItsNextChange(t *testing.T) {
	const first, marker = "S_files/0/0_0", "S_files/_SUCCESS"
	s := newSlideShard(t, 1, level3CommandVersion)
	var lastChange tileindex.Position
	for _, step := range []struct {
		name                 string
		run                  func() tileindex.Position
		isChange, isComplete bool
	}{
		{"a put", func() tileindex.Position { return s.putKeys(first) }, true, false},
		{"a marker below the slide", func() tileindex.Position { return s.putKeys("S_files/0/_SUCCESS") }, true, false},
		{"the marker", func() tileindex.Position { return s.putKeys(marker) }, true, true},
		{"the descriptor", func() tileindex.Position { return s.putKeys("S.dzi") }, false, true},
		{"a relocation", func() tileindex.Position {
			move := Move{Key: tile.NewRoutingKey(slideBucket, first), Source: tileindex.Location{PayloadIndex: 1}}
			return s.commit(&RelocateOperation{Moves: []Move{move}}, 10)
		}, false, true},
		{"a delete of no tile", func() tileindex.Position { return s.deleteKeys("S_files/9/9_9") }, false, true},
		{"a failed condition", func() tileindex.Position {
			return s.write(slideBucket, protocol.Mutation{Key: first, Condition: protocol.ConditionAbsent})
		}, false, true},
		{"new attributes", func() tileindex.Position {
			return s.write(slideBucket, listMutations(protocol.MutationSetAttributes, first)...)
		}, true, false},
		{"a batch with the marker", func() tileindex.Position { return s.putKeys(marker, first) }, true, true},
		{"a batch that puts and deletes the marker", func() tileindex.Position {
			return s.write(slideBucket, protocol.Mutation{Key: marker},
				protocol.Mutation{Kind: protocol.MutationDelete, Key: marker})
		}, true, false},
	} {
		if position := step.run(); step.isChange {
			lastChange = position
		}
		if slide := s.getSlide(first); slide.LastChange != lastChange || slide.IsComplete() != step.isComplete {
			t.Fatalf("after %s the record is %+v, expected the last change %+v and completion %t",
				step.name, slide, lastChange, step.isComplete)
		}
	}
}

func TestSlidesAreUnknownUntilTheMigrationEnds(t *testing.T) {
	s := newSlideShard(t, 1, framedCommandVersion)
	for _, name := range []string{"complete", "changed"} {
		s.putKeys(append(listKeys(name+"/%d", 20), name+"/zarr.json")...)
		s.putKeys(name + "/_SUCCESS")
	}
	s.putKeys("changed/zarr.json")
	if len(s.dumpSlideRecords()) > 0 {
		t.Fatal("a command of feature level 2 has stored slide records")
	}
	for s.version = level3CommandVersion; s.slides.GetStatus().Phase != tileindex.SlidesKnown; s.reload() {
		if err := s.getIndex().ReadSlides(tileindex.AllKeys, nil); !errors.Is(err, tileindex.ErrSlidesUnknown) {
			t.Fatalf("ReadSlides returned %v, expected %v", err, tileindex.ErrSlidesUnknown)
		}
		s.maintain(tileindex.SlideMaintenance{MigratedCount: 1})
	}
	for name, expected := range map[string]bool{"complete/": true, "changed/": false} {
		if slide := s.getSlide(name); slide.TileCount != 22 || slide.IsComplete() != expected {
			t.Errorf("the record of %s is %+v, expected 22 tiles and completion %t", name, slide, expected)
		}
	}
}

func TestMigrationOfLevel4CompletesOnlyTheMarkersOfThatLevel(t *testing.T) {
	expected := map[string]bool{"earlier/": false, "later/": true, "later-changed/": false, "numbered/0017/": true, "numbered/0018/": false}
	for _, migratedCount := range []int{0, 1, 30, 70, 100} {
		s := newSlideShard(t, 1, framedCommandVersion)
		for name := range expected {
			s.putKeys(append(listKeys(name+"%d", 20), name+"z")...)
		}
		s.putKeys("earlier/_SUCCESS")
		s.deleteKeys("earlier/z")
		s.version = level4CommandVersion
		s.maintain(tileindex.SlideMaintenance{MigratedCount: migratedCount})
		s.putKeys("later/_SUCCESS", "later-changed/_SUCCESS", "numbered/0017/_SUCCESS", "numbered/0018/_SUCCESS")
		s.deleteKeys("later-changed/z", "numbered/0018/z")
		s.reload()
		s.finishMigration(7)
		s.verifyRecords()
		s.readSlides(func(slides *tileindex.SlideReader) {
			for name, isComplete := range expected {
				slide := tile.NewRoutingKey(slideBucket, name)
				if part := slides.DescribePart(slide, tileindex.GetLocalityRange(slide), true); part.IsComplete != isComplete {
					t.Errorf("with markers after %d migrated tiles, %s is %+v, expected completion %t", migratedCount, name, part, isComplete)
				}
			}
		})
	}
}

func TestRecordCountOfEachLayout(t *testing.T) {
	const slideCount, slideTileCount, scannerCount = 60, 50, 30
	for layout, expected := range map[dataset.Layout]int64{
		"deepzoom": slideCount, "zarr": slideCount, "uuid": 0, "single-frame": 0, "iiif": 0, "flat": 1,
	} {
		s := newSlideShard(t, 1, level3CommandVersion)
		data, err := dataset.New(dataset.Options{Seed: 7, Layout: layout, SlideTileCount: 2 * slideTileCount})
		s.require(err)
		for first := 0; first < slideCount; first += scannerCount {
			for put := range scannerCount * slideTileCount {
				s.putKeys(data.GetKey(first+put%scannerCount, put/scannerCount))
			}
		}
		if records := s.verifyRecords(); records.SlideCount != expected {
			t.Errorf("the layout %s has %d slide records, expected %d", layout, records.SlideCount, expected)
		}
	}
}

func TestInternalBucketsHaveNoSlideRecords(t *testing.T) {
	s := newSlideShard(t, 1, level3CommandVersion)
	for _, bucket := range []string{slideBucket + tile.PiecesSuffix, slideBucket + tile.UploadsSuffix, tile.AuditBucket} {
		s.write(bucket, listMutations(protocol.MutationPut, append(listKeys("s/%d", 20), "s/_SUCCESS")...)...)
	}
	if records := s.verifyRecords(); len(records.Slides) != 1 || records.Slides[0].TileCount != 0 {
		t.Errorf("there are %d records, of which the first is %+v; expected only an empty one",
			len(records.Slides), records.Slides[0])
	}
}

func TestOnePutChangesOneBoundedPartition(t *testing.T) {
	const tileCount, maxTileCount = 1000, 64
	for _, format := range []string{"flat/%x", "directory-%d/data"} {
		s, keys := newSlideShard(t, 1, level3CommandVersion), listKeys(format, tileCount)
		getLargest := func() *tileindex.Slide {
			if !s.balancePartitions(maxTileCount, tileCount) {
				t.Fatalf("the partitions of %s need over %d steps", format, tileCount)
			}
			slides := s.verifyRecords().Slides
			return slides[len(slides)-1]
		}
		s.putKeys(keys...)
		getLargest()
		position, changedCount := s.putKeys(keys[tileCount/2]), 0
		for _, partition := range getLargest().Partitions {
			if partition.TileCount > maxTileCount || partition.TileCount < maxTileCount/4 {
				t.Errorf("a partition of %s has %d tiles, with a limit of %d", format, partition.TileCount, maxTileCount)
			}
			if partition.LastChange == position {
				changedCount++
			}
		}
		if changedCount != 1 {
			t.Errorf("one put has changed %d partitions of %s", changedCount, format)
		}
		s.deleteKeys(keys[1:]...)
		if left := getLargest().Partitions; len(left) > 0 {
			t.Errorf("one tile of %s has %d partitions", format, len(left))
		}
	}
}

func TestPurgeLeavesNoNameInSlideRecords(t *testing.T) {
	const name = "patient"
	for form, prepare := range map[string]func(s *slideShard) (prefix string, keys []string){
		"tombstones": func(s *slideShard) (string, []string) {
			keys := listKeys(name+"-%d/_SUCCESS", 2*tileindex.MaxMaintainedSlideCount+1)
			s.putKeys(keys...)
			s.finishMigration(100)
			return name, keys
		},
		"partitions": func(s *slideShard) (string, []string) {
			keys := listKeys("flat/"+name+"-%d", 100)
			s.putKeys(slices.Concat(keys, listKeys("flat/a%d", 30), listKeys("flat/z%d", 30))...)
			s.finishMigration(100)
			s.balancePartitions(16, 1000)
			return "flat/" + name, keys
		},
		"the cursor of the migration": func(s *slideShard) (string, []string) {
			keys := listKeys("flat/"+name+"-%d", 10)
			s.putKeys(slices.Concat(keys, listKeys("flat/z%d", 10))...)
			s.maintain(tileindex.SlideMaintenance{MigratedCount: 5})
			return "flat/" + name, keys
		},
	} {
		s := newSlideShard(t, 1, framedCommandVersion)
		prefix, keys := prepare(s)
		s.deleteKeys(keys...)
		hadName := bytes.Contains(s.dumpSlideRecords(), []byte(name))
		s.purgeNames(prefix)
		if hasName := bytes.Contains(s.dumpSlideRecords(), []byte(name)); hasName || !hadName {
			t.Errorf("%s: the name was stored before the purge: %t; and after it: %t", form, hadName, hasName)
		}
		s.finishMigration(100)
		s.verifyRecords()
	}
}

func TestSlidesAreListedByIdleTime(t *testing.T) {
	s, keys := newSlideShard(t, 1, level3CommandVersion), listKeys("slide-%d/_SUCCESS", 12)
	s.putKeys(keys...)
	idleSince := s.now + 1
	s.deleteKeys(keys[7])
	s.write(slideBucket, protocol.Mutation{Key: keys[2], IsBackdated: true, Info: tile.Info{ModifiedAt: 1}})
	s.readSlides(func(slides *tileindex.SlideReader) {
		if idle := slices.Collect(slides.VisitIdleSlides(idleSince)); len(idle) != len(keys)-2 {
			t.Errorf("%d slides are idle, expected %d", len(idle), len(keys)-2)
		}
	})
}

func TestGoldenSlideRecords(t *testing.T) {
	s := newSlideShard(t, 1, level3CommandVersion)
	s.putKeys(append(listKeys("S_files/0/%d", 20), "S.dzi", "S_files/_SUCCESS")...)
	s.balancePartitions(16, 10)
	golden.Check(t, "slide-records", s.dumpSlideRecords())
	keys := []tile.RoutingKey{tile.NewRoutingKey(slideBucket, "S_files/0/1")}
	exported, err := s.getIndex().Export(keys, tileindex.ExportLimits{})
	s.require(err)
	recorded := golden.Check(t, "slide-export", exported.Append(nil))
	if decoded := tileindex.ReadExport(wire.NewReader(recorded), true); !bytes.Equal(decoded.Append(nil), recorded) {
		t.Error("the recorded export does not decode to itself")
	}
}
