package compaction

import (
	"testing"
	"time"

	"stripeseal/internal/base/wire"
)

const (
	testTurnover  = 1_000_000
	testStepCount = 100
)

// budgetFixture is a node that seals at a cost of 1.2, in steps of stepTime.
type budgetFixture struct {
	*testing.T
	budget  ClusterBudget
	traffic DiskTraffic
	totals  SegmentTotals
	now     time.Duration
}

func newBudgetFixture(t *testing.T, stepTime time.Duration) *budgetFixture {
	f := &budgetFixture{T: t, totals: SegmentTotals{TileBytes: 1000, LiveBytes: 1000, StoredBytes: 1200}}
	f.checkPercent("empty node", 0, 0)
	for range 3 * testStepCount {
		f.traffic.SealBytes += testTurnover * 12 / 10 / testStepCount
		f.traffic.StoredBytes = min(f.traffic.SealBytes, testTurnover*12/10)
		f.traffic.PutBytes++
		f.now += stepTime
		f.checkPercent("whole-study expiry", 0, 64)
	}
	f.checkPercent("three turnovers", 63, 64)
	return f
}

func (f *budgetFixture) update() Allowance {
	allowance, _ := f.budget.Update(f.traffic, func() SegmentTotals { return f.totals }, 24*time.Hour, f.now)
	return allowance
}

func (f *budgetFixture) checkPercent(name string, minPercent, maxPercent int64) {
	f.Helper()
	if actual := f.update().Bytes; actual < minPercent*testTurnover/100 || actual > maxPercent*testTurnover/100 {
		f.Fatalf("%s: budget is %d, expected %d to %d%% of %d", name, actual, minPercent, maxPercent, testTurnover)
	}
}

func (f *budgetFixture) restart() {
	totalLedger := f.budget.AppendTotalLedger(nil)
	f.budget, f.traffic.PutBytes = ReadClusterBudget(wire.NewReader(f.budget.Append(nil))), 0
	f.budget.ReadTotalLedger(wire.NewReader(totalLedger))
}

func TestClusterBudgetCoversOneTurnover(t *testing.T) {
	f := newBudgetFixture(t, time.Second)
	f.traffic.CompactionBytes += testTurnover / 4
	f.checkPercent("after compaction", 38, 39)
	f.restart()
	f.traffic.CompactionBytes += testTurnover / 4
	f.checkPercent("after a restart that lost some compaction", 13, 15)
	f.traffic.SealBytes += testTurnover / 10
	f.traffic.AbandonedBytes = testTurnover / 10
	f.checkPercent("after abandoned seals", 3, 5)

	f.budget, f.traffic = ClusterBudget{}, DiskTraffic{StoredBytes: f.traffic.StoredBytes}
	f.totals.LiveBytes /= 2
	f.checkPercent("restart without a record and with half dead", 28, 32)
}

func TestAWeekendDoesNotStopASlowLoad(t *testing.T) {
	const day = 24 * time.Hour
	f := newBudgetFixture(t, day)
	f.restart()
	f.update()
	if f.now += 4 * day; f.update().IsLoadStopped {
		t.Error("a pause of 4 days stopped a load with turnovers of 100 days")
	}
	if f.now += 14 * day; !f.update().IsLoadStopped {
		t.Error("a pause of 18 days did not stop a load with turnovers of 100 days")
	}
}

func TestCompactionLeavesAMarginForTheFileSystem(t *testing.T) {
	f := newBudgetFixture(t, time.Second)
	f.totals.FileSystemBytes = f.totals.StoredBytes * 20 / 64
	f.traffic.SealBytes += testTurnover / 10
	countedBytes := testTurnover*12/10 + f.update().OverdueBytes - f.budget.GetMargin(1)
	if deviceBytes := countedBytes * (64 + 20) / 64; deviceBytes > 2*testTurnover || deviceBytes < testTurnover*19/10 {
		t.Fatalf("a turnover of %d bytes may write %d to the devices, expected 1.9x to 2.0x", testTurnover, deviceBytes)
	}
}

func TestCompactionGivesWayToForcedWrites(t *testing.T) {
	f := newBudgetFixture(t, time.Second)
	f.traffic.ForcedBytes += testTurnover / 4
	f.checkPercent("after a purge", 38, 39)
	f.restart()
	f.checkPercent("after a restart", 38, 40)
	f.traffic.ForcedBytes += 2 * testTurnover
	if allowance := f.update(); allowance.Bytes > 0 || allowance.Bytes < -testTurnover*6/100 || allowance.OverdueBytes < testTurnover*69/100 {
		t.Fatalf("allowance is %+v after a rebalance, expected a budget only for self-paying segments, and no debt", allowance)
	}
}
