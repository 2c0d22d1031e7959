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
	// rateSuspicious applies after a probe that took far longer than those of the other peers. In a probe, it means that
	// the sender suspects its own link.
	rateSuspicious
	probeRateCount
)

// getInterval is longer in a large cluster, where one slow node delays a smaller share of the requests.
func (r probeRate) getInterval(current *clustermap.Map) time.Duration {
	switch {
	case r == rateSuspicious:
		return 100 * time.Millisecond
	case current.IsLarge():
		return time.Second
	}
	return 500 * time.Millisecond
}

const (
	// suspicionTime is enough for a whole lateWindow at rateSuspicious. A peer's request for that rate lasts for requestTime.
	suspicionTime, requestTime = 7 * time.Second, 1500 * time.Millisecond
	// A node saves up to maxFastRoundCount rounds at rateSuspicious, one in each fastRoundCost. It keeps half of them for
	// a node that suspects its own link. So the noise of a whole cluster adds few probes.
	maxFastRoundCount = 4 * windowRoundCount
	fastRoundCost     = 4 * time.Second
	// recentTime is that of Observation.IsTimely.
	recentTime = 4 * time.Second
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
	// The node is active until activeUntil. It follows its peers until peerRateEnds, so that all observers of a node probe it.
	activeUntil  time.Duration
	peerRateEnds rateEnds
	// fastRoundsRepaidAt is when the node will have saved maxFastRoundCount rounds again.
	fastRoundsRepaidAt time.Duration
	// rate is that of the last round.
	rate           probeRate
	round          int
	roundStartedAt time.Duration
	// pauses has the delays of the timer that starts the rounds.
	pauses lateWindow
	// pausingUntil gives the node the rate of the peers that suspect it, so that pauses covers the same time as their windows.
	pausingUntil time.Duration
}

// latencyLink is the latency probes of one peer.
type latencyLink struct {
	target
	window           lateWindow
	latency          time.Duration
	nextLargeProbeAt time.Duration
	// These follow the last probe that was late, and the last one that took far longer than those of the other peers.
	lateUntil, suspectUntil time.Duration
	isProbing               bool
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
			p.followRate(probeRate(request.Body[0]))
		}
		responder.QueueResponse([][]byte{largeProbePadding[:min(len(request.Body), largeProbeSize)]})
		responder.Flush()
		return nil
	})
	config.Scheduler.Go(p.run)
	return p
}

func (p *latencyProber) followRate(rate probeRate) {
	p.updateRate(func(now time.Duration) {
		p.peerRateEnds[min(rate, rateActive)] = now + rateLifetime
		if rate >= rateSuspicious {
			p.peerRateEnds[rateSuspicious] = now + requestTime
		}
	})
}

// updateRate calls update with p.mutex, and starts a round if the rate has risen.
func (p *latencyProber) updateRate(update func(now time.Duration)) {
	now := p.config.Scheduler.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if update(now); p.getRate(now) > p.rate {
		p.rateRaised.Notify()
	}
}

// getRate requires p.mutex. Late probes alone must not keep the probes of an idle cluster going.
func (p *latencyProber) getRate(now time.Duration) probeRate {
	peerRate := p.peerRateEnds.getRate(now)
	if now >= p.activeUntil && peerRate == rateIdle {
		return rateIdle
	}
	// A reserve makes the fast rounds consecutive, instead of one after each fastRoundCost.
	savedCount := maxFastRoundCount - int(max(p.fastRoundsRepaidAt-now, 0)/fastRoundCost)
	if p.rate != rateSuspicious {
		savedCount -= windowRoundCount / 2
	}
	suspectCount := p.countSuspectLinks(now)
	if (peerRate == rateSuspicious || suspectCount >= minAccuserCount) && savedCount > 0 ||
		(suspectCount > 0 || now < p.pausingUntil) && savedCount > maxFastRoundCount/2 {
		return rateSuspicious
	}
	return rateActive
}

// countSuspectLinks requires p.mutex. A late probe does not tell which end is slow, but two links have only this node in common.
func (p *latencyProber) countSuspectLinks(now time.Duration) (count int) {
	for _, peer := range p.links {
		if now < peer.suspectUntil {
			count++
		}
	}
	return count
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
			interval := rate.getInterval(p.config.Maps.GetMap())
			timeout = interval/2 + time.Duration(scheduler.Random()%uint64(interval))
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
	rate = p.getRate(now)
	if p.rate = rate; rate == rateIdle {
		return nil, rate
	} else if rate == rateSuspicious {
		p.fastRoundsRepaidAt = max(p.fastRoundsRepaidAt, now) + fastRoundCost
	}
	if now-p.roundStartedAt > maxWindowAge {
		p.links, p.linkMap, p.pauses = nil, nil, lateWindow{}
	}
	p.updateLinks()
	p.round, p.roundStartedAt = p.round+1, now
	pause := now - min(dueAt, now)
	if p.pauses.setLatency(p.round, pause); pause >= getLateThreshold(minFaultLevel) && !p.linkMap.IsDemoted(p.config.NodeID) {
		p.pausingUntil = now + suspicionTime
	}
	header := []byte{byte(rateIdle)}
	if now < p.activeUntil {
		if header[0] = byte(rateActive); p.countSuspectLinks(now) >= minAccuserCount {
			header[0] = byte(rateSuspicious)
		}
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
	if isLate {
		peer.lateUntil = now + recentTime
	}
	if isLate && !p.linkMap.IsDemoted(peer.id) && !p.linkMap.IsDemoted(p.config.NodeID) &&
		peer.latency >= suspicionFactor*p.getMedianLatency() {
		if peer.suspectUntil = now + suspicionTime; p.getRate(now) > p.rate {
			p.rateRaised.Notify()
		}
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
			counts := peer.window.countLate()
			observations[index].LateCounts, observations[index].IsTimely = counts, counts[minFaultLevel] > 0 && now >= peer.lateUntil
		}
	}
}

// NoteActivity makes the node and its peers measure latencies for rateLifetime. It does not block.
func (p *latencyProber) NoteActivity() {
	p.updateRate(func(now time.Duration) { p.activeUntil = now + rateLifetime })
}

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
