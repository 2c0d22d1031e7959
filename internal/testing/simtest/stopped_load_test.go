package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// The wave costs more than its turnover has earned, and less than the earlier turnovers have left unspent.
func TestOverdueSegmentsSpendTheBalanceOfAllTimeOnceTheLoadStops(t *testing.T) {
	t.Parallel()
	const reclaimTime, turnoverCount = 20 * time.Second, 6
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime}}
	runTrial(t, options, func(r *trial) {
		before := r.GetStatus()
		for turnover := range turnoverCount {
			r.putNumberedTiles(fmt.Sprint("expired-", turnover), 1000, 6000)
			r.Sleep(time.Second)
			r.deleteSlideDirectory(fmt.Sprint("expired-", turnover))
		}
		tiles := r.putNumberedTiles("slide", 1000, 6000)
		r.Sleep(time.Second)
		r.deleteTilesAtStride(tiles, 2)
		r.Sleep(reclaimTime)
		if deadBytes := r.GetStatus().DeadBytes; deadBytes > 0 {
			r.Fatalf("%d bytes are dead after the reclaim time", deadBytes)
		}
		r.requireAmplificationLimit(before)
	})
}
