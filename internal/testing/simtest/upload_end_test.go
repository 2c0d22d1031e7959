package simtest

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// writeFilter passes the body of each write to filter before it is sent. An error replaces the call.
type writeFilter struct {
	rpc.Transport
	filter func(body []byte) error
}

func (w writeFilter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if joined := bytes.Join(body, nil); method == rpc.MethodWrite && bytes.Contains(joined, []byte(uploadKey)) {
		if err := w.filter(joined); err != nil {
			return nil, err
		}
	}
	return w.Transport.Call(ctx, address, method, timeout, body...)
}

func (r *trial) dialFiltered(filter func(body []byte) error) *client.Client {
	r.T.Helper()
	dialed, err := client.DialTransport(background, r.Main, writeFilter{r.Admin, filter}, client.Config{Addresses: r.GetAddresses()})
	r.Require(err)
	return dialed
}

func isRecordWrite(body []byte) bool { return bytes.Contains(body, []byte(tile.UploadsSuffix)) }

// dialStalling returns a client that calls stall before the first write of an upload's record.
func (r *trial) dialStalling(stall func()) *client.Client {
	hasStalled := false
	return r.dialFiltered(func(body []byte) error {
		if !hasStalled && isRecordWrite(body) {
			hasStalled = true
			stall()
		}
		return nil
	})
}

func TestUploadWithACommitTakesNoAbortAndNoPart(t *testing.T) {
	for name, removeObject := range map[string]func(owner *client.Client) error{
		"kept":    func(*client.Client) error { return nil },
		"deleted": func(owner *client.Client) error { return owner.Delete(background, scratchBucket, uploadKey) },
		"replaced": func(owner *client.Client) error {
			return getError(owner.Put(background, scratchBucket, client.Tile{Key: uploadKey}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runUploadScenario(t, func(r *trial) {
				upload, writer := r.createScratchUpload().uploadSmallPart(), r.dialWithScope("writer", scratchBucket, "", clustermap.VerbWrite)
				r.Require(upload.completeWith(r.dialStalling(func() {
					r.Require(removeObject(r.observer.client))
					_, partError := writer.UploadPart(background, scratchBucket, upload.id, 2, newObject(uploadKey, []byte("late")))
					abortError := writer.AbortUpload(background, scratchBucket, uploadKey, upload.id)
					if !errors.Is(partError, client.ErrNoSuchUpload) || !errors.Is(abortError, client.ErrNoSuchUpload) {
						r.Fatalf("the part returned %v and the abort %v, expected ErrNoSuchUpload", partError, abortError)
					}
				})))
			})
		})
	}
}

// The abort has found the upload open, and looks for the object only after the nodes have forgotten it.
func TestAbortAndCompletionDoNotBothSucceedAcrossARestart(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload, owner := r.createScratchUpload().uploadSmallPart(), r.observer.client
		aborter := r.dialStalling(func() {
			r.Require(upload.completeWith(owner))
			r.replaceObjectAndRestart()
		})
		if aborter.AbortUpload(background, scratchBucket, uploadKey, upload.id) == nil {
			r.Fatalf("the abort and the completion have both succeeded")
		}
	})
}

// The abort closes the upload after the commit, and the object is replaced before the abort looks for it.
func TestAbortThatClosesACommittedUploadFailsAcrossARestart(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload, hasRestarted := r.createScratchUpload().uploadSmallPart(), false
		aborter := r.dialIntercepted(func(method rpc.Method, body []byte) error {
			if !hasRestarted && method == rpc.MethodWrite && isRecordWrite(body) {
				if _, err := r.observer.client.GetUpload(background, scratchBucket, uploadKey, upload.id); errors.Is(err, client.ErrNoSuchUpload) {
					hasRestarted = true
					r.replaceObjectAndRestart()
				}
			}
			return nil
		})
		var abortError error
		err := upload.completeWith(r.dialStalling(func() { abortError = aborter.AbortUpload(background, scratchBucket, uploadKey, upload.id) }))
		if !hasRestarted || err == nil && abortError == nil {
			r.Fatalf("the abort returned %v and the completion %v; hasRestarted is %t", abortError, err, hasRestarted)
		}
	})
}

// A commit that counts as applied just before a concurrent overwrite leaves no removal for the abort to find.
func TestAbortAndSupersededCompletionDoNotBothSucceed(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		owner := r.observer.client
		for range 20 {
			upload, isFinished := r.createScratchUpload().uploadSmallPart(), false
			var abortError, completionError error
			completer := r.dialStalling(func() { abortError = owner.AbortUpload(background, scratchBucket, uploadKey, upload.id) })
			sched.RunParallel(r.Main, 5, func(task int) {
				if task == 0 {
					completionError, isFinished = upload.completeWith(completer), true
				}
				for !isFinished {
					_, _ = owner.Put(background, scratchBucket, client.Tile{Key: uploadKey}) // A contended put may be refused.
				}
			})
			if abortError == nil && completionError == nil {
				r.Fatalf("the abort and the completion have both succeeded")
			}
		}
	})
}

// replaceObjectAndRestart leaves no node with the overwrite in its memory or its replayed log.
func (r *trial) replaceObjectAndRestart() {
	r.Require(getError(r.observer.client.Put(background, scratchBucket, client.Tile{Key: uploadKey})))
	r.Sleep(500 * time.Millisecond)
	for _, machine := range r.Machines {
		r.Require(machine.Node.Host.TruncateLog())
		machine.Kill()
	}
	startIfStopped(r.Machines...)
}

// uploadSmallPart stores a part that becomes a tile.
func (u *scratchUpload) uploadSmallPart() *scratchUpload {
	part, err := u.observer.client.UploadPart(background, scratchBucket, u.id, 1, newObject(uploadKey, []byte("small")))
	u.Require(err)
	u.parts = []client.Part{part}
	return u
}

// A repetition of an acknowledged completion could otherwise restore its key after a delete.
func TestCompletionThatLeavesItsUploadOpenIsNotAcknowledged(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload := r.createScratchUpload().uploadSmallPart()
		err := upload.completeWith(r.dialFiltered(func(body []byte) error {
			if isRecordWrite(body) {
				return rpc.ErrOverloaded
			}
			return nil
		}))
		if !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrRefused) {
			r.Fatalf("the completion returned %v, expected an unknown outcome", err)
		}
		owner := r.observer.client
		r.Require(getError(owner.CompleteUpload(background, scratchBucket, uploadKey, upload.id, upload.parts, client.Attributes{}, client.Condition{IfAbsent: true})))
		r.Require(owner.Delete(background, scratchBucket, uploadKey))
		if err := upload.completeWith(owner); !errors.Is(err, client.ErrNoSuchUpload) {
			r.Fatalf("the completion after the delete returned %v, expected ErrNoSuchUpload", err)
		}
	})
}
