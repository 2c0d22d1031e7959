package compaction

import (
	"testing"
	"time"
)

// The stored encoding lacks two turnovers of seals, and a compaction that spent the whole budget after them.
func TestBurstBeforeACrashIsNotSpentAgain(t *testing.T) {
	f := newBudgetFixture(t, time.Second)
	burstBytes := f.update().Bytes
	f.restart()
	f.traffic.SealBytes += 2 * f.traffic.StoredBytes
	f.traffic.CompactionBytes += burstBytes
	if remaining := f.update().Bytes; remaining > burstBytes/10 {
		t.Errorf("the budget is %d after a burst of %d, expected under a tenth of it", remaining, burstBytes)
	}
}
