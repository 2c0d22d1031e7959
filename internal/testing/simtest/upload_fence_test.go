package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

const uploadKey = "slide.svs"

// scratchUpload is a multipart upload to uploadKey in scratchBucket.
type scratchUpload struct {
	*trial
	id    string
	parts []client.Part
}

func (r *trial) createScratchUpload() *scratchUpload {
	r.T.Helper()
	id, err := r.observer.client.CreateUpload(background, scratchBucket, uploadKey, client.Attributes{})
	r.Require(err)
	return &scratchUpload{trial: r, id: id}
}

func (u *scratchUpload) uploadPart() *scratchUpload {
	u.T.Helper()
	part, err := u.observer.client.UploadPart(background, scratchBucket, u.id, 1, newObject(uploadKey, u.newObjectContent(600_000)))
	u.Require(err)
	u.parts = []client.Part{part}
	return u
}

func (u *scratchUpload) completeWith(writer *client.Client) error {
	_, err := writer.CompleteUpload(background, scratchBucket, uploadKey, u.id, u.parts, client.Attributes{}, client.Condition{})
	return err
}

// runUploadScenario creates scratchBucket before scenario, and deletes it afterwards.
func runUploadScenario(t *testing.T, scenario func(r *trial)) {
	runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		scenario(r)
		r.Require(errors.Join(r.emptyScratchBucket(), r.observer.client.DeleteBucket(background, scratchBucket)))
	})
}

// interceptingTransport passes each response to intercept, whose error replaces it.
type interceptingTransport struct {
	rpc.Transport
	intercept func(method rpc.Method, body []byte) error
}

func (i interceptingTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := i.Transport.Call(ctx, address, method, timeout, body...)
	if replacement := i.intercept(method, bytes.Join(body, nil)); replacement != nil {
		return nil, replacement
	}
	return response, err
}

func (r *trial) dialIntercepted(intercept func(method rpc.Method, body []byte) error) *client.Client {
	r.T.Helper()
	dialed, err := client.DialTransport(background, r.Main, interceptingTransport{r.Admin, intercept}, client.Config{Addresses: r.GetAddresses()})
	r.Require(err)
	return dialed
}

// createUploadWithoutResponses loses the responses to the writes of the upload's record for duration.
func (r *trial) createUploadWithoutResponses(duration time.Duration) (string, error) {
	end := r.World.Now() + duration
	return r.dialIntercepted(func(method rpc.Method, body []byte) error {
		if method == rpc.MethodWrite && bytes.Contains(body, []byte(uploadKey)) && r.World.Now() < end {
			return rpc.ErrTimeout
		}
		return nil
	}).CreateUpload(background, scratchBucket, uploadKey, client.Attributes{})
}

func TestRetriedCreationLeavesItsUploadOpen(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		id, err := r.createUploadWithoutResponses(12 * time.Second)
		r.Require(err)
		r.Sleep(time.Second)
		upload := &scratchUpload{trial: r, id: id}
		r.Require(upload.uploadPart().completeWith(r.observer.client))
	})
}

func TestUnansweredCreationHasAnUnknownOutcome(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		if _, err := r.createUploadWithoutResponses(time.Minute); !errors.Is(err, client.ErrUnknownOutcome) {
			r.Fatalf("CreateUpload returned %v, expected an unknown outcome", err)
		}
	})
}

func TestFailedBucketDeletionKeepsUploads(t *testing.T) {
	for name, deleteBucket := range map[string]func(r *trial) (err, expected error){
		"legal hold": func(r *trial) (error, error) {
			hold := client.LegalHold{Name: "case", Reason: "litigation"}
			r.Require(r.observer.client.SetLegalHolds(background, scratchBucket, hold))
			err := r.observer.client.DeleteBucket(background, scratchBucket)
			r.Require(r.observer.client.ReleaseLegalHolds(background, scratchBucket, hold))
			return err, client.ErrLegalHold
		},
		"no admin verb": func(r *trial) (error, error) {
			verbs := []clustermap.Verb{clustermap.VerbRead, clustermap.VerbList, clustermap.VerbWrite, clustermap.VerbDelete}
			credential := clustermap.Credential{SecretKey: "0123456789abcdef0123456789abcdef", Verbs: verbs}
			_, err := r.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: "user", Credential: credential})
			r.Require(err)
			user, err := client.DialTransport(background, r.Main, r.Network.Attach(r.Main, "user:1", "user"), client.Config{Addresses: r.GetAddresses()})
			r.Require(err)
			return user.DeleteBucket(background, scratchBucket), client.ErrDenied
		},
		"unavailable shard": func(r *trial) (error, error) {
			return r.dialIntercepted(func(method rpc.Method, _ []byte) error {
				if method == rpc.MethodFenceBucket {
					return rpc.ErrTimeout
				}
				return nil
			}).DeleteBucket(background, scratchBucket), client.ErrRefused
		},
		"reopened during a pause": func(r *trial) (error, error) {
			return r.dialIntercepted(func(method rpc.Method, _ []byte) error {
				if method == rpc.MethodFenceBucket {
					r.Sleep(20 * time.Second)
				}
				return nil
			}).DeleteBucket(background, scratchBucket), client.ErrRefused
		},
	} {
		t.Run(name, func(t *testing.T) {
			runUploadScenario(t, func(r *trial) {
				upload := r.createScratchUpload().uploadPart()
				if err, expected := deleteBucket(r); !errors.Is(err, expected) {
					r.Fatalf("DeleteBucket returned %v, expected %v", err, expected)
				}
				r.Require(upload.completeWith(r.observer.client))
			})
		})
	}
}

func TestBucketDeletionThatFailsAfterAnAbortIsNoRefusal(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload := r.createScratchUpload()
		err := r.dialIntercepted(func(method rpc.Method, body []byte) error {
			if method == rpc.MethodWrite && bytes.Contains(body, []byte(upload.id)) {
				r.Sleep(20 * time.Second)
				_, err := r.observer.client.Put(background, scratchBucket, client.Tile{Key: "tile"})
				r.Require(err)
			}
			return nil
		}).DeleteBucket(background, scratchBucket)
		if !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrRefused) {
			r.Fatalf("DeleteBucket returned %v, expected an unknown outcome", err)
		}
	})
}

func TestAbandonedRequestKeepsALaterPart(t *testing.T) {
	for name, abort := range map[string]func(ctx context.Context, gateway *client.Client, id string) error{
		"AbortUpload": func(ctx context.Context, gateway *client.Client, id string) error {
			return gateway.AbortUpload(ctx, scratchBucket, uploadKey, id)
		},
		"DeleteBucket": func(ctx context.Context, gateway *client.Client, _ string) error {
			return gateway.DeleteBucket(ctx, scratchBucket)
		},
	} {
		for _, isBehindProxy := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/proxy=", isBehindProxy), func(t *testing.T) {
				runUploadScenario(t, func(r *trial) {
					upload, remote := r.createScratchUpload(), newRemoteCaller(r.Main, time.Millisecond)
					remote.hasLeft, remote.isBehindProxy = true, isBehindProxy
					r.Sleep(time.Second)
					upload.uploadPart()
					if err := abort(router.WithCaller(background, remote), r.Machines[1].Node.Client, upload.id); !errors.Is(err, client.ErrRefused) {
						r.Fatalf("the abandoned request returned %v, expected a refusal", err)
					}
					r.Require(upload.completeWith(r.observer.client))
				})
			})
		}
	}
}

func TestCompletionRefusesAPartOfAnotherUpload(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload := r.createScratchUpload()
		upload.parts = r.createScratchUpload().uploadPart().parts
		if err := upload.completeWith(r.observer.client); !errors.Is(err, client.ErrInvalid) {
			r.Fatalf("CompleteUpload returned %v, expected ErrInvalid", err)
		}
	})
}

// deleteMiddlePiece removes the second piece in scratchBucket, as a forced recovery can.
func (r *trial) deleteMiddlePiece() {
	r.T.Helper()
	embedded, bucket := r.Machines[0].Node.Client, scratchBucket+tile.PiecesSuffix
	page, err := embedded.List(background, bucket, client.ListOptions{})
	r.Require(err)
	for index, info := range page.Tiles {
		if info.Size > 0 {
			r.Require(embedded.Delete(background, bucket, page.Tiles[index+1].Key))
			return
		}
	}
	r.Fatalf("the bucket has no piece")
}

func TestObjectWithAMissingPieceIsNotCommitted(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		source := newObject(uploadKey, r.newObjectContent(600_000))
		source.Verify = func(*client.Info) error {
			r.deleteMiddlePiece()
			return nil
		}
		if _, err := r.observer.client.PutObject(background, scratchBucket, source); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("PutObject returned %v, expected a refusal", err)
		}
		r.waitForLiveBytes(0)
		upload := r.createScratchUpload().uploadPart()
		r.deleteMiddlePiece()
		if err := upload.completeWith(r.observer.client); !errors.Is(err, client.ErrInvalid) {
			r.Fatalf("CompleteUpload returned %v, expected ErrInvalid", err)
		}
		r.Require(upload.uploadPart().completeWith(r.observer.client))
	})
}

func TestObjectWithoutAMiddlePieceIsFound(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		r.Require(r.createScratchUpload().uploadPart().completeWith(r.observer.client))
		collector := newCollector(r.Machines[0])
		for _, isDamaged := range []bool{false, true} {
			if isDamaged {
				r.deleteMiddlePiece()
			}
			if found, err := collector.FindMissingPieces(background, tile.NewRoutingKey(scratchBucket, uploadKey)); err != nil || (found != "") != isDamaged {
				r.Fatalf("FindMissingPieces returned %q and %v, with isDamaged %v", found, err, isDamaged)
			}
		}
	})
}

// The writer's requests are slow, so the abort falls between each two of them.
func TestAbortAndCompletionNeverBothSucceed(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		const latency = 100 * time.Millisecond
		writer := r.Dial(r.Main, "writer:1")
		r.Network.SetExtraLatency("writer:1", latency)
		for delay, isCompleted := time.Duration(0), false; !isCompleted; delay += latency / 2 {
			upload := r.createScratchUpload().uploadPart()
			var completionError, abortError error
			r.runParallel(func() { completionError = upload.completeWith(writer) }, func() {
				r.Sleep(delay)
				abortError = r.observer.client.AbortUpload(background, scratchBucket, uploadKey, upload.id)
			})
			isCompleted = completionError == nil
			if isCompleted == (abortError == nil) || !errors.Is(errors.Join(completionError, abortError), client.ErrNoSuchUpload) {
				r.Fatalf("the completion returned %v and the abort %v, expected one success and one ErrNoSuchUpload", completionError, abortError)
			}
		}
	})
}
