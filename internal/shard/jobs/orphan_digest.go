package jobs

import (
	"context"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

// DigestQuery is the request of MethodGetReferencedDigest.
type DigestQuery struct{ node clustermap.NodeID }

// Decode reads what QueryReferencedDigest wrote.
func (q *DigestQuery) Decode(reader *wire.Reader) { q.node = clustermap.NodeID(reader.Uvarint()) }

// GetReferencedDigest serves MethodGetReferencedDigest. The digest has those chunks of the node that FindOrphans would
// call referenced, so a node that holds no others need not list them.
func (r *Reclaimer) GetReferencedDigest(query *DigestQuery) (digest chunkstore.Digest, err error) {
	err = r.term.ReadConfirmed(func() error {
		r.runner.lockShared()
		defer r.runner.unlockShared()
		digest = r.state.GetSegments().GetNodeChunks(query.node).Sealed
		subtractChunks := func(layout *segment.Layout) {
			for position, chunk := range layout.Chunks {
				if chunk.Node == query.node && layout.ID.Shard == r.term.ID {
					digest.AddChunk(layout.GetChunkID(position), -1)
				}
			}
		}
		for _, layout := range r.locks.locked {
			subtractChunks(layout)
		}
		for candidate := range r.state.GetSegments().VisitResident {
			if r.locks.locked[candidate.Layout.ID] == nil && !r.retention.isNeeded(candidate) {
				subtractChunks(candidate.Layout)
			}
		}
		return nil
	})
	return digest, err
}

// QueryReferencedDigest calls MethodGetReferencedDigest. It returns the empty digest if no leader can serve that.
func QueryReferencedDigest(shards *router.Router, shard clustermap.ShardID, node clustermap.NodeID) (chunkstore.Digest, error) {
	if current := shards.GetMap(); !current.HasLevel(clustermap.Level3) || current.GetShard(shard) == nil {
		return chunkstore.Digest{}, nil
	}
	reader, err := shards.Call(context.Background(), shard, rpc.MethodGetReferencedDigest, findOrphansTimeout, wire.AppendUvarint(nil, node))
	if err != nil {
		return chunkstore.Digest{}, err
	}
	return chunkstore.ReadDigest(reader), reader.Err()
}
