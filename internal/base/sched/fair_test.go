package sched

import (
	"testing"
	"time"
)

func TestFairSemaphoreLeavesFreeSpaceForOtherOwners(t *testing.T) {
	semaphore := NewFairSemaphore(Real{}, 64)
	var heldCounts [3]int
	for owner := range heldCounts {
		for semaphore.Acquire(uint64(owner), 1, 0) {
			heldCounts[owner]++
		}
	}
	if expected := [...]int{48, 12, 3}; heldCounts != expected {
		t.Fatalf("the owners hold %v, expected %v", heldCounts, expected)
	}
	if semaphore.Acquire(0, 1, time.Millisecond) {
		t.Fatal("an owner beyond its share was granted more")
	}
	RunParallel(Real{}, 2, func(index int) {
		if index == 0 {
			semaphore.Release(0, 48)
		} else if !semaphore.Acquire(1, 8, time.Minute) {
			t.Error("a release did not grant the waiter")
		}
	})
	semaphore.Release(1, 20)
	semaphore.Release(2, 3)
	if semaphore.used != 0 || len(semaphore.owners) != 0 || len(semaphore.waitingOwners) != 0 {
		t.Errorf("%d is used by %d owners after all releases", semaphore.used, len(semaphore.owners))
	}
}
