package shard_test

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// The record of a dead segment is kept while one of its nodes is down.
func TestPurgeRemovesKeysFromKeptSegmentRecords(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 6, ShardCount: 1}, func(m *model) {
		m.put(slices.Concat(m.newSlide("study", 400), m.newSlide("other", 400))...)
		m.Sleep(time.Second)
		m.Machines[5].Kill()
		m.deletePrefix("study/")
		result, err := m.client.Purge(background, simcluster.Bucket, "study/")
		m.Require(err)
		if m.hasIndexValue("study") || !slices.Equal(result.PendingNodes, []int{6}) {
			m.Fatalf("a deleted key is left, or the pending nodes %v are not [6]", result.PendingNodes)
		}
		// A new leader loads the redacted records, and still frees their chunks.
		m.restartAll()
		m.deletePrefix("other/")
		m.Sleep(5 * time.Second)
		if count := m.verify().SegmentCount; count > 0 {
			m.Fatalf("%d segments remain without a tile", count)
		}
	})
}
