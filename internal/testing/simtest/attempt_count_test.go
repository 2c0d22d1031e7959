package simtest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// attemptCounts describes the requests of some gateways, and their calls.
type attemptCounts struct {
	requestCount, failedCount int
	// callCount excludes the pings.
	callCount, pingCount   int
	putCount, payloadCount int
}

const countedTileSize = 2000

// countingTransport counts the calls of a gateway.
type countingTransport struct {
	rpc.Transport
	*attemptCounts
}

func (c *attemptCounts) addCall(method rpc.Method, body [][]byte) {
	if method == rpc.MethodPing {
		c.pingCount++
		return
	}
	c.callCount++
	for _, part := range body {
		c.payloadCount += len(part) / countedTileSize
	}
}

func (t countingTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	t.addCall(method, body)
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

func (t countingTransport) StartCall(group *rpc.CallGroup, address string, method rpc.Method, timeout time.Duration, handler rpc.ResponseHandler, body ...[]byte) {
	t.addCall(method, body)
	t.Transport.StartCall(group, address, method, timeout, handler, body...)
}

// stallRepeatedly alternates pauses and running times of machine, each of half to all of its maximum, until isEnded.
func (r *trial) stallRepeatedly(machine *simcluster.Machine, maxPause, maxRunningTime time.Duration, isEnded *bool) {
	r.Main.Go(func() {
		for r.Sleep(r.drawDuration(maxRunningTime)); !*isEnded; r.Sleep(maxRunningTime/2 + r.drawDuration(maxRunningTime/2)) {
			machine.Process.Pause()
			r.Sleep(maxPause/2 + r.drawDuration(maxPause/2))
			machine.Process.Resume()
		}
	})
}

// countAttempts sends two gets for each put in an open loop, through gateways that the faults of inject spare.
func (r *trial) countAttempts(inject func(isEnded *bool)) attemptCounts {
	const gatewayCount, slideCount, requestInterval = 2, 40, 4 * time.Millisecond
	var counts attemptCounts
	var gateways []*caller
	for index := range gatewayCount {
		transport := countingTransport{r.Network.Attach(r.Main, fmt.Sprintf("gateway-%d:1", index), ""), &counts}
		gateways = append(gateways, &caller{trial: r, process: r.Main, client: client.NewEmbedded(r.Main, transport, r.Machines[0].Node.Agent, nil, nil, 0)})
	}
	formatKey := func(slide, index int) string { return fmt.Sprintf("slide-%d/%d", slide, index) }
	sched.RunParallel(r.Main, gatewayCount*slideCount, func(index int) {
		r.Require(gateways[index/slideCount].putTiles(background, r.newTile(formatKey(index%slideCount, 0), 100)))
	})
	counts = attemptCounts{}
	isEnded := false
	inject(&isEnded)
	sched.RunParallel(r.Main, int(6*time.Second/requestInterval), func(index int) {
		r.Sleep(time.Duration(index) * requestInterval)
		gateway, slide := choose(r.random, gateways...), r.random.IntN(slideCount)
		var err error
		if counts.requestCount++; index%3 == 0 {
			counts.putCount++
			err = gateway.putTiles(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), r.newTile(formatKey(slide, 1+index), countedTileSize))
		} else {
			_, err = gateway.getTiles(background, formatKey(slide, 0))
		}
		if err != nil {
			r.T.Logf("at %v: %v", r.World.Now(), err)
			counts.failedCount++
		}
	})
	isEnded = true
	return counts
}

func TestStallsDoNotMultiplyAttempts(t *testing.T) {
	const nodeCount, roundTripTime = 10, 3 * time.Millisecond
	for name, test := range map[string]struct {
		// maxPayloadCount is for 100 puts, and the other limits are for 100 requests.
		maxCallCount, maxPingCount, maxPayloadCount, maxFailedCount int
		inject                                                      func(r *trial, isEnded *bool)
	}{
		"one node stalls in bursts": {125, 8, 115, 0, func(r *trial, isEnded *bool) {
			r.stallRepeatedly(choose(r.random, r.Machines...), 1200*time.Millisecond, time.Second, isEnded)
		}},
		"commits take ten round trips": {101, 3, 100, 0, func(r *trial, _ *bool) {
			for _, machine := range r.Machines {
				machine.SSD.InjectDelay(8 * time.Millisecond)
			}
		}},
		"all nodes are slow": {105, 18, 102, 0, func(r *trial, isEnded *bool) {
			for _, machine := range r.Machines {
				r.Network.SetExtraLatency(machine.Address, 20*time.Millisecond)
				r.stallRepeatedly(machine, 120*time.Millisecond, 120*time.Millisecond, isEnded)
			}
		}},
		// Their shards need seconds for an election.
		"two of the slow nodes stop": {160, 20, 120, 2, func(r *trial, isEnded *bool) {
			for index, machine := range r.chooseMachines(nodeCount) {
				if r.Network.SetExtraLatency(machine.Address, 20*time.Millisecond); index < 2 {
					r.stallRepeatedly(machine, 4*time.Second, 3*time.Second, isEnded)
				} else {
					r.stallRepeatedly(machine, 120*time.Millisecond, 120*time.Millisecond, isEnded)
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeed := func(t *testing.T, seed uint64) {
				runTrial(t, simcluster.Options{Seed: seed, NodeCount: nodeCount, ShardCount: 4 * nodeCount}, func(r *trial) {
					r.Network.SetBaseLatency(roundTripTime / 2)
					counts := r.countAttempts(func(isEnded *bool) { test.inject(r, isEnded) })
					t.Logf("%+v", counts)
					if 100*counts.callCount > test.maxCallCount*counts.requestCount || 100*counts.payloadCount > test.maxPayloadCount*counts.putCount ||
						100*counts.pingCount > test.maxPingCount*counts.requestCount || 100*counts.failedCount > test.maxFailedCount*counts.requestCount {
						t.Errorf("expected at most %d calls, %d pings and %d failures in 100 requests, and %d payloads in 100 puts",
							test.maxCallCount, test.maxPingCount, test.maxFailedCount, test.maxPayloadCount)
					}
					r.checkHistory()
				})
			}
			runSeeds(t, 1, 2, runSeed)
			// Only failovers make the counts vary much.
			if test.maxFailedCount > 0 {
				for _, seed := range []uint64{7, 15, 20} {
					runSeedSubtest(t, seed, func(t *testing.T) { runSeed(t, seed) })
				}
			}
		})
	}
}
