package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

const (
	turnoverSlideCount     = 24
	turnoverSlideTileCount = 200
	turnoverTileSize       = 6000
)

// BenchmarkTurnoverAmplification measures a fill and five turnovers on shards that hold two slides each. A pattern
// returns the number of stored tiles to delete from a full store, and moves them to the front.
func BenchmarkTurnoverAmplification(b *testing.B) {
	shuffle := func(r *trial, stored []client.Tile) {
		r.random.Shuffle(len(stored), func(i, j int) { stored[i], stored[j] = stored[j], stored[i] })
	}
	for name, selectDeleted := range map[string]func(r *trial, stored []client.Tile) int{
		"studies": func(*trial, []client.Tile) int { return turnoverSlideTileCount },
		"uniform": func(r *trial, stored []client.Tile) int {
			shuffle(r, stored)
			return turnoverSlideTileCount
		},
		"waves": func(r *trial, stored []client.Tile) int {
			shuffle(r, stored)
			return len(stored) / 2
		},
	} {
		for seed := uint64(1); seed <= 3; seed++ {
			b.Run(fmt.Sprint(name, "/", seed), func(b *testing.B) {
				settings := clustermap.Settings{ChunkSize: 64 << 10, ReclaimTime: 20 * time.Second}
				runTrial(b, simcluster.Options{Seed: seed, NodeCount: 12, ShardCount: 12, Settings: settings}, func(r *trial) {
					var stored []client.Tile
					var samples []*status.Status
					for index := range 6 * turnoverSlideCount {
						stored = append(stored, r.putNumberedTiles(fmt.Sprint("slide-", seed, "-", index), turnoverSlideTileCount, turnoverTileSize)...)
						if len(stored) >= turnoverSlideCount*turnoverSlideTileCount {
							deletedCount := selectDeleted(r, stored)
							r.deleteTilesAtStride(stored[:deletedCount], 1)
							stored = slices.Delete(stored, 0, deletedCount)
						}
						r.Sleep(time.Second)
						samples = append(samples, r.GetStatus())
					}
					reportAmplification(b, samples)
				})
			})
		}
	}
}

// reportAmplification takes one sample for each written slide.
func reportAmplification(b *testing.B, samples []*status.Status) {
	computeRatio := func(before, after *status.Status) float64 {
		return float64(after.CapacityBytesWritten.GetTotal()-before.CapacityBytesWritten.GetTotal()) / float64(after.LogicalBytesSealed-before.LogicalBytesSealed)
	}
	var worstRatio, deadShareSum float64
	for index, after := range samples[turnoverSlideCount:] {
		worstRatio = max(worstRatio, computeRatio(samples[index], after))
		deadShareSum += float64(after.DeadBytes) / float64(after.DeadBytes+after.LiveBytes)
	}
	b.ReportMetric(computeRatio(samples[0], samples[len(samples)-1]), "cumulative")
	b.ReportMetric(worstRatio, "worst-turnover")
	b.ReportMetric(100*deadShareSum/float64(len(samples)-turnoverSlideCount), "dead-%")
}
