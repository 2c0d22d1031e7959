package state

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/tools/bench/dataset"
)

// countTablesAfterFill flushes slideCount slides of one shard together.
func countTablesAfterFill(t *testing.T, slideCount, tileCount int) int {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	data, err := dataset.New(dataset.Options{Seed: 7, Layout: dataset.LayoutDeepZoom, SlideTileCount: fillSlideTileCount})
	if err != nil {
		t.Fatal(err)
	}
	machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		t.Fatal(err)
	}
	filled := &filledShard{Machine: machine, data: data, random: rand.New(rand.NewPCG(1, 1))}
	for slide := range slideCount {
		machine.totals.TileCount = int64(slide * fillSlideTileCount)
		for added := 0; added < tileCount; {
			write := filled.buildSegment(tileCount - added)
			if err := filled.applyOperations([]Operation{write}, []int{0}); err != nil {
				t.Fatal(err)
			}
			added += len(write.Mutations)
		}
	}
	if err := store.Flush(); err != nil {
		t.Fatal(err)
	}
	tables, _ := filepath.Glob(filepath.Join(directory.GetPath(), "index", "*.sst"))
	return len(tables)
}

func TestOnlyLargeSlidesGetTablesOfTheirOwn(t *testing.T) {
	const slideCount = 5
	if count := countTablesAfterFill(t, slideCount, 10_000); count <= slideCount {
		t.Errorf("%d large slides are in %d tables, expected one for each and one for the records", slideCount, count)
	}
	if count := countTablesAfterFill(t, slideCount, 1000); count >= slideCount {
		t.Errorf("%d small slides are in %d tables, expected them to share", slideCount, count)
	}
}
