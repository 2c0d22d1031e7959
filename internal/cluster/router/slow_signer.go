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
	caller := GetWriteOptions(ctx).Caller
	if caller == nil {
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
