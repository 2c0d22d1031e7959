package device

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	latencySampleCount = 15
	// maxLatencyAge is the age from which a sample counts as 0.
	maxLatencyAge = time.Minute
	// A transfer's duration is divided by the number of its parts of latencyUnitSize bytes.
	latencyUnitSize = 1 << 20
)

// latencyWindow has the durations of the latest operations of one kind.
type latencyWindow struct {
	mutex     sync.Mutex
	samples   [latencySampleCount]struct{ duration, finishedAt time.Duration }
	nextIndex int
}

func (m *meter) recordLatency(scheduler sched.Scheduler, io request, startedAt time.Duration) {
	window, now := &m.latencies[io.operation], scheduler.Now()
	window.mutex.Lock()
	defer window.mutex.Unlock()
	sample := &window.samples[window.nextIndex]
	sample.duration, sample.finishedAt = (now-startedAt)/time.Duration(1+(io.length-1)/latencyUnitSize), now
	window.nextIndex = (window.nextIndex + 1) % latencySampleCount
}

// GetLatency implements Disk.
func (m *meter) GetLatency(operation Operation, now time.Duration) time.Duration {
	var durations [latencySampleCount]time.Duration
	window := &m.latencies[operation]
	window.mutex.Lock()
	defer window.mutex.Unlock()
	for index, sample := range window.samples {
		// A MemoryDisk keeps the samples of an earlier process, whose clock may be ahead.
		if age := now - sample.finishedAt; age > -time.Second && age < maxLatencyAge {
			durations[index] = sample.duration
		}
	}
	slices.Sort(durations[:])
	return durations[latencySampleCount/2]
}
