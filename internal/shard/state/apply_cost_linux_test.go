package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/transport/protocol"
)

// defaultMaxPartitionSize is what package jobs derives from the default split_tile_count.
const defaultMaxPartitionSize = 1 << 18

// BenchmarkApplyPuts measures what the put of a new tile costs one replica, up to its seal: the CPU time of the
// process, and the bytes that the index writes. Run it with a fixed count, such as -benchtime 1000000x.
func BenchmarkApplyPuts(b *testing.B) {
	for _, shape := range []struct {
		layout         dataset.Layout
		slideTileCount int
	}{
		{"deepzoom", 50}, {"deepzoom", 30_000}, {"zarr", 30_000}, {"dicomweb", 30_000}, {"uuid", 30_000},
		{"single-frame", 30_000}, {"iiif", 30_000}, {"flat", 30_000},
	} {
		for _, entryTileCount := range []int{4, 256} {
			b.Run(fmt.Sprintf("%s-%d/entry-%d", shape.layout, shape.slideTileCount, entryTileCount), func(b *testing.B) {
				data, err := dataset.New(dataset.Options{Seed: 7, Layout: shape.layout, SlideTileCount: fillSlideTileCount})
				if err != nil {
					b.Fatal(err)
				}
				measureApply(b, buildPutEntries(data, b.N, shape.slideTileCount, entryTileCount))
			})
		}
	}
}

func newLogEntry(logged Operation, payloadSize int) replication.Entry {
	command := Command{version: level3CommandVersion, Position: protocol.Fence{Term: 1}}
	command.Operations, command.payloadSizes = []Operation{logged}, []int{payloadSize}
	return replication.Entry{Command: encodeCommand(command), Payload: replication.PayloadRef{Term: 1, Size: payloadSize}}
}

// buildPutEntries returns inserts, each after the catalog records of its new localities.
func buildPutEntries(
	data *dataset.Dataset, putCount, slideTileCount, entryTileCount int,
) (entries []replication.Entry) {
	source := &filledShard{data: data, random: rand.New(rand.NewPCG(1, 2))}
	lastPrefix := ""
	for first := 0; first < putCount; first += entryTileCount {
		write := &WriteOperation{Bucket: fillBucket, ModifiedAt: 1_800_000_000_000 + int64(first), IsInsert: true}
		registration, payloadSize := &CatalogOperation{}, 0
		for number := first; number < first+entryTileCount; number++ {
			put := source.buildPut(number/slideTileCount, number%slideTileCount)
			write.Mutations, payloadSize = append(write.Mutations, put), payloadSize+put.Info.Size
			if prefix := tile.GetLocalityPrefix(put.Key); prefix != lastPrefix {
				registration.Keys, lastPrefix = append(registration.Keys, tile.NewCatalogKey(fillBucket, prefix)), prefix
			}
		}
		if len(registration.Keys) > 0 {
			entries = append(entries, newLogEntry(registration, 0))
		}
		entries = append(entries, newLogEntry(write, payloadSize))
	}
	return entries
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureApply adds the steps on partitions that a leader would commit.
func measureApply(b *testing.B, entries []replication.Entry) {
	directory, store := openBenchmarkStore(b, b.TempDir())
	machine := NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		b.Fatal(err)
	}
	applyEntry := func(entry replication.Entry) Applied {
		entry.Index = machine.totals.AppliedIndex + 1
		entry.Payload.Index = entry.Index
		applied, err := machine.Apply([]replication.Entry{entry}, store.NewBatch(), nil)
		if err != nil {
			b.Fatal(err)
		}
		return applied
	}
	runtime.GC()
	b.ResetTimer()
	initialCPUTime := readCPUTime(b)
	for _, entry := range entries {
		var work tileindex.SlideMaintenance
		for _, slide := range applyEntry(entry).Slides {
			if step, isDue := slide.PlanPartitionStep(defaultMaxPartitionSize); isDue {
				work.Steps = append(work.Steps, step)
			}
		}
		if len(work.Steps) > 0 {
			applyEntry(newLogEntry(&SlideOperation{Work: work}, 0))
		}
	}
	b.StopTimer()
	if err := store.Flush(); err != nil {
		b.Fatal(err)
	}
	if b.N > 1 {
		waitForCompactions(directory)
	}
	b.ReportMetric(float64(readCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/put")
	b.ReportMetric(float64(directory.GetCounters().Written[device.CauseIndex])/float64(b.N), "written-B/put")
}
