package simtest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

func newDisabledRules(id string) []client.LifecycleRule {
	return []client.LifecycleRule{{ID: id, Age: time.Hour}}
}

// bucketChanges each change scratchBucket, differently for each value.
var bucketChanges = map[string]func(ctx context.Context, sender *client.Client, value string) error{
	"lifecycle": func(ctx context.Context, sender *client.Client, value string) error {
		return sender.SetBucketLifecycle(ctx, scratchBucket, newDisabledRules(value))
	},
	"CORS": func(ctx context.Context, sender *client.Client, value string) error {
		return sender.SetBucketCORS(ctx, scratchBucket, value)
	},
	"deletion": func(ctx context.Context, sender *client.Client, _ string) error {
		return errors.Join(sender.DeleteBucket(ctx, scratchBucket), sender.CreateBucket(ctx, scratchBucket))
	},
}

func (r *trial) requireUnchangedBucket(operation func()) {
	r.T.Helper()
	expected, err := r.observer.client.GetBucket(background, scratchBucket)
	r.Require(err)
	operation()
	if bucket, err := r.observer.client.GetBucket(background, scratchBucket); err != nil || !reflect.DeepEqual(bucket, expected) {
		r.Fatalf("the bucket is %+v with error %v, expected %+v", bucket, err, expected)
	}
}

func TestAbandonedBucketChangeDoesNotReplaceALaterOne(t *testing.T) {
	const delay = 3 * time.Second
	// Each returns the caller of a request that was sent a delay ago.
	abandonments := map[string]func(remote *remoteCaller){
		"closed connection": func(*remoteCaller) {},
		"held in the gateway": func(remote *remoteCaller) {
			remote.isBehindProxy = true
			remote.timing.StartedAt -= delay
			remote.timing.Deadline -= delay
		},
		"held in a proxy": func(remote *remoteCaller) { remote.isBehindProxy, remote.timing.SignatureAge = true, delay },
	}
	for changeName, change := range bucketChanges {
		for abandonmentName, abandon := range abandonments {
			t.Run(changeName+"/"+abandonmentName, func(t *testing.T) {
				runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
					r.Require(r.observer.client.CreateBucket(background, scratchBucket))
					r.Sleep(delay)
					r.Require(change(background, r.observer.client, "later"))
					r.requireUnchangedBucket(func() {
						remote := newRemoteCaller(r.Main, time.Millisecond)
						remote.hasLeft = true
						abandon(remote)
						if err := change(router.WithCaller(background, remote), r.Machines[1].Node.Client, "abandoned"); !errors.Is(err, client.ErrRefused) {
							r.Fatalf("the abandoned change returned %v, expected a refusal", err)
						}
					})
				})
			})
		}
	}
}

func TestLateBucketChangeSucceedsIfOnlyOtherBucketsHaveChanged(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		remote := newRemoteCaller(r.Main, time.Millisecond)
		r.Sleep(time.Second)
		r.Require(r.observer.client.SetBucketCORS(background, simcluster.Bucket, "other"))
		r.Require(r.Machines[1].Node.Client.SetBucketCORS(router.WithCaller(background, remote), scratchBucket, "late"))
	})
}

func TestConcurrentBucketChangesAllSucceed(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		sched.RunParallel(r.Main, 20, func(index int) {
			r.Require(r.observer.client.SetBucketCORS(background, simcluster.Bucket, fmt.Sprint(index)))
		})
	})
}

// holdingTransport cancels the context of the first call that changes the map, and keeps the call for deliver.
type holdingTransport struct {
	rpc.Transport
	cancel  context.CancelFunc
	deliver func()
}

func (h *holdingTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodGetMap {
		return h.Transport.Call(ctx, address, method, timeout, body...)
	}
	h.deliver = func() { _, _ = h.Transport.Call(background, address, method, timeout, body...) }
	h.cancel()
	return nil, ctx.Err()
}

func TestDelayedBucketRequestDoesNotReplaceALaterOne(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", isRestarted), func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
				r.Require(r.observer.client.CreateBucket(background, scratchBucket))
				ctx, cancel := context.WithCancel(background)
				transport := &holdingTransport{Transport: r.Admin, cancel: cancel}
				sender, err := client.DialTransport(background, r.Main, transport, client.Config{Addresses: r.GetAddresses()})
				r.Require(err)
				if err := sender.SetBucketLifecycle(ctx, scratchBucket, newDisabledRules("abandoned")); !errors.Is(err, client.ErrUnknownOutcome) {
					r.Fatalf("the delayed change returned %v, expected an unknown outcome", err)
				}
				r.Require(r.observer.client.SetBucketLifecycle(background, scratchBucket, nil))
				if isRestarted {
					r.killAll()
					startIfStopped(r.Machines...)
					r.WaitUntilHealthy()
				}
				r.requireUnchangedBucket(transport.deliver)
			})
		})
	}
}

func TestDelayedAdminRequestDoesNotReplaceALaterOne(t *testing.T) {
	credential := clustermap.Credential{SecretKey: "0123456789abcdef0123456789abcdef", Verbs: []clustermap.Verb{clustermap.VerbRead}}
	creation := control.AdminRequest{Action: control.CreateCredential, AccessKey: "reader", Credential: credential}
	// The first request is delayed until after the others.
	for name, requests := range map[string][]control.AdminRequest{
		"drain":      {{Action: control.DrainNode, Node: 2}, {Action: control.UndrainNode, Node: 2}},
		"credential": {creation, creation, {Action: control.RevokeCredential, AccessKey: "reader"}},
		"settings": {
			{Action: control.ChangeSettings, Settings: clustermap.Settings{ReclaimTime: time.Hour}},
			{Action: control.ChangeSettings, Settings: clustermap.Settings{ReclaimTime: 3 * time.Second}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 7}, func(r *trial) {
				ctx, cancel := context.WithCancel(background)
				transport := &holdingTransport{Transport: r.Admin, cancel: cancel}
				if _, err := control.Administer(ctx, r.Main, transport, r.GetAddresses(), requests[0]); err == nil {
					r.Fatalf("the delayed request has succeeded")
				}
				for _, request := range requests[1:] {
					_, err := r.Administer(request)
					r.Require(err)
				}
				transport.deliver()
				current, err := r.Machines[0].Node.Agent.RefreshMap(background)
				r.Require(err)
				if _, exists := current.Credentials["reader"]; exists || current.GetNode(2).IsDraining || current.Settings.ReclaimTime == time.Hour {
					r.Fatalf("the delayed request has been applied")
				}
			})
		})
	}
}

func TestRemovedLifecycleRuleDeletesNoLaterTile(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		tiles := make([]client.Tile, 3000)
		for index := range tiles {
			tiles[index] = client.Tile{Key: fmt.Sprintf("slide/%04d", index), ModifiedAt: r.Main.WallTime().Add(-2 * time.Hour)}
		}
		restoreTiles := func() {
			for _, result := range writer.PutBatch(background, scratchBucket, tiles) {
				r.Require(result.Err)
			}
		}
		restoreTiles()
		r.Require(writer.SetBucketLifecycle(background, scratchBucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Hour}}))
		for err := error(nil); !errors.Is(err, client.ErrNotFound); {
			_, err = writer.Head(background, scratchBucket, tiles[0].Key)
		}
		leader := r.findControlLeader()
		leader.Process.Pause()
		r.waitUntil(func() error { return writer.SetBucketLifecycle(background, scratchBucket, nil) })
		_, err := writer.Head(background, scratchBucket, tiles[len(tiles)-1].Key)
		r.Require(err)
		restoreTiles()
		leader.Process.Resume()
		r.Sleep(10 * time.Second)
		if count, err := writer.DeletePrefix(background, scratchBucket, "", time.Time{}); err != nil || count != len(tiles) {
			r.Fatalf("%d tiles were left, with error %v, expected %d", count, err, len(tiles))
		}
	})
}

func TestCutoffBefore1970DeletesNothing(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		writer, epoch := r.dialWriter("writer:1"), time.Unix(0, 0)
		_, err := writer.Put(background, scratchBucket, client.Tile{Key: "slide/0", ModifiedAt: epoch})
		r.Require(err)
		r.Require(writer.SetBucketLifecycle(background, scratchBucket, []client.LifecycleRule{{IsEnabled: true, Age: 36500 * 24 * time.Hour}}))
		r.Sleep(5 * time.Second)
		for expectedCount, cutoff := range []time.Time{epoch, epoch.Add(time.Microsecond)} {
			if count, err := writer.DeletePrefix(background, scratchBucket, "", cutoff); err != nil || count != expectedCount {
				r.Fatalf("the cutoff %v deleted %d tiles with error %v, expected %d", cutoff, count, err, expectedCount)
			}
		}
	})
}

func TestAmbiguousLifecycleRuleIsRefused(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		for _, rule := range []client.LifecycleRule{{Age: time.Hour, Date: time.Unix(1, 0)}, {Age: -time.Hour}} {
			if err := r.observer.client.SetBucketLifecycle(background, simcluster.Bucket, []client.LifecycleRule{rule}); !errors.Is(err, client.ErrInvalid) {
				r.Fatalf("the rule %+v returned %v, expected ErrInvalid", rule, err)
			}
		}
	})
}
