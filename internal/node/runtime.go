package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"stripeseal/internal/base/heap"
	"stripeseal/internal/transport/rawsocket"
)

// MinDefaultCPUCount is the default cpu_count of a small machine. Go's scheduler has no priorities, so
// a request waits while background jobs hold all threads. The kernel does prefer a thread that wakes.
// See journal/decisions/write-latency.md.
const MinDefaultCPUCount = 6

// baseMemory covers the buffers and tables outside the caches. Near the memory limit the
// collector runs more often.
const baseMemory = 2 << 30

// tuneRuntime applies the settings that the environment does not override.
func tuneRuntime(config FileConfig) {
	rawsocket.ReserveDescriptors()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cmp.Or(config.CPUCount, max(runtime.GOMAXPROCS(0), MinDefaultCPUCount)))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(config.CacheSize*5/4 + config.CacheSize/16 + config.HeapHeadroom + baseMemory))
	}
	if os.Getenv("GOGC") == "" {
		heap.KeepHeadroom(uint64(config.HeapHeadroom))
	}
}
