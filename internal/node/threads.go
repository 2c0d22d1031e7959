package node

import (
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"stripeseal/internal/base/processors"
	"stripeseal/internal/transport/rpc"
)

// With spare threads, the Go scheduler wakes one for nearly every request, which adds half to the cost of a cached
// read. A node that serves small requests therefore keeps only the threads that it needs active, and a few in a
// processors.Reserve for its syncs and background jobs. Bulk transfers need all threads for their copies.
// See journal/decisions/cached-reads.md and journal/decisions/processor-reserve.md.
const (
	threadInterval = 100 * time.Millisecond
	// minThreadCount is the least number of active and reserved threads together.
	minThreadCount = 1 + processors.MaxCount
	// A node takes more threads from maxThreadUtilization of their time, or with less than minIdleCPU cores left.
	maxThreadUtilization = 0.93
	minIdleCPU           = 0.15
	// A reduction leaves at most targetThreadUtilization, and at least targetIdleCPU.
	targetThreadUtilization = 0.85
	targetIdleCPU           = 0.25
	// The same load takes CPU time in proportion to this power of the thread count, up to maxCostlyThreadCount.
	threadCostExponent   = 0.4
	maxCostlyThreadCount = 6
	// Below minReducedCPU cores of load, the reserve's timer would cost more than it saves. A reduction lasts down to half of it.
	minReducedCPU = 0.15
	// A reserved thread is released when a socket waits for maxReadDelay. From minWriteRate, in bytes a second to all
	// devices or about 50 puts, maxWriteDelay applies, because a put meets that delay at each of its steps on five nodes.
	maxReadDelay, maxWriteDelay = 3 * time.Millisecond, time.Millisecond
	minWriteRate                = 1 << 20
	// From maxReducedWriteRate, a node keeps all threads.
	maxReducedWriteRate = 80 << 20
	// maxReducedCopyRate is in bytes a second of large responses. Its threads would wait for each other
	// well below maxThreadUtilization. See journal/decisions/large-objects.md.
	maxReducedCopyRate = 100 << 20
	// Staging moves between nodes from one slide to the next, and chunks reach each node only now and
	// then, so the write rate is the highest of this many intervals.
	writeIntervalCount = 4
)

// chooseThreadCount returns the number of active threads. It takes the cores that the process has used in the last interval,
// which ran with current threads, the highest recent rate of its device writes, and its rate of large responses.
func chooseThreadCount(current, limit int, usedCPU, writeRate, copyRate float64) int {
	switch {
	case writeRate > maxReducedWriteRate, copyRate > maxReducedCopyRate, usedCPU < minReducedCPU/2, usedCPU < minReducedCPU && current == limit:
		return limit
	case usedCPU > min(maxThreadUtilization*float64(current), float64(current)-minIdleCPU):
		return min(max(current*3/2, int(usedCPU+targetIdleCPU)+1), limit)
	}
	count := 1
	for ; count < current; count++ {
		expectedCPU := usedCPU * math.Pow(min(float64(count)/float64(min(current, maxCostlyThreadCount)), 1), threadCostExponent)
		if expectedCPU <= min(targetThreadUtilization*float64(count), float64(count)-targetIdleCPU) {
			break
		}
	}
	return count
}

// adaptThreadCount keeps the active threads between 1 and the present GOMAXPROCS. Unless that is 1, it returns only an error.
func adaptThreadCount(running *Node) error {
	limit := runtime.GOMAXPROCS(0)
	if limit == 1 {
		return nil
	}
	reserve, err := processors.NewReserve()
	if err != nil {
		return err
	}
	previous := sampleUsage(running)
	var writeRates [writeIntervalCount]float64
	for current := limit; ; {
		time.Sleep(threadInterval)
		usage := sampleUsage(running)
		elapsed := usage.time.Sub(previous.time).Seconds()
		copy(writeRates[1:], writeRates[:])
		writeRates[0] = float64(usage.writtenBytes-previous.writtenBytes) / elapsed
		copyRate := float64(usage.copiedBytes-previous.copiedBytes) / elapsed
		chosen := chooseThreadCount(current, limit, (usage.cpuTime-previous.cpuTime).Seconds()/elapsed, slices.Max(writeRates[:]), copyRate)
		previous, current = usage, chosen
		totalCount, maxDelay := min(max(current, minThreadCount), limit), maxReadDelay
		if slices.Max(writeRates[:]) > minWriteRate {
			maxDelay = maxWriteDelay
		}
		if totalCount != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(totalCount)
		}
		reserve.Configure(totalCount-current, maxDelay)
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
