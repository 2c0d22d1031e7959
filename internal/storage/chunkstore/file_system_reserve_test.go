package chunkstore

import (
	"testing"

	"stripeseal/internal/storage/device"
)

func TestFullFileSystemKeepsFreeSpaceForCompactionAndTheJournal(t *testing.T) {
	const fileSystemSize = 8 << 20
	runSimulation(t, 1, 1, func(n *testNode) {
		n.capacityDisks[0].SetCapacity(fileSystemSize)
		n.start()
		number := 0
		for _, cause := range []device.Cause{device.CauseSeal, device.CauseRepair, device.CauseCompaction} {
			first := number
			for n.write(number, fullLength, cause) == nil {
				number++
			}
			if number == first {
				t.Fatalf("the file system has no space for a chunk with the cause %v", cause)
			}
		}
		if freeSize := fileSystemSize - n.capacityDisks[0].GetAllocatedSize(); freeSize < testChunkSize {
			t.Fatalf("chunks have left %d bytes free, expected at least %d", freeSize, testChunkSize)
		}
	})
}

func TestFileSystemCountsAsFullAfterARefusal(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.capacityDisks[0].SetCapacity(2 << 20)
		n.start()
		for number := 0; n.write(number, fullLength, device.CauseSeal) == nil; number++ {
			if n.store.GetStatus().IsFileSystemFull {
				t.Fatal("IsFileSystemFull is true before any refusal")
			}
		}
		if !n.store.GetStatus().IsFileSystemFull {
			t.Fatal("IsFileSystemFull is false after a refusal")
		}
		n.sleep(fileSystemFullTime)
		if n.store.GetStatus().IsFileSystemFull {
			t.Fatalf("IsFileSystemFull is true after %v without a refusal", fileSystemFullTime)
		}
	})
}

// Shards choose shared segments together only once the map shows the full file system.
func TestCompactionReportsAFullFileSystemBeforeItUsesTheReserve(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.capacityDisks[0].SetCapacity(8 << 20)
		n.start()
		number := 0
		for n.write(number, fullLength, device.CauseCompaction) == nil {
			number++
		}
		if !n.store.GetStatus().IsFileSystemFull {
			t.Fatal("IsFileSystemFull is false after a refusal")
		}
		if err := n.write(number, fullLength, device.CausePressure); err != nil {
			t.Fatalf("compaction has left no space for a shared compaction: %v", err)
		}
		n.sleep(fileSystemReportDelay)
		if err := n.write(number+1, fullLength, device.CauseCompaction); err != nil {
			t.Fatalf("compaction cannot use the reserve after %v: %v", fileSystemReportDelay, err)
		}
	})
}

func TestFileSystemIsNotFullOnceAWriteFindsFreeSpace(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.capacityDisks[0].SetCapacity(n.capacityDisks[0].GetAllocatedSize())
		if n.write(0, fullLength, device.CauseSeal) == nil || !n.store.GetStatus().IsFileSystemFull {
			t.Fatal("expected a refusal and IsFileSystemFull")
		}
		n.capacityDisks[0].SetCapacity(8 << 20)
		if err := n.write(0, fullLength, device.CauseSeal); err != nil || n.store.GetStatus().IsFileSystemFull {
			t.Fatalf("the write returned %v, expected success and the end of IsFileSystemFull", err)
		}
	})
}
