package clock

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	sampleTimeout = time.Second
	// batchSize is the number of peers that are asked at a time: the replication peers of a typical node.
	batchSize = 8
)

type clockResponse struct {
	UnixMicroseconds int64 `json:"unix_microseconds"`
}

// Serve reports the local wall clock to peers. Call it before the node serves rpc.MethodGetMap.
func Serve(server rpc.Server, scheduler sched.Scheduler) {
	rpc.HandleJSON(server, rpc.MethodReadClock, func(string, struct{}) (clockResponse, error) {
		return clockResponse{UnixMicroseconds: scheduler.WallTime().UnixMicro()}, nil
	})
}

// round is one reading of several clocks.
type round struct {
	Config
	// hasOldPeers is set at clustermap.Level1, where a peer may lack rpc.MethodReadClock.
	hasOldPeers bool
	answered    sched.Signal
	gains       *gainDetector

	mutex        sync.Mutex
	samples      []bounds
	oldPeerCount int
	pendingCount int
}

// collectSamples returns samples of the local clock and of at least two others, or nil. Peers of
// the first release count without a sample, so that the first upgraded nodes can accept writes.
func collectSamples(config Config, gains *gainDetector) []bounds {
	clusterMap := config.Maps.GetMap()
	sentAt := config.Scheduler.Now()
	wallTime := config.Scheduler.WallTime()
	r := &round{
		Config: config, hasOldPeers: !clusterMap.HasLevel(clustermap.Level2), answered: config.Scheduler.NewSignal(),
		samples: []bounds{newSample(wallTime, sentAt, config.Scheduler.Now())}, gains: gains,
	}
	for addresses := range slices.Chunk(listPeers(clusterMap, config.NodeID), batchSize) {
		if samples, oldPeerCount := r.sampleBatch(addresses); len(samples)+oldPeerCount >= minSampleCount {
			return samples
		}
	}
	return nil
}

// listPeers returns the distinct addresses of the other nodes. Those that share a group with self are
// first: they are connected already, and a leader can reach two of them.
func listPeers(clusterMap *clustermap.Map, self clustermap.NodeID) (addresses []string) {
	isListed := map[string]bool{clusterMap.GetNode(self).Address: true}
	addPeer := func(node *clustermap.Node) {
		if node.State != clustermap.NodeRemoved && !isListed[node.Address] {
			isListed[node.Address] = true
			addresses = append(addresses, node.Address)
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
func (r *round) sampleBatch(addresses []string) (samples []bounds, oldPeerCount int) {
	r.mutex.Lock()
	r.pendingCount = len(addresses)
	r.mutex.Unlock()
	for _, address := range addresses {
		r.Scheduler.Go(func() { r.samplePeer(address) })
	}
	for {
		r.answered.Wait(context.Background(), sched.Forever)
		r.mutex.Lock()
		samples, oldPeerCount = slices.Clone(r.samples), r.oldPeerCount
		isFinished := r.pendingCount == 0
		r.mutex.Unlock()
		if isFinished || isConclusive(samples) {
			return samples, oldPeerCount
		}
	}
}

func (r *round) samplePeer(address string) {
	sample, err := r.readClock(address)
	isOld := false
	// A missing handler and a missing connection give the same error, so a method of every release tells them apart.
	if r.hasOldPeers && errors.Is(err, rpc.ErrNotSent) && r.servesMap(address) {
		sample, err = r.readClock(address)
		isOld = errors.Is(err, rpc.ErrNotSent)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.samples = append(r.samples, sample)
		r.gains.addSample(address, sample, r.Scheduler.Now())
	} else if isOld {
		r.oldPeerCount++
	}
	r.pendingCount--
	r.answered.Notify()
}

func (r *round) readClock(address string) (bounds, error) {
	sentAt := r.Scheduler.Now()
	response, err := rpc.CallJSON[clockResponse](context.Background(), r.Transport, address, rpc.MethodReadClock, sampleTimeout, struct{}{})
	receivedAt := r.Scheduler.Now()
	if err == nil && receivedAt-sentAt > sampleTimeout {
		// This process was paused, so the sample's bounds are too wide.
		err = rpc.ErrTimeout
	}
	return newSample(time.UnixMicro(response.UnixMicroseconds), sentAt, receivedAt), err
}

func (r *round) servesMap(address string) bool {
	request := protocol.GetMapRequest{KnownVersion: math.MaxUint64}
	_, err := rpc.CallJSON[protocol.MapResponse](context.Background(), r.Transport, address, rpc.MethodGetMap, sampleTimeout, request)
	return err == nil
}
