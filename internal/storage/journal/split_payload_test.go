package journal

import (
	"bytes"
	"math"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// appendPeakShare appends what one journal gets at a node's peak share, and returns the payloads' sizes.
func appendPeakShare(h *harness, count int, fragment uint8) (sizes []int) {
	h.capacity = 1024 * testExtentSize
	h.requireNoError(h.restartJournal())
	for index := range count {
		size := min(int(1200*math.Exp(h.world.Rand.NormFloat64())), 8<<10) + 64
		record := makeRecord(uint64(index), size)
		record.Payloads[0].ID = makeSpreadID(index)
		record.Payloads[0].Fragment = fragment
		h.Append(record)
		sizes = append(sizes, size)
		h.sleep(time.Duration(h.world.Rand.ExpFloat64() * float64(time.Second) / 1500))
	}
	h.sleep(2 * idleTime)
	return sizes
}

func makeSpreadID(index int) PayloadID {
	return PayloadID{Shard: clustermap.ShardID(1 + index%24), Term: 1, Index: uint64(index)}
}

// listSplitPayloads returns a copy of each payload that has a head.
func listSplitPayloads(h *harness) (split []storedPayload) {
	for _, id := range h.ListPayloads() {
		if payload := h.Journal.(*extentJournal).payloads[id]; payload.headSize > 0 {
			split = append(split, *payload)
		}
	}
	return split
}

func TestOnlyFragmentsFillThePadding(t *testing.T) {
	var writtenSizes [2]int64
	for fragment := range writtenSizes {
		runSimulation(t, 1, func(h *harness) {
			sizes := appendPeakShare(h, 3000, uint8(fragment))
			writtenSizes[fragment] = h.disk.GetCounters().Written[device.CauseJournal]
			if count := len(listSplitPayloads(h)); (count > 0) != (fragment > 0) {
				t.Errorf("%d payloads of fragment %d are split", count, fragment)
			}
			h.requireNoError(h.restartJournal())
			for index, size := range sizes {
				offset := h.world.Rand.IntN(size)
				content, err := h.ReadPayload(makeSpreadID(index), offset, -1, device.CauseRead)
				if err != nil || !bytes.Equal(content, makeContent(uint64(index), size)[offset:]) {
					t.Fatalf("payload %d has wrong content from offset %d, or error %v", index, offset, err)
				}
			}
		})
	}
	if writtenSizes[1] > writtenSizes[0]*97/100 {
		t.Errorf("fragments took %d bytes and whole payloads %d, expected 3%% less", writtenSizes[1], writtenSizes[0])
	}
}

func TestDamagedHeadCostsOnlyItsPayload(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		sizes := appendPeakShare(h, 1000, 1)
		damaged := listSplitPayloads(h)[0]
		if !h.disk.CorruptBytes(damaged.extent.name, damaged.offset-frameHeaderSize, 1) {
			t.Fatal("the head is outside its extent")
		}
		h.requireNoError(h.restartJournal())
		if count := len(h.ListPayloads()); h.HasPayload(damaged.id) || count != len(sizes)-1 {
			t.Fatalf("%d of %d payloads remain, expected all but %v", count, len(sizes), damaged.id)
		}
	})
}

func TestSalvageJoinsSplitPayloads(t *testing.T) {
	runSimulation(t, 1, func(h *harness) {
		sizes := appendPeakShare(h, 1000, 1)
		split := listSplitPayloads(h)[0]
		h.process.Kill()
		salvage, err := OpenSalvage(h.main, h.disk.Attach(h.main))
		h.requireNoError(err)
		var content []byte
		h.requireNoError(salvage.VisitPayloads(split.id.Shard, func(payload Payload) error {
			if payload.ID == split.id {
				content = payload.Parts[0]
			}
			return nil
		}))
		if !bytes.Equal(content, makeContent(split.id.Index, sizes[split.id.Index])) {
			t.Fatalf("payload %v has wrong content", split.id)
		}
	})
}
