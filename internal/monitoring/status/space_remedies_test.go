package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
)

func TestEveryAdviceOnSpaceNamesOnlyActionsThatFreeSome(t *testing.T) {
	plain := clustermap.Bucket{}
	retaining := clustermap.Bucket{Policy: clustermap.DeletionPolicy{UndeletePeriod: time.Hour}}
	locked := clustermap.Bucket{Policy: clustermap.DeletionPolicy{UndeletePeriod: time.Hour, IsLocked: true}}
	for _, test := range []struct {
		buckets                     map[string]clustermap.Bucket
		advisesDelete, advisesPurge bool
	}{
		{map[string]clustermap.Bucket{"a": plain}, true, false},
		{map[string]clustermap.Bucket{"a": retaining}, false, true},
		{map[string]clustermap.Bucket{"a": locked}, false, false},
		{map[string]clustermap.Bucket{"a": plain, "b": locked}, true, false},
		{map[string]clustermap.Bucket{"a": plain, "b": retaining}, true, true},
	} {
		current := buildFilledStatus(91)
		current.undeleteCounts, current.Nodes[0].IsDraining = countUndeletePeriods(test.buckets), true
		current.addCapacityWarnings()
		current.addForecast([]*NodeReport{{OldestUsage: &UsageSample{Time: current.CountersTime.Add(-48 * time.Hour)}}})
		current.FullShardCount = 1
		current.checkRefusals()
		advice := slices.DeleteFunc(slices.Concat(current.Problems, current.Warnings, current.ListNextSteps()), func(text string) bool { return !strings.Contains(text, "add capacity") })
		if len(advice) != 5 {
			t.Errorf("the advice is %q, expected a problem, two warnings and two steps", advice)
		}
		for _, text := range advice {
			if strings.Contains(text, "delete tiles") != test.advisesDelete || strings.Contains(text, "purge") != test.advisesPurge {
				t.Errorf("the advice for %+v is %q", test, text)
			}
		}
	}
}

func TestBucketsAreRankedWithTheirRetainedTiles(t *testing.T) {
	current := &Status{Buckets: []Bucket{
		{Name: "live", BucketUsage: shard.BucketUsage{Bytes: 10}, QuotaBytes: 10},
		{Name: "retained", BucketUsage: shard.BucketUsage{Bytes: 1, RetainedBytes: 99}, QuotaBytes: 100},
	}}
	if first := current.ListLargestBuckets()[0]; first.Name != "retained" {
		t.Errorf("the first bucket is %+v", first)
	}
}

func TestNoTimeIsLeftWhileWritesAreRefused(t *testing.T) {
	for _, earlierBytes := range []int64{0, 8e12} {
		current := buildFilledStatus(50)
		current.FullShardCount = 1
		current.addForecast([]*NodeReport{{OldestUsage: &UsageSample{current.CountersTime.Add(-time.Hour), earlierBytes}}})
		if days := current.Forecast.DaysUntilFull; days == nil || *days != 0 || current.FormatTimeUntilFull() != "full now" {
			t.Errorf("from %d bytes, the forecast is %+v and %q", earlierBytes, current.Forecast, current.FormatTimeUntilFull())
		}
	}
	current := buildFilledStatus(50)
	current.Nodes[0].Refusal = "the journal is full"
	if text := current.FormatTimeUntilFull(); text != "writes are refused" {
		t.Errorf("the time until full is %q", text)
	}
}
