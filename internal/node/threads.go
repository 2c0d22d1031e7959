package node

import (
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"stripeseal/internal/transport/rpc"
)

// With spare threads, the Go scheduler wakes one for nearly every request, which adds half to the
// cost of a cached read. A node that serves many small requests therefore gives up the threads that it
// does not need. Writes need some for their syncs and background jobs, and bulk transfers all for their copies.
// See journal/decisions/cached-reads.md and journal/decisions/proposal-rounds.md.
const (
	threadInterval = 100 * time.Millisecond
	minThreadCount = 2
	// maxThreadUtilization is the share of its threads' time from which a node takes more.
	maxThreadUtilization = 0.93
	// targetThreadUtilization is the highest share that a reduction may lead to.
	targetThreadUtilization = 0.85
	// The same load takes CPU time in proportion to this power of the thread count, as measured for 2 to 6.
	threadCostExponent = 0.4
	// Below minReducedCPU cores of load, wakeups are not worth saving. A reduction lasts down to half of it.
	minReducedCPU = 0.5
	// From minWriteRate, in bytes a second to all devices or about 50 puts, the next two replace
	// minThreadCount and minReducedCPU. The lone write of a small checkpoint stays below it.
	// From maxReducedWriteRate, a node keeps all threads.
	minWriteRate          = 1 << 20
	minWritingThreadCount = 4
	minWritingReducedCPU  = 1
	maxReducedWriteRate   = 80 << 20
	// maxReducedCopyRate is in bytes a second of large responses. Its threads would wait for each other
	// well below maxThreadUtilization. See journal/decisions/large-objects.md.
	maxReducedCopyRate = 100 << 20
	// Staging moves between nodes from one slide to the next, and chunks reach each node only now and
	// then, so the write rate is the highest of this many intervals.
	writeIntervalCount = 4
)

// chooseThreadCount takes the cores that the process has used in the last interval, which ran with
// current threads, the highest recent rate of its device writes, and its rate of large responses.
func chooseThreadCount(current, limit int, usedCPU, writeRate, copyRate float64) int {
	count, minCPU := minThreadCount, minReducedCPU
	if writeRate > minWriteRate {
		count, minCPU = min(minWritingThreadCount, limit), minWritingReducedCPU
	}
	switch {
	case writeRate > maxReducedWriteRate, copyRate > maxReducedCopyRate, usedCPU < minCPU/2, usedCPU < minCPU && current == limit:
		return limit
	case usedCPU > maxThreadUtilization*float64(current):
		return min(max(current*3/2, count), limit)
	}
	for count < current && usedCPU*math.Pow(float64(count)/float64(current), threadCostExponent) > targetThreadUtilization*float64(count) {
		count++
	}
	return count
}

// adaptThreadCount keeps GOMAXPROCS between minThreadCount and its present value, and never returns
// unless they are equal.
func adaptThreadCount(running *Node) {
	limit := runtime.GOMAXPROCS(0)
	previous := sampleUsage(running)
	var writeRates [writeIntervalCount]float64
	for current := limit; limit > minThreadCount; {
		time.Sleep(threadInterval)
		usage := sampleUsage(running)
		elapsed := usage.time.Sub(previous.time).Seconds()
		copy(writeRates[1:], writeRates[:])
		writeRates[0] = float64(usage.writtenBytes-previous.writtenBytes) / elapsed
		copyRate := float64(usage.copiedBytes-previous.copiedBytes) / elapsed
		chosen := chooseThreadCount(current, limit, (usage.cpuTime-previous.cpuTime).Seconds()/elapsed, slices.Max(writeRates[:]), copyRate)
		if previous = usage; chosen != current {
			current = chosen
			runtime.GOMAXPROCS(current)
		}
	}
}

type processUsage struct {
	time         time.Time
	cpuTime      time.Duration
	writtenBytes int64
	copiedBytes  int64
}

func sampleUsage(running *Node) processUsage {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // Fails only for invalid arguments.
	usage := processUsage{time: time.Now(), cpuTime: time.Duration(resources.Utime.Nano() + resources.Stime.Nano())}
	usage.copiedBytes = rpc.GetLargeResponseBytes()
	for _, counters := range running.GetDeviceCounters() {
		for _, size := range counters.Written {
			usage.writtenBytes += size
		}
	}
	return usage
}
