package compaction

import (
	"testing"
	"time"
)

func (f *budgetFixture) abandonChunks(size int64) {
	f.traffic.SealBytes += size
	f.traffic.AbandonedBytes += size
}

func (f *budgetFixture) checkAdmission(name string, logicalBytes int64, expected bool) {
	f.Helper()
	if allowance := f.update(); allowance.AdmitsSeals(logicalBytes) != expected {
		f.Fatalf("%s: allowance is %+v, expected admission of %d bytes: %v", name, allowance, logicalBytes, expected)
	}
}

func TestAbandonedChunksLimitSealsInFlight(t *testing.T) {
	f := newBudgetFixture(t, time.Minute)
	f.checkAdmission("nothing abandoned", testTurnover, true)
	f.abandonChunks(testTurnover / 100)
	f.checkAdmission("a few hedges", testTurnover, true)
	f.abandonChunks(testTurnover / 10)
	f.checkAdmission("more than the budget could lose", testTurnover/2, false)
	f.checkAdmission("within the budget", testTurnover/10, true)
	f.abandonChunks(testTurnover * 7 / 10)
	f.checkAdmission("spent budget", 1, false)
	for range testStepCount * 11 / 10 {
		f.traffic.SealBytes += testTurnover * 12 / 10 / testStepCount
		f.update()
	}
	f.checkAdmission("after further seals", testTurnover, true)
	f.restart()
	f.checkAdmission("after a restart", testTurnover, false)
}

func TestCompactionLimitsSealsInFlight(t *testing.T) {
	f := newBudgetFixture(t, time.Minute)
	f.traffic.CompactionBytes += f.update().OverdueBytes
	f.checkAdmission("within 2.0x", testTurnover/50, true)
	f.checkAdmission("beyond 2.0x", testTurnover/25, false)
}
