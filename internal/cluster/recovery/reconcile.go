package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
)

// reconcileShards makes all shards agree on their shared segments, the catalog and large objects, if any has an
// unreported recovery. Until the report, those free no segment. It returns the buckets that it has created, because
// they have tiles, and the map has their deletion or lacks their creation.
func (s *Service) reconcileShards(unreported []clustermap.Shard) (createdBuckets []string, err error) {
	if !slices.ContainsFunc(unreported, func(record clustermap.Shard) bool { return !isControl(record.ID) }) {
		return nil, nil
	}
	// A bucket that a client empties and deletes from now on is in this map.
	known, isMissing := s.Agent.GetMap().Buckets, map[string]bool{}
	var mutex sync.Mutex
	visitBucket := func(bucket string) {
		mutex.Lock()
		defer mutex.Unlock()
		owner := tile.GetOwnerBucket(bucket)
		if _, exists := known[owner]; !exists && bucket != tile.AuditBucket {
			isMissing[owner] = true
		}
	}
	for _, step := range shard.ReconcileSteps {
		if err := s.reconcileAllShards(step, visitBucket); err != nil {
			return nil, err
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(isMissing)) {
		if err := s.CreateBucket(context.Background(), bucket); err != nil && !errors.Is(err, client.ErrBucketExists) {
			return nil, fmt.Errorf("create the bucket %q, which has tiles: %w", bucket, err)
		}
		s.Logger.Warn("a recovery has created a bucket again, because it has tiles", "bucket", bucket)
		createdBuckets = append(createdBuckets, bucket)
	}
	// Pieces that have returned without their object would be listed as unreadable.
	s.SweepUploads(s.Scheduler.Now())
	return createdBuckets, nil
}

// reconcileAllShards also runs step on the children of the splits that happen meanwhile. A parent finishes no step between its
// handoff and the publication of its children, so the next map has every shard whose keys were left out.
func (s *Service) reconcileAllShards(step shard.ReconcileStep, visitBucket func(bucket string)) error {
	isReconciled := map[clustermap.ShardID]bool{}
	for {
		current, err := s.Agent.RefreshMap(context.Background())
		if err != nil {
			return fmt.Errorf("list the shards to reconcile: %w", err)
		}
		shards := slices.DeleteFunc(slices.Clone(current.Shards), func(listed clustermap.Shard) bool { return isReconciled[listed.ID] })
		if len(shards) == 0 {
			return nil
		}
		if err := s.callInParallel(len(shards), func(index int) error { return s.reconcileShard(shards[index].ID, step, visitBucket) }); err != nil {
			return err
		}
		for _, listed := range shards {
			isReconciled[listed.ID] = true
		}
	}
}

// reconcileShard waits for as long as the shard is dropping entries, and otherwise for an election after each progress.
func (s *Service) reconcileShard(id clustermap.ShardID, step shard.ReconcileStep, visitBucket func(bucket string)) error {
	var start tile.RoutingKey
	for deadline := s.Scheduler.Now() + electionTimeout; ; sched.Sleep(s.Scheduler, pollInterval) {
		next, err := shard.Reconcile(s.router, id, step, start, visitBucket)
		if next != start {
			start, deadline = next, s.Scheduler.Now()+electionTimeout
		}
		switch {
		case err == nil:
			return nil
		case errors.Is(err, shard.ErrStillSplitting) && s.Scheduler.Now() < deadline+copyTimeout:
		case s.Scheduler.Now() >= deadline:
			return fmt.Errorf("reconcile shard %d with the restored ones: %w", id, err)
		}
	}
}
