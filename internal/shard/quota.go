package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// checkQuota refuses a put of key to a bucket that has reached its quota. The records of uploads are exempt,
// because aborting an upload writes them.
func checkQuota(clusterMap *clustermap.Map, bucket string, key tile.RoutingKey) error {
	ownerName := tile.GetOwnerBucket(bucket)
	owner := clusterMap.Buckets[ownerName]
	if !owner.IsQuotaReached {
		return nil
	}
	if _, name := key.Split(); tile.IsInternalBucket(bucket) && !tile.IsObjectContent(bucket, name) {
		return nil
	}
	return protocol.NewQuotaError(ownerName, owner.Quota)
}
