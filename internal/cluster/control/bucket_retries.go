package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/cluster/retries"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// maxBucketCallCount bounds the memory of a bucketCallLog, which drops the oldest.
	maxBucketCallCount = 1 << 14
	// responseQueryTimeout exceeds the time for which a gateway waits for a response in flight.
	responseQueryTimeout = 500 * time.Millisecond
)

var errPossibleRetry = errors.New("the request may be the retry of one that was applied")

// bucketCallLog has the changes of buckets that one leader has applied or inherited, oldest first.
type bucketCallLog struct {
	mutex sync.Mutex
	calls []bucketCall
	// detector has its own locks.
	detector retries.Detector
}

type bucketCall struct {
	id protocol.RequestID
	// bucket is empty for a change of an earlier term, which counts as replaced at once.
	bucket string
	// replacedAt is the time of the bucket's next change, if isReplaced.
	appliedAt, replacedAt time.Duration
	isReplaced            bool
}

// start takes the IDs that the group has stored.
func (b *bucketCallLog) start(agent *Agent, inherited []protocol.RequestID) {
	b.detector.Scheduler, b.detector.Maps = agent.config.Scheduler, agent
	b.detector.QueryGateway = func(address string, request []byte) ([]byte, error) {
		return agent.config.Transport.Call(context.Background(), address, rpc.MethodQueryResponse, responseQueryTimeout, request)
	}
	now := agent.config.Scheduler.Now()
	for _, id := range inherited {
		b.calls = append(b.calls, bucketCall{id: id, appliedAt: now, replacedAt: now - protocol.MaxUnmarkedRetryDelay, isReplaced: true})
	}
}

// addCall precedes the proposal of request, which may then fail.
func (b *bucketCallLog) addCall(request *protocol.BucketRequest) {
	if request.Action == protocol.BucketClose || request.Action == protocol.BucketReopen {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.detector.Scheduler.Now()
	for index := range b.calls {
		if call := &b.calls[index]; call.bucket == request.Name && !call.isReplaced {
			call.isReplaced, call.replacedAt = true, now
		}
	}
	b.calls = append(b.calls[max(0, len(b.calls)+1-maxBucketCallCount):], bucketCall{id: request.ID, bucket: request.Name, appliedAt: now})
}

// isReplaced reports whether a request with id has changed a bucket that has changed again.
func (b *bucketCallLog) isReplaced(id protocol.RequestID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(b.calls, func(call bucketCall) bool { return call.id == id && call.isReplaced })
}

// checkDigest returns errPossibleRetry if request may be the retry of a change that another one has replaced.
// It may call other nodes, so it must not run under leader.commitLock. The request's expected version covers the time in between.
func (b *bucketCallLog) checkDigest(request *protocol.BucketRequest) error {
	// A deletion is checked when it closes the bucket.
	if !request.Call.Digest.IsSet() || request.Action == protocol.BucketDelete || request.Action == protocol.BucketReopen {
		return nil
	}
	search := b.detector.NewSearch(&request.Call)
	applied, isRepeatable := b.listApplied(request.Call.Digest)
	if search.AddSubject(request.Name, applied, isRepeatable); search.Finish() {
		return errPossibleRetry
	}
	return nil
}

// listApplied returns the other requests with digest, newest first. isRepeatable means that the newest is not replaced.
func (b *bucketCallLog) listApplied(digest protocol.RequestDigest) (applied []retries.AppliedRequest, isRepeatable bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.detector.Scheduler.Now()
	for _, call := range slices.Backward(b.calls) {
		if id := protocol.InvocationID(call.id); id.GetShortID() == digest.Hash {
			isRepeatable = isRepeatable || len(applied) == 0 && !call.isReplaced || id.GetResponseID() == digest.Response
			applied = append(applied, retries.AppliedRequest{Response: id.GetResponseID(), Age: now - call.appliedAt, ReplacedAge: now - call.replacedAt})
		}
	}
	return applied, isRepeatable
}

// commitBucketChange serves leaderRequest.Bucket.
func (l *leader) commitBucketChange(request *protocol.BucketRequest) error {
	if err := l.bucketCalls.checkDigest(request); err != nil {
		return err
	}
	plan := func(current *state) (*delta, error) {
		// The group has stored only the last protocol.RememberedChangeCount IDs.
		if request.ID != (protocol.RequestID{}) && l.bucketCalls.isReplaced(request.ID) {
			return nil, errPossibleRetry
		}
		now, err := l.readBucketTime(current, request)
		if err != nil {
			return nil, err
		}
		return planBucketChange(current, request, now)
	}
	// Closing a bucket must not make the expected version of its own deletion stale.
	checkedPlan := l.subjects.detectCopy(request, l.subjects.requireUnchanged(request.ExpectedVersion, listBucketSubjects(request), request.Action != protocol.BucketClose, plan))
	err := l.commitChange(request.ID, getPublishTimeout(request.Action), func(current *state) (*delta, error) {
		changes, err := checkedPlan(current)
		if err == nil {
			l.bucketCalls.addCall(request)
		}
		return changes, err
	})
	if err == nil && request.Action == protocol.BucketClose {
		l.closedBuckets.recordClose(l.group.getState().Buckets[request.Name], request.SendsRenewals, l.config.Scheduler.Now())
	}
	return err
}
