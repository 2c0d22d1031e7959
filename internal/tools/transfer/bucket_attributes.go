package transfer

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/tools/s3client"
)

// hasTruncatedTime reports whether existing may be a copy of listed from a listing with whole seconds.
func hasTruncatedTime(existing *client.Info, listed s3client.Entry) bool {
	return listed.ModifiedAt.Nanosecond() != 0 && existing.ModifiedAt.Equal(listed.ModifiedAt.Truncate(time.Second))
}

// exactCopySet remembers which of the destination's versions are copies of which in the source. A later pair may evict one.
type exactCopySet struct {
	allocation sync.Once
	hashes     []atomic.Uint64
}

const exactCopyCapacity = 1 << 22

// locateCopy returns the element that has hash if the set has the pair.
func (s *exactCopySet) locateCopy(listed s3client.Entry, storedAt time.Time) (element *atomic.Uint64, hash uint64) {
	s.allocation.Do(func() { s.hashes = make([]atomic.Uint64, exactCopyCapacity) })
	hash = xxh3.HashStringSeed(listed.Key, xxh3.HashStringSeed(listed.ETag, uint64(listed.ModifiedAt.UnixMilli()))+uint64(storedAt.UnixMilli()))
	return &s.hashes[hash%exactCopyCapacity], hash
}

func (i *bucketImporter) addExactCopy(listed s3client.Entry, storedAt time.Time) {
	if i.guard != nil && i.policy.hasRetention {
		element, hash := i.guard.exactCopies.locateCopy(listed, storedAt)
		element.Store(hash)
	}
}

// mayBeRestored reports whether listed may have replaced the version that existing is a copy of. Under a retention, both a
// restored version and a copied one are older than existing. A comparison leaves that to the round in which the feed names the restore.
func (i *bucketImporter) mayBeRestored(listed s3client.Entry, existing *client.Info) bool {
	if i.guard == nil || !i.policy.hasRetention || !i.policy.overwritesNewer || i.isListing || listed.CompareTime(existing.ModifiedAt) >= 0 {
		return false
	}
	element, hash := i.guard.exactCopies.locateCopy(listed, existing.ModifiedAt)
	return element.Load() != hash
}

// compareFutureAttributes reports for each entry whether its copy in existing has the same content but may have other
// attributes, although the times cannot show that.
func (i *bucketImporter) compareFutureAttributes(ctx context.Context, entries []s3client.Entry, existing []client.Result, now time.Time) []bool {
	var indexes []int
	var compared []s3client.Entry
	for index, listed := range entries {
		if stored := &existing[index].Info; existing[index].Err == nil && hasContent(stored, listed) &&
			(listed.ModifiedAt.After(now) || hasTruncatedTime(stored, listed) || i.mayBeRestored(listed, stored) || i.policy.mayBeRedated(listed, stored)) {
			indexes, compared = append(indexes, index), append(compared, listed)
		}
	}
	mayDiffer := make([]bool, len(entries))
	for position, source := range i.readHeaders(ctx, compared) {
		index := indexes[position]
		mayDiffer[index] = source == nil || !reflect.DeepEqual(normalizeAttributes(source.Attributes), normalizeAttributes(existing[index].Info.Attributes))
		if !mayDiffer[index] {
			i.addExactCopy(entries[index], existing[index].Info.ModifiedAt)
		}
	}
	return mayDiffer
}

// readHeaders returns nil for each entry whose read has failed. For small tiles, a batch read with their content is faster than single requests.
func (i *bucketImporter) readHeaders(ctx context.Context, entries []s3client.Entry) []*s3client.Headers {
	const maxBatchedSize, batchKeyCount = 64 << 10, 256
	results := make([]*s3client.Headers, len(entries))
	var smallIndexes []int
	for index, listed := range entries {
		if i.Source.IsStripeseal() && listed.Size <= maxBatchedSize {
			smallIndexes = append(smallIndexes, index)
		}
	}
	batches := slices.Collect(slices.Chunk(smallIndexes, batchKeyCount))
	sched.RunLimited(sched.Real{}, len(batches), batchConcurrency, func(number int) {
		var listed []s3client.Entry
		var contents [][]byte
		discarded := make([]byte, maxBatchedSize)
		for _, index := range batches[number] {
			listed, contents = append(listed, entries[index]), append(contents, discarded[:entries[index].Size])
		}
		headers, _ := i.Source.ReadBatch(ctx, listed, contents, 0)
		for position, index := range batches[number] {
			results[index] = headers[position]
		}
	})
	sched.RunLimited(sched.Real{}, len(entries), i.RequestCount, func(index int) {
		if results[index] != nil {
			return
		} else if headers, err := i.Source.HeadObject(ctx, entries[index]); err == nil {
			results[index] = &headers
		}
	})
	return results
}

// normalizeAttributes removes the differences that depend on how an object was read.
func normalizeAttributes(attributes client.Attributes) client.Attributes {
	attributes.ContentType = cmp.Or(attributes.ContentType, "binary/octet-stream")
	attributes.ChecksumAlgorithm, attributes.Checksum = "", nil
	attributes.Metadata = maps.Collect(maps.All(attributes.Metadata))
	delete(attributes.Metadata, sourceETagName)
	return attributes
}
