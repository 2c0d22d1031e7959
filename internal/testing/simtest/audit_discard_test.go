package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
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

		count, err := r.discardUnreadable()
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

func (r *trial) discardUnreadable() (int, error) {
	return auditlog.DiscardUnreadable(background, r.Main, r.observer.client, r.Admin, r.GetAddresses(), auditlog.Filter{}, r.visitUnreadable)
}

// stopChunkHolders seals audit records, and stops the four machines that are members of no group. A stripe may omit any one of them.
func (r *trial) stopChunkHolders() (stopped []*simcluster.Machine) {
	r.sealAuditRecords("slide.dzi")
	current := r.Machines[0].Node.Agent.GetMap()
	for index, machine := range r.Machines {
		if id := current.Nodes[index].ID; !slices.Contains(current.Shards[0].Nodes, id) && !slices.Contains(current.Control.Nodes, id) {
			stopped = append(stopped, machine)
		}
	}
	r.killAll()
	startIfStopped(slices.DeleteFunc(slices.Clone(r.Machines), func(machine *simcluster.Machine) bool { return slices.Contains(stopped, machine) })...)
	r.Sleep(20 * time.Second)
	return stopped
}

var auditOutageOptions = simcluster.Options{NodeCount: 9, ShardCount: 1, Configure: enableAudit, Settings: clustermap.Settings{ChunkSize: 16 << 10, RepairDelay: 5 * time.Minute}}

func TestAuditDiscardKeepsBatchesOnStoppedNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, auditOutageOptions, func(r *trial) {
		stopped := r.stopChunkHolders()
		// The nodes are down at first, and then lost.
		for range 2 {
			if count, err := r.discardUnreadable(); count != 0 || err == nil {
				r.Fatalf("DiscardUnreadable returned %d and %v, expected no gap and an error", count, err)
			}
			r.Sleep(auditOutageOptions.Settings.RepairDelay)
		}
		startIfStopped(stopped...)
		r.WaitUntilHealthy()
		if count, _ := r.countAudited(auditlog.Filter{Actions: []audit.Action{audit.ActionDiscardRecords}}); count != 0 {
			r.Fatalf("the log has %d discards, expected none", count)
		}
	})
}

func TestAuditDiscardKeepsBatchesOnOfflineDisks(t *testing.T) {
	t.Parallel()
	isOffline, options := false, auditOutageOptions
	options.Configure = func(config *node.Config) {
		enableAudit(config)
		config.CapacityDisks[0].IsOffline = isOffline
	}
	runTrial(t, options, func(r *trial) {
		stopped := r.stopChunkHolders()
		isOffline = true
		startIfStopped(stopped...)
		r.Sleep(20 * time.Second)
		if count, err := r.discardUnreadable(); count != 0 || err == nil {
			r.Fatalf("DiscardUnreadable returned %d and %v, expected no gap and an error", count, err)
		}
		r.killAll()
		isOffline = false
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		r.countAudited(auditlog.Filter{})
	})
}

// The failed read of each batch takes the client's timeout.
func TestAuditDiscardReplacesBatchesOfRemovedNodesConcurrently(t *testing.T) {
	t.Parallel()
	runTrial(t, auditOutageOptions, func(r *trial) {
		for _, machine := range r.stopChunkHolders() {
			r.Require(getError(r.Administer(control.AdminRequest{Action: control.RemoveNode, Node: clustermap.NodeID(slices.Index(r.Machines, machine) + 1)})))
		}
		startedAt := r.Main.Now()
		count, err := r.discardUnreadable()
		if elapsed := r.Main.Now() - startedAt; count < 6 || err != nil || elapsed > 30*time.Second {
			r.Fatalf("DiscardUnreadable returned %d and %v after %v, expected at least 6 gaps within 30s", count, err, elapsed)
		}
		r.countAudited(auditlog.Filter{})
	})
}
