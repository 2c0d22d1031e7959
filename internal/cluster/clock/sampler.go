package clock

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// This file makes the calls that add samples to peerClocks. One task starts them all, and none waits for a response.

const (
	// After a burst of sampleBurstCount samples, a peer gives one every minSampleInterval.
	sampleBurstCount  = 8
	minSampleInterval = 4 * time.Millisecond
	// eventPeerCount is the number of responsive peers that RequestSamples calls. One of them is redundant.
	eventPeerCount = wrongClockCount + 1
)

func serveSamples(server rpc.Server, scheduler sched.Scheduler) {
	server.HandleInline(rpc.MethodSampleClock, func(_ rpc.Request, responder rpc.Responder) rpc.Starter {
		responder.QueueResponse([][]byte{wire.AppendUint64(nil, uint64(scheduler.WallTime().UnixMicro()))})
		responder.Flush()
		return nil
	})
}

// sampleEventPeers calls peers until eventPeerCount responsive ones have been asked since eventAt. It requires the mutex.
func (c *Clock) sampleEventPeers(eventAt, now time.Duration) {
	responsiveCount := 0
	for _, peer := range c.peerClocks.peers {
		if peer.getQueryTime() >= eventAt && peer.isResponsive(now) {
			responsiveCount++
		}
	}
	for _, peer := range c.peerClocks.peers {
		if responsiveCount >= eventPeerCount {
			return
		}
		if peer.getQueryTime() >= eventAt {
			continue
		}
		if peer.isResponsive(now) {
			responsiveCount++
		}
		if peer.isSampling {
			peer.needsSample = peer.needsSample || peer.requestedAt <= now
		} else if !peer.hasFailed || now-peer.requestedAt >= resampleTimeout {
			c.startSample(peer)
		}
	}
}

func (p *peerClock) isResponsive(now time.Duration) bool {
	return !p.hasFailed && (!p.isSampling || now-p.requestedAt < resampleTimeout)
}

// getQueryTime returns when the peer was last asked for a sample.
func (p *peerClock) getQueryTime() time.Duration { return max(p.requestedAt, p.carriedAt) }

// startSample requires the mutex.
func (c *Clock) startSample(peer *peerClock) {
	peer.isSampling, peer.isQueued, peer.needsSample = true, true, false
	now := c.config.Scheduler.Now()
	peer.rateLimitAt = max(peer.rateLimitAt, now-sampleBurstCount*minSampleInterval) + minSampleInterval
	if peer.requestedAt = max(now, peer.rateLimitAt); peer.requestedAt < c.peerClocks.samplerWakesAt {
		c.peerClocks.samplerWakesAt = peer.requestedAt
		c.sampleSignal.Notify()
	}
}

func (c *Clock) runSampler() {
	var due []*peerClock
	for {
		var timeout time.Duration
		due, timeout = c.peerClocks.appendDuePeers(due[:0], c.config.Scheduler.Now())
		for _, peer := range due {
			c.callPeer(peer)
		}
		c.sampleSignal.Wait(context.Background(), timeout)
	}
}

// appendDuePeers takes the peers whose calls may start, and returns the time until the next one may.
func (c *peerClocks) appendDuePeers(due []*peerClock, now time.Duration) (_ []*peerClock, timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samplerWakesAt, timeout = sched.Forever, sched.Forever
	for _, peer := range c.peers {
		switch {
		case !peer.isQueued:
		case peer.requestedAt <= now:
			peer.isQueued, due = false, append(due, peer)
		case peer.requestedAt < c.samplerWakesAt:
			c.samplerWakesAt, timeout = peer.requestedAt, peer.requestedAt-now
		}
	}
	return due, timeout
}

// callPeer never blocks.
func (c *Clock) callPeer(peer *peerClock) {
	scheduler := c.config.Scheduler
	if !c.config.Maps.GetMap().HasLevel(clustermap.Level3) {
		scheduler.Go(func() {
			_, _, _, err := readPeerClock(&c.config, peer.address, &c.peerClocks)
			c.finishSample(peer, err)
		})
		return
	}
	sentAt := scheduler.Now()
	c.config.Transport.StartCall(nil, peer.address, rpc.MethodSampleClock, sampleTimeout, func(response []byte, err error) {
		if err == nil {
			reader := wire.NewReader(response)
			wallTime := time.Duration(reader.Uint64()) * time.Microsecond
			if err = reader.Err(); err == nil {
				c.peerClocks.addSample(peer.address, peerSample{wallTime, sentAt, scheduler.Now()})
			}
		}
		c.finishSample(peer, err)
	})
}

func (c *Clock) finishSample(peer *peerClock, err error) {
	c.peerClocks.mutex.Lock()
	defer c.peerClocks.mutex.Unlock()
	if peer.isSampling, peer.hasFailed = false, err != nil; peer.needsSample {
		c.startSample(peer)
	}
	if c.peerClocks.callEnded != nil {
		c.peerClocks.callEnded.Set()
		c.peerClocks.callEnded = nil
	}
}
