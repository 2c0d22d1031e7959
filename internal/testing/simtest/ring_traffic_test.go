package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

const (
	// remoteLatency makes the round trip between two machines about 3 ms.
	remoteLatency = 1350 * time.Microsecond
	// A node's peak share has these requests a second. A viewport is viewportTileCount gets.
	peakPutRate, peakViewportRate, peakGetRate = 342, 10, 317
	viewportTileCount                          = 35
	ringNodeCount, ringTileSize                = 10, 6000
)

// clockCallCounter counts the calls for clock samples.
type clockCallCounter struct {
	rpc.Transport
	count *int
}

func (c clockCallCounter) StartCall(group *rpc.CallGroup, address string, method rpc.Method, timeout time.Duration, handler rpc.ResponseHandler, body ...[]byte) {
	if method == rpc.MethodSampleClock {
		*c.count++
	}
	c.Transport.StartCall(group, address, method, timeout, handler, body...)
}

// ringLoad sends open-loop requests through the gateways of all nodes.
type ringLoad struct {
	*trial
	// gateways has the machines that get requests.
	gateways       []*simcluster.Machine
	clockCallCount int
	putCount       int
}

// ringResult has sorted latencies, and the increases of the counters of all nodes.
type ringResult struct {
	putLatencies, getLatencies []time.Duration
	failureCount               int
	clockCallCount             int
	counts                     replication.StagingCounts
	// journalRatio is the bytes that all journals have written for each byte of a put.
	journalRatio float64
}

func runRingLoad(t *testing.T, scenario func(l *ringLoad)) {
	t.Helper()
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) { runRingSeed(t, seed, scenario) })
}

func runRingSeed(t *testing.T, seed uint64, scenario func(l *ringLoad)) {
	t.Helper()
	load := &ringLoad{}
	options := simcluster.Options{Seed: seed, NodeCount: ringNodeCount, ShardCount: 4 * ringNodeCount, IsThrottled: true}
	options.Settings.ChunkSize = 1 << 20
	options.Configure = func(config *node.Config) {
		config.Transport, config.StagingCode = clockCallCounter{config.Transport, &load.clockCallCount}, 3
	}
	runTrial(t, options, func(r *trial) {
		load.trial, load.gateways = r, r.Machines
		r.Network.SetBaseLatency(remoteLatency)
		for slide := range 100 {
			r.Require(r.observer.client.PutBatch(background, simcluster.Bucket, []client.Tile{r.newTile(fmt.Sprintf("slide-%d/0", slide), ringTileSize)})[0].Err)
		}
		// The nodes measure their round trips, and the gateways get their fences.
		load.runShare(0.05, 11*time.Second)
		scenario(load)
	})
}

func (l *ringLoad) sumCounts(total *replication.StagingCounts, sign int64) {
	for _, machine := range l.Machines {
		counts := machine.Node.Host.GetStagingCounts()
		total.CopiedCount += sign * counts.CopiedCount
		for code, size := range counts.BytesByCode {
			total.BytesByCode[code] += sign * size
		}
		for kind := range replication.TrafficKindCount {
			total.Traffic.Batches[kind] += sign * counts.Traffic.Batches[kind]
		}
	}
}

// runShare sends share times each node's peak share for duration, and waits for the responses.
func (l *ringLoad) runShare(share float64, duration time.Duration) *ringResult {
	result, pendingCount, end := &ringResult{clockCallCount: -l.clockCallCount}, 0, l.World.Now()+duration
	l.sumCounts(&result.counts, -1)
	journalSize := l.sumWrittenBytes(device.CauseJournal)
	startRequest := func(latencies *[]time.Duration, request func(gateway *simcluster.Machine) error) {
		gateway, startedAt := choose(l.random, l.gateways...), l.World.Now()
		pendingCount++
		gateway.Process.Go(func() {
			if request(gateway) != nil {
				result.failureCount++
			}
			*latencies = append(*latencies, l.World.Now()-startedAt)
			pendingCount--
		})
	}
	startGet := func(slide int) {
		startRequest(&result.getLatencies, func(gateway *simcluster.Machine) error {
			_, err := gateway.Node.Client.Head(background, simcluster.Bucket, fmt.Sprintf("slide-%d/0", slide))
			return err
		})
	}
	repeatAt := func(rate float64, start func(slide int)) func() {
		return func() {
			for ; l.World.Now() < end; l.Sleep(time.Duration(l.random.ExpFloat64() * float64(time.Second) / (rate * share * ringNodeCount))) {
				start(l.random.IntN(100))
			}
		}
	}
	l.runParallel(repeatAt(peakGetRate, startGet), repeatAt(peakViewportRate, func(slide int) {
		for range viewportTileCount {
			l.World.After(time.Duration(l.random.Int64N(int64(5*time.Millisecond))), func() { startGet(slide) })
		}
	}), repeatAt(peakPutRate, func(slide int) {
		startRequest(&result.putLatencies, func(gateway *simcluster.Machine) error { return l.putThrough(gateway, slide) })
	}))
	l.sumCounts(&result.counts, 1)
	result.clockCallCount += l.clockCallCount
	for l.Sleep(10 * time.Millisecond); pendingCount > 0; {
		l.Sleep(10 * time.Millisecond)
	}
	result.journalRatio = float64(l.sumWrittenBytes(device.CauseJournal)-journalSize) / float64(len(result.putLatencies)*ringTileSize)
	slices.Sort(result.putLatencies)
	slices.Sort(result.getLatencies)
	return result
}

func (l *ringLoad) putThrough(gateway *simcluster.Machine, slide int) error {
	l.putCount++
	remote := newRemoteCaller(gateway.Process, 0)
	remote.timing.ConnectionIdleTime = time.Second
	gateway.Node.Clock.RequestSamples()
	tiles := []client.Tile{l.newTile(fmt.Sprintf("slide-%d/put-%d", slide, l.putCount), ringTileSize)}
	return gateway.Node.Client.PutBatch(router.WithCaller(background, remote), simcluster.Bucket, tiles)[0].Err
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100].Round(100 * time.Microsecond)
}

func (r *ringResult) String() string {
	return fmt.Sprintf("put p50 %v, p99 %v, max %v; get p50 %v, p99 %v, max %v; %d failures; bytes by code %v; %d copy entries for %d puts; journal ratio %.2f",
		getPercentile(r.putLatencies, 50), getPercentile(r.putLatencies, 99), getPercentile(r.putLatencies, 100),
		getPercentile(r.getLatencies, 50), getPercentile(r.getLatencies, 99), getPercentile(r.getLatencies, 100),
		r.failureCount, r.counts.BytesByCode[1:], r.counts.CopiedCount, len(r.putLatencies), r.journalRatio)
}

func TestRingTrafficIsBoundedAtAnyLoad(t *testing.T) {
	t.Parallel()
	runRingLoad(t, func(l *ringLoad) {
		for _, test := range []struct {
			share    float64
			duration time.Duration
			// maxRate is in batches, clock calls and their responses that a node sends in a second.
			maxRate float64
		}{{0.05, 5 * time.Second, 300}, {0.5, time.Second, 800}, {1, time.Second, 800}, {3, time.Second / 2, 800}} {
			l.runShare(test.share, time.Second/2)
			result, nodeSeconds := l.runShare(test.share, test.duration), ringNodeCount*test.duration.Seconds()
			rate := 2 * float64(result.clockCallCount) / nodeSeconds
			description := fmt.Sprintf("clock calls and responses %.0f", rate)
			for kind, count := range result.counts.Traffic.Batches {
				rate += float64(count) / nodeSeconds
				description += fmt.Sprintf(", %v %.0f", replication.TrafficKind(kind), float64(count)/nodeSeconds)
			}
			l.T.Logf("share %v: %.0f a second (%s); %v", test.share, rate, description, result)
			if rate > test.maxRate || result.failureCount > 0 || getPercentile(result.putLatencies, 99) > 40*time.Millisecond {
				l.T.Errorf("share %v: expected at most %v a second, no failure and a put p99 of at most 40 ms", test.share, test.maxRate)
			}
		}
	})
}
