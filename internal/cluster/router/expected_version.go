package router

import (
	"context"
	"time"

	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/transport/protocol"
)

// mapHistory is the clustermap.Source of a gateway.
type mapHistory interface {
	// GetVersionAt returns a version that the map had reached before a time of the Router's scheduler.
	GetVersionAt(at time.Duration) uint64
}

// GetExpectedMapVersion returns the expected version for a change of the cluster map: a version that was committed while the caller of ctx still waited.
// That is version, which has been read before this call, unless the request may have been delayed.
func (r *Router) GetExpectedMapVersion(ctx context.Context, version uint64, timeout time.Duration) (uint64, error) {
	if current := GetWriteOptions(ctx).Ticket; current != nil {
		return max(current.MapVersion, protocol.FirstMapVersion), ctx.Err()
	}
	caller := GetWriteOptions(ctx).Caller
	if caller == nil {
		return version, ctx.Err()
	}
	timing, readAt := caller.GetTiming(), r.scheduler.Now()
	openAt, err := caller.Confirm(readAt, timeout)
	if err != nil {
		return 0, protocol.NewError(protocol.StatusOverloaded, "the change is abandoned: %v", err)
	}
	waitingAt := min(openAt, timing.Deadline)
	if timing.SignatureAge > protocol.MaxFreshSignatureAge {
		waitingAt = min(waitingAt, timing.StartedAt-timing.SignatureAge)
	}
	// If the local clock has stood still, only the other nodes show the age of the signature.
	if r.Clock != nil && timing.SignedAt != 0 {
		now, err := r.Clock.ReadSince(readAt, timeout)
		if err != nil {
			return 0, protocol.NewError(protocol.StatusUnavailable, "read the cluster time: %v", err)
		}
		signedAt := r.scheduler.Now() - now.ClusterTime.Sub(time.Unix(timing.SignedAt, 0))
		if timing.StartedAt-signedAt-clock.Tolerance > max(timing.SignatureAge, protocol.MaxFreshSignatureAge) {
			waitingAt = min(waitingAt, signedAt)
		}
	}
	if waitingAt > readAt {
		return version, ctx.Err()
	}
	history, hasHistory := r.maps.(mapHistory)
	if !hasHistory {
		return protocol.FirstMapVersion, ctx.Err()
	}
	return history.GetVersionAt(waitingAt), ctx.Err()
}
