package ordering

import (
	"context"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A request with the protocol.RequestDigest of an applied write is its retry, or else a second call. If those need
// different answers, the request gets errPossibleCopy, until there is evidence of a second call:
//
//   - It is numbered as a first attempt, and has another signature. libcurl resends the same bytes if a connection fails.
//   - The gateway of the applied write knows that its caller has stopped waiting for the response.
//   - All attempts that the caller had left have been refused. A second call has one more, so it succeeds with its last.
//
// See journal/bugs/write-ordering/retry-without-an-id.md.

// checkDigest returns errPossibleCopy if the write may be the retry of one that was applied, and must not be repeated.
// hasFailed means that the write will otherwise be reported as having no effect.
func (o *Orderer) checkDigest(write *Write, hasFailed bool) error {
	digest := write.Call.Digest
	if !digest.IsSet() {
		return nil
	}
	o.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool { return earlier.Call.Digest.Hash == digest.Hash })
	origin := &writehistory.Origin{InvocationID: protocol.RequestDigest{Hash: digest.Hash}.GetLoggedID()}
	if o.history.FindCopies(origin, write.Keys) == nil && !write.Call.IsRetry {
		return nil
	}
	o.waitForHistory(write)
	now, err := o.term.ReadClusterTime()
	if err != nil {
		return err
	}
	readAt, copies := o.term.Now(), o.history.FindCopiesByContent(origin, write.Keys, write.hashFixedContent())
	if copies == nil && write.Call.IsRetry && o.history.MayHaveForgotten(origin.InvocationID, now.Timestamp) {
		return errPossibleCopy
	}
	getLocalTime := func(modifiedAt int64) time.Duration { return readAt - now.Timestamp.Sub(time.UnixMilli(modifiedAt)) }
	settledTimes := map[protocol.ResponseID]time.Duration{}
	for index, found := range copies {
		if !found.IsFound || found.Outcome != protocol.OutcomeOK || !found.MayHaveContent(write.hashFixedContent()) || !hasFailed && isRepeatable(write, index, found) {
			continue
		}
		if write.Call.IsRetry {
			return errPossibleCopy
		}
		isNumbered := digest.MaxAttemptCount == 0
		if isNumbered && found.CallHash != write.GetIdentity().CallHash || readAt-getLocalTime(found.ModifiedAt) > protocol.MaxUnmarkedRetryDelay {
			continue
		}
		applied := appliedRequest{found.InvocationID, write.Keys[index]}
		refusalCount, response := o.digestRefusals.getCount(applied), found.InvocationID.GetResponseID()
		if !isNumbered && refusalCount >= digest.MaxAttemptCount-1 {
			continue
		}
		// After a refusal, the caller's further attempts are late for that reason.
		if isNumbered || refusalCount == 0 {
			if _, isKnown := settledTimes[response]; !isKnown {
				settledTimes[response] = o.querySettledTime(response)
			}
			if settledTimes[response] < getLocalTime(found.ReplacedAt) {
				continue
			}
		}
		o.digestRefusals.add(listAppliedRequests(copies, write.Keys), readAt)
		return errPossibleCopy
	}
	return nil
}

// isRepeatable reports whether the mutation at index gives its key the state that found has given it, and undoes nothing.
func isRepeatable(write *Write, index int, found writehistory.Copy) bool {
	mutation := &write.Mutations[index]
	// A marker would complete the changes of its slide since then.
	completesSlide := mutation.Kind == protocol.MutationPut && tile.IsCompletionMarker(mutation.Key)
	return !found.IsReplaced && !completesSlide && mutation.Condition == protocol.ConditionNone && found.MayHaveContent(writehistory.HashContent(write.Mutations))
}

// querySettledTime returns a local time after which the caller of response has sent no retry, or else sched.Forever.
func (o *Orderer) querySettledTime(response protocol.ResponseID) time.Duration {
	var age time.Duration
	if gateway := o.term.Maps.GetMap().GetNode(clustermap.NodeID(response.Node)); gateway != nil {
		request := [][]byte{wire.AppendUvarint(nil, response.Number)}
		if body, err := o.term.Transport.Call(context.Background(), gateway.Address, rpc.MethodQueryResponse, historyTimeout, request...); err == nil {
			age = time.Duration(wire.NewReader(body).Uvarint())
		}
	}
	if age <= 0 {
		return sched.Forever
	}
	return o.term.Now() - age
}

// appliedRequest is one key of a write with a digest.
type appliedRequest struct {
	loggedID protocol.InvocationID
	key      tile.RoutingKey
}

func listAppliedRequests(copies []writehistory.Copy, keys []tile.RoutingKey) (requests []appliedRequest) {
	for index, found := range copies {
		if found.IsFound {
			requests = append(requests, appliedRequest{found.InvocationID, keys[index]})
		}
	}
	return requests
}

// digestRefusals counts the possible retries of each applied request that a term has refused.
type digestRefusals struct {
	mutex sync.Mutex
	// previous is dropped protocol.MaxUnmarkedRetryDelay after rotatedAt.
	current, previous map[appliedRequest]int
	rotatedAt         time.Duration
}

func (d *digestRefusals) getCount(request appliedRequest) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.current[request] + d.previous[request]
}

func (d *digestRefusals) add(requests []appliedRequest, now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.current == nil || now-d.rotatedAt > protocol.MaxUnmarkedRetryDelay {
		d.current, d.previous, d.rotatedAt = map[appliedRequest]int{}, d.current, now
	}
	for _, request := range requests {
		d.current[request]++
	}
}
