package simtest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// lateReportTransport delays the reports of some nodes, as their lack of processor time would.
type lateReportTransport struct {
	rpc.Transport
	scheduler sched.Scheduler
	getDelay  func(address string) time.Duration
}

func (l lateReportTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodGetReport {
		delay := l.getDelay(address)
		if sched.Sleep(l.scheduler, min(delay, timeout)); delay >= timeout {
			return nil, rpc.ErrTimeout
		}
	}
	return l.Transport.Call(ctx, address, method, timeout, body...)
}

// collectLateStatus returns a status for which each report is as late as getDelay says.
func (r *trial) collectLateStatus(getDelay func(address string) time.Duration) *status.Status {
	return status.Collect(background, r.Main, lateReportTransport{r.Operator, r.Main, getDelay}, r.GetAddresses())
}

func (r *trial) delayReports(delay time.Duration, machines ...*simcluster.Machine) func(string) time.Duration {
	delays := map[string]time.Duration{}
	for _, machine := range machines {
		delays[machine.Address] = delay
	}
	return func(address string) time.Duration { return delays[address] }
}

func TestStatusIsNotUnavailableWhileRequestsSucceed(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 4, func(t *testing.T, seed uint64) {
		runTrial(t, simcluster.Options{Seed: seed, NodeCount: 7, ShardCount: 28}, func(r *trial) {
			load := r.startSteadyLoad(r.Machines[:1])
			requireStatus := func(fault string, minSurvivableCount int, getDelay func(string) time.Duration) {
				if current := r.collectLateStatus(getDelay); current.Health == status.HealthUnavailable || current.SurvivableFailures < minSurvivableCount {
					r.Fatalf("with %s, the health is %s %q with %d survivable failures, expected service and at least %d",
						fault, current.Health, current.Problems, current.SurvivableFailures, minSurvivableCount)
				}
			}
			r.Sleep(2 * time.Second)
			requireStatus("one late report", 1, r.delayReports(2*time.Second, r.chooseMachines(1)...))
			requireStatus("three missing reports", 0, r.delayReports(time.Hour, r.chooseMachines(3)...))
			victim := choose(r.random, r.Machines[1:]...)
			for _, inject := range []func(){victim.Kill, victim.Start} {
				inject()
				// The reports of one round are from different times, so a leadership can move between two of them.
				sched.RunParallel(r.Main, 20, func(index int) {
					r.Sleep(time.Duration(index) * 200 * time.Millisecond)
					requireStatus(fmt.Sprint("moving leaderships, at call ", index), 0, func(string) time.Duration { return r.drawDuration(1400 * time.Millisecond) })
				})
			}
			load.isStopped = true
		})
	})
}

func TestStatusIsUnavailableOnceThreeVotersArePaused(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 7, ShardCount: 1}, func(r *trial) {
		for _, paused := range [][]*simcluster.Machine{r.findShard()[:3], r.findShard()[2:]} {
			for _, machine := range paused {
				machine.Process.Pause()
			}
			if current := r.GetStatus(); current.Health != status.HealthUnavailable {
				r.Fatalf("the health is %s %q, expected unavailable", current.Health, current.Problems)
			}
			for _, machine := range paused {
				machine.Process.Resume()
			}
			r.WaitUntilHealthy()
		}
	})
}

// Followers with hung SSDs still confirm their leader, so only a commit shows that the shard refuses writes.
func TestStatusIsUnavailableOnceThreeSSDsHang(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		hung := r.findShard()[2:]
		for _, machine := range hung {
			machine.SSD.InjectHang(true)
		}
		r.Main.Go(func() { _ = r.observer.putTiles(background, r.newTile("slide/tile", 100)) })
		r.Sleep(500 * time.Millisecond)
		for range 3 {
			if current := r.collectLateStatus(r.delayReports(time.Hour, hung...)); current.Health != status.HealthUnavailable {
				r.Fatalf("the health is %s %q, expected unavailable", current.Health, current.Problems)
			}
		}
		for _, machine := range hung {
			machine.SSD.InjectHang(false)
		}
		r.Sleep(failoverTime)
		startIfStopped(r.Machines...)
	})
}
