package simtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

const (
	day = 24 * time.Hour
	// maxWrongClockCount is the number of wrong clocks that lifecycle rules tolerate.
	maxWrongClockCount = 2
	// distantAge exceeds the duration of a trial, and is less than a clock error of an hour.
	distantAge = 50 * time.Minute
)

// setDistantLifecycleRules adds rules under which no tile expires during a trial. An early expiry
// is a lost tile in the record.
func (r *trial) setDistantLifecycleRules() {
	r.T.Helper()
	r.Require(r.observer.client.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{
		{IsEnabled: true, Prefix: "hot/", Age: distantAge},
		{IsEnabled: true, Prefix: "slide", Age: 365 * day},
		{IsEnabled: true, Prefix: "slide", Date: r.Main.WallTime().Add(distantAge)},
	}))
	r.hasLifecycleRules = true
}

// claimWrongClock returns a machine whose clock may be wrong: target, or else one whose clock has been wrong.
func (r *trial) claimWrongClock(target *simcluster.Machine) *simcluster.Machine {
	switch {
	case !r.hasLifecycleRules || slices.Contains(r.wrongClocks, target):
	case len(r.wrongClocks) < maxWrongClockCount:
		r.wrongClocks = append(r.wrongClocks, target)
	default:
		return choose(r.random, r.wrongClocks...)
	}
	return target
}

// misadjustLeaderClock gives the control leader or a shard's leader a wrong clock, briefly or permanently.
func (n *round) misadjustLeaderClock(target *simcluster.Machine) {
	if voters, leader := n.findShard(), n.findControlLeader(); leader != nil && n.drawBool(0.5) {
		target = leader
	} else if voters != nil {
		target = voters[0]
	}
	target = n.claimWrongClock(target)
	target.Process.WallClockOffset = choose(n.random, time.Hour, 400*day, -time.Hour, -400*day)
	n.logEvent("offset the clock of %s by %v", target.Address, target.Process.WallClockOffset)
	if n.drawBool(0.5) {
		n.scheduleUndo("correct the clock of "+target.Address, func() { target.Process.WallClockOffset = 0 })
	}
}

// putTimedTile fails the test unless the tile's stored time is right.
func (r *trial) putTimedTile(key string) {
	r.T.Helper()
	earliest := r.Main.WallTime().Add(-clock.Tolerance)
	r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
	info, err := r.observer.client.Head(background, simcluster.Bucket, key)
	r.Require(err)
	if latest := r.Main.WallTime().Add(clock.Tolerance); info.ModifiedAt.Before(earliest) || info.ModifiedAt.After(latest) {
		r.Fatalf("%s was modified at %v, expected a time from %v to %v", key, info.ModifiedAt, earliest, latest)
	}
}

// Every pair of the five machines includes, in turn, the control leader and the shard's leader.
func TestTwoWrongClocksExpireNoTile(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][2]time.Duration{{400 * day, 400 * day}, {-400 * day, -400 * day}, {400 * day, -400 * day}} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			r.setDistantLifecycleRules()
			for index, first := range r.Machines {
				for _, second := range r.Machines[:index] {
					first.Process.WallClockOffset, second.Process.WallClockOffset = offsets[0], offsets[1]
					r.putTimedTile(fmt.Sprint("hot/", len(r.keys)))
					r.Sleep(6 * time.Second)
					r.putTimedTile(fmt.Sprint("slide/", len(r.keys)))
					// After a cold start, no node has an earlier estimate.
					r.killAll()
					startIfStopped(r.Machines...)
					r.putTimedTile(fmt.Sprint("slide/", len(r.keys)))
					r.Sleep(3 * time.Second)
					first.Process.WallClockOffset, second.Process.WallClockOffset = 0, 0
					r.Sleep(2 * time.Second)
				}
			}
			r.verifyCluster()
		})
	}
}

func TestTwoWrongClocksAmongThreeNodesExpireNoTile(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{400 * day, -400 * day} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
			r.setDistantLifecycleRules()
			r.putSlide("slide-before", 8)
			r.Machines[0].Process.WallClockOffset, r.Machines[1].Process.WallClockOffset = offset, offset
			r.killAll()
			startIfStopped(r.Machines[:3]...)
			r.putSlide("slide-during", 8)
			r.Sleep(10 * time.Second)
			startIfStopped(r.Machines...)
			r.Sleep(10 * time.Second)
			r.verifyCluster()
		})
	}
}

func TestTilesExpireAtMidnightDespiteTwoWrongClocks(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		wrong := []*simcluster.Machine{r.findControlLeader(), r.findShard()[0]}
		setClocks := func(now time.Time) {
			for _, machine := range r.Machines {
				machine.Process.WallClockOffset = now.Sub(r.Main.WallTime())
				if slices.Contains(wrong, machine) {
					machine.Process.WallClockOffset -= 400 * day
				}
			}
			r.Require(r.confirmTime(now))
			r.Sleep(10 * time.Second)
		}
		midnight := r.Main.WallTime().Truncate(day).Add(day)
		setClocks(midnight.Add(-12 * time.Hour))
		_, err := r.observer.client.Put(background, simcluster.Bucket, r.newTile("study/0", 100))
		r.Require(errors.Join(err, r.observer.client.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: day}})))
		setClocks(midnight.Add(day - 15*time.Second))
		if count := r.GetStatus().TileCount; count != 1 {
			r.Fatalf("%d tiles exist 5 s before the second midnight, expected 1", count)
		}
		r.WaitForStatus("the expiry", 8*time.Second, func(current *status.Status) bool { return current.TileCount == 0 })
	})
}

func TestStatusNamesWrongClocks(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{}, func(r *trial) {
		r.Machines[1].Process.WallClockOffset, r.Machines[4].Process.WallClockOffset = time.Hour, -2*time.Second
		r.Sleep(6 * time.Second)
		warnings := r.GetStatus().Warnings
		if len(warnings) != 2 || !strings.Contains(warnings[0], "node 2 (node-2:1) is 3600.0 s ahead") || !strings.Contains(warnings[1], "node 5 (node-5:1) is 2.0 s behind") {
			r.Fatalf("the warnings are %q, expected one for each of nodes 2 and 5", warnings)
		}
		r.Machines[1].Process.WallClockOffset, r.Machines[4].Process.WallClockOffset = 0, 0
		if warnings = r.GetStatus().Warnings; len(warnings) > 0 {
			r.Fatalf("the warnings are %q after the clocks were corrected", warnings)
		}
	})
}

// The leaders keep their terms, because no election timer runs while all machines are suspended.
func TestTilesAreNotDatedBeforeASuspensionOfAllNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		for index := range 3 {
			r.putTimedTile(fmt.Sprint("slide/before-", index))
			for _, machine := range r.Machines {
				machine.Process.PauseWithClock()
			}
			r.Sleep(35 * time.Second)
			for _, machine := range r.Machines {
				machine.Process.Resume()
			}
			r.putTimedTile(fmt.Sprint("slide/after-", index))
		}
		r.verifyCluster()
	})
}
