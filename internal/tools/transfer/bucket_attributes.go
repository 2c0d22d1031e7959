package transfer

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/tools/s3client"
)

// hasTruncatedTime reports whether existing may be a copy of listed from a listing with whole seconds.
func hasTruncatedTime(existing *client.Info, listed s3client.Entry) bool {
	return listed.ModifiedAt.Nanosecond() != 0 && existing.ModifiedAt.Equal(listed.ModifiedAt.Truncate(time.Second))
}

// compareFutureAttributes reports for each entry whether it is dated after now or hasTruncatedTime, and its copy in existing
// has the same content but may have other attributes. The times cannot show a change of such a copy.
func (i *bucketImporter) compareFutureAttributes(ctx context.Context, entries []s3client.Entry, existing []client.Result, now time.Time) []bool {
	var indexes []int
	for index, listed := range entries {
		if stored := &existing[index]; stored.Err == nil && (listed.ModifiedAt.After(now) || hasTruncatedTime(&stored.Info, listed)) && hasContent(&stored.Info, listed) {
			indexes = append(indexes, index)
		}
	}
	mayDiffer := make([]bool, len(entries))
	sched.RunLimited(sched.Real{}, len(indexes), i.RequestCount, func(position int) {
		index := indexes[position]
		source, err := i.Source.HeadObject(ctx, entries[index])
		mayDiffer[index] = err != nil || !reflect.DeepEqual(normalizeAttributes(source.Attributes), normalizeAttributes(existing[index].Info.Attributes))
	})
	return mayDiffer
}

// normalizeAttributes removes the differences that depend on how an object was read.
func normalizeAttributes(attributes client.Attributes) client.Attributes {
	attributes.ContentType = cmp.Or(attributes.ContentType, "binary/octet-stream")
	attributes.ChecksumAlgorithm, attributes.Checksum = "", nil
	attributes.Metadata = maps.Collect(maps.All(attributes.Metadata))
	delete(attributes.Metadata, sourceETagName)
	return attributes
}
