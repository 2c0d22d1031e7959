package stripe

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/storage/chunkstore"
)

const (
	minHedgeDelay = 60 * time.Millisecond
	// hedgeLatencyFactor times the mean latency of a priority's reads is its hedge delay.
	hedgeLatencyFactor = 4
	accountSlotCount   = 64
	// maxPromptLatency exceeds the mean of hard disks that serve a burst of decodes.
	maxPromptLatency = 90 * time.Millisecond
)

// accountLatencies describes the fetches of one credential, which has its own share of each disk.
type accountLatencies struct {
	// means is indexed by readShape.
	means [shapeViewport + 1]time.Duration
	// lastViewport is the latest sample of shapeViewport. A mean outlasts an overload on a node with few reads.
	lastViewport time.Duration
}

// readLatencies has the moving means from which a node derives its waits. The zero value is ready for use.
type readLatencies struct {
	mutex sync.Mutex
	// byPriority is of the chunk reads of clients.
	byPriority [chunkstore.PriorityBackground]time.Duration
	// ofNormalNodes omits bulk reads, which wait for others, and those of nodes with slow chunks.
	ofNormalNodes time.Duration
	// byAccount is indexed by a hash. Credentials that collide share their samples.
	byAccount [accountSlotCount]accountLatencies
}

func addSample(mean *time.Duration, latency time.Duration) {
	// The limit keeps one stalled disk from raising the hedge delay of all reads.
	latency = min(latency, max(minHedgeDelay, hedgeLatencyFactor**mean))
	*mean += (latency - *mean) / 32
}

func (l *readLatencies) recordChunkRead(priority chunkstore.Priority, latency time.Duration, isNodeSlow bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if addSample(&l.byPriority[priority], latency); !isNodeSlow && priority != chunkstore.PriorityBulk {
		addSample(&l.ofNormalNodes, latency)
	}
}

// areNormalNodesPrompt reports whether the nodes without a verdict have room for more reads.
func (l *readLatencies) areNormalNodesPrompt() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ofNormalNodes <= maxPromptLatency
}

func (l *readLatencies) recordFetch(reading flow, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := &l.byAccount[reading.account%accountSlotCount]
	if addSample(&own.means[reading.shape], latency); reading.shape == shapeViewport {
		own.lastViewport = latency
	}
}

func (l *readLatencies) getAccount(account uint32) accountLatencies {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byAccount[account%accountSlotCount]
}

func (l *readLatencies) getGatherDelay(account uint32) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := &l.byAccount[account%accountSlotCount]
	return max(min(slices.Max(l.byPriority[:])/gatherDivisor, maxGatherDelay),
		min(min(own.means[shapeViewport], own.lastViewport)/gatherDivisor, maxSlowGatherDelay))
}

func (l *readLatencies) getHedgeDelay(priority chunkstore.Priority) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(minHedgeDelay, hedgeLatencyFactor*l.byPriority[priority])
}
