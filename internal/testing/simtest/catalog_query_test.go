package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// countCatalogQueries returns the queries for prefix deletes that putCount concurrent late puts cause, and their errors.
// It calls between after their callers may have given up.
func (r *trial) countCatalogQueries(putCount int, getKey func(index int) string, between func()) (queryCount int, failures []error) {
	gateway := r.newCaller(fmt.Sprintf("gateway-%d:1", r.World.Now()))
	callers := make([]router.Caller, putCount)
	for index := range callers {
		callers[index] = newRemoteCaller(gateway.process, time.Millisecond)
	}
	r.Sleep(3 * minCallerTimeout)
	between()
	r.onStep = func(step simcluster.Step) {
		if step.Method == rpc.MethodFindPrefixDelete {
			queryCount++
		}
	}
	failures = make([]error, putCount)
	sched.RunParallel(r.Main, putCount, func(index int) {
		_, failures[index] = gateway.client.Put(router.WithCaller(background, callers[index]), simcluster.Bucket, r.newTile(getKey(index), 100))
	})
	r.onStep = nil
	return queryCount, failures
}

// An overload makes every put late. The load of the one catalog shard must not grow with them, or with the cluster.
func TestLatePutsToExistingSlidesDoNotQueryTheCatalog(t *testing.T) {
	for _, nodeCount := range []int{5, 20} {
		runTrial(t, simcluster.Options{NodeCount: nodeCount, ShardCount: 2 * nodeCount}, func(r *trial) {
			slideCount := 4 * nodeCount
			r.Sleep(10 * time.Second)
			for slide := range slideCount + 1 {
				r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("slide-%d/first", slide), 100)))
			}
			r.Sleep(time.Second)
			queryCount, failures := r.countCatalogQueries(10*slideCount,
				func(index int) string { return fmt.Sprintf("slide-%d/%d", index%slideCount, index) },
				func() { r.Require(r.observer.deletePrefix(background, fmt.Sprintf("slide-%d/", slideCount))) })
			if r.Require(errors.Join(failures...)); queryCount > 0 {
				r.Fatalf("%d late puts on %d nodes have sent %d catalog queries, expected none", len(failures), nodeCount, queryCount)
			}
		})
	}
}

func TestLatePutsToNewSlidesShareCatalogQueries(t *testing.T) {
	const putCount, maxQueryCount = 400, 80
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 5}, func(r *trial) {
		r.Sleep(10 * time.Second)
		queryCount, failures := r.countCatalogQueries(putCount, func(index int) string { return fmt.Sprintf("slide-%d/%d", index%20, index) }, func() {})
		if r.Require(errors.Join(failures...)); queryCount > maxQueryCount {
			r.Fatalf("%d late puts have sent %d catalog queries, expected at most %d", putCount, queryCount, maxQueryCount)
		}
	})
}

// Each slide has a random state before the puts' deadline, and random events after it.
func TestLatePutIsRefusedExactlyAfterAPrefixDeleteOfItsKey(t *testing.T) {
	const slideCount = 24
	for seed := range uint64(12) {
		runTrial(t, simcluster.Options{Seed: seed + 1, NodeCount: 5, ShardCount: 3}, func(r *trial) {
			applyEvents := func(slide int) (isDeleted bool) {
				for range r.random.IntN(4) {
					switch prefix := fmt.Sprintf("slide-%d/", slide); r.random.IntN(6) {
					case 0:
						isDeleted = true
						r.Require(r.observer.deletePrefix(background, prefix+choose(r.random, "", "l", "late")))
					case 1:
						r.Require(r.observer.deletePrefix(background, prefix+"other"))
					default:
						r.Require(r.observer.putTiles(background, r.newTile(prefix+"other", 100)))
					}
				}
				return isDeleted
			}
			r.Sleep(10 * time.Second)
			for slide := range slideCount {
				applyEvents(slide)
			}
			r.Sleep(choose(r.random, time.Second, 10*time.Second))
			var isDeleted [slideCount]bool
			_, failures := r.countCatalogQueries(slideCount, func(slide int) string { return fmt.Sprintf("slide-%d/late", slide) }, func() {
				for slide := range isDeleted {
					isDeleted[slide] = applyEvents(slide)
				}
				if seed%3 == 0 {
					r.findShard()[0].Kill()
				}
				r.Sleep(choose(r.random, time.Millisecond, time.Second))
			})
			for slide, err := range failures {
				if isDeleted[slide] && !errors.Is(err, client.ErrRefused) || !isDeleted[slide] && err != nil {
					r.Fatalf("seed %d: the late put to slide %d has error %v; a prefix delete has covered it: %v", seed+1, slide, err, isDeleted[slide])
				}
			}
		})
	}
}

// The leader's clock gains after the delete, so that its own note of it precedes the deadline of the put.
func TestLeaderClockThatGainsDoesNotHidePrefixDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.Require(r.observer.putTiles(background, r.newTile("slide/other", 100)))
		r.Sleep(10 * time.Second)
		gateway, leader := r.newCaller("gateway:1"), r.findShard()[0].Process
		abandoned := newRemoteCaller(gateway.process, time.Millisecond)
		r.Sleep(2 * minCallerTimeout)
		r.Require(r.observer.deletePrefix(background, "slide/late"))
		leader.SetClockRate(2)
		r.Sleep(time.Second)
		leader.SetClockRate(1)
		r.requireRefusedPut(gateway.client, abandoned, "slide/late")
	})
}
