package jobs

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
)

// purgeTarget is the tiles that a purge erases, if they are dead. The earlier versions of the audit log's
// batches are always among them.
type purgeTarget struct {
	// buckets includes the internal buckets, whose keys start with those of their objects.
	buckets  []string
	prefixes tile.PrefixSet
	// named selects the routing keys under the prefixes, and all those of the audit log too.
	named, all tile.PrefixSet
}

func newPurgeTarget(bucket string, prefixes ...string) purgeTarget {
	buckets := []string{bucket, bucket + tile.UploadsSuffix, bucket + tile.PiecesSuffix}
	named := tile.NewRoutingPrefixSet(buckets, prefixes)
	all := slices.Concat(named, tile.NewRoutingPrefixSet([]string{tile.AuditBucket}, []string{""}))
	return purgeTarget{
		buckets: buckets, prefixes: tile.NewPrefixSet(prefixes...), named: named, all: tile.NewPrefixSet(all...),
	}
}

func (t purgeTarget) matches(key tile.RoutingKey) bool { return t.all.Contains(key.TrimHash()) }

// mayStartWith reports whether a matching routing key can begin with start.
func (t purgeTarget) mayStartWith(start tile.RoutingKey) bool {
	return t.all.Overlaps(start.TrimHash())
}

// hasName is mayStartWith, but false for a start that ends before its key.
func (t purgeTarget) hasName(start tile.RoutingKey) bool {
	bucket, _ := start.SplitBoundary()
	return bucket != "" && t.named.Overlaps(start.TrimHash())
}

// mayMatch reports whether a segment can hold a matching tile, without reading its directory.
func (t purgeTarget) mayMatch(record state.SegmentRecord) bool {
	locality := record.FirstKey.GetLocality()
	return locality != record.LastKey.GetLocality() || t.mayStartWith(locality)
}
