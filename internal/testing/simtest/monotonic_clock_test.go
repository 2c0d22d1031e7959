package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

const clockTestKey = "slide/0"

// runTask runs task in the caller's process, and waits for it.
func (c *caller) runTask(task func()) {
	var finished sched.Event
	c.process.Go(func() {
		task()
		finished.Set()
	})
	finished.Wait(background, c.Main, sched.Forever)
}

// putAndVerify requires that a put for remote is stored if it is acknowledged, and else has no effect.
func (c *caller) putAndVerify(remote router.Caller, key string) {
	source := c.newTile(key, 100)
	putError := c.putTiles(router.WithCaller(background, remote), source)
	stored, err := c.observer.client.Head(background, simcluster.Bucket, key)
	if err == nil && !errors.Is(putError, client.ErrUnknownOutcome) && (stored.MD5 == *source.MD5) != (putError == nil) {
		c.Fatalf("the put of MD5 %x returned %v, and the key has MD5 %x", *source.MD5, putError, stored.MD5)
	}
}

func TestPutDuringPauseOfLeaderClockIsNotDropped(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway, leader := r.newCaller("gateway:1"), r.findShard()[0].Process
		r.Require(r.observer.putTiles(background, r.newTile(clockTestKey, 100)))
		r.Sleep(10 * time.Millisecond)
		leader.PauseWithClock()
		r.World.After(300*time.Millisecond, leader.Resume)
		gateway.putAndVerify(newRemoteCaller(gateway.process, time.Millisecond), clockTestKey)
	})
}

func TestPutAfterPauseOfGatewayClockIsStored(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		gateway := r.newCaller("gateway:1")
		r.Require(gateway.putTiles(background, r.newTile(clockTestKey, 100)))
		gateway.process.PauseWithClock()
		r.Sleep(4 * time.Second)
		r.Require(r.observer.putTiles(background, r.newTile(clockTestKey, 100)))
		r.Sleep(time.Second)
		gateway.process.Resume()
		// Each new reading of the leader's clock has a longer round trip than the one from before the pause.
		r.Network.SetExtraLatency("gateway:1", 2*time.Millisecond)
		remote, source := newRemoteCaller(gateway.process, time.Millisecond), r.newTile(clockTestKey, 100)
		r.Sleep(2 * minWaitingTime)
		r.Require(gateway.putTiles(router.WithCaller(background, remote), source))
		if stored, err := r.observer.client.Head(background, simcluster.Bucket, clockTestKey); err != nil || stored.MD5 != *source.MD5 {
			r.Fatalf("the key has MD5 %x and error %v, expected %x", stored.MD5, err, *source.MD5)
		}
	})
}

// stalledCaller calls stall in the Confirm that follows skippedCount round trips.
type stalledCaller struct {
	*remoteCaller
	skippedCount int
	stall        func()
}

func (c *stalledCaller) Confirm(since, timeout time.Duration) (time.Duration, error) {
	if c.roundTripCount == c.skippedCount {
		c.stall()
	}
	return c.remoteCaller.Confirm(since, timeout)
}

// While the gateway probes the put's caller, another put reads the clock of a new leader with a shorter uptime.
func TestPutAtDeposedLeaderIsNotDropped(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.Sleep(20 * time.Second)
		voters := r.findShard()
		for _, follower := range voters[1:] {
			follower.KillProcess()
			follower.Start()
			r.WaitUntilHealthy()
		}
		gateway := r.newCaller("gateway:1")
		r.Require(r.observer.putTiles(background, r.newTile(clockTestKey, 100)))
		r.Sleep(time.Second)
		remote := &stalledCaller{remoteCaller: newRemoteCaller(gateway.process, 0), stall: func() {
			r.isolateMachines(voters[0])
			voters[0].Process.Pause()
			r.Require(gateway.putTiles(background, r.newTile("slide/other", 100)))
			voters[0].Process.Resume()
			r.World.After(time.Second, r.Network.Heal)
		}}
		r.Sleep(2 * minWaitingTime)
		gateway.putAndVerify(remote, clockTestKey)
	})
}

func TestGatewayPutsAreLinearizableUnderClockFaults(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 2}, func(r *trial) {
		var gateways []*caller
		isStopped := false
		tasks := []func(){func() {
			for range 3 {
				r.runRound([]fault{{"stopped clock", 4, (*round).pauseVirtualMachine}, {"slewed clock", 2, (*round).slewClock}, {"crash", 1, (*round).crashMachine}}, gateways)
			}
			isStopped = true
		}}
		for index := range 3 {
			gateway := r.newCaller(fmt.Sprintf("gateway-%d:1", index))
			gateways = append(gateways, gateway)
			tasks = append(tasks, func() {
				for ; !isStopped; r.Sleep(r.drawDuration(time.Second)) {
					gateway.runTask(func() {
						source := r.newTile(fmt.Sprintf("slide-%d/0", r.random.IntN(2)), 100)
						calledAt, remote := r.World.Now(), newRemoteCaller(gateway.process, time.Millisecond)
						sched.Sleep(gateway.process, r.drawDuration(4*minWaitingTime))
						_ = lateCall{r, router.WithCaller(background, remote), calledAt}.send(gateway.client.PutBatch, source)
						_ = gateway.headTile(background, source.Key)
					})
				}
			})
		}
		r.runParallel(tasks...)
	})
}
