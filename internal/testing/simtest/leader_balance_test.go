package simtest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// leaderShare is the number of shards for each node.
const leaderShare = 4

// methodCounter counts the calls that a node starts.
type methodCounter struct {
	rpc.Transport
	counts map[rpc.Method]int
}

func (c methodCounter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	c.counts[method]++
	return c.Transport.Call(ctx, address, method, timeout, body...)
}

func (c methodCounter) StartCall(group *rpc.CallGroup, address string, method rpc.Method, timeout time.Duration, handler rpc.ResponseHandler, body ...[]byte) {
	c.counts[method]++
	c.Transport.StartCall(group, address, method, timeout, handler, body...)
}

// balanceTrial is a cluster in which all shards get puts, and all nodes measure their peers.
type balanceTrial struct {
	*trial
	callCounts map[rpc.Method]int
}

// balanceResult describes one period. Its rates are for one node and second.
type balanceResult struct {
	maxLeaderCount, electionCount, controlElectionCount, versionCount, demotedCount, sheddingCount int
	probeRate, pushRate, appendRate                                                                float64
}

func runBalanceTrial(t *testing.T, seed uint64, nodeCount int, scenario func(b *balanceTrial)) {
	b := &balanceTrial{callCounts: map[rpc.Method]int{}}
	options := simcluster.Options{Seed: seed, NodeCount: nodeCount, ShardCount: leaderShare * nodeCount}
	options.Configure = func(config *node.Config) { config.Transport = methodCounter{config.Transport, b.callCounts} }
	runTrial(t, options, func(r *trial) {
		b.trial = r
		isStopped := false
		defer func() { isStopped = true }()
		r.Main.Go(func() {
			for count := 0; !isStopped; count++ {
				if gateway := r.Machines[count%nodeCount]; gateway.Node != nil && !gateway.Process.IsKilled() {
					sender, added := &caller{trial: r, process: gateway.Process, client: gateway.Node.Client}, r.newTile(fmt.Sprintf("slide-%d/%d", r.random.IntN(1000), count), 100)
					gateway.Node.Prober.NoteActivity()
					gateway.Process.Go(func() { _ = sender.putTiles(background, added) }) // The history has the outcome.
				}
				r.Sleep(time.Second / time.Duration(2*nodeCount))
			}
		})
		r.Sleep(5 * time.Second)
		scenario(b)
	})
}

// countLeaders returns the number of data shards that each running machine leads, and the sums of the terms.
func (b *balanceTrial) countLeaders(terms map[clustermap.ShardID]uint64) (counts []int) {
	for _, machine := range b.Machines {
		count := 0
		if machine.Node != nil && !machine.Process.IsKilled() {
			for _, report := range machine.Node.GetNodeReport().Groups {
				if terms[report.Shard] = max(terms[report.Shard], report.Term); report.Shard != clustermap.ControlShard {
					count++
				}
			}
		}
		counts = append(counts, count)
	}
	return counts
}

func (b *balanceTrial) observeFor(duration time.Duration) (result balanceResult) {
	terms, firstVersion := map[clustermap.ShardID]uint64{}, b.findNewestMap().Version
	addTerms := func(sign int) {
		for shard, term := range terms {
			if result.electionCount += sign * int(term); shard == clustermap.ControlShard {
				result.controlElectionCount += sign * int(term)
			}
		}
	}
	b.countLeaders(terms)
	addTerms(-1)
	clear(b.callCounts)
	var demoted, shedding []clustermap.NodeID
	for end := b.World.Now() + duration; b.World.Now() < end; b.Sleep(time.Second) {
		result.maxLeaderCount = max(result.maxLeaderCount, slices.Max(b.countLeaders(terms)))
		for _, member := range b.findNewestMap().Nodes {
			if member.IsDemoted() {
				demoted = append(demoted, member.ID)
			} else if member.SheddingEvidence != "" {
				shedding = append(shedding, member.ID)
			}
		}
	}
	addTerms(1)
	getRate := func(method rpc.Method) float64 {
		return float64(b.callCounts[method]) / duration.Seconds() / float64(len(b.Machines))
	}
	result.probeRate, result.pushRate, result.appendRate = getRate(rpc.MethodProbeLatency), getRate(rpc.MethodPushDelta), getRate(rpc.MethodAppendChanges)
	result.demotedCount, result.sheddingCount = len(clustermap.UniteNodes(demoted)), len(clustermap.UniteNodes(shedding))
	result.versionCount = int(b.findNewestMap().Version - firstVersion)
	b.T.Logf("%+v", result)
	return result
}

// startBursts injects a fault into each of machines for 1 to 4 s at a time, after up to maxGap without it.
func (b *balanceTrial) startBursts(machines []*simcluster.Machine, maxGap time.Duration, inject func(*simcluster.Machine) (remove func())) (stop func()) {
	isStopped := false
	for _, machine := range machines {
		b.Main.Go(func() {
			for b.Sleep(b.drawDuration(maxGap)); !isStopped; b.Sleep(b.drawDuration(maxGap)) {
				remove := inject(machine)
				b.Sleep(time.Second + b.drawDuration(3*time.Second))
				remove()
			}
		})
	}
	return func() { isStopped = true }
}

func TestBurstsOfATenthOfTheNodesCauseBoundedWork(t *testing.T) {
	t.Parallel()
	const nodeCount = 50
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
		runBalanceTrial(t, seed, nodeCount, func(b *balanceTrial) {
			if calm := b.observeFor(5 * time.Second); calm.probeRate > 9 || calm.electionCount+calm.versionCount > 0 {
				t.Errorf("without a fault, expected at most 9 probes a second, no election and no map version")
			}
			var noisy []*simcluster.Machine
			for _, index := range b.random.Perm(nodeCount)[:nodeCount/10] {
				noisy = append(noisy, b.Machines[index])
			}
			defer b.startBursts(noisy, 20*time.Second, b.limitProcessor)()
			result := b.observeFor(time.Minute)
			if result.maxLeaderCount > leaderShare*3/2 || result.electionCount > 6*leaderShare*len(noisy) || result.versionCount > 20 || result.pushRate > 0.1 {
				t.Errorf("expected at most 1.5 shares on a node, 6 shares of transfers for each slow node, 20 versions and 0.1 pushes a second")
			}
			// A node may spend its 256 saved rounds in this minute.
			if result.probeRate > 9+256*8/60 || result.demotedCount+result.sheddingCount < len(noisy)-1 {
				t.Errorf("expected at most 43 probes a second, and verdicts on the slow nodes")
			}
		})
	})
}

func TestBurstsOfAllSSDsPileUpNoLeaderships(t *testing.T) {
	t.Parallel()
	const nodeCount = 15
	runSeeds(t, 1, 2, func(t *testing.T, seed uint64) {
		runBalanceTrial(t, seed, nodeCount, func(b *balanceTrial) {
			defer b.startBursts(b.Machines, 15*time.Second, func(machine *simcluster.Machine) func() {
				machine.SSD.InjectDelay(80 * time.Millisecond)
				return func() { machine.SSD.InjectDelay(0) }
			})()
			if result := b.observeFor(time.Minute); result.maxLeaderCount > 3*leaderShare || result.electionCount > 4*leaderShare*nodeCount {
				t.Errorf("expected at most 3 shares on a node, and 4 transfers for each shard")
			}
		})
	})
}

func TestLeadershipsOfTwoAdjacentDeadNodesSpreadEvenly(t *testing.T) {
	t.Parallel()
	runBalanceTrial(t, 1, 15, func(b *balanceTrial) {
		for _, id := range b.findNewestMap().Shards[5*leaderShare].Nodes[:2] {
			b.Machines[id-1].Kill()
		}
		b.observeFor(7 * time.Second)
		if result := b.observeFor(8 * time.Second); result.maxLeaderCount > leaderShare*5/4 || result.electionCount > 0 {
			t.Errorf("expected at most 1.25 shares on a node, and no further transfer")
		}
	})
}

func TestBusyShardsOfOneLeaderMoveToOtherVoters(t *testing.T) {
	t.Parallel()
	const busyCount, batchSize = 3, 20
	options := simcluster.Options{NodeCount: 8, ShardCount: 8 * leaderShare}
	options.Configure = func(config *node.Config) {
		config.MeasureMachine = func(float64) (busyShare, stolenShare float64) { return 0.7, 0 }
	}
	runTrial(t, options, func(r *trial) {
		busy, initial, isStopped := map[clustermap.ShardID]bool{}, r.findNewestMap(), false
		for index := 0; len(busy) < busyCount; index++ {
			slide := fmt.Sprint("slide-", index)
			shard := initial.FindShard(tile.NewRoutingKey(simcluster.Bucket, slide+"/0"))
			if shard.Nodes[0] != 3 || busy[shard.ID] {
				continue
			}
			busy[shard.ID] = true
			r.Main.Go(func() {
				for count := 0; !isStopped; r.Sleep(200 * time.Millisecond) {
					tiles := make([]client.Tile, batchSize)
					for offset := range tiles {
						tiles[offset], count = r.newTile(fmt.Sprint(slide, "/", count), 100), count+1
					}
					r.Machines[2].Node.Prober.NoteActivity()
					r.Require(r.observer.putTiles(background, tiles...))
				}
			})
		}
		listLeaders := func() (leaders []clustermap.NodeID) {
			for _, machine := range r.Machines {
				for _, report := range machine.Node.GetNodeReport().Groups {
					if busy[report.Shard] {
						leaders = append(leaders, machine.Node.Identity.NodeID)
					}
				}
			}
			return slices.Compact(leaders)
		}
		if r.Sleep(15 * time.Second); len(listLeaders()) < busyCount-1 {
			r.Fatalf("the busy shards are led by the nodes %v, expected at least %d", listLeaders(), busyCount-1)
		}
		isStopped = true
		if r.Sleep(20 * time.Second); !slices.Equal(listLeaders(), []clustermap.NodeID{3}) {
			r.Fatalf("the idle shards are led by the nodes %v, expected node 3", listLeaders())
		}
		r.readAll()
		r.checkHistory()
	})
}
