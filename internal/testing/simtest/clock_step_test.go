package simtest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

var confirmCommandPattern = regexp.MustCompile("`stripeseal time confirm (.+)`")

// stepManyClocks steps three or all wall clocks, as a wrong time server does, until the fault is undone.
func (n *round) stepManyClocks(*simcluster.Machine) {
	// Before its first save, a power loss would erase the verified time.
	for _, machine := range n.Machines {
		if machine.Node != nil && machine.Node.Agent.GetMap().VerifiedTime.Time.IsZero() {
			return
		}
	}
	stepped := n.chooseMachines(choose(n.random, 3, len(n.Machines), len(n.Machines)))
	offset := choose(n.random, 55*time.Minute, 400*day) * choose[time.Duration](n.random, -1, 1)
	n.logEvent("offset the clocks of %v by %v", listAddresses(stepped), offset)
	setClockOffsets(stepped, offset)
	n.countWrongClocks()
	if n.drawBool(0.3) {
		n.cutPowerEverywhere(nil)
	}
	duration := 5*time.Second + n.drawDuration(10*time.Second)
	n.Main.Go(func() {
		n.Sleep(duration)
		n.logEvent("correct the clocks of %v", listAddresses(stepped))
		setClockOffsets(stepped, 0)
	})
	n.lastDeliveryAt = max(n.lastDeliveryAt, n.World.Now()+duration+5*time.Second)
}

func setClockOffsets(machines []*simcluster.Machine, offset time.Duration) {
	for _, machine := range machines {
		machine.Process.WallClockOffset = offset
	}
}

// confirmTime also adds the unverified time to all ages.
func (r *trial) confirmTime(now time.Time) error {
	_, err := r.Administer(control.AdminRequest{Action: control.ConfirmTime, Time: now, IsElapsed: true})
	return err
}

// confirmPrintedTime runs the command of the warning, with --count-as-age if isElapsed.
func (r *trial) confirmPrintedTime(isElapsed bool) {
	r.T.Helper()
	current := r.GetStatus()
	match := confirmCommandPattern.FindStringSubmatch(strings.Join(current.Warnings, "\n"))
	if match == nil || !current.IsExpiryPaused {
		r.Fatalf("IsExpiryPaused is %v with the warnings %q, expected a pause and its command", current.IsExpiryPaused, current.Warnings)
	}
	printed, err := time.Parse(time.RFC3339, match[1])
	r.Require(err)
	r.Require(getError(r.Administer(control.AdminRequest{Action: control.ConfirmTime, Time: printed, IsElapsed: isElapsed})))
	if current = r.GetStatus(); current.IsExpiryPaused || slices.ContainsFunc(current.Warnings, confirmCommandPattern.MatchString) {
		r.Fatalf("after the confirmation, IsExpiryPaused is %v with the warnings %q", current.IsExpiryPaused, current.Warnings)
	}
}

func (r *trial) setExpiryAge(age time.Duration) {
	r.T.Helper()
	r.Require(r.observer.client.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{{IsEnabled: true, Age: age}}))
}

func (r *trial) requireTileCount(expected int64) {
	r.T.Helper()
	if current := r.GetStatus(); current.TileCount != expected {
		r.Fatalf("%d tiles exist, expected %d; the warnings are %q", current.TileCount, expected, current.Warnings)
	}
}

func (r *trial) restartWithClockOffset(offset time.Duration) {
	r.killAll()
	setClockOffsets(r.Machines, offset)
	startIfStopped(r.Machines...)
	r.WaitUntilHealthy()
}

func TestCommonClockStepExpiresNoTile(t *testing.T) {
	t.Parallel()
	for _, level := range []clustermap.Level{clustermap.Level2, clustermap.Level3} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{Level: level}}, func(r *trial) {
			r.setDistantLifecycleRules()
			for _, stepped := range [][]*simcluster.Machine{r.Machines[:3], r.Machines} {
				for _, offset := range []time.Duration{400 * day, 55 * time.Minute, -400 * day, -55 * time.Minute} {
					r.putTimedTile(fmt.Sprint("hot/", len(r.keys)))
					setClockOffsets(stepped, offset)
					// The two nodes that keep running pass the verified time on.
					for _, machine := range r.Machines[:3] {
						machine.Kill()
						machine.Start()
					}
					r.Sleep(15 * time.Second)
					if offset < 0 {
						r.putTimedTile(fmt.Sprint("hot/", len(r.keys)))
					}
					if current := r.GetStatus(); current.IsExpiryPaused != (offset.Abs() > time.Hour) || current.UnverifiedTimeSeconds != offset.Seconds() {
						r.Fatalf("after a step of %v, IsExpiryPaused is %v and UnverifiedTimeSeconds %v", offset, current.IsExpiryPaused, current.UnverifiedTimeSeconds)
					}
					setClockOffsets(stepped, 0)
					r.Sleep(10 * time.Second)
					r.requireTileCount(int64(len(r.keys)))
				}
			}
			if warnings := r.GetStatus().Warnings; len(warnings) > 0 {
				r.Fatalf("the warnings are %q after the clocks were corrected", warnings)
			}
			r.setExpiryAge(time.Second)
			r.Sleep(10 * time.Second)
			r.requireTileCount(0)
		})
	}
}

func TestManySmallClockStepsExpireNoTile(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{300 * time.Millisecond, -300 * time.Millisecond, 20 * time.Minute, -20 * time.Minute} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			r.setExpiryAge(2 * time.Minute)
			for index := range time.Duration(110) {
				if index == 0 && step > 0 || index == 109 && step < 0 {
					r.putTimedTile("slide/0")
				}
				setClockOffsets(r.Machines, index*step)
				r.Sleep(time.Second)
			}
			if step < 0 {
				setClockOffsets(r.Machines, 0)
				r.Sleep(110 * time.Second)
			}
			r.requireTileCount(1)
			setClockOffsets(r.Machines, 0)
			r.Sleep(20 * time.Second)
			r.requireTileCount(0)
		})
	}
}

func TestClockStepAcrossAShutdownExpiresNothing(t *testing.T) {
	t.Parallel()
	checkClockStepAcrossAShutdown(t, clustermap.Settings{})
}

func TestClockStepAcrossAShutdownExpiresNothingAtLevel2(t *testing.T) {
	t.Parallel()
	checkClockStepAcrossAShutdown(t, clustermap.Settings{Level: clustermap.Level2})
}

func checkClockStepAcrossAShutdown(t *testing.T, settings clustermap.Settings) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: settings}, func(r *trial) {
		r.setDistantLifecycleRules()
		uploadID, err := r.observer.client.CreateUpload(background, simcluster.Bucket, "large", client.Attributes{})
		r.Require(err)
		for _, offset := range []time.Duration{400 * day, -400 * day, 55 * time.Minute, -55 * time.Minute, 0} {
			r.putSlide(fmt.Sprint("hot/", len(r.keys)), 2)
			r.restartWithClockOffset(offset)
			r.Sleep(10 * time.Second)
		}
		_, err = r.observer.client.GetUpload(background, simcluster.Bucket, "large", uploadID)
		r.Require(err)
		r.readAll()
		r.requireTileCount(int64(len(r.keys)))
	})
}

func TestExpiryResumesOnceALongShutdownIsConfirmed(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 2}, func(r *trial) {
		r.setExpiryAge(7 * day)
		r.putSlide("before", 3)
		r.restartWithClockOffset(30 * day)
		r.putSlide("after", 5)
		r.Sleep(10 * time.Second)
		r.requireTileCount(8)
		if err := r.confirmTime(r.Main.WallTime()); err == nil || !strings.Contains(err.Error(), "correct the clocks") {
			r.Fatalf("the confirmation of a time that the clocks do not show returned %v", err)
		}
		r.confirmPrintedTime(true)
		r.Sleep(10 * time.Second)
		r.requireTileCount(5)
		if r.restartWithClockOffset(30 * day); r.GetStatus().IsExpiryPaused {
			r.Fatalf("the confirmation has not survived a restart")
		}
	})
}

func TestTimeIsConfirmedAtLevel2(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{Settings: clustermap.Settings{Level: clustermap.Level2}}, func(r *trial) {
		r.setExpiryAge(7 * day)
		for _, offset := range []time.Duration{-30 * day, 0} {
			setClockOffsets(r.Machines, offset)
			r.Sleep(10 * time.Second)
			r.confirmPrintedTime(true)
			r.Sleep(20 * time.Second)
			r.putSlide(fmt.Sprint("slide", offset), 3)
			r.requireTileCount(3)
			if r.restartWithClockOffset(offset); r.GetStatus().IsExpiryPaused {
				r.Fatalf("the confirmation has not survived a restart")
			}
		}
	})
}

// After a shutdown of 30 days, the clocks start at bootOffset until a time server corrects them.
func TestConfirmationAgesNoTile(t *testing.T) {
	t.Parallel()
	for _, bootOffset := range []time.Duration{30 * day, -4000 * day, 0, 2 * time.Hour} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			const age = 2 * time.Minute
			r.setExpiryAge(age)
			r.putSlide("before", 3)
			r.restartWithClockOffset(bootOffset)
			r.putSlide("after", 5)
			writtenAt := r.World.Now()
			setClockOffsets(r.Machines, 30*day)
			r.Sleep(10 * time.Second)
			r.confirmPrintedTime(false)
			r.restartWithClockOffset(30 * day)
			r.Sleep(writtenAt + age - 5*time.Second - r.World.Now())
			r.requireTileCount(8)
			r.Sleep(25 * time.Second)
			r.requireTileCount(0)
		})
	}
}

// An administrator who also controls the time server confirms more steps than the map keeps apart.
func TestRepeatedConfirmationsOfWrongClocksAgeNoTile(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.setExpiryAge(distantAge)
		for index := range time.Duration(60) {
			r.putSlide(fmt.Sprint("slide-", int(index)), 1)
			setClockOffsets(r.Machines, (index+1)*day-index%3/2*400*day)
			r.Sleep(6 * time.Second)
			r.confirmPrintedTime(false)
		}
		r.Sleep(10 * time.Second)
		r.requireTileCount(60)
	})
}

func TestTwoFastMonotonicClocksDoNotAdvanceTheVerifiedTime(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.findControlLeader().Process.SetClockRate(1.2)
		r.findShard()[0].Process.SetClockRate(1.2)
		r.Sleep(2 * time.Minute)
		for _, machine := range r.Machines {
			if gain := machine.Node.Clock.GetReport().VerifiedTime.Sub(r.Main.WallTime()); gain.Abs() > 2*time.Second {
				r.Fatalf("the verified time of %s has gained %v", machine.Address, gain)
			}
		}
	})
}

func TestIdleClusterSavesTheVerifiedTimeRarely(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const saveCount, maxBytesPerSave = 3, 128 << 10
		r.Sleep(5 * time.Minute)
		before := r.GetStatus()
		r.Sleep(saveCount * clock.SaveInterval)
		after := r.GetStatus()
		ssdBytes := (after.SSDBytesWritten.GetTotal() - before.SSDBytesWritten.GetTotal()) / saveCount / int64(len(r.Machines))
		capacityBytes := after.CapacityBytesWritten.GetTotal() - before.CapacityBytesWritten.GetTotal()
		t.Logf("each SSD writes %d bytes in %v", ssdBytes, clock.SaveInterval)
		if after.MapVersion-before.MapVersion != saveCount || ssdBytes > maxBytesPerSave || capacityBytes > 0 {
			r.Fatalf("%d map versions wrote %d bytes each to an SSD, and %d to capacity disks", after.MapVersion-before.MapVersion, ssdBytes, capacityBytes)
		}
		if r.restartWithClockOffset(0); r.GetStatus().UnverifiedTimeSeconds > clock.SaveInterval.Seconds() {
			r.Fatalf("a short power failure has set the verified time back by over %v", clock.SaveInterval)
		}
	})
}
