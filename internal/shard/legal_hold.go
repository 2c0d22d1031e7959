package shard

import (
	"slices"
	"sync/atomic"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/transport/protocol"
)

// Legal holds and deletion policies are in the cluster map, and take effect in a shard at one position of its log:
//
//  1. A leader that sees other holds tells its sequencer, which from then on rejects the writes that were
//     checked against the former ones, if that makes a difference. It then commits their map version.
//  2. No later leader accepts a write with an older map, or with one from before the shard was
//     published or recovered. The holds of such a map may have been fenced in another log.
//  3. Whoever changes holds has every shard of the new map do step 1, and only then reports success.
//
// The leader marks the mutations of held keys as protected. Whether such a key exists is decided when the
// entry is applied, so new keys can be created. See journal/decisions/legal-holds.md.

// holdGate decides which holds the writes of one term are checked against.
type holdGate struct {
	term *leadership.Term
	// minMapVersion is that of the earlier terms.
	minMapVersion uint64
	// current is nil before the first write.
	current atomic.Pointer[admittedMap]
}

// admittedMap is a map with which the leader may accept writes, and the holds that are in force with it.
type admittedMap struct {
	source *clustermap.Map
	holds  *clustermap.LegalHolds
}

// getHolds returns the holds that are in force, which are at least as recent as those of clusterMap.
func (g *holdGate) getHolds(clusterMap *clustermap.Map) (_ *clustermap.LegalHolds, err error) {
	known := g.current.Load()
	if known != nil && known.source.Version >= clusterMap.Version {
		return known.holds, nil
	}
	if !g.isRecent(clusterMap) {
		if clusterMap, err = g.term.RefreshMap(); err != nil {
			return nil, err
		}
		if !g.isRecent(clusterMap) {
			return nil, codec.ErrWrongShard
		}
	}
	holds, committedVersion := g.term.Sequencer.EnforceLegalHolds(clusterMap.LegalHolds), g.minMapVersion
	if known != nil {
		committedVersion = max(committedVersion, known.holds.GetVersion())
	}
	if holds.GetVersion() > committedVersion {
		if err := g.term.Sequencer.Commit(&state.MapVersionOperation{Version: holds.GetVersion()}); err != nil {
			return nil, err
		}
	}
	// After a lost race, a later write comes here again.
	g.current.CompareAndSwap(known, &admittedMap{clusterMap, holds})
	return holds, nil
}

// GetMinMapVersion returns the map version that this node needs to accept writes to shard, or 0 unless it leads that.
func (s *Service) GetMinMapVersion(shard clustermap.ShardID) uint64 {
	if hosted := s.findReplica(shard); hosted != nil {
		if current := hosted.leader.Load(); current != nil {
			return current.writer.holds.minMapVersion
		}
	}
	return 0
}

func (g *holdGate) isRecent(clusterMap *clustermap.Map) bool {
	shard := clusterMap.FindShard(g.term.State.GetRange().Start)
	return clusterMap.Version >= g.minMapVersion && shard.ID == g.term.ID && shard.Recovery.Generation >= clustermap.GetGeneration(g.term.Number)
}

// fenceLegalHolds serves rpc.MethodFenceLegalHolds.
func (w *tileWriter) fenceLegalHolds(sender caller, request *protocol.FenceBucketRequest) (codec.Encodable, error) {
	clusterMap, err := w.getFencedMap(sender, request)
	if err != nil {
		return nil, err
	}
	holds, err := w.holds.getHolds(clusterMap)
	if err != nil {
		return nil, err
	}
	// Only a commit shows that this is still the leader.
	if err := w.term.Sequencer.Commit(&state.MapVersionOperation{Version: holds.GetVersion()}); err != nil || w.term.ID != checkpoint.MapShard {
		return nil, err
	}
	version := holds.GetNewestVersion()
	// A request for no bucket follows a change of the cluster's settings.
	if request.Bucket == "" {
		version = request.MapVersion
	}
	return nil, w.waitForCheckpointedMap(version)
}

// waitForCheckpointedMap keeps a forced recovery from losing a hold or a lock that is acknowledged. No release is waited for.
func (w *tileWriter) waitForCheckpointedMap(version uint64) error {
	if version == 0 {
		return nil
	}
	if err := w.jobs.Checkpointer.WaitForMap(version); err != nil {
		return protocol.NewError(protocol.StatusUnavailable, "the change is not in a checkpoint yet: %v", err)
	}
	return nil
}

// protectMutations sets the Protection of each mutation. Nodes collect only the pieces that no object refers to,
// and a client only creates pieces, because an object may refer to any that exists.
func protectMutations(sender caller, request *protocol.WriteRequest, holds *clustermap.LegalHolds) {
	credential := sender.clusterMap.Credentials[sender.accessKey]
	isInternal, isCreateOnly := tile.IsInternalBucket(request.Bucket), credential.IsCreateOnly()
	for index := range request.Mutations {
		mutation := &request.Mutations[index]
		// Only a gateway may ask for protection.
		isRequested := sender.accessKey == "" && mutation.Protection != protocol.ProtectionNone
		mutation.Protection, mutation.Retention = protocol.ProtectionNone, nil
		switch {
		case isInternal && (sender.accessKey == "" || !tile.IsObjectContent(request.Bucket, mutation.Key)):
		case holds.Find(request.Bucket, mutation.Key) != nil:
			mutation.Protection = protocol.ProtectionLegalHold
		case isInternal, (isCreateOnly || isRequested) && mutation.Kind != protocol.MutationDelete:
			mutation.Protection = protocol.ProtectionCreateOnly
		}
	}
}

// newWriteResponse explains the outcomes of protected mutations. A write that is denied as a whole gets an error.
func newWriteResponse(request *protocol.WriteRequest, result state.WriteResult, holds *clustermap.LegalHolds) (*protocol.WriteResponse, error) {
	response := &protocol.WriteResponse{ModifiedAt: result.ModifiedAt, Outcomes: result.Outcomes}
	for index, outcome := range result.Outcomes {
		switch outcome {
		case protocol.OutcomeLegalHold:
			response.Denials = append(response.Denials, explainDenial(holds, request.Bucket, request.Mutations[index].Key).Message)
		case protocol.OutcomeCreateOnly:
			message := protocol.CreateOnlyMessage
			if tile.IsInternalBucket(request.Bucket) {
				message = "a client cannot change or delete a stored piece of a large object"
			}
			response.Denials = append(response.Denials, message)
		default:
		}
	}
	if len(response.Denials) == len(request.Mutations) && len(slices.Compact(slices.Clone(response.Denials))) == 1 {
		return nil, &protocol.Error{Status: protocol.StatusDenied, Message: response.Denials[0]}
	}
	return response, nil
}

// explainDenial returns the cause of a protocol.OutcomeLegalHold.
func explainDenial(holds *clustermap.LegalHolds, bucket, key string) *protocol.Error {
	hold := holds.Find(bucket, key)
	if retention := holds.GetPolicy(bucket).Retention; hold == nil && retention != 0 {
		return protocol.NewRetentionError(bucket, retention)
	}
	return protocol.NewLegalHoldError(hold)
}

// checkPrefixDelete returns the holds in force, and an error if one forbids the delete. Nodes delete prefixes only
// for lifecycle rules, which skip held tiles, and to collect pieces.
func (g *holdGate) checkPrefixDelete(sender caller, bucket, prefix string, modifiedBefore int64) (*clustermap.LegalHolds, error) {
	holds, err := g.getHolds(sender.clusterMap)
	if err != nil || sender.accessKey == "" && modifiedBefore != 0 {
		return holds, err
	}
	if hold := holds.FindOverlap(bucket, prefix); hold != nil {
		return nil, protocol.NewLegalHoldError(hold)
	}
	return holds, nil
}
