package ordering

import (
	"context"
	"slices"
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
//   - The gateway of the applied write knows that its caller has stopped waiting for the response. Without that gateway, a
//     later request of the same connection in the history shows it.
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
	if write.Call.IsRetry && o.history.MayHaveForgotten(origin.InvocationID, now.Timestamp) {
		return errPossibleCopy
	}
	search := retrySearch{Orderer: o, write: write, readAt: o.term.Now(), now: now.Timestamp, settledTimes: map[protocol.ResponseID]time.Duration{}}
	var lastRequests []appliedRequest
	var isPossibleRetry bool
	for index, key := range write.Keys {
		applied := o.history.FindDigestWrites(digest.Hash, key, write.hashFixedContent())
		if len(applied) == 0 {
			continue
		}
		// Each applied call starts a new count, since it may have used up the attempts that an earlier one had left.
		last := appliedRequest{applied[0].InvocationID, key}
		lastRequests = append(lastRequests, last)
		if !isPossibleRetry && (hasFailed || !isRepeatable(write, index, applied[0].Copy)) {
			isPossibleRetry = search.mayRetry(applied, o.digestRefusals.getCount(last))
		}
	}
	if !isPossibleRetry {
		return nil
	}
	o.digestRefusals.add(lastRequests, search.readAt)
	return errPossibleCopy
}

// retrySearch is the state of checkDigest. The local time readAt is the cluster time now.
type retrySearch struct {
	*Orderer
	write  *Write
	readAt time.Duration
	now    time.Time
	// settledTimes has the results of querySettledTime.
	settledTimes map[protocol.ResponseID]time.Duration
}

// mayRetry reports whether the write may be the retry of one of applied, of whose retries refusalCount have been refused.
func (s *retrySearch) mayRetry(applied []writehistory.DigestWrite, refusalCount int) bool {
	maxAttemptCount := s.write.Call.Digest.MaxAttemptCount
	if s.write.Call.IsRetry || maxAttemptCount > 0 && refusalCount >= maxAttemptCount-1 {
		return s.write.Call.IsRetry
	}
	return slices.ContainsFunc(applied, func(found writehistory.DigestWrite) bool {
		if maxAttemptCount == 0 && found.CallHash != s.write.GetIdentity().CallHash || s.now.Sub(time.UnixMilli(found.ModifiedAt)) > protocol.MaxUnmarkedRetryDelay {
			return false
		}
		// After a refusal, the caller's further attempts are late for that reason.
		return maxAttemptCount > 0 && refusalCount > 0 || !s.isSettled(found)
	})
}

// isSettled reports whether the caller of found had stopped waiting when its key changed.
func (s *retrySearch) isSettled(found writehistory.DigestWrite) bool {
	response := found.InvocationID.GetResponseID()
	if s.deliveredResponses.getCount(response) > 0 {
		return true
	}
	settledAt, isQueried := s.settledTimes[response]
	if !isQueried {
		settledAt = s.querySettledTime(response)
		s.settledTimes[response] = settledAt
	}
	if settledAt == unknownTime && found.HasNextRequest || settledAt < s.readAt-s.now.Sub(time.UnixMilli(found.ModifiedAt)) {
		s.deliveredResponses.add([]protocol.ResponseID{response}, s.readAt)
		return true
	}
	return settledAt < s.readAt-s.now.Sub(time.UnixMilli(found.ReplacedAt))
}

// isRepeatable reports whether the mutation at index gives its key the state that found has given it, and undoes nothing.
func isRepeatable(write *Write, index int, found writehistory.Copy) bool {
	mutation := &write.Mutations[index]
	// A marker would complete the changes of its slide since then.
	completesSlide := mutation.Kind == protocol.MutationPut && tile.IsCompletionMarker(mutation.Key)
	return !found.IsReplaced && !completesSlide && mutation.Condition == protocol.ConditionNone && found.MayHaveContent(writehistory.HashContent(write.Mutations))
}

// unknownTime is the settled time of a response whose gateway does not answer, or has crashed.
const unknownTime = sched.Forever - 1

// querySettledTime returns a local time after which the caller of response has sent no retry, or sched.Forever, or unknownTime.
func (o *Orderer) querySettledTime(response protocol.ResponseID) time.Duration {
	gateway := o.term.Maps.GetMap().GetNode(clustermap.NodeID(response.Node))
	if gateway == nil {
		return unknownTime
	}
	peers, sentAt := &o.node.unresponsivePeers, o.term.Now()
	body, err := o.term.Transport.Call(context.Background(), gateway.Address, rpc.MethodQueryResponse, peers.getTimeout(gateway.Address, sentAt), wire.AppendUvarint(nil, response.Number))
	peers.recordQuery(gateway.Address, err, sentAt, o.term.Now())
	switch age := time.Duration(wire.NewReader(body).Uvarint()); {
	case err != nil || age < 0:
		return unknownTime
	case age == 0:
		return sched.Forever
	default:
		return o.term.Now() - age
	}
}

// appliedRequest is one key of a write with a digest.
type appliedRequest struct {
	loggedID protocol.InvocationID
	key      tile.RoutingKey
}

// recentCounts remembers a count for at least protocol.MaxUnmarkedRetryDelay.
type recentCounts[Key comparable] struct {
	mutex             sync.Mutex
	current, previous map[Key]int
	rotatedAt         time.Duration
}

func (c *recentCounts[Key]) getCount(key Key) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current[key] + c.previous[key]
}

func (c *recentCounts[Key]) add(keys []Key, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || now-c.rotatedAt > protocol.MaxUnmarkedRetryDelay {
		c.current, c.previous, c.rotatedAt = map[Key]int{}, c.current, now
	}
	for _, key := range keys {
		c.current[key]++
	}
}
