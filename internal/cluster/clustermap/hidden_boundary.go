package clustermap

import (
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// A boundary inside a directory has the start of a key. A client whose scope lacks that key gets a shorter boundary, which routes
// each key of its scope to the same shard. Several boundaries may become equal, so the client's map can have empty ranges.

// MaskBoundary returns boundary up to the first byte that no key of the scope has, followed by a zero byte. It returns boundary
// itself if that has no more bytes, or is within the scope.
func (c *Credential) MaskBoundary(boundary tile.RoutingKey) tile.RoutingKey {
	bucket, name := boundary.SplitBoundary()
	start, visible := len(boundary.GetHashPrefix()), []string{tile.AuditBucket}
	switch owner := tile.GetOwnerBucket(bucket); {
	case bucket == "" && c.MaySeeBucket(""):
		return boundary
	case bucket != "" && c.MaySeeBucket(owner):
		keys, prefixes := tile.Scope(c.Prefix).Expand()
		start, visible = len(boundary)-len(name), prefixes
		for _, key := range keys {
			visible = append(visible, key+tile.UploadKeySeparator)
		}
	case c.Bucket != "":
		visible = append(visible, tile.ListBucketStarts(c.Bucket)...)
	}
	rest, length := string(boundary[start:]), 1
	for ; length < len(rest); length++ {
		if slices.Contains(visible, rest[:length-1]) {
			return boundary
		}
		if !slices.ContainsFunc(visible, func(prefix string) bool { return strings.HasPrefix(prefix, rest[:length]) }) {
			return boundary[:start+length] + "\x00"
		}
	}
	return boundary
}

// RestrictBoundaries applies Credential.MaskBoundary to all ranges. Below Level4 a leader may not understand the result.
func (m *Map) RestrictBoundaries(credential Credential) {
	if !m.HasLevel(Level4) || credential.MaySeeBucket("") && credential.Prefix == "" {
		return
	}
	for _, shards := range [...]*[]Shard{&m.Shards, &m.PendingShards} {
		*shards = slices.Clone(*shards)
		for index := range *shards {
			keys := &(*shards)[index].Range
			keys.Start, keys.End = credential.MaskBoundary(keys.Start), credential.MaskBoundary(keys.End)
		}
	}
}
