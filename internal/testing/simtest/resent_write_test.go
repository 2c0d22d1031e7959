package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// A proxy has lost the response to a put, and sends the same bytes to another gateway.
func TestResentPutIsNotReportedAsRefused(t *testing.T) {
	for name, event := range map[string]func(*trial){
		"same leader": func(*trial) {},
		"failover":    func(r *trial) { r.findShard()[0].Kill() },
		"restart": func(r *trial) {
			for _, machine := range r.Machines {
				machine.Kill()
			}
			startIfStopped(r.Machines...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				r.Sleep(2 * time.Second)
				source, sentAt, signedAt := r.newTile("slide/0", 100), r.Main.Now(), r.Main.WallTime().Unix()
				sendCopy := func(address string, signatureHash uint32) error {
					gateway := r.Dial(r.Main, address)
					remote := r.newSignedCaller(r.Main.Now() - sentAt + time.Millisecond)
					remote.timing.SignedAt, remote.timing.SignatureHash = signedAt, signatureHash
					return getError(gateway.Put(router.WithCaller(background, remote), simcluster.Bucket, source))
				}
				r.Require(errors.Join(sendCopy("gateway:1", 1), r.observer.deleteTiles(background, source.Key)))
				event(r)
				r.Sleep(3 * time.Second)
				if err := sendCopy("gateway:2", 1); !errors.Is(err, client.ErrUnknownOutcome) {
					r.Fatalf("the second copy returned %v, expected ErrUnknownOutcome", err)
				}
				if err := sendCopy("gateway:3", 2); name != "restart" && !errors.Is(err, client.ErrRefused) {
					r.Fatalf("a put with another signature returned %v, expected ErrRefused", err)
				}
				if err := r.observer.headTile(background, source.Key); !errors.Is(err, client.ErrNotFound) {
					r.Fatalf("Head of the deleted tile returned %v, expected ErrNotFound", err)
				}
			})
		})
	}
}

// runResendTrial gives scenario a gateway, and a function that returns the context of one more copy of a signed request.
func runResendTrial(t *testing.T, scenario func(r *trial, gateway *client.Client, newCopy func() context.Context)) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		gateway := r.Dial(r.Main, "gateway:1")
		r.Sleep(2 * time.Second)
		sentAt, signedAt := r.Main.Now(), r.Main.WallTime().Unix()
		scenario(r, gateway, func() context.Context {
			remote := r.newSignedCaller(r.Main.Now() - sentAt + time.Millisecond)
			remote.timing.SignedAt, remote.timing.SignatureHash = signedAt, 1
			return router.WithCaller(background, remote)
		})
	})
}

func runResentConditionalPut(t *testing.T, delay time.Duration) {
	runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
		source := client.Tile{Key: "slide/0", Data: []byte("first"), Condition: client.Condition{IfAbsent: true}}
		r.Require(getError(gateway.Put(newCopy(), simcluster.Bucket, source)))
		r.Sleep(delay)
		if _, err := gateway.Put(newCopy(), simcluster.Bucket, source); !errors.Is(err, client.ErrUnknownOutcome) {
			r.Fatalf("the second copy returned %v, expected ErrUnknownOutcome", err)
		}
		source.Data = []byte("other")
		if _, err := gateway.Put(newCopy(), simcluster.Bucket, source); !errors.Is(err, client.ErrConditionFailed) {
			r.Fatalf("a put of other content returned %v, expected ErrConditionFailed", err)
		}
	})
}

func TestLateCopyOfAConditionalPutDoesNotFailItsCondition(t *testing.T) {
	runResentConditionalPut(t, 3*time.Second)
}

// The next three have the same input as requests that must get these results; see journal/bugs/write-ordering/resent-put-reported-as-refused.md.
func TestKnownBugImmediateCopyOfAConditionalPutFailsItsCondition(t *testing.T) {
	knownbug.ExpectFailure(t, "the second copy returned", func(t *testing.T) { runResentConditionalPut(t, 0) })
}

func TestKnownBugImmediateCopyOfAPutIsAppliedAgain(t *testing.T) {
	knownbug.ExpectFailure(t, "the second copy has undone a delete", func(t *testing.T) {
		runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
			source := r.newTile("slide/0", 100)
			r.Require(errors.Join(getError(gateway.Put(newCopy(), simcluster.Bucket, source)), r.observer.deleteTiles(background, source.Key)))
			if _, err := gateway.Put(newCopy(), simcluster.Bucket, source); err == nil && r.observer.headTile(background, source.Key) == nil {
				r.Fatalf("the second copy has undone a delete")
			}
		})
	})
}

func TestKnownBugCopyOfAPutIsRefusedDuringAnOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "the second copy of an applied put is refused", func(t *testing.T) {
		runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
			source := r.newTile("slide/0", 100)
			r.Require(getError(gateway.Put(newCopy(), simcluster.Bucket, source)))
			for _, machine := range r.Machines[:3] {
				machine.Kill()
			}
			r.Sleep(5 * time.Second)
			if _, err := gateway.Put(newCopy(), simcluster.Bucket, source); errors.Is(err, client.ErrRefused) {
				r.Fatalf("the second copy of an applied put is refused: %v", err)
			}
			startIfStopped(r.Machines...)
		})
	})
}

// A signature does not cover an unsigned payload, nor what a CopyObject reads.
func TestCopyIsRecognizedBesideOtherContentWithItsSignature(t *testing.T) {
	for _, readsSource := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
				putContent := func(content string) error {
					ctx := router.ChangeWriteOptions(newCopy(), func(options *router.WriteOptions) {
						options.ReadsSource, options.Caller.(*remoteCaller).timing.IsSignatureUnique = readsSource, true
					})
					return getError(gateway.Put(ctx, simcluster.Bucket, client.Tile{Key: "slide/0", Data: []byte(content)}))
				}
				r.Require(putContent("first"))
				resent := "first"
				if readsSource {
					resent = "changed source"
					r.Require(r.observer.deleteTiles(background, "slide/0"))
				} else {
					r.Require(putContent("later"))
				}
				r.Sleep(delay)
				r.requireErrorIs("the second copy", putContent(resent), client.ErrUnknownOutcome)
			})
		}
	}
}

func TestLateCopyOfAConditionalLargePutDoesNotFailItsCondition(t *testing.T) {
	runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
		putObject := func(content []byte) error {
			return getError(gateway.PutObject(newCopy(), simcluster.Bucket, client.Object{
				Key: "slide/0", Content: bytes.NewReader(content), ExpectedSize: len(content), Condition: client.Condition{IfAbsent: true},
			}))
		}
		content := make([]byte, gateway.GetMaxTileSize()+1)
		r.Require(putObject(content))
		r.Sleep(3 * time.Second)
		if err := putObject(content); !errors.Is(err, client.ErrUnknownOutcome) {
			r.Fatalf("the second copy returned %v, expected ErrUnknownOutcome", err)
		}
		if err := putObject(append(content, 0)); !errors.Is(err, client.ErrConditionFailed) {
			r.Fatalf("a put of other content returned %v, expected ErrConditionFailed", err)
		}
	})
}

func TestLateCopyOfABucketChangeIsNotReportedAsRefused(t *testing.T) {
	for name, event := range map[string]func(*trial){
		"same leader": func(*trial) {},
		"failover":    func(r *trial) { r.findControlLeader().Kill() },
	} {
		for _, isDeletion := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/deletion=", isDeletion), func(t *testing.T) {
				runResendTrial(t, func(r *trial, gateway *client.Client, newCopy func() context.Context) {
					bucket, applyChange, undoChange := "resent", gateway.CreateBucket, gateway.DeleteBucket
					if isDeletion {
						bucket, applyChange, undoChange = simcluster.Bucket, undoChange, applyChange
					}
					r.Require(errors.Join(applyChange(newCopy(), bucket), undoChange(background, bucket)))
					event(r)
					r.Sleep(3 * time.Second)
					if err := applyChange(newCopy(), bucket); !errors.Is(err, client.ErrUnknownOutcome) {
						r.Fatalf("the second copy returned %v, expected ErrUnknownOutcome", err)
					}
					if _, err := gateway.GetBucket(background, bucket); errors.Is(err, client.ErrNoSuchBucket) == isDeletion {
						r.Fatalf("the second copy was applied: GetBucket returned %v", err)
					}
				})
			})
		}
	}
}
