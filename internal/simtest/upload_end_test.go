package simtest

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
	"stripeseal/internal/tile"
)

// writeFilter passes the body of each write to filter before it is sent. An error replaces the call.
type writeFilter struct {
	rpc.Transport
	filter func(body []byte) error
}

func (w writeFilter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if joined := bytes.Join(body, nil); method == protocol.MethodWrite && bytes.Contains(joined, []byte(uploadKey)) {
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
