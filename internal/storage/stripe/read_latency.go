package stripe

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/storage/chunkstore"
)

const (
	minHedgeDelay = 60 * time.Millisecond
	// hedgeLatencyFactor times the mean latency of a priority's reads is its hedge delay.
	hedgeLatencyFactor = 4
)

// readLatencies has the moving means from which a node derives its waits. The zero value is ready for use.
type readLatencies struct {
	mutex sync.Mutex
	// byPriority is of the chunk reads of clients, and byShape of their fetches.
	byPriority [chunkstore.PriorityBackground]time.Duration
	byShape    [shapeViewport + 1]time.Duration
	// lastInteractive is the latest sample of interactive chunk reads. A mean outlasts an overload on a node with few reads.
	lastInteractive atomic.Int64
}

func (l *readLatencies) addSample(mean *time.Duration, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The limit keeps one stalled disk from raising the hedge delay of all reads.
	latency = min(latency, max(minHedgeDelay, hedgeLatencyFactor**mean))
	*mean += (latency - *mean) / 32
}

func (l *readLatencies) recordChunkRead(priority chunkstore.Priority, latency time.Duration) {
	l.addSample(&l.byPriority[priority], latency)
	if priority == chunkstore.PriorityInteractive {
		l.lastInteractive.Store(int64(latency))
	}
}

func (l *readLatencies) recordFetch(shape readShape, latency time.Duration) {
	l.addSample(&l.byShape[shape], latency)
}

func (l *readLatencies) getShapeMeans() [shapeViewport + 1]time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byShape
}

func (l *readLatencies) getGatherDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	interactive := min(l.byPriority[chunkstore.PriorityInteractive], time.Duration(l.lastInteractive.Load()))
	return max(min(slices.Max(l.byPriority[:])/gatherDivisor, maxGatherDelay), min(interactive/gatherDivisor, maxInteractiveGatherDelay))
}

func (l *readLatencies) getHedgeDelay(priority chunkstore.Priority) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(minHedgeDelay, hedgeLatencyFactor*l.byPriority[priority])
}
