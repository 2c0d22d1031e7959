package clustermap

import "stripeseal/internal/base/tile"

// PermitsBoundary is false if boundary has a part of a key, and its bucket has HasWholeDirectories or has been deleted.
// No purge erases a shard boundary.
func (m *Map) PermitsBoundary(boundary tile.RoutingKey) bool {
	bucketName, name := boundary.SplitBoundary()
	if name == "" || bucketName == tile.AuditBucket {
		return true
	}
	bucket, exists := m.Buckets[tile.GetOwnerBucket(bucketName)]
	return exists && !bucket.HasWholeDirectories
}
