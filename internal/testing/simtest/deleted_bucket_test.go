package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestStaleClientLearnsOfTheDeletionOfABucket(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*client.Client) error{
		"Head":   func(stale *client.Client) error { return getError(stale.Head(background, scratchBucket, "slide/0")) },
		"Delete": func(stale *client.Client) error { return stale.Delete(background, scratchBucket, "slide/0") },
		"List": func(stale *client.Client) error {
			return getError(stale.List(background, scratchBucket, client.ListOptions{}))
		},
		"List of a slide": func(stale *client.Client) error {
			return getError(stale.List(background, scratchBucket, client.ListOptions{Prefix: "slide_files/0/"}))
		},
		"DeletePrefix": func(stale *client.Client) error {
			return getError(stale.DeletePrefix(background, scratchBucket, "slide_files/0/", time.Time{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTrial(t, simcluster.Options{}, func(r *trial) {
				stale := r.dialWriter("writer:1")
				r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
				if err := call(stale); !errors.Is(err, client.ErrNoSuchBucket) {
					r.Fatalf("the call returned %v, expected ErrNoSuchBucket", err)
				}
			})
		})
	}
}

func TestLeaderWithoutTheControlGroupDoesNotAnswerForADeletedBucket(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 12}, func(r *trial) {
		stale := r.dialWriter("writer:1")
		r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
		r.Sleep(time.Second)
		clusterMap := r.Machines[0].Node.Agent.GetMap()
		var stopped []*simcluster.Machine
		for _, machine := range r.Machines {
			if len(stopped) < 3 && slices.Contains(clusterMap.Control.Nodes, machine.Node.Identity.NodeID) {
				stopped = append(stopped, machine)
			}
		}
		for _, machine := range stopped {
			machine.Kill()
		}
		var calls []func()
		for index := range 24 {
			key := fmt.Sprintf("slide-%d/0", index)
			calls = append(calls, func() {
				for _, err := range []error{getError(stale.Head(background, scratchBucket, key)), stale.Delete(background, scratchBucket, key)} {
					if !errors.Is(err, client.ErrNoSuchBucket) && !client.IsTransient(err) {
						r.Fatalf("a call for %q returned %v, expected ErrNoSuchBucket or a refusal", key, err)
					}
				}
			})
		}
		r.runParallel(calls...)
		startIfStopped(stopped...)
	})
}

func (r *trial) waitUntilScratchBucketIsClosed() {
	for deadline := r.World.Now() + time.Minute; r.Machines[0].Node.Agent.GetMap().Buckets[scratchBucket].ClosedVersion == 0; r.Sleep(50 * time.Microsecond) {
		if r.World.Now() > deadline {
			r.Fatalf("the deletion did not close the bucket")
		}
	}
}

func TestPutOutlastsAnAbandonedBucketDeletion(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{}, func(r *trial) {
		writer, deleter := r.dialWriter("writer:1"), r.World.NewProcess()
		deleter.Go(func() { _ = r.Dial(deleter, "deleter:1").DeleteBucket(background, scratchBucket) })
		r.waitUntilScratchBucketIsClosed()
		deleter.Kill()
		r.Sleep(time.Second)
		r.Require(getError(writer.Put(background, scratchBucket, r.newTile("slide/1", 100))))
	})
}

func TestNewControlLeaderReopensAnAbandonedBucket(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{}, func(r *trial) {
		writer, deleter := r.dialWriter("writer:1"), r.World.NewProcess()
		deleter.Go(func() { _ = r.Dial(deleter, "deleter:1").DeleteBucket(background, scratchBucket) })
		r.waitUntilScratchBucketIsClosed()
		deleter.Kill()
		r.Sleep(time.Second) // The close request ends, so that no node repeats it to the next leader.
		for _, machine := range r.Machines {
			if machine.Node.Agent.GetControlReport() != nil {
				machine.Kill()
			}
		}
		r.Sleep(8 * time.Second)
		for _, machine := range r.Machines {
			if machine.IsRunning() && machine.Node.Agent.GetMap().Buckets[scratchBucket].ClosedVersion != 0 {
				r.Fatalf("the bucket is closed at %s 8 s after the failure of the control leader", machine.Address)
			}
		}
		r.Require(getError(writer.Put(background, scratchBucket, r.newTile("slide/1", 100))))
	})
}

func TestSlowBucketDeletionKeepsTheBucketClosed(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{}, func(r *trial) {
		r.dialWriter("writer:1")
		for range 3 {
			r.Require(getError(r.observer.client.CreateUpload(background, scratchBucket, "large", client.Attributes{})))
		}
		deleter := r.Dial(r.Main, "deleter:1")
		var closedAt time.Duration
		r.runParallel(func() { r.Require(deleter.DeleteBucket(background, scratchBucket)) }, func() {
			r.waitUntilScratchBucketIsClosed()
			closedAt = r.World.Now()
			r.Network.SetExtraLatency("deleter:1", 200*time.Millisecond)
		})
		if elapsed := r.World.Now() - closedAt; elapsed < 4500*time.Millisecond {
			r.Fatalf("the bucket was closed for %v, which needs no renewal", elapsed)
		}
	})
}
