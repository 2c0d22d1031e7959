package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// checkQuota refuses a write that stores anything for a bucket that has reached its quota. The renewal of an upload is
// exempt, so that the upload can go on later. A restore needs no check, because its tiles count already.
func checkQuota(clusterMap *clustermap.Map, request *protocol.WriteRequest) error {
	ownerName := tile.GetOwnerBucket(request.Bucket)
	owner := clusterMap.Buckets[ownerName]
	isRefused := func(mutation protocol.Mutation) bool {
		return mutation.Kind == protocol.MutationPut || mutation.Kind == protocol.MutationSetAttributes && request.Bucket != ownerName+tile.UploadsSuffix
	}
	if owner.IsQuotaReached && slices.ContainsFunc(request.Mutations, isRefused) {
		return protocol.NewQuotaError(ownerName, owner.Quota)
	}
	return nil
}
