package jobs

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/stripe"
)

func TestChildStartsNoJobBeforeItsImport(t *testing.T) {
	jobs, fake := newReportingSet(t, nil)
	fake.clusterMap.Settings.Level, fake.groups = clustermap.Level3, stripe.NewGroups(nil)
	jobs.term.Index = jobs.state.GetIndex().WithCaches(tileindex.NewEntryTable(1 << 20))
	shards := []clustermap.Shard{{ID: jobs.term.ID, Parent: 7}}
	fake.clusterMap.PendingShards = shards
	if jobs.Schedule(); len(jobs.runner.running) > 0 {
		t.Errorf("a pending shard has started the jobs %v, expected none", jobs.runner.running)
	}
	shards[0].Parent = 0
	fake.clusterMap.Shards, fake.clusterMap.PendingShards = shards, nil
	if jobs.Schedule(); jobs.runner.countRunning(jobSlideRecords) != 1 {
		t.Errorf("a published shard has started the jobs %v, expected the one for its slide records", jobs.runner.running)
	}
}
