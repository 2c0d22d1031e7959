package simtest

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
)

const heldUndeletePeriod = 30 * time.Second

func (h *slideHistory) waitBeyondThePeriod() {
	h.Sleep(heldUndeletePeriod + 3*h.GetStatus().Settings.ReclaimTime)
}

func (h *slideHistory) requireRefusedRestore(selection client.Selection, asOf time.Time) {
	h.T.Helper()
	if _, err := h.sender.client.Restore(background, undeleteBucket, selection, asOf); !errors.Is(err, client.ErrInvalid) {
		h.Fatalf("the restore of %+v as of %v returned %v, expected ErrInvalid", selection, asOf, err)
	}
}

func (h *slideHistory) requireRetainedCount(expected int64) {
	h.T.Helper()
	if count := h.GetStatus().RetainedTileCount; count != expected {
		h.Fatalf("%d tiles are retained, expected %d", count, expected)
	}
}

// The slide has blocks, entries, a marker and a large object. A second hold replaces the first.
func TestHoldKeepsTheTilesThatWereDeletedBeforeIt(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		owner, other := h.sender.client, h.newSlideHistory(h.sender, "case-10", heldUndeletePeriod)
		beforeThePeriod := h.recordTime()
		h.waitBeyondThePeriod()
		h.putIndexedSlide(200)
		h.putMarker(h.name + "_files/")
		other.putSlide(50)
		intact := h.getLastSnapshot()
		h.deleteAll()
		other.deleteAll()
		first, second := newLegalHold(h.name), newLegalHold(h.name)
		second.Name = "matter-8"
		h.Require(owner.SetLegalHolds(background, undeleteBucket, first))
		h.waitBeyondThePeriod()
		h.Require(errors.Join(owner.SetLegalHolds(background, undeleteBucket, second), owner.ReleaseLegalHolds(background, undeleteBucket, first)))
		h.setUndeletePeriod(time.Second)
		h.restartWithClockOffset(0)
		h.waitBeyondThePeriod()
		h.requireRetainedCount(202)
		if slides, err := owner.ListRetained(background, undeleteBucket, client.Selection{}); err != nil || len(slides) != 2 {
			h.Fatalf("the retained slides are %+v with the error %v, expected the two directories of the held name", slides, err)
		}
		h.requireRefusedRestore(client.Selection{Prefix: h.name}, beforeThePeriod)
		h.requireRefusedRestore(client.Selection{Prefix: h.name, IsPartial: true}, intact.takenAt)
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 202})
		h.requireCompletion(h.name+"_files/", true)
	})
}

// No restore may replace the held tiles, so only one after the release can return their earlier content.
func TestOverwriteBeforeAHoldIsUndoneAfterItsRelease(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		owner, hold := h.sender.client, newLegalHold(h.name)
		h.putSmallTiles("", 20)
		intact := h.getLastSnapshot()
		h.putSmallTiles("", 20)
		for range 2 {
			h.Require(owner.SetLegalHolds(background, undeleteBucket, hold))
			h.waitBeyondThePeriod()
			if counts, err := owner.Restore(background, undeleteBucket, client.Selection{Prefix: h.name}, intact.takenAt); err != nil || counts.DeniedCount != 20 {
				h.Fatalf("the restore under the hold has the counts %+v and the error %v, expected 20 denials", counts, err)
			}
			h.Require(owner.ReleaseLegalHolds(background, undeleteBucket, hold))
			if err := owner.ReleaseLegalHolds(background, undeleteBucket, hold); !errors.Is(err, client.ErrInvalid) || h.GetStatus().LegalHoldCount != 0 {
				h.Fatalf("the second release returned %v, expected ErrInvalid and no hold", err)
			}
			h.Sleep(heldUndeletePeriod * 2 / 3)
		}
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 20})
	})
}

func TestHeldVersionsExpireAfterTheRelease(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		h.putIndexedSlide(200)
		intact := h.getLastSnapshot()
		h.deleteAll()
		hold := newLegalHold(h.name)
		h.Require(h.sender.client.SetLegalHolds(background, undeleteBucket, hold))
		h.waitBeyondThePeriod()
		h.Require(h.sender.client.ReleaseLegalHolds(background, undeleteBucket, hold))
		h.Sleep(heldUndeletePeriod + h.GetStatus().Settings.ReclaimTime)
		h.requireRetainedCount(0)
		h.Require(h.sender.client.SetLegalHolds(background, undeleteBucket, hold))
		h.requireRefusedRestore(client.Selection{Prefix: h.name}, intact.takenAt)
	})
}

// replaceHold deletes a slide, holds its name, and replaces that hold by successor after the period. It returns the intact slide.
func (h *slideHistory) replaceHold(successor client.LegalHold) slideSnapshot {
	owner, first := h.sender.client, newLegalHold(h.name)
	h.putSlide(20)
	intact := h.getLastSnapshot()
	h.deleteAll()
	h.Require(owner.SetLegalHolds(background, undeleteBucket, first))
	h.waitBeyondThePeriod()
	h.Require(errors.Join(owner.SetLegalHolds(background, undeleteBucket, successor), owner.ReleaseLegalHolds(background, undeleteBucket, first)))
	h.waitBeyondThePeriod()
	return intact
}

func TestWiderHoldKeepsTheRestorableTimeOfAReleasedHold(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		owner, wider := h.sender.client, newLegalHold(h.name[:2])
		wider.IsPartial = true
		intact := h.replaceHold(wider)
		h.requireRefusedRestore(client.Selection{Prefix: wider.Prefix, IsPartial: true}, intact.takenAt)
		h.Require(owner.ReleaseLegalHolds(background, undeleteBucket, wider))
		h.Sleep(heldUndeletePeriod * 2 / 3)
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: len(intact.tiles)})
		h.waitBeyondThePeriod()
		h.requireRetainedCount(0)
		h.requireRefusedRestore(client.Selection{Prefix: h.name}, intact.takenAt)
	})
}

func TestOverlappingHoldKeepsTheRestorableTimeOfAReleasedHold(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		overlapping := newLegalHold(h.name + "_")
		overlapping.IsPartial = true
		intact := h.replaceHold(overlapping)
		h.tiles = maps.Clone(intact.tiles)
		maps.DeleteFunc(h.tiles, func(key string, _ modelTile) bool { return !strings.HasPrefix(key, overlapping.Prefix) })
		h.requireRetainedCount(int64(len(h.tiles)))
		h.requireRefusedRestore(client.Selection{Prefix: h.name}, intact.takenAt)
		h.Require(getError(h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: h.name + "_files/"}, intact.takenAt)))
		h.verifyTiles()
	})
}

// The purge's limit has the time of the first restore, which is over a day after the hold was set and over a period before the purge.
func TestRestoreAfterAReleaseAndAPurgeDeletesNoOverwrittenTile(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		owner, hold := h.sender.client, newLegalHold(h.name)
		deletedKey := h.name + "_files/0/0"
		h.putSmallTiles("", 20)
		intact := h.getLastSnapshot()
		h.putSmallTiles("", 20)
		h.Require(errors.Join(owner.Delete(background, undeleteBucket, deletedKey), owner.SetLegalHolds(background, undeleteBucket, hold)))
		h.restartWithClockOffset(2 * day)
		h.confirmPrintedTime(true)
		h.Require(getError(owner.Restore(background, undeleteBucket, client.Selection{Prefix: deletedKey}, intact.takenAt)))
		h.waitBeyondThePeriod()
		h.setUndeletePeriod(time.Hour)
		h.Require(owner.ReleaseLegalHolds(background, undeleteBucket, hold))
		h.Require(getError(owner.Purge(background, undeleteBucket, h.name)))
		h.Sleep(h.GetStatus().Settings.ReclaimTime)
		if counts, err := owner.Restore(background, undeleteBucket, client.Selection{Prefix: h.name}, intact.takenAt); err != nil || counts.DeletedCount > 0 || !counts.HasFailures() {
			h.Fatalf("the restore has the counts %+v and the error %v, expected unknown keys and no delete", counts, err)
		}
	})
}

func TestHoldPromisesNoVersionAfterAPeriodOfZero(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		h.putSlide(20)
		intact := h.getLastSnapshot()
		h.deleteAll()
		h.Require(h.sender.client.SetLegalHolds(background, undeleteBucket, newLegalHold(h.name)))
		h.setUndeletePeriod(0)
		h.Sleep(h.GetStatus().Settings.ReclaimTime)
		h.requireRetainedCount(0)
		h.setUndeletePeriod(time.Hour)
		h.requireRefusedRestore(client.Selection{Prefix: h.name}, intact.takenAt)
	})
}

// The hold has only some tiles of each block, and a purge precedes it.
func TestHoldKeepsAPartOfABlockAndTheLimitOfAPurge(t *testing.T) {
	runWithUndeletePeriod(t, 1, heldUndeletePeriod, 0, func(h *slideHistory) {
		held, purgedPrefix := client.Selection{Prefix: h.name + "_files/12/3_", IsPartial: true}, h.name+"_files/12/3_1"
		h.putIndexedSlide(400)
		intact := h.getLastSnapshot()
		h.deleteAll()
		h.Require(getError(h.sender.client.Purge(background, undeleteBucket, purgedPrefix)))
		hold := newLegalHold(held.Prefix)
		hold.IsPartial = true
		h.Require(h.sender.client.SetLegalHolds(background, undeleteBucket, hold))
		h.waitBeyondThePeriod()
		h.tiles = maps.Clone(intact.tiles)
		maps.DeleteFunc(h.tiles, func(key string, _ modelTile) bool { return !held.Contains(key) || strings.HasPrefix(key, purgedPrefix) })
		counts, err := h.sender.client.Restore(background, undeleteBucket, held, intact.takenAt)
		if expected := (client.RestoreCounts{RestoredCount: len(h.tiles), MayLackPurgedTiles: true}); err != nil || counts != expected || len(h.tiles) == 0 {
			h.Fatalf("the restore has the counts %+v and the error %v, expected %+v", counts, err, expected)
		}
		h.verifyTiles()
	})
}
