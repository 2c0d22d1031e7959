package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/golden"
)

type partMap map[PartID][]byte

func (p partMap) storePart(id PartID, part []byte, _ bool) error {
	p[id] = part
	return nil
}

func (p partMap) readPart(id PartID) ([]byte, error) {
	return append(slices.Clone(p[id]), 0, 0, 0), nil
}

func TestRunsRoundTripAcrossParts(t *testing.T) {
	random, parts, manifest := rand.NewChaCha8([32]byte{}), partMap{}, &Manifest{Index: 7, Keys: tile.Range{Start: "a"}}
	var expected []string
	for number, recordCount := range []int{5000, 0, 3} {
		writer := NewWriter(PartID{Term: uint64(2 + number), Number: 1}, 10_000, bytes.Repeat([]byte{byte(number)}, number), parts.storePart)
		for index := range recordCount {
			key, value := fmt.Appendf(nil, "xslide/%06d", index), make([]byte, index%40)
			_, _ = random.Read(value)
			if index%7 == 0 {
				value = nil
			}
			expected = append(expected, fmt.Sprintf("%s %x %v", key, value, value == nil))
			if err := writer.Add(key, value); err != nil {
				t.Fatal(err)
			}
		}
		var err error
		if manifest, err = writer.Finish(*manifest, Run{HasMap: number == 1}); err != nil {
			t.Fatal(err)
		}
	}
	stored, _, err := parsePart(manifest.GetHead(), parts[manifest.GetHead()])
	if err != nil || !reflect.DeepEqual(stored, manifest) || manifest.Runs[0].PartCount < 5 {
		t.Fatalf("the head has %+v and error %v, expected %+v with a base of many parts", stored, err, manifest)
	}
	var visited []string
	visit := func(key, value []byte) error {
		visited = append(visited, fmt.Sprintf("%s %x %v", key, value, value == nil))
		return nil
	}
	if err := VisitRecords(manifest.Runs, parts.readPart, visit); err != nil || !slices.Equal(visited, expected) {
		t.Fatalf("read %d records and error %v, expected the %d written ones", len(visited), err, len(expected))
	}
	if encrypted, err := manifest.ReadEncryptedMap(parts.readPart); err != nil || !bytes.Equal(encrypted, []byte{1}) {
		t.Fatalf("the map is %x with error %v, expected that of the second run", encrypted, err)
	}
	parts[manifest.Runs[0].GetPart(2)][100]++
	if VisitRecords(manifest.Runs, parts.readPart, visit) == nil {
		t.Fatal("a damaged part was read without an error")
	}
}

func TestGolden(t *testing.T) {
	manifest := &Manifest{
		Term: 1<<32 + 2, Index: 900, Time: 1_800_000_000_000, Keys: tile.Range{Start: "a", End: "b"}, Depth: 1, MapDigest: 77, MapTime: 1_800_000_000_001, OtherRecordCount: 3,
		Runs: []Run{{First: PartID{2, 1}, PartCount: 3, RecordCount: 5000, Tier: finalTier, HasMap: true}, {First: PartID{1<<32 + 2, 1}, PartCount: 1, RecordCount: 4}},
	}
	golden.Check(t, "manifest", manifest.Append(nil))
	golden.Check(t, "part-id", PartID{2, 9}.GetWriteID(segment.Geometry{DataCount: 16, ParityCount: 3}, true).Append(nil))
	if decoded := ReadManifest(wire.NewReader(manifest.Append(nil))); !reflect.DeepEqual(decoded, manifest) {
		t.Fatalf("decoded %+v, expected %+v", decoded, manifest)
	}
}

func TestEveryPartFillsItsStripe(t *testing.T) {
	for _, widest := range []segment.Geometry{{DataCount: 3, ParityCount: 2}, {DataCount: 16, ParityCount: 3}} {
		for _, maxChunkSize := range []int{16 << 10, 2 << 20} {
			for size := 1; size < GetPieceSize(widest, maxChunkSize)+16; size += 1 + size/50 {
				geometry, storedBytes := ChooseGeometry(widest, maxChunkSize, size)
				id := chunkstore.SegmentID{WriteID: PartID{1, 1}.GetWriteID(geometry, false)}
				layout, err := segment.NewLayout(id, geometry, []segment.Tile{{Size: size, Data: make([]byte, size)}})
				if err != nil || getGeometry(id) != geometry || geometry.ParityCount != max(widest.ParityCount, MinPartWidth-geometry.DataCount) || layout.GetStoredBytes() > storedBytes ||
					layout.ChunkDataSize+chunkstore.HeaderSize > maxChunkSize || size+framingSize <= (geometry.DataCount-1)*layout.ChunkDataSize {
					t.Fatalf("a part of %d bytes gets %+v and error %v", size, layout, err)
				}
			}
		}
	}
}

func TestMapNeedsItsSecret(t *testing.T) {
	content := []byte(`{"secret_key":"0123456789abcdef"}`)
	encrypted := EncryptMap("first", content)
	if decrypted, err := DecryptMap([]string{"second", "first"}, encrypted); err != nil || !bytes.Equal(decrypted, content) || bytes.Contains(encrypted, []byte("0123456789")) {
		t.Fatalf("%q gave %q and error %v", encrypted, decrypted, err)
	}
	if _, err := DecryptMap([]string{"second"}, encrypted); !errors.Is(err, ErrWrongSecret) || GetMapDigest("first", content) == GetMapDigest("second", content) {
		t.Fatalf("another secret gave error %v, or the same digest", err)
	}
}

func TestKeyLogTellsWhenItIsIncomplete(t *testing.T) {
	var log KeyLog
	var group KeyGroup
	log.Reset(10)
	for index := uint64(11); index < 20_000; index += 2 {
		group.Add(fmt.Appendf(nil, "key-%d", index))
		log.Append(index, index+1, &group, 2*keyLogBlockSize)
	}
	base, chain := make([]Run, 1), make([]Run, 2)
	for _, test := range []struct {
		after    Manifest
		expected []string
	}{
		{Manifest{Index: 19_996, Runs: base}, []string{"key-19997", "key-19999"}},
		{Manifest{Index: 19_997, Runs: chain}, []string{"key-19997", "key-19999"}},
		{Manifest{Index: 19_997, Runs: base}, nil},
		{Manifest{Index: 12, Runs: chain}, nil},
	} {
		if keys, isComplete := log.ListKeys(&test.after); !slices.Equal(keys, test.expected) || isComplete != (test.expected != nil) {
			t.Errorf("after %+v the log has %q and %v, expected %q", test.after, keys, isComplete, test.expected)
		}
	}
}

func TestMergesBoundTheChain(t *testing.T) {
	manifest, mergedCount := &Manifest{Runs: []Run{{Tier: finalTier}}}, 0
	for range 40_000 {
		kept, merged, tier := manifest.PlanMerge()
		manifest.Runs = slices.Concat(kept, []Run{{Tier: tier}})
		mergedCount += len(merged)
		if len(manifest.Runs) > 4*mergeCount {
			t.Fatalf("the chain has %d runs", len(manifest.Runs))
		}
	}
	if manifest.Runs[0].Tier != finalTier || mergedCount > 40_000 {
		t.Fatalf("%d runs were merged, and the base has tier %d", mergedCount, manifest.Runs[0].Tier)
	}
}

func TestPacerSpendsSavedCreditOnlyWithEnoughTraffic(t *testing.T) {
	const tick = 500 * time.Millisecond
	for _, test := range []struct {
		interval           time.Duration
		changeBytes        int64
		minCount, maxCount int
	}{
		{time.Second, 2000, 0, 0},
		{3 * time.Second, 12_000, maxDebt, maxDebt + 1},
		{time.Second, minPaidBytes / 4, 15, 20},
	} {
		var pacer Pacer
		pacer.Observe(Observation{})
		observation := Observation{TrafficBytes: maxCredit * bytesPerCredit}
		pacer.Observe(observation)
		pacer.RecordRun()
		runCount := 0
		for ; observation.Now < 100*time.Second; observation.Now += tick {
			if observation.Now%test.interval == 0 {
				observation.ChangeIndex, observation.TrafficBytes = observation.ChangeIndex+1, observation.TrafficBytes+test.changeBytes
				observation.UrgentIndex = observation.ChangeIndex
			}
			if pacer.Observe(observation) {
				runCount, observation.CoveredIndex = runCount+1, observation.ChangeIndex
				pacer.RecordRun()
			}
		}
		if runCount < test.minCount || runCount > test.maxCount {
			t.Errorf("%d bytes every %v: %d runs, expected %d to %d", test.changeBytes, test.interval, runCount, test.minCount, test.maxCount)
		}
	}
}

func TestPacerInDebtStartsARunThatItsTrafficPaysFor(t *testing.T) {
	var pacer Pacer
	for range maxDebt {
		pacer.RecordRun()
	}
	for now := time.Duration(0); now <= BusyDelay; now += time.Second {
		index := uint64(now/time.Second) + 1
		observation := Observation{Now: now, Activity: Activity{ChangeIndex: index, UrgentIndex: index}, TrafficBytes: int64(index) * 400_000}
		if isDue := pacer.Observe(observation); isDue != (now == BusyDelay) {
			t.Fatalf("Observe returned %v at %v, expected true only at %v", isDue, now, BusyDelay)
		}
	}
}

func TestPacerBoundsDelayAndCost(t *testing.T) {
	const tick, duration = 500 * time.Millisecond, time.Hour
	for _, test := range []struct {
		name                string
		interval            time.Duration
		changeBytes         int64
		maxLag              time.Duration
		minCount, maxCount  int
		isOnlyStagedInserts bool
	}{
		{"rare deletes", 20 * time.Minute, 6000, QuietDelay + tick, 3, 3, false},
		{"trickle of deletes", 3 * time.Second, 6000, MaxDelay, 30, 40, false},
		{"peak", tick, 1 << 20, BusyDelay, 600, 720, false},
		{"trickle of staged puts", 3 * time.Second, 6000, 0, 4, 11, true},
	} {
		var pacer Pacer
		var observation Observation
		runCount, maxLag := 0, time.Duration(0)
		for ; observation.Now < duration; observation.Now += tick {
			if observation.Now%test.interval == 0 {
				observation.ChangeIndex, observation.TrafficBytes = observation.ChangeIndex+1, observation.TrafficBytes+test.changeBytes
				if !test.isOnlyStagedInserts {
					observation.UrgentIndex = observation.ChangeIndex
				}
			}
			if pacer.Observe(observation) {
				runCount, observation.CoveredIndex = runCount+1, observation.ChangeIndex
				pacer.RecordRun()
			}
			maxLag = max(maxLag, pacer.GetLag())
		}
		if maxLag > test.maxLag || runCount < test.minCount || runCount > test.maxCount {
			t.Errorf("%s: %d runs with a lag of %v, expected %d to %d with at most %v", test.name, runCount, maxLag, test.minCount, test.maxCount, test.maxLag)
		}
	}
}
