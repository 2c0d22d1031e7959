package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/simcluster"
)

// checkAmplification fails if a load costs five nodes over 2.0x. prepare, unless nil, is not measured.
func checkAmplification(t *testing.T, options simcluster.Options, prepare, runLoad func(r *trial)) {
	options.NodeCount, options.ShardCount = 5, 1
	runTrial(t, options, func(r *trial) {
		if prepare != nil {
			prepare(r)
		}
		r.Sleep(10 * time.Second)
		before := r.GetStatus()
		runLoad(r)
		r.Sleep(10 * time.Second)
		r.requireAmplificationLimit(before)
	})
}

func TestAuditRecordsStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkAmplification(t, simcluster.Options{Configure: enableAudit}, nil, func(r *trial) {
		for range 10 {
			putTilesNamed(r.Cluster, r.observer.client, 1000, 200, func(int) string { return getRandomName(r.random.Int(), 128) + "/frame" })
			r.Sleep(2 * time.Second)
		}
	})
}

// Each tile just exceeds a smallest stripe, whose chunks are then rounded up from 16 KiB to 20 KiB.
func TestPaddingOfSingleTileSlidesStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkAmplification(t, simcluster.Options{}, nil, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, 300, 49_200, func(index int) string { return fmt.Sprint("slide-", index, "/label") })
	})
}

func TestFileSystemJournalStaysWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkSmallSlidesOnExt4(t, 2<<20)
}

// The simulation has no file system, so checkSmallSlidesOnExt4 adds the journal commit that ext4 writes for a sync after an allocation.
func checkSmallSlidesOnExt4(t *testing.T, chunkSize int) {
	const journalCommitSize = 20 << 10
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: chunkSize}}, func(r *trial) {
		var syncCount int64
		r.onStep = func(step simcluster.Step) {
			if step.Kind == simcluster.StepCapacitySync {
				syncCount++
			}
		}
		for index := range 100 {
			r.putNumberedTiles(fmt.Sprint("slide-", index), 40, 6000)
		}
		r.Sleep(10 * time.Second)
		current := r.GetStatus()
		if ratio := float64(current.CapacityBytesWritten.GetTotal()+syncCount*journalCommitSize) / float64(current.LogicalBytesSealed); ratio > 2 {
			r.Fatalf("with the journal commits of ext4, amplification is %.2fx", ratio)
		}
	})
}
