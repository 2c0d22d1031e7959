package clustermap

import (
	"slices"

	"stripeseal/internal/base/tile"
)

// MaySeeBucket reports whether the credential may learn if bucket exists. An empty bucket means all.
func (c *Credential) MaySeeBucket(bucket string) bool {
	return (c.Bucket == "" || c.Bucket == bucket) && slices.ContainsFunc(c.Verbs, func(verb Verb) bool { return verb != VerbMonitor && verb != VerbAudit })
}

// RestrictBuckets replaces m.Buckets by what credential may see of them. Only an administrator of a bucket sees all its rules.
// One of a prefix, and an importer, see the lifecycle rules that can expire their keys.
func (m *Map) RestrictBuckets(credential Credential) {
	if !credential.MaySeeBucket("") {
		m.OnlyBucket = new("")
		if credential.MaySeeBucket(credential.Bucket) {
			m.OnlyBucket = &credential.Bucket
		}
	}
	visible := map[string]Bucket{}
	for name, bucket := range m.Buckets {
		if !credential.MaySeeBucket(name) {
			continue
		}
		if !credential.Allows(VerbAdmin, name, "") {
			bucket.CORS, bucket.Backup.Standby = "", StandbySettings{}
			bucket.Lifecycle = slices.DeleteFunc(slices.Clone(bucket.Lifecycle), func(rule LifecycleRule) bool {
				expired := LegalHold{Prefix: rule.Prefix, IsPartial: true}
				return !credential.MayImport(name, credential.Prefix) || !expired.Overlaps(tile.Scope(credential.Prefix).Expand())
			})
		}
		visible[name] = bucket
	}
	m.Buckets = visible
}

// IsBucketHidden reports whether m lacks the bucket name whether or not that exists.
func (m *Map) IsBucketHidden(name string) bool { return m.OnlyBucket != nil && *m.OnlyBucket != name }
