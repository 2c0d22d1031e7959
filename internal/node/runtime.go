package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"stripeseal/internal/base/heap"
	"stripeseal/internal/transport/rawsocket"
)

// MinDefaultCPUCount is the default cpu_count of a small machine. Go's scheduler has no priorities, so
// a request waits while background jobs hold all threads. The kernel does prefer a thread that wakes.
// See journal/decisions/write-latency.md.
const MinDefaultCPUCount = 6

// tuneRuntime applies the settings that the environment does not override.
func tuneRuntime(config FileConfig, memory memoryPlan) {
	rawsocket.ReserveDescriptors()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cmp.Or(config.CPUCount, max(runtime.GOMAXPROCS(0), MinDefaultCPUCount)))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		memoryLimit.setBase(int64(memory.goMemoryLimit), int64(memory.maxMemoryLimit))
	}
	if os.Getenv("GOGC") == "" {
		heap.KeepHeadroom(uint64(config.HeapHeadroom))
	}
}

// softMemoryLimit is a base and the slot tables of the capacity disks. It has no effect without a base.
type softMemoryLimit struct {
	mutex                sync.Mutex
	totalBytes, maxBytes int64
	// tableBytes is keyed by the disk's path.
	tableBytes map[string]int64
}

// memoryLimit is that of the process.
var memoryLimit softMemoryLimit

func (l *softMemoryLimit) setBase(size, maxBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalBytes, l.maxBytes, l.tableBytes = size, maxBytes, map[string]int64{}
	debug.SetMemoryLimit(l.totalBytes)
}

func (l *softMemoryLimit) reserveTableMemory(path string, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.tableBytes != nil {
		l.totalBytes, l.tableBytes[path] = l.totalBytes+size-l.tableBytes[path], size
		debug.SetMemoryLimit(min(l.totalBytes, l.maxBytes))
	}
}
