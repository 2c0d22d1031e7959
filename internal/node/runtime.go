package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// MinDefaultCPUCount is the default cpu_count of a small machine. Go's scheduler has no priorities, so
// a request waits while background jobs hold all threads. The kernel does prefer a thread that wakes.
// See journal/write-latency.md.
const MinDefaultCPUCount = 6

const (
	// baseMemory covers the buffers and tables outside the caches. Near the memory limit the
	// collector runs more often.
	baseMemory = 2 << 30
	// baseGCPercent is low because most of the live heap is caches without pointers, which cost little to mark.
	baseGCPercent = 25
	// minLiveHeap is the size to which the runtime applies the percentage if the live heap is smaller.
	minLiveHeap = 4 << 20
)

// tuneRuntime applies the settings that the environment does not override.
func tuneRuntime(config FileConfig) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cmp.Or(config.CPUCount, max(runtime.GOMAXPROCS(0), MinDefaultCPUCount)))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(config.CacheSize*5/4 + config.HeapHeadroom + baseMemory))
	}
	if os.Getenv("GOGC") == "" {
		keepHeapHeadroom(uint64(config.HeapHeadroom))
	}
}

// keepHeapHeadroom makes each collection start after allocations of headroom plus baseGCPercent of
// the live heap. A ballast would do that too, but the allocator sometimes zeroes it, which makes it resident.
func keepHeapHeadroom(headroom uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	var liveSize uint64
	for _, sample := range samples {
		liveSize += sample.Value.Uint64()
	}
	debug.SetGCPercent(baseGCPercent + int(100*headroom/max(liveSize, minLiveHeap)))
	// The next collection frees the object. It has a pointer, so that it shares its memory with no other.
	runtime.AddCleanup(new(*byte), keepHeapHeadroom, headroom)
}
