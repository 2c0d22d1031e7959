package journal

import (
	"testing"
	"time"
)

func TestDiskReserveGrowsWithTheIndex(t *testing.T) {
	const freeSize = 32 * testExtentSize
	for indexSize, expected := range map[int64]bool{freeSize * 3 / 4: false, freeSize * 5 / 4: true} {
		runSimulation(t, 1, func(h *harness) {
			h.process.Kill()
			h.disk.SetCapacity(freeSize)
			opened, err := Open(Config{
				Scheduler: h.main, Disk: h.disk.Attach(h.main), Capacity: 16 * testExtentSize, ExtentSize: testExtentSize,
				GetIndexSize: func() int64 { return indexSize },
			}, nil)
			h.requireNoError(err)
			h.sleep(time.Second)
			if isFull := opened.GetUsage().IsDiskNearlyFull; isFull != expected {
				t.Errorf("IsDiskNearlyFull is %v with an index of %d bytes and %d free bytes, expected %v", isFull, indexSize, freeSize, expected)
			}
		})
	}
}

func TestMinFreeSizePredictsANearlyFullDisk(t *testing.T) {
	for margin, expected := range map[int64]bool{0: false, -1: true} {
		runSimulation(t, 1, func(h *harness) {
			h.process.Kill()
			h.disk.SetCapacity(32 * testExtentSize)
			opened, err := Open(Config{Scheduler: h.main, Disk: h.disk.Attach(h.main), Capacity: 16 * testExtentSize, ExtentSize: testExtentSize}, nil)
			h.requireNoError(err)
			h.sleep(time.Second)
			h.disk.SetCapacity(h.disk.GetAllocatedSize() + opened.GetUsage().MinFreeSize + margin)
			h.requireNoError(opened.(*extentJournal).updateCapacity())
			if isFull := opened.GetUsage().IsDiskNearlyFull; isFull != expected {
				t.Errorf("IsDiskNearlyFull is %v at %d bytes from MinFreeSize, expected %v", isFull, margin, expected)
			}
		})
	}
}
