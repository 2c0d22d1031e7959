package node

import (
	"math"
	"runtime"
	"slices"
	"syscall"
	"time"

	"stripeseal/internal/device"
)

// With spare threads, the Go scheduler wakes one for nearly every request, which adds half to the
// cost of a cached read. A node that serves many reads and hardly any writes therefore gives up the
// threads that it does not need. Writes need them for their bursts and their syncs.
// See journal/cached-reads.md.
const (
	threadInterval = 100 * time.Millisecond
	minThreadCount = 2
	// maxThreadUtilization is the share of its threads' time from which a node takes more.
	maxThreadUtilization = 0.88
	// Below minReducedCPU cores of load, wakeups are not worth saving. A reduction lasts down to half of it.
	minReducedCPU = 0.5
	// maxReducedJournalRate is in bytes a second, of about 20 puts.
	maxReducedJournalRate = 400 << 10
	// Writes move between nodes from one slide to the next, so this many intervals must have none.
	journalIntervalCount = 10
)

// chooseThreadCount takes the cores that the process has used in the last interval, which ran with
// current threads, and the highest recent rate of its journal writes.
func chooseThreadCount(current, limit int, usedCPU, journalRate float64) int {
	needed := int(math.Ceil(usedCPU / maxThreadUtilization))
	switch {
	case journalRate > maxReducedJournalRate, usedCPU < minReducedCPU/2, usedCPU < minReducedCPU && current == limit:
		return limit
	case needed > current:
		return min(current*3/2, limit)
	default:
		return max(needed, minThreadCount)
	}
}

// adaptThreadCount keeps GOMAXPROCS between minThreadCount and its present value, and never returns
// unless they are equal.
func adaptThreadCount(running *Node) {
	limit := runtime.GOMAXPROCS(0)
	previous := sampleUsage(running)
	var journalRates [journalIntervalCount]float64
	for current := limit; limit > minThreadCount; {
		time.Sleep(threadInterval)
		usage := sampleUsage(running)
		elapsed := usage.time.Sub(previous.time).Seconds()
		copy(journalRates[1:], journalRates[:])
		journalRates[0] = float64(usage.journalBytes-previous.journalBytes) / elapsed
		chosen := chooseThreadCount(current, limit, (usage.cpuTime-previous.cpuTime).Seconds()/elapsed, slices.Max(journalRates[:]))
		if previous = usage; chosen != current {
			current = chosen
			runtime.GOMAXPROCS(current)
		}
	}
}

type processUsage struct {
	time         time.Time
	cpuTime      time.Duration
	journalBytes int64
}

func sampleUsage(running *Node) processUsage {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // Fails only for invalid arguments.
	usage := processUsage{time: time.Now(), cpuTime: time.Duration(resources.Utime.Nano() + resources.Stime.Nano())}
	for _, counters := range running.GetDeviceCounters() {
		usage.journalBytes += counters.Written[device.CauseJournal]
	}
	return usage
}
