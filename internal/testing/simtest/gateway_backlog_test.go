package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

const (
	// The gateway's processor needs putCost for a put, and refusalCost for a refusal.
	putCost, refusalCost = 4 * time.Millisecond, 600 * time.Microsecond
	batchingTime         = 100 * time.Millisecond
	// maxRecoveryTime is the target for the time from the end of a pause to full service.
	maxRecoveryTime = 10 * time.Second
)

// stormLoad describes the puts of a queuedGateway.
type stormLoad struct {
	// loadPercent is the share of the capacity that the first attempts need.
	loadPercent int
	// unbatchedCost is added to putCost for a put that has queued for less than batchingTime.
	unbatchedCost time.Duration
	// steadyQueueLength is the queue that the load needs without any fault.
	steadyQueueLength int
}

// queuedGateway is a gateway with one processor, whose requests wait in the kernel. Its callers close their
// connections after timeout, and retry.
type queuedGateway struct {
	*trial
	machine *simcluster.Machine
	timeout time.Duration
	stormLoad
	queue   []*queuedRequest
	limiter admission.Limiter
	backlog admission.Backlog
	// lastFailureAt is when an attempt was last refused or timed out.
	lastFailureAt time.Duration
	// closedPutCount counts the puts that were started after their caller had left.
	closedPutCount int
}

// queuedRequest is one attempt of a call.
type queuedRequest struct {
	key                  string
	attemptCount         int
	sentAt               time.Duration
	isAnswered, isClosed bool
}

func (g *queuedGateway) sendAttempt(key string, attemptCount int) {
	request := &queuedRequest{key: key, attemptCount: attemptCount, sentAt: g.World.Now()}
	g.queue = append(g.queue, request)
	g.World.After(g.timeout, func() {
		if !request.isAnswered {
			g.failAttempt(request)
			request.isClosed = true
		}
	})
}

// failAttempt retries after a random backoff, unless the caller has left already.
func (g *queuedGateway) failAttempt(request *queuedRequest) {
	if request.isClosed {
		return
	}
	if request.isAnswered, g.lastFailureAt = true, g.World.Now(); request.attemptCount < maxAttemptCount {
		g.World.After(g.drawDuration(200*time.Millisecond), func() { g.sendAttempt(request.key, request.attemptCount+1) })
	}
}

// serveQueue runs in the gateway's process, so a pause stops it.
func (g *queuedGateway) serveQueue(stopped *sched.Event) {
	process := g.machine.Process
	sender := &caller{trial: g.trial, process: process, client: g.machine.Node.Client}
	for !stopped.IsSet() {
		if len(g.queue) == 0 {
			sched.Sleep(process, time.Millisecond)
			continue
		}
		request, queuedTime := g.queue[0], g.World.Now()-g.queue[0].sentAt
		g.queue = g.queue[1:]
		if !g.backlog.AdmitRequest(&g.limiter, process.Now(), queuedTime, func() (time.Duration, bool) { return queuedTime, request.isClosed }) {
			g.failAttempt(request)
			sched.Sleep(process, refusalCost)
			continue
		}
		if request.isClosed && queuedTime >= admission.MinAbandonedTime {
			g.closedPutCount++
		}
		startedAt := process.Now()
		g.limiter.StartRequest(startedAt, queuedTime)
		process.Go(func() {
			err := sender.putTiles(background, g.newTile(fmt.Sprint(request.key, "-", request.attemptCount), 100))
			if g.limiter.FinishRequest(startedAt, process.Now(), err == nil); err != nil {
				g.failAttempt(request)
			}
			request.isAnswered = true
		})
		if sched.Sleep(process, putCost); queuedTime < batchingTime && g.unbatchedCost > 0 {
			sched.Sleep(process, g.unbatchedCost)
		}
	}
}

func (g *queuedGateway) offerPuts(duration time.Duration) {
	for end := g.World.Now() + duration; g.World.Now() < end; g.Sleep(putCost * 100 / time.Duration(g.loadPercent)) {
		g.sendAttempt(fmt.Sprintf("slide-%d/%d", g.random.IntN(4), g.random.Int()), 1)
	}
}

func TestRetryStormsEndUnderRandomPauses(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 3, func(t *testing.T, seed uint64) { checkRetryStorms(t, seed, stormLoad{loadPercent: 60}) })
}

func TestRetryStormEndsNearSaturation(t *testing.T) {
	t.Parallel()
	checkRetryStorms(t, 1, stormLoad{loadPercent: 95})
}

// Real nodes keep about 70% of their capacity with short queues, whose batches are small. The refusals of a gateway keep its queue short.
func TestKnownBugRetryStormLastsIfOnlyLongQueuesSustainTheLoad(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "10s after a pause of", func(t *testing.T) {
		checkRetryStorms(t, 1, stormLoad{loadPercent: 85, unbatchedCost: putCost * 4 / 10, steadyQueueLength: 30})
	})
}

func checkRetryStorms(t *testing.T, seed uint64, load stormLoad) {
	runTrial(t, simcluster.Options{Seed: seed, NodeCount: 6, ShardCount: 2}, func(r *trial) {
		g := &queuedGateway{trial: r, machine: choose(r.random, r.Machines...), timeout: choose(r.random, time.Second, 3*time.Second), stormLoad: load}
		var stopped sched.Event
		g.machine.Process.Go(func() { g.serveQueue(&stopped) })
		if g.offerPuts(time.Second); g.lastFailureAt != 0 {
			r.Fatalf("an attempt has failed at %v, before any fault", g.lastFailureAt)
		}
		for _, paused := range [][]*simcluster.Machine{{g.machine}, r.chooseMachines(3 + r.random.IntN(4))} {
			for _, machine := range paused {
				machine.Process.Pause()
			}
			g.offerPuts(3*time.Second + r.drawDuration(2*time.Second))
			for _, machine := range paused {
				machine.Process.Resume()
			}
			resumedAt := r.World.Now()
			for g.offerPuts(time.Second); len(g.queue) > 10+g.steadyQueueLength || g.limiter.HasLimit() || r.World.Now()-g.lastFailureAt < time.Second; g.offerPuts(time.Second) {
				if r.World.Now()-resumedAt > maxRecoveryTime {
					r.Fatalf("%v after a pause of %d machines, with a timeout of %v: the last failure was at %v, %d requests are queued, and HasLimit is %t",
						maxRecoveryTime, len(paused), g.timeout, g.lastFailureAt, len(g.queue), g.limiter.HasLimit())
				}
			}
			r.T.Logf("%d paused, timeout %v: the last failure was %v after the pause", len(paused), g.timeout, g.lastFailureAt-resumedAt)
		}
		if g.closedPutCount > 0 {
			r.Fatalf("%d puts were started after their callers had left", g.closedPutCount)
		}
		stopped.Set()
		r.Sleep(g.timeout)
		r.checkHistory()
	})
}
