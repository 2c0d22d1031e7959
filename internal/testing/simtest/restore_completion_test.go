package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

func (h *slideHistory) putMarker(slide string) {
	h.T.Helper()
	h.tiles[slide+tile.CompletionMarker] = modelTile{}
	h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: slide + tile.CompletionMarker})))
}

func (h *slideHistory) requireCompletion(slide string, expected bool) {
	h.T.Helper()
	states, err := h.sender.client.ReadSlideStates(background, undeleteBucket, []string{slide})
	if h.Require(err); states[0].IsComplete != expected {
		h.Fatalf("%s has the state %+v, expected IsComplete %t", slide, states[0], expected)
	}
}

func TestRestoreCopiesThePastCompletion(t *testing.T) {
	const slide = "case-1_files/"
	for name, splitTileCount := range map[string]int64{"one shard": 0, "several shards": 150} {
		t.Run(name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Minute, splitTileCount, func(h *slideHistory) {
				restore := func(snapshot slideSnapshot, expected bool) {
					h.T.Helper()
					h.requireRestore(snapshot, nil)
					h.requireCompletion(slide, expected)
				}
				h.putSlide(400)
				h.Sleep(10 * time.Second)
				h.putMarker(slide)
				complete := h.getLastSnapshot()
				h.deletePrefix(background, slide+"12/0_")
				damaged := h.getLastSnapshot()
				// The record of the deleted slide outlasts the reclaim time.
				h.deleteAll()
				h.Sleep(15 * time.Second)
				restore(damaged, false)
				restored := h.getLastSnapshot()
				h.deleteAll()
				restore(restored, false)
				restore(complete, true)
				restore(damaged, false)
				// No version is left of the delete.
				h.Sleep(2 * h.period)
				damaged = h.getLastSnapshot()
				h.deleteAll()
				restore(damaged, false)
			})
		})
	}
}

func TestRestoreCompletesASlideThatWasIndexedAfterTheMistake(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.requireRestore(h.indexMixedSlide(), &client.RestoreCounts{DeletedCount: 300})
		h.requireCompletion(h.name+"_files/", true)
	})
}

func TestRestoreCompletesNestedSlides(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		outer := h.name + "_files/"
		h.putSmallTiles("", 20)
		slides := []string{outer + "0/", outer}
		for _, slide := range slides {
			h.putMarker(slide)
		}
		intact := h.getLastSnapshot()
		for _, prefix := range []string{outer + "0/7", outer} {
			h.deletePrefix(background, prefix)
			h.requireRestore(intact, nil)
			for _, slide := range slides {
				h.requireCompletion(slide, true)
			}
		}
	})
}

func TestRestoreCompletesNoSlideThatLacksATile(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		t.Run(fmt.Sprint("purged ", isPurged), func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
				slide := h.name + "_files/"
				h.putSmallTiles("", 20)
				h.putMarker(slide)
				intact := h.getLastSnapshot()
				h.deleteAll()
				selection := client.Selection{Prefix: slide + "_", IsPartial: true}
				if isPurged {
					selection.Prefix = slide
					h.Require(getError(h.sender.client.Purge(background, undeleteBucket, slide+"0/7")))
				}
				h.Require(getError(h.sender.client.Restore(background, undeleteBucket, selection, intact.takenAt)))
				h.requireCompletion(slide, false)
			})
		})
	}
}
