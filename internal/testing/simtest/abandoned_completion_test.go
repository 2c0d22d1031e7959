package simtest

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/rpc"
)

// The gateway stalls after each response of a completion in turn. Its caller gives up, and replaces the part.
func TestAbandonedCompletionKeepsALaterPart(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		var stall func()
		remainingCount := 0
		gateway := r.dialIntercepted(func(rpc.Method, []byte) error {
			if remainingCount--; remainingCount == 0 {
				stall()
			}
			return nil
		})
		for responseCount := 1; remainingCount <= 0; responseCount++ {
			upload := r.createScratchUpload().uploadPart()
			remote := newRemoteCaller(r.Main, time.Millisecond)
			var later []client.Part
			stall = func() {
				r.Sleep(time.Second)
				remote.hasLeft, remote.isBehindProxy = true, true
				later = upload.tryPart()
			}
			remainingCount = responseCount
			_ = upload.completeFor(router.WithCaller(background, remote), gateway) // The caller has left.
			if upload.parts = later; later != nil {
				r.Require(upload.completeWith(r.observer.client))
			}
		}
	})
}

// The gateway stalls between its last check and its commit.
func TestLaterPartStopsACompletionInFlight(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		upload := r.createScratchUpload().uploadPart()
		remote := newRemoteCaller(r.Main, time.Millisecond)
		var later []client.Part
		stalled := &stalledCaller{remote, 0, func() {
			r.Sleep(time.Second)
			remote.hasLeft, remote.isBehindProxy = true, true
			later = upload.tryPart()
		}}
		if err := upload.completeFor(router.WithCaller(background, stalled), r.Machines[1].Node.Client); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("the abandoned completion returned %v, expected a refusal", err)
		}
		upload.parts = later
		r.Require(upload.completeWith(r.observer.client))
	})
}

func TestLateCompletionSucceedsWithoutALaterPart(t *testing.T) {
	runUploadScenario(t, func(r *trial) {
		for _, isSlowSigner := range []bool{false, true} {
			upload := r.createScratchUpload().uploadPart()
			signatureAge := 5 * time.Second
			if !isSlowSigner {
				upload.tryPart() // The completion omits it.
				signatureAge = 0
			}
			remote := newRemoteCaller(r.Main, time.Millisecond)
			remote.timing.SignatureAge = signatureAge
			r.Sleep(time.Second)
			r.Require(upload.completeFor(router.WithCaller(background, remote), r.Machines[1].Node.Client))
			r.Sleep(10 * time.Second)
		}
	})
}

// tryPart replaces part 1. It returns nil if the upload has been completed.
func (u *scratchUpload) tryPart() []client.Part {
	u.T.Helper()
	part, err := u.observer.client.UploadPart(background, scratchBucket, u.id, 1, newObject(uploadKey, u.newObjectContent(600_000)))
	if errors.Is(err, client.ErrNoSuchUpload) {
		return nil
	}
	u.Require(err)
	return []client.Part{part}
}

func (u *scratchUpload) completeFor(ctx context.Context, gateway *client.Client) error {
	_, err := gateway.CompleteUpload(ctx, scratchBucket, uploadKey, u.id, u.parts, client.Attributes{}, client.Condition{})
	return err
}
