package shard

import (
	"bytes"
	"testing"
	"time"

	"stripeseal/internal/compaction"
	"stripeseal/internal/kv"
	"stripeseal/internal/sched"
)

func TestClusterBudgetIsLoadedFromTheIndex(t *testing.T) {
	config := Config{Store: kv.NewMemory().Attach(sched.Real{})}
	stopped, restarted := &Service{Config: config}, &Service{Config: config}
	measureSegments := func() compaction.SegmentTotals {
		return compaction.SegmentTotals{TileBytes: 1000, LiveBytes: 500, StoredBytes: 1200}
	}
	stopped.budget.cluster.Update(compaction.DiskTraffic{SealBytes: 1e9, CompactionBytes: 1e8, StoredBytes: 1e9}, measureSegments, time.Hour, time.Second)
	stopped.storeClusterBudget()
	if err := restarted.loadClusterBudget(); err != nil {
		t.Fatal(err)
	}
	if actual, expected := restarted.budget.cluster.Append(nil), stopped.budget.cluster.Append(nil); !bytes.Equal(actual, expected) {
		t.Fatalf("loaded %x, expected %x", actual, expected)
	}
}
