package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// runDuringSplits repeats command, in taskCount tasks, while puts split one shard many times. No node fails.
func runDuringSplits(t *testing.T, taskCount int, command func(r *trial, name string) error) {
	t.Parallel()
	const shardCount = 10
	for seed := uint64(2); seed <= 3; seed++ {
		runSeedSubtest(t, seed, func(t *testing.T) {
			options := simcluster.Options{Seed: seed, NodeCount: 7, ShardCount: 1, IsThrottled: seed%2 == 0, Configure: func(config *node.Config) {
				enableAudit(config)
				config.SplitTileCount = 60
			}}
			runTrial(t, options, func(r *trial) {
				if seed%3 == 0 {
					r.Require(r.observer.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
				}
				isSplitting := func() bool { return len(r.Machines[0].Node.Agent.GetMap().Shards) < shardCount }
				tasks := []func(){func() {
					for index := 0; isSplitting(); index++ {
						r.putAuditedSlide(fmt.Sprint("growing-", index), 10)
						r.Sleep(200 * time.Millisecond)
					}
				}}
				for task := range taskCount {
					tasks = append(tasks, func() {
						for index := 0; isSplitting(); index++ {
							if err := command(r, fmt.Sprintf("study-%d-%d", task, index)); err != nil {
								t.Errorf("call %d returned %v, expected nil", index, err)
							}
							r.Sleep(5 * time.Millisecond)
						}
					})
				}
				r.runParallel(tasks...)
			})
		})
	}
}

func TestPurgesSucceedDuringSplits(t *testing.T) {
	runDuringSplits(t, 6, func(r *trial, name string) error {
		r.putAuditedSlide(name, 2)
		r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, name+"/", time.Time{})))
		result, err := r.observer.client.Purge(background, simcluster.Bucket, name+"/")
		if err == nil && len(result.PendingNodes) > 0 {
			return fmt.Errorf("the pending nodes %v", result.PendingNodes)
		}
		return err
	})
}

func TestLegalHoldsSucceedDuringSplits(t *testing.T) {
	runDuringSplits(t, 1, func(r *trial, name string) error {
		hold := newLegalHold(name)
		return errors.Join(r.observer.client.SetLegalHolds(background, simcluster.Bucket, hold), r.observer.client.ReleaseLegalHolds(background, simcluster.Bucket, hold))
	})
}

func TestUnreadableTilesAreListedDuringSplits(t *testing.T) {
	runDuringSplits(t, 1, func(r *trial, _ string) error {
		command := &recovery.Command{Scheduler: r.Main, Transport: r.Admin, Addresses: r.GetAddresses()[:1]}
		return command.VisitUnreadable(background, func(_, key string) { r.T.Errorf("%q is unreadable", key) })
	})
}
