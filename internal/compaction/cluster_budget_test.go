package compaction

import "testing"

func TestClusterBudgetCoversOneTurnover(t *testing.T) {
	const turnover, stepCount = 1_000_000, 100
	var budget ClusterBudget
	var traffic DiskTraffic
	totals := SegmentTotals{TileBytes: 1000, LiveBytes: 1000, StoredBytes: 1200}
	checkBudget := func(name string, minBytes, maxBytes int64) {
		t.Helper()
		if actual := budget.Update(traffic, func() SegmentTotals { return totals }); actual < minBytes || actual > maxBytes {
			t.Fatalf("%s: budget is %d, expected %d to %d", name, actual, minBytes, maxBytes)
		}
	}
	checkBudget("empty node", 0, 0)
	for range 3 * stepCount {
		traffic.SealBytes += turnover * 12 / 10 / stepCount
		traffic.StoredBytes = min(traffic.SealBytes, turnover*12/10)
		checkBudget("whole-study expiry", 0, turnover*7/10)
	}
	checkBudget("three turnovers", turnover*69/100, turnover*7/10)
	traffic.CompactionBytes += turnover / 2
	checkBudget("after compaction", turnover*19/100, turnover/5)

	budget, traffic = ClusterBudget{}, DiskTraffic{StoredBytes: traffic.StoredBytes}
	totals.LiveBytes /= 2
	checkBudget("restart with half dead", turnover*34/100, turnover*35/100)
}
