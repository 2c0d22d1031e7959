package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// probeRate selects the time between two rounds of latency probes. It is the first byte of each probe.
type probeRate byte

const (
	rateIdle probeRate = iota
	// rateActive applies while a node serves requests.
	rateActive
	// rateSuspicious applies after a probe that took far longer than those of the other peers.
	rateSuspicious
	probeRateCount
)

var roundIntervals = [probeRateCount]time.Duration{rateActive: 500 * time.Millisecond, rateSuspicious: 100 * time.Millisecond}

const (
	// suspicionTime is enough for a whole lateWindow at rateSuspicious.
	suspicionTime = 7 * time.Second
	// suspicionFactor times the median latency of all peers starts rateSuspicious.
	suspicionFactor = 8
	// rateLifetime is how long activity, or the rate in a peer's probe, counts.
	rateLifetime = 3 * probeInterval / 2
	// A slow link has no queue once its node is demoted, so small probes would pass. Each peer therefore sends that
	// node largeProbeSize bytes every largeProbeInterval.
	largeProbeSize     = 128 << 10
	largeProbeInterval = 4 * time.Second
	// maxWindowAge without a round ends the results.
	maxWindowAge = 30 * time.Second
)

var largeProbePadding = make([]byte, largeProbeSize)

// latencyProber measures the round trips to the peers of a node, in rounds. It sends nothing unless the node or one
// of its peers serves requests.
type latencyProber struct {
	config     Config
	rateRaised sched.Signal
	// reportOutage receives the first failed probe of each outage of a demoted peer.
	reportOutage func(peer target, err error)

	mutex sync.Mutex
	// links includes the peers that are down, so that their results outlast a short outage.
	links   []*latencyLink
	linkMap *clustermap.Map
	// The node has a reason of its own for each rate until ownRateEnds. It follows its peers until peerRateEnds, so
	// that all observers of a node probe it equally often.
	ownRateEnds, peerRateEnds rateEnds
	round                     int
	roundStartedAt            time.Duration
	// pauses has the delays of the timer that starts the rounds.
	pauses lateWindow
}

// latencyLink is the latency probes of one peer.
type latencyLink struct {
	target
	window           lateWindow
	latency          time.Duration
	nextLargeProbeAt time.Duration
	isProbing        bool
	// isInOutage means that the last probe was late and failed.
	isInOutage bool
}

type rateEnds [probeRateCount]time.Duration

func (e *rateEnds) getRate(now time.Duration) probeRate {
	rate := rateSuspicious
	for rate > rateIdle && now >= e[rate] {
		rate--
	}
	return rate
}

func startLatencyProber(config Config, reportOutage func(peer target, err error)) *latencyProber {
	p := &latencyProber{config: config, rateRaised: config.Scheduler.NewSignal(), reportOutage: reportOutage}
	config.Server.HandleInline(rpc.MethodProbeLatency, func(request rpc.Request, responder rpc.Responder) rpc.Starter {
		if len(request.Body) > 0 {
			p.raiseRate(&p.peerRateEnds, min(probeRate(request.Body[0]), rateSuspicious))
		}
		responder.QueueResponse([][]byte{largeProbePadding[:min(len(request.Body), largeProbeSize)]})
		responder.Flush()
		return nil
	})
	config.Scheduler.Go(p.run)
	return p
}

func (p *latencyProber) raiseRate(ends *rateEnds, rate probeRate) {
	now := p.config.Scheduler.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rate > p.getRate(now) {
		p.rateRaised.Notify()
	}
	ends[rate] = now + rateLifetime
}

// getRate requires p.mutex. Late probes alone must not keep the probes of an idle cluster going.
func (p *latencyProber) getRate(now time.Duration) probeRate {
	if now >= p.ownRateEnds[rateActive] && p.peerRateEnds.getRate(now) == rateIdle {
		return rateIdle
	}
	return max(p.ownRateEnds.getRate(now), p.peerRateEnds.getRate(now))
}

func (p *latencyProber) run() {
	scheduler := p.config.Scheduler
	for dueAt := sched.Forever; ; {
		probes, rate := p.startRound(dueAt)
		for _, send := range probes {
			send()
		}
		timeout := sched.Forever
		if dueAt = sched.Forever; rate != rateIdle {
			// The jitter keeps the rounds out of phase with a periodic fault, such as a CPU quota.
			timeout = roundIntervals[rate]/2 + time.Duration(scheduler.Random()%uint64(roundIntervals[rate]))
			dueAt = scheduler.Now() + timeout
		}
		p.rateRaised.Wait(context.Background(), timeout)
	}
}

// startRound returns the functions that send the probes of the round that was due at dueAt.
func (p *latencyProber) startRound(dueAt time.Duration) (probes []func(), rate probeRate) {
	now := p.config.Scheduler.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rate = p.getRate(now); rate == rateIdle {
		return nil, rate
	}
	if now-p.roundStartedAt > maxWindowAge {
		p.links, p.linkMap, p.pauses = nil, nil, lateWindow{}
	}
	p.updateLinks()
	p.round, p.roundStartedAt = p.round+1, now
	p.pauses.setLatency(p.round, now-min(dueAt, now))
	header := []byte{byte(rateIdle)}
	if now < p.ownRateEnds[rateActive] {
		header[0] = byte(p.ownRateEnds.getRate(now))
	}
	for _, peer := range p.links {
		peer.window.setLatency(p.round, 0)
		node := p.linkMap.GetNode(peer.id)
		if peer.isProbing || node.State != clustermap.NodeUp {
			continue
		}
		var padding []byte
		if node.IsSlow() && now >= peer.nextLargeProbeAt {
			padding, peer.nextLargeProbeAt = largeProbePadding, now+largeProbeInterval
		}
		peer.isProbing = true
		probes = append(probes, func() {
			p.config.Transport.StartCall(nil, peer.address, rpc.MethodProbeLatency, probeTimeout, func(_ []byte, err error) {
				if isNewOutage := p.recordResult(peer, now, err); isNewOutage && node.IsDemoted() {
					p.reportOutage(peer.target, err)
				}
			}, header, padding)
		})
	}
	return probes, rate
}

// updateLinks requires p.mutex.
func (p *latencyProber) updateLinks() {
	current, previous := p.config.Maps.GetMap(), p.links
	if current == p.linkMap {
		return
	}
	p.linkMap, p.links = current, nil
	for _, id := range ListPeers(current.Nodes, p.config.NodeID) {
		next := &latencyLink{target: newTarget(current.GetNode(id))}
		if index := slices.IndexFunc(previous, func(known *latencyLink) bool { return known.target == next.target }); index >= 0 {
			next = previous[index]
		}
		p.links = append(p.links, next)
	}
}

// recordResult counts an outage of any length as at most two late probes, at its start and its end. So one pause is
// too little evidence, and two are enough. A probe of a stopped process fails at once, and is not late.
func (p *latencyProber) recordResult(peer *latencyLink, sentAt time.Duration, err error) (isNewOutage bool) {
	now := p.config.Scheduler.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasInOutage, isLate := peer.isInOutage, now-sentAt >= getLateThreshold(minFaultLevel)
	peer.isProbing, peer.latency, peer.isInOutage = false, now-sentAt, isLate && err != nil
	switch {
	case wasInOutage && err == nil:
		peer.window.setLatency(p.round, rpc.SilenceTimeout)
	case !wasInOutage:
		peer.window.setLatency(p.round, peer.latency)
	}
	if isLate && !p.linkMap.IsDemoted(peer.id) && !p.linkMap.IsDemoted(p.config.NodeID) &&
		peer.latency >= suspicionFactor*p.getMedianLatency() {
		if p.getRate(now) < rateSuspicious {
			p.rateRaised.Notify()
		}
		p.ownRateEnds[rateSuspicious] = now + suspicionTime
	}
	return peer.isInOutage && !wasInOutage
}

// getMedianLatency requires p.mutex.
func (p *latencyProber) getMedianLatency() time.Duration {
	return getMedianOf(p.links, func(peer *latencyLink) time.Duration { return peer.latency })
}

// IsCongested reports whether the latest probes of half of the peers have queued for a processor or a link. It does not block.
func (p *latencyProber) IsCongested() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getMedianLatency() >= firstLateThreshold
}

// addLateCounts sets the LateCounts of observations.
func (p *latencyProber) addLateCounts(observations []Observation) {
	now := p.config.Scheduler.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now-p.roundStartedAt > maxWindowAge {
		return
	}
	for _, peer := range p.links {
		if index := slices.IndexFunc(observations, func(o Observation) bool { return o.Node == peer.id }); index >= 0 {
			observations[index].LateCounts = peer.window.countLate()
		}
	}
}

// NoteActivity makes the node and its peers measure latencies for rateLifetime. It does not block.
func (p *latencyProber) NoteActivity() { p.raiseRate(&p.ownRateEnds, rateActive) }

// IsMeasuringLatency reports whether the node or one of its peers is active. It does not block.
func (p *latencyProber) IsMeasuringLatency() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getRate(p.config.Scheduler.Now()) != rateIdle
}

// CountPauses returns Measurements.PauseCount. It does not block.
func (p *latencyProber) CountPauses() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int(p.pauses.countLate()[minFaultLevel])
}
