package ordering

import (
	"context"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/retries"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// checkDigest returns errPossibleCopy if the write may be the retry of one that was applied, and must not be repeated.
// hasFailed means that the write will otherwise be reported as having no effect. Package retries has the rules.
func (o *Orderer) checkDigest(write *Write, hasFailed bool) error {
	digest := write.Call.Digest
	if !digest.IsSet() {
		return nil
	}
	o.term.Sequencer.WaitForWrites(func(earlier *sequencer.WritePrecondition) bool { return earlier.Call.Digest.Hash == digest.Hash })
	origin := &writehistory.Origin{InvocationID: protocol.RequestDigest{Hash: digest.Hash}.GetLoggedID()}
	if o.history.FindCopies(origin, write.Keys) == nil && !write.Call.IsKnownRetry() {
		return nil
	}
	o.waitForHistory(write)
	now, err := o.term.ReadClusterTime()
	if err != nil {
		return err
	}
	if write.Call.IsKnownRetry() && o.history.MayHaveForgotten(origin.InvocationID, now.Timestamp) {
		return errPossibleCopy
	}
	search := o.retries.NewSearch(&write.Call)
	for index, key := range write.Keys {
		if applied := o.history.FindDigestWrites(digest.Hash, key, write.hashFixedContent()); len(applied) > 0 {
			repeats := !hasFailed && isRepeatable(write, index, applied[0].Copy)
			write.IsRepetition = write.IsRepetition || repeats
			search.AddSubject(string(key), describeApplied(write, applied, now.Timestamp), repeats)
		}
	}
	if search.Finish() {
		return errPossibleCopy
	}
	return nil
}

// describeApplied returns those of applied whose retry write may be. now is in cluster time.
func describeApplied(write *Write, applied []writehistory.DigestWrite, now time.Time) (described []retries.AppliedRequest) {
	digest := write.Call.Digest
	for _, found := range applied {
		// A first attempt with another signature is a new call. libcurl resends the same bytes if a connection fails.
		if digest.MaxAttemptCount == 0 && !write.Call.IsRetry && found.CallHash != write.GetIdentity().CallHash {
			continue
		}
		described = append(described, retries.AppliedRequest{
			Response: found.InvocationID.GetResponseID(), Age: now.Sub(time.UnixMilli(found.ModifiedAt)), ReplacedAge: now.Sub(time.UnixMilli(found.ReplacedAt)),
			HasNextRequest: found.HasNextRequest, HasGatewayContinued: found.HasGatewayContinued,
		})
	}
	return described
}

// isRepeatable reports whether the mutation at index gives its key the state that found has given it, and undoes nothing.
func isRepeatable(write *Write, index int, found writehistory.Copy) bool {
	mutation := &write.Mutations[index]
	// A marker would complete the changes of its slide since then.
	completesSlide := mutation.Kind == protocol.MutationPut && tile.IsCompletionMarker(mutation.Key)
	return !found.IsReplaced && !completesSlide && mutation.Condition == protocol.ConditionNone && found.MayHaveContent(writehistory.HashContent(write.Mutations))
}

// queryGateway is retries.Detector.QueryGateway.
func (o *Orderer) queryGateway(address string, request []byte) ([]byte, error) {
	peers, sentAt := &o.node.unresponsivePeers, o.term.Now()
	body, err := o.term.Transport.Call(context.Background(), address, rpc.MethodQueryResponse, peers.getTimeout(address, sentAt), request)
	peers.recordQuery(address, err, sentAt, o.term.Now())
	return body, err
}
