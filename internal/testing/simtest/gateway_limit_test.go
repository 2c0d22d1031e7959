package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
)

const (
	// The gateway's link carries the contents of limitedPutRate puts a second. Their keys and headers take a tenth of that.
	limitedPutRate  = 800
	limitedTileSize = 1000
	callerTimeout   = time.Second
	maxAttemptCount = 3
)

// limitedGateway admits puts by an admission.Limiter, as the S3 gateway does. Its callers time out and retry.
type limitedGateway struct {
	*trial
	machine *simcluster.Machine
	limiter admission.Limiter
	putCounts
}

// putCounts counts attempts: those that succeeded within callerTimeout, those that did not, and those that were not admitted.
type putCounts struct{ servedCount, lateCount, refusedCount int }

// startAttempt sends a put of key, and repeats it after a refusal or a timeout.
func (g *limitedGateway) startAttempt(key string, attemptCount int) {
	isServed := false
	isRefused := g.limiter.IsFull()
	delay := callerTimeout
	if isRefused {
		g.refusedCount++
		delay = g.drawDuration(callerTimeout / 5)
	} else {
		process := g.machine.Process
		startedAt, sender := process.Now(), &caller{trial: g.trial, process: process, client: g.machine.Node.Client}
		g.limiter.StartRequest(startedAt, 0)
		process.Go(func() {
			err := sender.putTiles(background, g.newTile(fmt.Sprint(key, "-", attemptCount), limitedTileSize))
			g.limiter.FinishRequest(startedAt, process.Now(), err == nil)
			if isServed = err == nil && process.Now()-startedAt < callerTimeout; isServed {
				g.servedCount++
			} else {
				g.lateCount++
			}
		})
	}
	g.World.After(delay, func() {
		if !isServed && attemptCount < maxAttemptCount {
			g.startAttempt(key, attemptCount+1)
		}
	})
}

// offerPuts starts rate new puts a second for duration, and returns the counts of that time.
func (g *limitedGateway) offerPuts(rate int, duration time.Duration) putCounts {
	g.putCounts = putCounts{}
	for end := g.World.Now() + duration; g.World.Now() < end; g.Sleep(time.Second / time.Duration(rate)) {
		g.startAttempt(fmt.Sprintf("slide-%d/%d", g.random.IntN(4), g.random.Int()), 1)
	}
	g.T.Logf("%d puts a second for %v: %+v", rate, duration, g.putCounts)
	return g.putCounts
}

func (g *limitedGateway) requireFullService(duration time.Duration) {
	const rate = limitedPutRate / 2
	if counts := g.offerPuts(rate, duration); counts.lateCount > 0 || counts.refusedCount > 0 {
		g.Fatalf("%d puts a second have %+v, expected no late or refused one", rate, counts)
	}
}

func runLimitedGatewayTrial(t *testing.T, scenario func(g *limitedGateway)) {
	t.Parallel()
	runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
		g := &limitedGateway{}
		// The gateway reports its load, or it would be demoted as slow, and large probes would fill its link.
		configure := func(config *node.Config) {
			config.MeasureLoad = func() (coreCount, bytesPerSecond float64) {
				if g.machine != nil && g.machine.Address == config.Location.Address {
					return 3, 0
				}
				return 0.5, 0
			}
		}
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 6, ShardCount: 1, Configure: configure}, func(r *trial) {
			r.Require(r.observer.putTiles(background, r.newTile("slide-0/first", limitedTileSize)))
			g.trial, g.machine = r, r.listOthers(r.findShard()...)[0]
			r.Network.SetNodeFaults(g.machine.Address, simnet.NodeFaults{BytesPerSecond: limitedPutRate * limitedTileSize})
			g.requireFullService(time.Second)
			scenario(g)
			r.Sleep(callerTimeout)
			r.checkHistory()
		})
	})
}

func TestGatewayServesItsCapacityUnderOverload(t *testing.T) {
	runLimitedGatewayTrial(t, func(g *limitedGateway) {
		g.offerPuts(2*limitedPutRate, 4*time.Second)
		if counts := g.offerPuts(2*limitedPutRate, 2*time.Second); counts.servedCount < 2*limitedPutRate*3/4 || counts.lateCount > 0 {
			g.Fatalf("2 s of overload have %+v, expected no late put and 3/4 of %d served a second", counts, limitedPutRate)
		}
		g.offerPuts(limitedPutRate/2, 3*time.Second)
		g.requireFullService(time.Second)
	})
}

func TestRetryStormEndsAfterAPause(t *testing.T) {
	runLimitedGatewayTrial(t, func(g *limitedGateway) {
		replicas := g.findShard()
		for _, machine := range replicas {
			machine.Process.Pause()
		}
		g.offerPuts(limitedPutRate/2, 5*time.Second)
		for _, machine := range replicas {
			machine.Process.Resume()
		}
		g.offerPuts(limitedPutRate/2, 3*time.Second)
		g.requireFullService(2 * time.Second)
	})
}

func TestFailoverStartsNoGatewayLimit(t *testing.T) {
	runLimitedGatewayTrial(t, func(g *limitedGateway) {
		// With the limited link, the backlog of the failover would be an overload.
		g.Network.SetNodeFaults(g.machine.Address, simnet.NodeFaults{})
		g.findShard()[0].Process.Pause()
		if counts := g.offerPuts(limitedPutRate, 3*time.Second); counts.refusedCount > 0 {
			g.Fatalf("a failover has %+v, expected no refused put", counts)
		}
		g.requireFullService(time.Second)
	})
}
