// Package heap sets the pace of the garbage collector.
package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// baseGCPercent is low because most of the live heap is caches without pointers, which cost little to mark.
	baseGCPercent = 25
	// minLiveHeap is the size to which the runtime applies the percentage if the live heap is smaller.
	minLiveHeap = 4 << 20
)

// KeepHeadroom makes each collection start after allocations of headroom plus baseGCPercent of
// the live heap. A ballast would do that too, but the allocator sometimes zeroes it, which makes it resident.
func KeepHeadroom(headroom uint64) {
	// This waits for a running collection. That one would not free the object that triggers the next
	// update, so the percentage for an empty heap would apply to its result, for a goal of gigabytes.
	debug.SetGCPercent(-1)
	updatePercent(headroom)
}

func updatePercent(headroom uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var liveSize uint64
	for _, sample := range samples {
		liveSize += sample.Value.Uint64()
	}
	debug.SetGCPercent(baseGCPercent + int(100*headroom/max(liveSize, minLiveHeap)))
	// The next collection frees the object. It has a pointer, so that it shares its memory with no other.
	// runtime.AddCleanup would queue the call on one processor, where it stays if GOMAXPROCS is lowered during the sweep.
	runtime.SetFinalizer(new(*byte), func(**byte) { updatePercent(headroom) })
}
