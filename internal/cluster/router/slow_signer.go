package router

import (
	"context"
	"time"

	"stripeseal/internal/transport/protocol"
)

const (
	// A delayed request holds the memory of its body, so only maxLongDelayCount wait for over longSignatureDelay.
	longSignatureDelay = 45 * time.Second
	maxLongDelayCount  = 4
	// signatureRetryMargin is the resolution of X-Amz-Date.
	signatureRetryMargin = time.Second
	callerPollInterval   = time.Second
)

// WaitForSlowSigner delays the refusal of an old signature until its signer's clock, if that is slow, has passed the
// changes before the request's arrival. The retry then succeeds. The wait ends if the caller of ctx leaves.
func (r *Router) WaitForSlowSigner(ctx context.Context) {
	caller, isRemote := ctx.Value(callerKey{}).(Caller)
	if !isRemote {
		return
	}
	timing := caller.GetTiming()
	if timing.SignatureAge <= protocol.MaxFreshSignatureAge {
		return
	}
	if timing.SignatureAge > longSignatureDelay {
		defer r.longDelayCount.Add(-1)
		if r.longDelayCount.Add(1) > maxLongDelayCount {
			return
		}
	}
	for end := timing.StartedAt + timing.SignatureAge + signatureRetryMargin; r.scheduler.Now() < end && ctx.Err() == nil; {
		if _, err := caller.Confirm(timing.StartedAt, callerPollInterval); err != nil {
			return
		}
		r.scheduler.NewSignal().Wait(ctx, min(callerPollInterval, end-r.scheduler.Now()))
	}
}

// GetSignature describes the header signature of the request of ctx. isOld means that the request may be a late copy, as from
// a proxy that resends writes. All results are zero for a request without such a signature, or with a ticket.
func GetSignature(ctx context.Context) (hash uint32, signedAt time.Time, isOld bool) {
	caller, isRemote := ctx.Value(callerKey{}).(Caller)
	if !isRemote || HasTicket(ctx) || caller.GetTiming().SignedAt == 0 {
		return 0, time.Time{}, false
	}
	timing := caller.GetTiming()
	return timing.SignatureHash, time.Unix(timing.SignedAt, 0), timing.SignatureAge > protocol.MaxFreshSignatureAge
}

// IsCopyDetectable reports whether a leader can tell that the request of ctx is a second copy. Its answer then takes
// precedence over a condition that the first copy may have made fail.
func IsCopyDetectable(ctx context.Context) bool {
	_, signedAt, isOld := GetSignature(ctx)
	caller, isRemote := ctx.Value(callerKey{}).(Caller)
	return isOld || isRemote && !signedAt.IsZero() && caller.GetTiming().HasNonce
}
