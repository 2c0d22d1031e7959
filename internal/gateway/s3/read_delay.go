package s3

import (
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/rounds"
)

const (
	// Where the delay would be below minReadDelay, packets are cheap. maxReadDelay covers the arrivals of a viewport.
	minReadDelay, maxReadDelay = 2 * time.Millisecond, 4 * time.Millisecond
	// latencySampleCount is the number of reads of which the fastest sets the delay.
	latencySampleCount = 64
)

// delayingStore is a Store whose reads can wait for others. *client.Client is one.
type delayingStore interface {
	StartReadWithin(burstDuration time.Duration, accessKey, bucket, key string, isInfoOnly bool, handler func(*client.Result))
}

// readDelays decides how long a read may wait in order to share a packet: twice as long as the fastest recent read took.
// That is nothing on a fast network, and grows when the gateway is short of CPU. A closed-loop client gets 0.
// See journal/decisions/read-bursts.md.
type readDelays struct {
	// detectors is indexed by callerSocket.clientHash.
	detectors [1 << 8]rounds.Detector

	mutex             sync.Mutex
	delay, minLatency time.Duration
	sampleCount       int
}

// getBurstDuration takes the arguments of rounds.Detector.AddUnalignedRequest.
func (d *readDelays) getBurstDuration(clientHash uint8, now, connectionIdleTime time.Duration) time.Duration {
	d.mutex.Lock()
	delay := d.delay
	d.mutex.Unlock()
	if delay < minReadDelay || !d.detectors[clientHash].AddUnalignedRequest(now, connectionIdleTime) {
		return 0
	}
	return delay
}

func (d *readDelays) recordLatency(latency time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sampleCount == 0 || latency < d.minLatency {
		d.minLatency = latency
	}
	d.delay = min(d.delay, 2*latency)
	if d.sampleCount = (d.sampleCount + 1) % latencySampleCount; d.sampleCount == 0 {
		d.delay = min(2*d.minLatency, maxReadDelay)
	}
}

// startStoreRead starts the read of the current request, which ends in finishRead.
func (c *connection) startStoreRead() {
	r := &c.request
	if store, canDelay := r.server.store.(delayingStore); canDelay {
		burstDuration := r.server.readDelays.getBurstDuration(c.socket.clientHash, c.limitedRead.startedAt, c.arrival.connectionIdleTime)
		store.StartReadWithin(burstDuration, c.readOrigin.AccessKey, r.bucket, r.key, c.isInfoOnly, c.handleResult)
		return
	}
	r.server.store.StartReadFor(c.readOrigin.AccessKey, r.bucket, r.key, c.isInfoOnly, c.handleResult)
}
