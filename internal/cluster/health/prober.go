package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	// probeSize exceeds a jumbo frame, so a probe needs full packets in both directions.
	probeSize     = 12 << 10
	probeInterval = time.Second
	// probeTimeout is that of an interactive chunk read. A dead connection fails after rpc.SilenceTimeout.
	probeTimeout = 5 * time.Second
	// idleRoundCount is the number of rounds over which the probes are spread while none fails.
	idleRoundCount = 4
	// One in listenerProbePeriod probes opens a connection, because a firewall may pass only those that are open.
	listenerProbePeriod = 8
	maxErrorLength      = 120
)

var probePadding = make([]byte, probeSize)

// Config is the environment of a Prober.
type Config struct {
	Scheduler sched.Scheduler
	Server    rpc.Server
	Transport rpc.Transport
	Maps      clustermap.Source
	NodeID    clustermap.NodeID
}

// Prober observes the peers of one node, and answers their probes.
type Prober struct {
	*latencyProber
	config   Config
	isCutOff atomic.Bool

	mutex sync.Mutex
	// links has the peers in linkMap that are up or demoted. The others send no heartbeat, and need no probe.
	links   []*link
	linkMap *clustermap.Map
}

// link is the probes of one incarnation of a peer at one address.
type link struct {
	target
	observation          Observation
	hasResult, isProbing bool
	probeCount           int
}

type target struct {
	id          clustermap.NodeID
	incarnation uint64
	address     string
}

func newTarget(node *clustermap.Node) target { return target{node.ID, node.Incarnation, node.Address} }

// StartProber answers probes from now on, and sends its own in the background.
func StartProber(config Config) *Prober {
	response := [][]byte{wire.AppendUvarint(nil, config.NodeID), probePadding}
	for _, method := range []rpc.Method{rpc.MethodProbePeer, rpc.MethodProbeListener} {
		config.Server.HandleInline(method, func(_ rpc.Request, responder rpc.Responder) rpc.Starter {
			responder.QueueResponse(response)
			responder.Flush()
			return nil
		})
	}
	prober := &Prober{config: config}
	prober.latencyProber = startLatencyProber(config, prober.recordOutage)
	config.Scheduler.Go(func() {
		for round := int(config.NodeID); ; round++ {
			sched.Sleep(config.Scheduler, probeInterval)
			prober.startRound(round)
		}
	})
	return prober
}

// updateLinks requires p.mutex.
func (p *Prober) updateLinks() {
	current, previous := p.config.Maps.GetMap(), p.links
	if current == p.linkMap {
		return
	}
	p.linkMap, p.links = current, nil
	for _, id := range ListPeers(current.Nodes, p.config.NodeID) {
		node := current.GetNode(id)
		if node.State != clustermap.NodeUp && !node.IsDemoted() {
			continue
		}
		next := &link{target: newTarget(node), observation: Observation{Node: id}}
		if index := slices.IndexFunc(previous, func(known *link) bool { return known.target == next.target }); index >= 0 {
			next = previous[index]
		}
		p.links = append(p.links, next)
	}
}

// startRound probes all peers while any has a failure, so that the observations cover the same period.
func (p *Prober) startRound(round int) {
	observations := p.ListObservations()
	hasFailure := slices.ContainsFunc(observations, func(o Observation) bool { return o.Failures != 0 })
	p.isCutOff.Store(FindOwnFault(observations).Fault != "")
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, peer := range p.links {
		if !peer.isProbing && (hasFailure || !peer.hasResult || (index+round)%idleRoundCount == 0) {
			peer.isProbing = true
			method := peer.takeNextMethod()
			p.config.Scheduler.Go(func() { p.recordResult(peer, p.sendProbe(peer.target, method, probeTimeout)) })
		}
	}
}

// takeNextMethod requires a new connection after any failure. The peer's ID spreads the other handshakes over time.
func (l *link) takeNextMethod() rpc.Method {
	l.probeCount++
	if l.observation.Failures&lastProbeMask != 0 || (l.probeCount+int(l.id))%listenerProbePeriod == 0 {
		return rpc.MethodProbeListener
	}
	return rpc.MethodProbePeer
}

func (p *Prober) recordResult(peer *link, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A full queue, on either side, is no evidence about the link.
	if peer.isProbing = false; !errors.Is(err, rpc.ErrOverloaded) {
		peer.hasResult = true
		peer.observation.addResult(err)
	}
}

// recordOutage counts an outage that a latency probe has found as a failed probe. The other probes miss most short
// outages, so a flapping node would keep the verdict that it is slow.
func (p *Prober) recordOutage(peer target, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.links, func(known *link) bool { return known.target == peer }); index >= 0 {
		p.links[index].observation.addResult(err)
	}
}

func (o *Observation) addResult(err error) {
	if o.Failures <<= 1; err != nil {
		o.Failures, o.Error = o.Failures|1, fmt.Sprintf("%.*s", maxErrorLength, err)
	} else if o.Failures == 0 {
		o.Error = ""
	}
}

func (p *Prober) sendProbe(peer target, method rpc.Method, timeout time.Duration) error {
	ctx, transport, deadline := context.Background(), p.config.Transport, p.config.Scheduler.Now()+timeout
	response, err := transport.Call(ctx, peer.address, method, timeout, probePadding)
	if errors.Is(err, rpc.ErrNotSent) && !p.config.Maps.GetMap().HasLevel(clustermap.Level3) {
		// A node of feature level 2 lacks the method. It reads the body of a ping, which tests one direction.
		_, err = transport.Call(ctx, peer.address, rpc.MethodPing, deadline-p.config.Scheduler.Now(), probePadding)
		return err
	}
	if err != nil {
		return err
	}
	if responder := clustermap.NodeID(wire.NewReader(response).Uvarint()); responder != peer.id {
		return fmt.Errorf("the machine at %s has node ID %d", peer.address, responder)
	}
	return nil
}

// ListObservations returns the results so far. It does not block.
func (p *Prober) ListObservations() (observations []Observation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.updateLinks()
	for _, peer := range p.links {
		if peer.hasResult {
			observations = append(observations, peer.observation)
		}
	}
	p.addLateCounts(observations)
	return observations
}

// ProbePeers returns observations of one probe of each peer on a new connection, within timeout.
func (p *Prober) ProbePeers(timeout time.Duration) []Observation {
	p.mutex.Lock()
	p.updateLinks()
	links := p.links
	p.mutex.Unlock()
	observations := make([]Observation, len(links))
	sched.RunParallel(p.config.Scheduler, len(links), func(index int) {
		observations[index].Node = links[index].id
		observations[index].addResult(p.sendProbe(links[index].target, rpc.MethodProbeListener, timeout))
	})
	return observations
}

// IsDemoted reports whether this node is demoted, or reaches none of its peers. In that case it may be unable to
// receive the map with its verdict. It does not block.
func (p *Prober) IsDemoted() bool {
	return p.isCutOff.Load() || p.config.Maps.GetMap().IsDemoted(p.config.NodeID)
}
