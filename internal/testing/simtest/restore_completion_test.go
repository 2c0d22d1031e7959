package simtest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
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

func (h *slideHistory) putKeys(keys ...string) {
	h.T.Helper()
	for _, key := range keys {
		h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: key, Data: []byte(key)})))
	}
}

// recordTime returns a time that is after all earlier changes, and before all later ones.
func (h *slideHistory) recordTime() time.Time {
	h.Sleep(snapshotMargin)
	defer h.Sleep(snapshotMargin)
	return h.Main.WallTime()
}

func TestRestoreCompletesNoImageThatLacksAPart(t *testing.T) {
	const deepZoom, zarr = "p/S_files/", "p/Z.zarr/"
	for _, test := range []struct {
		name, purged, restored                       string
		isDeepZoomComplete, isZarrComplete, isPurged bool
	}{
		{"purged descriptor", "p/S.dzi", "p/", false, true, true},
		{"purged level", zarr + "s0/", "p/", true, false, true},
		{"purged neighbor", "p/A", "p/", true, true, true},
		{"purged neighbor outside the selection", "p/A", zarr, false, true, false},
		{"purged directory outside the selection", "q/long-name/", "p/", true, true, false},
		{"purged tile from after the time", "p/later", "p/", true, true, false},
		{"descriptor outside the selection", "q/", deepZoom, false, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
				h.putKeys("p/A.dzi", "q/long-name/0", "p/S.dzi", deepZoom+"0/0_0.jpeg", zarr+".zgroup", zarr+"s0/0")
				h.putKeys(deepZoom+tile.CompletionMarker, zarr+tile.CompletionMarker)
				asOf := h.recordTime()
				h.putKeys("p/later")
				h.deletePrefix(background, "p/")
				h.deletePrefix(background, "q/")
				h.Require(getError(h.sender.client.PurgeName(background, undeleteBucket, test.purged)))
				counts, err := h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: test.restored}, asOf)
				if h.Require(err); counts.HasFailures() != test.isPurged {
					h.Fatalf("the restore has the counts %+v, expected HasFailures %t", counts, test.isPurged)
				}
				h.requireCompletion(deepZoom, test.isDeepZoomComplete)
				h.requireCompletion(zarr, test.isZarrComplete)
			})
		})
	}
}

func TestRestoreCompletesNoSlideBesideALaterDescriptor(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		const slide = "S_files/"
		h.putKeys(slide + "0/0_0.jpeg")
		h.putMarker(slide)
		asOf := h.recordTime()
		h.deletePrefix(background, slide)
		h.putKeys("S.dzi")
		h.Require(getError(h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: slide}, asOf)))
		h.requireCompletion(slide, false)
	})
}

func TestRestoreCompletesNoSlideThatAnotherClientHasChanged(t *testing.T) {
	const slide = "case-1_files/"
	putBackdated := func(h *slideHistory, key string) {
		h.Require(getError(h.sender.client.Put(background, undeleteBucket, client.Tile{Key: key, ModifiedAt: time.UnixMilli(1000)})))
	}
	for name, change := range map[string]func(h *slideHistory){
		"overwrite":           func(h *slideHistory) { h.putKeys(slide + "0/3") },
		"new key":             func(h *slideHistory) { h.putKeys(slide + "1/0") },
		"backdated overwrite": func(h *slideHistory) { putBackdated(h, slide+"0/3") },
		"backdated new key":   func(h *slideHistory) { putBackdated(h, slide+"1/0") },
		"delete":              func(h *slideHistory) { h.deletePrefix(background, slide+"0/3") },
		"attributes": func(h *slideHistory) {
			h.Require(getError(h.sender.client.SetAttributes(background, undeleteBucket, slide+"0/3", newNote("changed"), client.Condition{})))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
				h.putSmallTiles("", 20)
				h.putMarker(slide)
				intact := h.getLastSnapshot()
				h.deleteAll()
				h.dialWithVerbs("OPERATOR", clustermap.VerbAdmin)
				isChanged := false
				operator := h.dialWithStub("OPERATOR", func(method rpc.Method, request []byte) []byte {
					if method == rpc.MethodRestore && bytes.Contains(request, []byte(tile.CompletionMarker)) && !isChanged {
						isChanged = true
						change(h)
					}
					return nil
				})
				if h.Require(getError(operator.Restore(background, undeleteBucket, client.Selection{Prefix: h.name}, intact.takenAt))); !isChanged {
					h.Fatalf("the restore has sent no request for the marker")
				}
				h.requireCompletion(slide, false)
				h.requireRestore(intact, nil)
				h.requireCompletion(slide, true)
			})
		})
	}
}

func TestSecondRestoreCompletesASlideAsOfATimeBeforeItsHistory(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		slide := h.name + "_files/"
		h.putSmallTiles("", 20)
		h.putMarker(slide)
		complete := h.getLastSnapshot()
		h.putSmallTiles("", 1)
		damaged := h.getLastSnapshot()
		// The record keeps the last 16 completions.
		for range 17 {
			h.putMarker(slide)
			h.Sleep(time.Second)
			h.putSmallTiles("", 1)
		}
		h.deleteAll()
		h.requireRestore(damaged, nil)
		h.requireCompletion(slide, false)
		h.requireRestore(complete, nil)
		h.requireCompletion(slide, true)
	})
}
