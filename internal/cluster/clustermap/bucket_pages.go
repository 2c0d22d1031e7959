package clustermap

import (
	"maps"

	"github.com/zeebo/xxh3"
)

// BucketPageCount is the number of pages into which the buckets are divided. A change of
// a bucket is stored and sent as its page.
const BucketPageCount = 1024

// GetBucketPage returns the index of the page of a bucket. It is part of the stored format.
func GetBucketPage(name string) int { return int(xxh3.HashString(name) % BucketPageCount) }

// MergeBucketPages returns a copy of buckets in which the given pages have the buckets of changed.
func MergeBucketPages(buckets, changed map[string]Bucket, pages []int) map[string]Bucket {
	if len(pages) == 0 {
		return buckets
	}
	isChanged := map[int]bool{}
	for _, page := range pages {
		isChanged[page] = true
	}
	merged := maps.Clone(buckets)
	for name := range buckets {
		if isChanged[GetBucketPage(name)] {
			delete(merged, name)
		}
	}
	maps.Copy(merged, changed)
	return merged
}
