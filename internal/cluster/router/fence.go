package router

import (
	"context"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// fenceSampleInterval is the least time between two earlier fences that a shard's cache keeps.
	fenceSampleInterval = 500 * time.Millisecond
	// A shard that does not answer PrefetchFence within prefetchTimeout is left to its write.
	prefetchTimeout = 250 * time.Millisecond
)

// Caller is the remote process on whose behalf a gateway writes. Its times are those of the
// Router's scheduler. A batch calls its methods concurrently.
//
// A request can be delayed for any time before it reaches the Router. A fence stops it from
// replacing the caller's later writes only if the caller was still waiting when the fence arrived.
// With any later fence, the write carries the last time at which its caller is known to have waited.
type Caller interface {
	// GetLastContact returns the time before which Confirm needs no round trip.
	GetLastContact() time.Duration
	// Confirm returns a time at which the caller's connection was open, or an error if it is closed. The
	// time is after since, unless the request has used up its round trips.
	Confirm(since, timeout time.Duration) (openAt time.Duration, err error)
	GetTiming() CallerTiming
}

// CallerTiming is what a gateway knows about a request, whatever the state of its connection.
type CallerTiming struct {
	// The call began by StartedAt. After Deadline, the caller may have given up behind an open connection.
	StartedAt, Deadline time.Duration
	// SignatureAge and SignedAt are as in protocol.Signature.
	SignatureAge time.Duration
	SignedAt     int64
	// SignatureHash is set with SignedAt.
	SignatureHash uint32
	// IsSignatureUnique is protocol.Signature.IsUnique.
	IsSignatureUnique bool
	// ClientHash is equal in the requests from one host.
	ClientHash uint8
	// ConnectionIdleTime is the time from the last response on the connection to StartedAt, or 0 without one.
	ConnectionIdleTime time.Duration
	// FallbackID is the ID that an SDK has sent, if Digest replaces it. Version 3.0 knows only that.
	FallbackID protocol.InvocationID
	// The remaining fields are as in protocol.Call.
	InvocationID protocol.InvocationID
	Digest       protocol.RequestDigest
	IsRetry      bool
	IsUnnumbered bool
	ConnectionID uint64
}

// PrefetchFence caches a recent fence of shard. A batch with a Caller calls it for all its
// shards before it writes, so that one round trip to the caller confirms all their fences.
func (r *Router) PrefetchFence(ctx context.Context, shard clustermap.ShardID, bucket string) {
	state := r.getShardState(shard)
	r.mutex.Lock()
	latest := state.fences.getLatest()
	r.mutex.Unlock()
	if latest.Fence == (protocol.Fence{}) || r.scheduler.Now()-latest.requestedAt > maxFenceAge/2 {
		_, _ = r.Call(ctx, shard, rpc.MethodWrite, prefetchTimeout, encodeFenceRequest(bucket)...) // The write reports any error.
	}
}

// encodeFenceRequest returns an empty write, which a leader answers with its fence and its clock.
func encodeFenceRequest(bucket string) [][]byte {
	return (&protocol.WriteRequest{Bucket: bucket}).Encode()
}

// HasCaller reports whether the writes of ctx have a WriteOptions.Caller.
func HasCaller(ctx context.Context) bool { return GetWriteOptions(ctx).Caller != nil }

// fenceSample is a fence that was given out between requestedAt and receivedAt. Its age counts from
// requestedAt, because a paused process receives a response long after it was sent.
type fenceSample struct {
	protocol.Fence
	requestedAt, receivedAt time.Duration
}

// fenceCache holds a shard's latest fence, and two earlier ones. The newest is first.
type fenceCache [3]fenceSample

func (c *fenceCache) getLatest() fenceSample { return c[0] }

func (c *fenceCache) add(fence protocol.Fence, requestedAt, now time.Duration) {
	if fence == (protocol.Fence{}) || fence.IsBefore(c[0].Fence) {
		return
	}
	if c[1].Term != c[0].Term || c[0].receivedAt-c[1].receivedAt >= fenceSampleInterval {
		c[1], c[2] = c[0], c[1]
	}
	c[0] = fenceSample{fence, max(requestedAt, c[0].requestedAt), now}
}

// discard replaces a fence that was rejected, and all earlier ones, with the latest. If the cause was
// a new slide's floor, every other put of that slide would be rejected too.
func (c *fenceCache) discard(rejected protocol.Fence) {
	for index := range c {
		if !rejected.IsBefore(c[index].Fence) {
			c[index] = c[max(index-1, 0)]
		}
	}
}

// choose returns the newest fence of the latest term that is not before minFence and was given out
// between earliest and lastContact, or else the latest fence.
func (c *fenceCache) choose(minFence protocol.Fence, earliest, lastContact time.Duration) fenceSample {
	for _, sample := range c {
		if sample.Term == c[0].Term && !sample.IsBefore(minFence) && earliest <= sample.requestedAt && sample.receivedAt < lastContact {
			return sample
		}
	}
	return c[0]
}
