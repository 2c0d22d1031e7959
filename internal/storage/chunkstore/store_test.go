package chunkstore

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/knownbug"
)

func TestWriteIsCheckedAndIdempotent(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.start()
		n.writeRange(0, 1)
		n.writeRange(0, 1)
		if written := n.capacityDisks[0].GetCounters().Written[device.CauseSeal] + n.capacityDisks[1].GetCounters().Written[device.CauseSeal]; written != testChunkSize {
			t.Fatalf("wrote %d bytes, expected %d", written, testChunkSize)
		}
		data, err := n.client.Read(testAddress, Extent{Chunk: makeID(0), Offset: 5, Length: 6000}, PriorityInteractive, device.CauseRead)
		if err != nil || !bytes.Equal(data, makeData(0, fullLength)[5:6005]) {
			t.Fatalf("Read returned wrong data or error %v", err)
		}
		_, checksumErr := n.client.Write(testAddress, makeID(1), [][]byte{data}, wire.Checksum(data)+1, device.CauseSeal)
		_, rangeErr := n.client.Read(testAddress, Extent{Chunk: makeID(0), Offset: fullLength, Length: 1}, PriorityBulk, device.CauseRead)
		for expected, err := range map[string]error{
			"checksum": checksumErr, "outside": rangeErr,
			"limit": n.write(2, fullLength+1, device.CauseSeal), "different data": n.write(0, 100, device.CauseSeal),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected it to contain %q", err, expected)
			}
		}
		n.requireMissingCount(makeIDs(0, 3*maxBatchSize), 3*maxBatchSize-1)
	})
}

func (n *testNode) fill(first, length int, cause device.Cause) (end int) {
	for end = first; ; end++ {
		if err := n.write(end, length, cause); err != nil {
			n.requireError(err, ErrFull)
			return end
		}
	}
}

func TestFullDiskKeepsReserveAndChangesSlotSize(t *testing.T) { checkReserveAfterSmallChunks(t, 4) }

// A split slot has a further header, so the last chunk lacks a block.
func TestKnownBugSplitSlotsShrinkTheReserve(t *testing.T) {
	knownbug.ExpectFailure(t, "compaction and checkpoints wrote 4 chunks", func(t *testing.T) { checkReserveAfterSmallChunks(t, 5) })
}

func checkReserveAfterSmallChunks(t *testing.T, minChunkCount int) {
	runSimulation(t, 2, 1, func(n *testNode) {
		n.diskSize = 100*testChunkSize + labelSize
		n.start()
		smallEnd := n.fill(0, 3*device.BlockSize, device.CauseSeal)
		n.restart()
		n.requireError(n.client.Free(testAddress, makeIDs(0, smallEnd)), nil)
		sealEnd := n.fill(smallEnd, fullLength, device.CauseSeal)
		if count, percent := sealEnd-smallEnd, n.store.GetStatus().FillPercent; count != 95 || percent != 95 {
			t.Fatalf("sealed %d chunks to %d%%, expected 95 and 95%%", count, percent)
		}
		compactionEnd := n.fill(sealEnd, fullLength, device.CauseCompaction)
		if count := compactionEnd - sealEnd; count != 3 {
			t.Fatalf("compaction wrote %d chunks, expected 3", count)
		}
		if count := n.fill(compactionEnd, fullLength, device.CauseCheckpoint) - sealEnd; count < minChunkCount {
			t.Fatalf("compaction and checkpoints wrote %d chunks, expected at least %d", count, minChunkCount)
		}
	})
}

func TestNoSpaceIsNotAFailure(t *testing.T) {
	for _, isSSD := range []bool{false, true} {
		runSimulation(t, 3, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 3)
			epoch, disk, expected := n.store.GetStatus().StorageEpoch, n.capacityDisks[0], ErrFull
			if isSSD {
				disk, expected = n.ssd, errSSDFull
			}
			disk.SetCapacity(disk.GetAllocatedSize())
			if err := n.write(3, fullLength, device.CauseSeal); err == nil || err.Error() != expected.Error() || errors.Is(err, ErrFull) == isSSD {
				t.Fatalf("with isSSD %v, the error is %v, expected %v", isSSD, err, expected)
			}
			disk.SetCapacity(0)
			n.writeRange(3, 5)
			if n.store.GetStatus().StorageEpoch != epoch {
				t.Fatal("the epoch changed")
			}
			n.restart()
			n.requireMissingCount(makeIDs(0, 5), 0)
			n.requireNoLeak()
		})
	}
}

func TestFreedSlotIsReusedWithoutOldBytes(t *testing.T) {
	runSimulation(t, 4, 1, func(n *testNode) {
		n.level = clustermap.Level1 // only its slots have a tail
		n.start()
		n.writeRange(0, 3)
		offset := n.findOffset(1)
		n.requireError(n.client.Free(testAddress, makeIDs(1, 2)), nil)
		n.requireError(n.write(3, fullLength-device.BlockSize-100, device.CauseSeal), nil)
		if n.findOffset(3) != offset || len(n.capacityDisks[0].FindBytes(getMarker(1))) > 0 {
			t.Fatal("the slot was not reused, or it keeps old bytes")
		}
	})
}

func TestDeviceErrorsFailOnlyThatDisk(t *testing.T) {
	for _, operation := range []device.Operation{device.OperationWrite, device.OperationSync, device.OperationRead} {
		runSimulation(t, 5, 2, func(n *testNode) {
			changeCount := 0
			n.config.OnEpochChange = func() { changeCount++ }
			n.start()
			n.writeRange(0, 20)
			n.capacityDisks[0].InjectError(operation, io.ErrUnexpectedEOF)
			for number := range 20 {
				_, _ = n.client.ReadVerified(testAddress, makeID(number), PriorityBulk, device.CauseRead)
			}
			n.writeRange(20, 30)
			if disks := n.store.GetStatus().Disks; disks[0].State != DiskFailed || disks[1].State != DiskOK || changeCount != 1 {
				t.Fatalf("disks are %+v after %d epoch changes, expected one failed disk and one change", disks, changeCount)
			}
			n.requireMissingCount(makeIDs(0, 30), 10)
			n.capacityDisks[0].ClearFaults()
			n.restart()
			n.requireMissingCount(makeIDs(0, 30), 0)
		})
	}
}

func TestMetadataErrorCallsOnFailure(t *testing.T) {
	runSimulation(t, 6, 1, func(n *testNode) {
		var failure error
		n.config.OnFailure = func(err error) { failure = err }
		n.start()
		n.ssd.InjectError(device.OperationSync, io.ErrUnexpectedEOF)
		if n.write(0, fullLength, device.CauseSeal) == nil {
			t.Fatal("the write succeeded without its intent record")
		}
		n.requireError(failure, io.ErrUnexpectedEOF)
	})
}

func TestScrubFindsCorruptChunkAndResumes(t *testing.T) {
	runSimulation(t, 7, 1, func(n *testNode) {
		const chunkCount = 1000
		n.diskSize, n.config.GetScrubPeriod = 256<<20, func() time.Duration { return time.Hour }
		n.start()
		n.writeRange(0, chunkCount)
		n.capacityDisks[0].CorruptBytes(testFileName, n.findOffset(900)+5000, 1)
		n.sleep(time.Hour + 70*time.Second)
		n.restart()
		epoch := n.store.GetStatus().StorageEpoch
		n.sleep(30 * time.Minute)
		n.requireMissingCount(makeIDs(0, chunkCount), 1)
		if read := n.capacityDisks[0].GetCounters().Read[device.CauseScrub] / testChunkSize; read < chunkCount || read > chunkCount*11/10 {
			t.Fatalf("scrub read %d chunks, expected one pass over %d", read, chunkCount)
		}
		if n.store.GetStatus().StorageEpoch == epoch {
			t.Fatal("the epoch did not change")
		}
	})
}

func TestRevokeChangesTheEpochOnlyIfAChunkWasHeld(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 2)
		for _, isHeld := range []bool{true, false} {
			epoch := n.store.GetStatus().StorageEpoch
			n.requireError(n.store.revokeChunks(makeIDs(0, 1)), nil)
			if isChanged := n.store.GetStatus().StorageEpoch != epoch; isChanged != isHeld {
				t.Fatalf("epoch changed: %v, expected %v", isChanged, isHeld)
			}
			n.requireMissingCount(makeIDs(0, 2), 1)
		}
	})
}

func TestOrphansAreFreedOnlyOnAnAnswer(t *testing.T) {
	runSimulation(t, 8, 2, func(n *testNode) {
		var answer string
		queryCount := 0
		n.config.FindOrphans = func(shard clustermap.ShardID, _ clustermap.NodeID, ids []ChunkID) (orphans, undecided []int, err error) {
			queryCount++
			var odd []int
			for index, id := range ids {
				if id.Segment.Shard != shard {
					t.Errorf("chunk %v is in a query for shard %d", id, shard)
				}
				if id.Write.Sequence%2 == 1 {
					odd = append(odd, index)
				}
			}
			switch answer {
			case "error":
				return odd, nil, errors.New("no leader")
			case "undecided":
				return nil, odd, nil
			case "orphans":
				return odd, nil, nil
			}
			return nil, nil, nil
		}
		n.start()
		n.sleep(time.Minute)
		n.writeRange(0, 10)
		for _, answer = range []string{"error", "undecided"} {
			n.sleep(time.Minute)
			n.requireMissingCount(makeIDs(0, 10), 0)
		}
		answer = "orphans"
		n.sleep(15 * time.Second)
		n.requireMissingCount(makeIDs(0, 10), 5)
		answer = "referenced"
		n.writeRange(10, 20)
		n.sleep(15 * time.Second)
		queryCount = 0
		if n.sleep(30 * time.Minute); queryCount > 0 {
			t.Fatalf("%d queries followed the final answers", queryCount)
		}
		answer = "orphans"
		n.restart()
		n.sleep(15 * time.Second)
		n.requireMissingCount(makeIDs(0, 20), 10)
		n.requireNoLeak()
	})
}

func TestDefaultScrubPeriodKeepsWithinTheRatedWorkload(t *testing.T) {
	const day = 24 * time.Hour
	for storedBytes, expected := range map[int64]time.Duration{125e9: 14 * day, 11e12: 73 * day} {
		if period := planScrubPeriod(0, storedBytes); period.Round(day) != expected {
			t.Errorf("the period for %d bytes is %v, expected %v", storedBytes, period, expected)
		}
	}
}
