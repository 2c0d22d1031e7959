package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// checkBackdating validates a mutation that brings its own time. That time decides when lifecycle
// rules delete the tile, so it needs the verb import or admin. Fences and the write history never use it.
func checkBackdating(sender caller, bucket string, mutation *protocol.Mutation) error {
	switch {
	case !mutation.IsBackdated:
		return nil
	case mutation.Kind != protocol.MutationPut || mutation.Info.ModifiedAt < 0 || tile.IsInternalBucket(bucket):
		return protocol.NewError(protocol.StatusInvalid, "only the put of an object can have a modification time, from 1970 on")
	case sender.authorize(clustermap.VerbImport, bucket, mutation.Key) != nil && sender.authorize(clustermap.VerbAdmin, bucket, mutation.Key) != nil:
		return protocol.NewError(protocol.StatusDenied, "access key %q needs the verb admin or import in bucket %q to give a modification time", sender.accessKey, bucket)
	}
	return nil
}
