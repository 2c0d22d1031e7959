package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// checkQuota refuses puts of putKeys to a bucket that has reached its quota. The records of uploads are exempt,
// because aborting an upload writes them. A restore needs no check, because its tiles count already.
func checkQuota(clusterMap *clustermap.Map, bucket string, putKeys []tile.RoutingKey) error {
	ownerName := tile.GetOwnerBucket(bucket)
	owner := clusterMap.Buckets[ownerName]
	if !owner.IsQuotaReached || len(putKeys) == 0 {
		return nil
	}
	if _, name := putKeys[0].Split(); tile.IsInternalBucket(bucket) && !tile.IsObjectContent(bucket, name) {
		return nil
	}
	return protocol.NewQuotaError(ownerName, owner.Quota)
}
