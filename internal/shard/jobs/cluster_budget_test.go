package jobs

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/kv"
)

func TestClusterBudgetIsLoadedFromTheIndex(t *testing.T) {
	store := kv.NewMemory().Attach(sched.Real{})
	var stopped, restarted Budget
	measureSegments := func() compaction.SegmentTotals {
		return compaction.SegmentTotals{TileBytes: 1000, LiveBytes: 500, StoredBytes: 1200}
	}
	stopped.cluster.Update(compaction.DiskTraffic{SealBytes: 1e9, CompactionBytes: 1e8, StoredBytes: 1e9}, measureSegments, time.Hour, time.Second)
	if err := errors.Join(stopped.store(store), restarted.Load(store)); err != nil {
		t.Fatal(err)
	}
	if actual, expected := restarted.cluster.Append(nil), stopped.cluster.Append(nil); !bytes.Equal(actual, expected) {
		t.Fatalf("loaded %x, expected %x", actual, expected)
	}
}
