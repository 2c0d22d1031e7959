package clock

import (
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

// The local monotonic clock can run fast, or stop. A duration on which a late write depends therefore counts only as
// far as the clocks of two peers confirm it. Without their answers, nothing is confirmed.

const (
	// Never is before every time of a scheduler.
	Never = time.Duration(math.MinInt64 / 2)
	// DriftDivisor bounds the rates of two right clocks: they differ by at most one part in it.
	DriftDivisor = 1000
	// A confirmation waits up to resampleTimeout for new samples.
	resampleTimeout = 250 * time.Millisecond
	// From maxSampleCount samples of a peer on, two are at least their age divided by sampleAgeDivisor apart.
	maxSampleCount   = 24000
	sampleAgeDivisor = 1000
	// baseSampleCount is the number of samples next to a time that are compared, because one may have been slow.
	baseSampleCount = 2
)

// peerSample says that a peer's clock showed wallTime between two local times.
type peerSample struct{ wallTime, sentAt, receivedAt time.Duration }

// peerClock is the samples of one peer, oldest first. There is at least one.
type peerClock struct {
	address string
	samples []peerSample
	// requestedAt is the start of the last call for a confirmation. It is in the future while that call waits to start.
	requestedAt time.Duration
	// carriedAt is when a replication message last had a query.
	carriedAt time.Duration
	// rateLimitAt is the earliest start that the rate limit allowed for that call.
	rateLimitAt time.Duration
	// isSampling is set from startSample to the end of the call, and isQueued until its start.
	isSampling, isQueued bool
	// needsSample means that RequestSamples was called after the start of the running call.
	needsSample bool
	// hasFailed means that the last such call has failed, and no sample was added since.
	hasFailed bool
}

func (p *peerClock) getLatest() peerSample { return p.samples[len(p.samples)-1] }

// add keeps the order of sentAt. A call can overtake a carried sample.
func (p *peerClock) add(added peerSample) {
	if len(p.samples) >= maxSampleCount {
		kept := p.samples[:1]
		for _, next := range p.samples[1:] {
			if next.sentAt-kept[len(kept)-1].sentAt >= (added.sentAt-next.sentAt)/sampleAgeDivisor {
				kept = append(kept, next)
			}
		}
		p.samples = kept
	}
	index := len(p.samples)
	for index > 0 && p.samples[index-1].sentAt > added.sentAt {
		index--
	}
	p.hasFailed = p.hasFailed && index < len(p.samples)
	p.samples = slices.Insert(p.samples, index, added)
}

// splitSamples returns the samples that were requested before localTime, and all later ones.
func (p *peerClock) splitSamples(localTime time.Duration) (before, after []peerSample) {
	index := sort.Search(len(p.samples), func(index int) bool { return p.samples[index].sentAt >= localTime })
	return p.samples[:index], p.samples[index:]
}

// getMinElapsed returns the least time that has passed on the peer's clock between localTime and the latest sample.
// It uses no earlier sample, because a stop before localTime and a gain after it cancel each other.
func (p *peerClock) getMinElapsed(localTime time.Duration) (elapsed time.Duration) {
	_, after := p.splitSamples(localTime)
	for _, base := range after[:min(len(after), baseSampleCount)] {
		elapsed = max(elapsed, p.getLatest().wallTime-base.wallTime)
	}
	return elapsed
}

// getMaxLoss returns the most that the local clock has lost on the peer's between localTime and a sample that was
// requested at calledAt or later, or sched.Forever.
func (p *peerClock) getMaxLoss(localTime, calledAt time.Duration) time.Duration {
	loss, baseCount := sched.Forever, 0
	before, _ := p.splitSamples(localTime)
	_, recent := p.splitSamples(calledAt)
	for _, base := range slices.Backward(before) {
		if base.receivedAt > localTime {
			continue
		}
		for _, latest := range recent {
			loss = min(loss, latest.wallTime-base.wallTime-(latest.sentAt-base.receivedAt))
		}
		if baseCount++; baseCount == baseSampleCount {
			break
		}
	}
	return loss
}

// peerClocks is the samples of all peers. Its zero value is ready.
type peerClocks struct {
	mutex sync.Mutex
	peers []*peerClock
	// callEnded, unless nil, is set when the next call for a confirmation ends.
	callEnded *sched.Event
	// lastSentAt is the latest sentAt of any sample.
	lastSentAt atomic.Int64
	events     eventState
	// samplerWakesAt is the earliest requestedAt of a queued call. It is 0 before the sampler has first run.
	samplerWakesAt time.Duration
}

// findPeer returns nil if address has no sample. It requires the mutex.
func (c *peerClocks) findPeer(address string) *peerClock {
	if index := slices.IndexFunc(c.peers, func(peer *peerClock) bool { return peer.address == address }); index >= 0 {
		return c.peers[index]
	}
	return nil
}

func (c *peerClocks) addSample(address string, sample peerSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer := c.findPeer(address)
	if peer == nil {
		peer = &peerClock{address: address}
		c.peers = append(c.peers, peer)
	}
	peer.add(sample)
	c.lastSentAt.Store(max(c.lastSentAt.Load(), int64(sample.sentAt)))
}

// getConfirmedBound returns the least upper bound on which wrongClockCount peers agree. It requires the mutex.
func (c *peerClocks) getConfirmedBound(getBound func(*peerClock) time.Duration) time.Duration {
	values := slices.Repeat([]time.Duration{sched.Forever}, wrongClockCount)
	for _, peer := range c.peers {
		values = append(values, getBound(peer))
	}
	slices.Sort(values)
	return values[wrongClockCount-1]
}

// confirmBound is getConfirmedBound. While the result is above limit, it waits up to timeout for one new sample of each peer.
func (c *Clock) confirmBound(limit, timeout time.Duration, getBound func(*peerClock) time.Duration) time.Duration {
	scheduler, clocks := c.config.Scheduler, &c.peerClocks
	calledAt := scheduler.Now()
	for {
		clocks.mutex.Lock()
		bound, isPending := clocks.getConfirmedBound(getBound), false
		for _, peer := range clocks.peers {
			if bound > limit && !peer.isSampling && peer.requestedAt < calledAt {
				c.startSample(peer)
			}
			isPending = isPending || peer.isSampling && calledAt-peer.requestedAt < resampleTimeout
		}
		if clocks.callEnded == nil {
			clocks.callEnded = &sched.Event{}
		}
		callEnded, remainingTime := clocks.callEnded, calledAt+timeout-scheduler.Now()
		clocks.mutex.Unlock()
		if bound <= limit || !isPending || remainingTime <= 0 {
			return bound
		}
		callEnded.Wait(context.Background(), scheduler, remainingTime)
	}
}

// ConfirmTime corrects the local time of a past event for what the local clock may have gained since: the event is at
// least as old as the result says. It samples the peers again unless the result is at most limit.
func (c *Clock) ConfirmTime(localTime, limit time.Duration) time.Duration {
	return c.ConfirmTimeWithin(localTime, limit, resampleTimeout)
}

// ConfirmTimeWithin is ConfirmTime with the samples that arrive within timeout. With fewer, the result is only later.
func (c *Clock) ConfirmTimeWithin(localTime, limit, timeout time.Duration) time.Duration {
	if now := c.config.Scheduler.Now(); now <= limit && time.Duration(c.peerClocks.lastSentAt.Load()) < localTime {
		return max(localTime, now)
	}
	// A sample confirms no time after it, so its result is best when it is first seen.
	results := map[*peerClock]time.Duration{}
	confirmed := c.confirmBound(limit, timeout, func(peer *peerClock) time.Duration {
		result := c.config.Scheduler.Now() - peer.getMinElapsed(localTime)
		if earlier, isKnown := results[peer]; isKnown {
			result = min(result, earlier)
		}
		results[peer] = result
		return result
	})
	return max(localTime, min(confirmed, c.config.Scheduler.Now()))
}

// ConfirmProgress reports whether the local clock has lost at most maxLoss between localTime and this call.
func (c *Clock) ConfirmProgress(localTime, maxLoss time.Duration) bool {
	calledAt := c.config.Scheduler.Now()
	return maxLoss >= c.confirmBound(maxLoss, resampleTimeout, func(peer *peerClock) time.Duration {
		return peer.getMaxLoss(localTime, calledAt)
	})
}

// ConvertAge returns the latest local time of an event whose age another node has measured before receivedAt.
func ConvertAge(age, receivedAt time.Duration) time.Duration {
	return receivedAt - age + age.Abs()/DriftDivisor
}

// GetMinAge returns an age that ConvertAge does not place after since.
func GetMinAge(since, now time.Duration) time.Duration {
	age := max(now-since, 0)
	return age + age/(DriftDivisor-1) + 1
}
