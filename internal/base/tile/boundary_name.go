package tile

import "strings"

// SplitBoundary is Split for a shard boundary, which may end before its name. It then returns empty strings.
func (k RoutingKey) SplitBoundary() (bucket, name string) {
	if len(k) <= hashLength || !strings.ContainsAny(string(k[hashLength:]), tileSeparator+catalogSeparator) {
		return "", ""
	}
	return k.Split()
}

// ListBucketStarts returns what can follow the hash in the routing keys of bucket and of its internal buckets.
func ListBucketStarts(bucket string) []string {
	return []string{bucket + tileSeparator, bucket + catalogSeparator, bucket + UploadsSuffix, bucket + PiecesSuffix}
}
