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

// compareFutureAttributes reports for each entry whether it is dated after now, and its copy in existing has the same
// content but may have other attributes. A copy does not keep such a time, so the times cannot show a change.
func (i *bucketImporter) compareFutureAttributes(ctx context.Context, entries []s3client.Entry, existing []client.Result, now time.Time) []bool {
	var indexes []int
	for index, listed := range entries {
		if listed.ModifiedAt.After(now) && existing[index].Err == nil && hasContent(&existing[index].Info, listed) {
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
