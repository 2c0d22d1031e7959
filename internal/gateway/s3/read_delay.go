package s3

import (
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/rounds"
)

const (
	// A timer is too coarse for a delay below minReadDelay.
	minReadDelay, maxReadDelay = time.Millisecond, 8 * time.Millisecond
	// latencySampleCount is the number of reads of which the fastest sets the delay.
	latencySampleCount = 64
)

// delayingStore is a Store whose reads can wait for others. *client.Client is one.
type delayingStore interface {
	StartReadWithin(maxDelay time.Duration, accessKey, bucket, key string, isInfoOnly bool, handler func(*client.Result))
}

// readDelays decides how long a read may wait in order to share a packet: half as long as the fastest recent read took.
// That is nothing on a fast network, and grows when the gateway is short of CPU. A closed-loop client never waits.
// See journal/decisions/read-bursts.md.
type readDelays struct {
	// detectors is indexed by callerSocket.clientHash.
	detectors [1 << 8]rounds.Detector

	mutex             sync.Mutex
	delay, minLatency time.Duration
	sampleCount       int
}

// getMaxDelay takes the arguments of rounds.Detector.AddRequest.
func (d *readDelays) getMaxDelay(clientHash uint8, now, connectionIdleTime time.Duration) time.Duration {
	d.mutex.Lock()
	delay := d.delay
	d.mutex.Unlock()
	if delay < minReadDelay || !d.detectors[clientHash].AddRequest(now, connectionIdleTime) {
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
	d.delay = min(d.delay, latency/2)
	if d.sampleCount = (d.sampleCount + 1) % latencySampleCount; d.sampleCount == 0 {
		d.delay = min(d.minLatency/2, maxReadDelay)
	}
}

// startStoreRead starts the read of the current request, which ends in finishRead.
func (c *connection) startStoreRead() {
	r := &c.request
	if store, canDelay := r.server.store.(delayingStore); canDelay {
		maxDelay := r.server.readDelays.getMaxDelay(c.socket.clientHash, c.readStartedAt, c.arrival.connectionIdleTime)
		store.StartReadWithin(maxDelay, c.readOrigin.AccessKey, r.bucket, r.key, c.isInfoOnly, c.handleResult)
		return
	}
	r.server.store.StartReadFor(c.readOrigin.AccessKey, r.bucket, r.key, c.isInfoOnly, c.handleResult)
}
