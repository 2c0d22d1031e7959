package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/auditlog"
	"stripeseal/internal/node"
	"stripeseal/internal/recovery"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/tile"
)

func (r *trial) visitUnreadable(visit func(bucket, key string)) error {
	command := &recovery.Command{Scheduler: r.Main, Transport: r.Admin, Addresses: r.GetAddresses()}
	return command.VisitUnreadable(background, visit)
}

// The leader survives the loss, so its read cache has batches whose chunks are missing.
func TestAuditDiscardRewritesCachedBatches(t *testing.T) {
	t.Parallel()
	configure := func(config *node.Config) {
		enableAudit(config)
		config.CacheSize = 64 << 20
	}
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		r.sealAuditRecords("slide.dzi")
		r.countAudited(auditlog.Filter{}) // This loads every batch into the cache.
		_, followers := (&recoveryScenario{Cluster: r.Cluster}).findShardLeader()
		for _, machine := range followers[:3] {
			machine.Kill()
			machine.WipeCapacityDisks()
		}
		startIfStopped(r.Machines...)
		r.Sleep(20 * time.Second)
		var listed []string
		r.Require(r.visitUnreadable(func(_, key string) { listed = append(listed, key) }))
		if len(listed) == 0 {
			r.Fatalf("no batch is on a missing chunk")
		}
		readListed := func() (contents []string) {
			for _, batch := range r.observer.client.GetBatch(background, tile.AuditBucket, listed) {
				r.Require(batch.Err)
				contents = append(contents, string(batch.Data))
			}
			return contents
		}
		expected := readListed()

		count, err := auditlog.DiscardUnreadable(background, r.observer.client, r.Admin, r.GetAddresses(), auditlog.Filter{}, r.visitUnreadable)
		if count != 0 || err != nil {
			r.Fatalf("DiscardUnreadable returned %d and %v, expected no gap and no error", count, err)
		}
		var remaining []string
		r.Require(r.visitUnreadable(func(_, key string) { remaining = append(remaining, key) }))
		if len(remaining) > 0 {
			r.Fatalf("%d of %d batches are still on missing chunks", len(remaining), len(listed))
		}
		r.WaitUntilHealthy()
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		if !slices.Equal(readListed(), expected) {
			r.Fatalf("the content of a rewritten batch has changed")
		}
	})
}
