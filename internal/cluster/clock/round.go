package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	sampleTimeout = time.Second
	// batchSize is the number of peers that are asked at a time: the replication peers of a typical node.
	batchSize = 8
)

type clockResponse struct {
	UnixMicroseconds int64 `json:"unix_microseconds"`
	// VerifiedMicroseconds is 0 if the node has no verified time.
	VerifiedMicroseconds int64  `json:"verified_microseconds,omitempty"`
	Epoch                uint64 `json:"epoch,omitempty"`
	// IsProvisional is that of the node's verifiedOffset.
	IsProvisional bool `json:"is_provisional,omitempty"`
}

// Server reports a node's times to its peers.
type Server struct {
	// verified is nil until the node has a verified time. Its writers hold Clock.mutex.
	verified atomic.Pointer[verifiedOffset]
}

// Serve must precede the handler of rpc.MethodGetMap.
func Serve(server rpc.Server, scheduler sched.Scheduler) *Server {
	s := &Server{}
	rpc.HandleJSON(server, rpc.MethodReadClock, func(string, struct{}) (clockResponse, error) {
		response := clockResponse{UnixMicroseconds: scheduler.WallTime().UnixMicro()}
		if verified := s.verified.Load().removeSlew(scheduler); verified != nil {
			response.VerifiedMicroseconds, response.Epoch = (verified.offset + scheduler.Now()).Microseconds(), verified.epoch
			response.IsProvisional = verified.isProvisional
		}
		return response, nil
	})
	serveSamples(server, scheduler)
	return s
}

// round is one reading of several clocks.
type round struct {
	Config
	answered    sched.Signal
	peerClocks  *peerClocks
	ownVerified *verifiedOffset
	// needsEpoch means that the round looks for a peer whose epoch is not provisional.
	needsEpoch bool

	mutex        sync.Mutex
	samples      []bounds
	verified     []verifiedSample
	pendingCount int
}

// collectSamples returns samples of the local wall clock and of at least two others, or nil, and the verified times of those peers.
func collectSamples(config Config, peerClocks *peerClocks, ownVerified *verifiedOffset) ([]bounds, []verifiedSample) {
	sentAt := config.Scheduler.Now()
	wallTime := config.Scheduler.WallTime()
	r := &round{
		Config: config, answered: config.Scheduler.NewSignal(), ownVerified: ownVerified,
		samples: []bounds{newSample(wallTime, sentAt, config.Scheduler.Now())}, peerClocks: peerClocks,
	}
	clusterMap := config.Maps.GetMap()
	r.needsEpoch = ownVerified.needsEpoch(clusterMap)
	for addresses := range slices.Chunk(listPeers(clusterMap, config.NodeID, r.needsEpoch), batchSize) {
		if samples, verified := r.sampleBatch(addresses); len(samples) >= minSampleCount {
			return samples, verified
		}
	}
	return nil, nil
}

// listPeers returns the distinct addresses of the other nodes. Those that share a group with self are
// first: they are connected already, and a leader can reach two of them. With startsWithControl, the control group's nodes precede them.
func listPeers(clusterMap *clustermap.Map, self clustermap.NodeID, startsWithControl bool) (addresses []string) {
	isListed := map[string]bool{clusterMap.GetNode(self).Address: true}
	addPeer := func(node *clustermap.Node) {
		if node.State != clustermap.NodeRemoved && !isListed[node.Address] {
			isListed[node.Address] = true
			addresses = append(addresses, node.Address)
		}
	}
	if startsWithControl {
		for _, id := range clusterMap.Control.Nodes {
			addPeer(clusterMap.GetNode(id))
		}
	}
	for _, groups := range [][]clustermap.Shard{clusterMap.Shards, {clusterMap.Control}} {
		for index := range groups {
			if members := groups[index].Nodes; slices.Contains(members, self) {
				for _, id := range members {
					addPeer(clusterMap.GetNode(id))
				}
			}
		}
	}
	for index := range clusterMap.Nodes {
		addPeer(&clusterMap.Nodes[(int(self)+index)%len(clusterMap.Nodes)])
	}
	return addresses
}

// sampleBatch returns the results so far, once they are conclusive or all of addresses have answered or failed.
func (r *round) sampleBatch(addresses []string) (samples []bounds, verified []verifiedSample) {
	r.mutex.Lock()
	r.pendingCount = len(addresses)
	r.mutex.Unlock()
	for _, address := range addresses {
		r.Scheduler.Go(func() { r.samplePeer(address) })
	}
	for {
		r.answered.Wait(context.Background(), sched.Forever)
		r.mutex.Lock()
		samples, verified = slices.Clone(r.samples), slices.Clone(r.verified)
		isFinished := r.pendingCount == 0
		r.mutex.Unlock()
		if isFinished || isConclusive(samples) && areVerifiedTimesConclusive(r.ownVerified, verified) && (!r.needsEpoch || slices.ContainsFunc(verified, isEstablished)) {
			return samples, verified
		}
	}
}

// readPeerClock also adds its result to samples.
func readPeerClock(config *Config, address string, samples *peerClocks) (_ clockResponse, sentAt, receivedAt time.Duration, _ error) {
	sentAt = config.Scheduler.Now()
	response, err := rpc.CallJSON[clockResponse](context.Background(), config.Transport, address, rpc.MethodReadClock, sampleTimeout, struct{}{})
	receivedAt = config.Scheduler.Now()
	if err == nil {
		samples.addSample(address, peerSample{time.Duration(response.UnixMicroseconds) * time.Microsecond, sentAt, receivedAt})
	}
	return response, sentAt, receivedAt, err
}

func (r *round) samplePeer(address string) {
	response, sentAt, receivedAt, err := readPeerClock(&r.Config, address, r.peerClocks)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// After a pause of this process, the sample's bounds are too wide.
	if err == nil && receivedAt-sentAt <= sampleTimeout {
		sample := newSample(time.UnixMicro(response.UnixMicroseconds), sentAt, receivedAt)
		r.samples = append(r.samples, sample)
		if response.VerifiedMicroseconds != 0 {
			verified := newSample(time.UnixMicro(response.VerifiedMicroseconds), sentAt, receivedAt)
			r.verified = append(r.verified, verifiedSample{bounds: verified, epoch: response.Epoch, isProvisional: response.IsProvisional})
		}
	}
	r.pendingCount--
	r.answered.Notify()
}
