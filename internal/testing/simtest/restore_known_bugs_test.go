package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// checkRestoreOfAnIncompleteSlide restores a slide that lost a tile over one undelete period before, at level.
func checkRestoreOfAnIncompleteSlide(t *testing.T, level clustermap.Level) {
	const slide = "case-1_files/"
	runTrial(t, simcluster.Options{NodeCount: 5, Settings: clustermap.Settings{Level: level, ReclaimTime: 10 * time.Second}}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
		r.setUndeletePeriod(time.Minute)
		h := r.newSlideHistory(r.observer, "case-1", time.Minute)
		h.putKeys(slide+"0/0", slide+"1/0")
		h.putMarker(slide)
		h.deletePrefix(background, slide+"1/")
		h.Sleep(2 * h.period)
		h.requireCompletion(slide, false)
		damagedAt := h.recordTime()
		h.deletePrefix(background, slide)
		if level < clustermap.Level4 {
			h.Require(getError(h.Administer(control.AdminRequest{Action: control.FinalizeUpgrade, Level: clustermap.Level4})))
			h.Sleep(2 * control.LeaseExpiryTime)
		}
		h.Require(getError(h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: slide}, damagedAt)))
		states, err := h.sender.client.ReadSlideStates(background, undeleteBucket, []string{slide})
		if h.Require(err); states[0].IsComplete {
			h.Fatalf("the restore has completed a slide that lacks a tile: %+v", states[0])
		}
	})
}

func TestRestoreCompletesNoSlideWhoseDeleteIsOlderThanThePeriod(t *testing.T) {
	t.Parallel()
	checkRestoreOfAnIncompleteSlide(t, clustermap.Level4)
}

func TestKnownBugRestoreToATimeBeforeLevel4CompletesASlideThatLacksATile(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the restore has completed a slide that lacks a tile", func(t *testing.T) { checkRestoreOfAnIncompleteSlide(t, clustermap.Level3) })
}

func TestKnownBugFullClusterRefusesARestoreOfLargeRecords(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the restore was refused as full", func(t *testing.T) {
		t.Run("2 KB of metadata", func(t *testing.T) {
			runIndexedCluster(t, 2000, func(c *fullIndexedCluster) {
				restoredCount, err := c.deleteAndRestoreSlides()
				if errors.Is(err, client.ErrFull) {
					c.Fatalf("the restore was refused as full after %d of %d tiles", restoredCount, len(c.keys)*9/10)
				}
				c.Require(err)
			})
		})
	})
}

func TestKnownBugRestoreJustAfterAColdStartReportsIntactTilesAsUnknown(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "reports intact tiles as unknown", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 7, Settings: clustermap.Settings{ReclaimTime: 10 * time.Second}}, func(r *trial) {
			r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
			r.setUndeletePeriod(time.Hour)
			h := r.newSlideHistory(r.observer, "case-1", time.Hour)
			h.putSlide(400)
			h.Sleep(30 * time.Second)
			intactAt := h.recordTime()
			h.putSlide(400)
			for restartCount := range 12 {
				h.killAll()
				startIfStopped(h.Machines...)
				for range 40 {
					counts, err := h.sender.client.PlanRestore(background, undeleteBucket, client.Selection{}, intactAt, func(client.RestoreChange) {})
					if err == nil && counts.UnknownCount > 0 {
						h.Fatalf("after restart %d, the plan reports intact tiles as unknown: %+v", restartCount+1, counts)
					}
					h.Sleep(25 * time.Millisecond)
				}
				h.WaitUntilHealthy()
			}
		})
	})
}
