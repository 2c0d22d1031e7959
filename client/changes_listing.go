package client

import (
	"context"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// slidePageSize is the number of catalog records for one page of the present slides.
const slidePageSize = 1000

// slideListing is a position in the listing of the present slides, with which a change feed starts.
type slideListing struct {
	// From is the least locality prefix that remains.
	From string `cbor:"1,keyasint,omitempty"`
	// NestedFrom, unless empty, means that of From only the nested slides from this key on remain.
	NestedFrom string `cbor:"2,keyasint,omitempty"`
}

// listSlides returns one page of the present slides, and the position of the next or nil.
func (c *Client) listSlides(ctx context.Context, filter protocol.ChangeFilter, at slideListing) (protocol.Changes, *slideListing, error) {
	if at.NestedFrom != "" && protocol.HasSmallPage(ctx) {
		return nil, &at, nil
	} else if at.NestedFrom != "" {
		request := protocol.DescribeSlidesRequest{Filter: filter, Slides: []string{at.From}, NestedFrom: at.NestedFrom}
		response, err := c.describeSlides(ctx, request)
		if at.NestedFrom = response.NestedFrom; at.NestedFrom == "" {
			at.From += "\x00"
		}
		return response.Changes, &at, err
	}
	localities, next, err := c.listLocalities(ctx, &filter, at.From)
	if err != nil {
		return nil, nil, err
	}
	response, err := c.describeSlides(ctx, protocol.DescribeSlidesRequest{Filter: filter, Slides: localities})
	if len(response.Parents) > 0 {
		parent := slices.Min(response.Parents)
		next = &slideListing{From: parent, NestedFrom: filter.GetNestedStart(parent)}
		response.Changes = slices.DeleteFunc(response.Changes, func(change protocol.Change) bool { return change.Slide > parent })
	}
	return response.Changes, next, err
}

// listLocalities returns one page of the locality prefixes that may have a selected tile.
func (c *Client) listLocalities(
	ctx context.Context, filter *protocol.ChangeFilter, from string,
) (localities []string, next *slideListing, err error) {
	pageSize := slidePageSize
	if protocol.HasSmallPage(ctx) {
		pageSize = protocol.SmallPageSlideCount
	}
	keys, prefixes := filter.Expand()
	for _, name := range slices.Concat(keys, prefixes) {
		localities = append(localities, tile.GetLocalityPrefix(name))
	}
	for index := 0; index < len(prefixes) && next == nil; index++ {
		request := protocol.CatalogRequest{Bucket: filter.Bucket, Prefix: prefixes[index], From: from, Limit: pageSize}
		request.Limit = max(request.Limit-len(localities), 1)
		page, err := c.readCatalog(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		if localities = append(localities, page.Prefixes...); page.HasMore {
			next = &slideListing{From: page.From}
		}
	}
	slices.Sort(localities)
	return slices.DeleteFunc(slices.Compact(localities), func(locality string) bool {
		return locality < from || next != nil && locality >= next.From || !filter.IsInPartition(locality)
	}), next, nil
}

// describeSlides sends each slide of request to its first shard. The changes are in the order of their slides.
func (c *Client) describeSlides(
	ctx context.Context, request protocol.DescribeSlidesRequest,
) (merged protocol.DescribeSlidesResponse, err error) {
	var responses []protocol.CBORMessage[protocol.DescribeSlidesResponse]
	err = c.runWithMap(ctx, request.Filter.Bucket, func(clusterMap *clustermap.Map) error {
		slidesByShard := map[clustermap.ShardID][]string{}
		for _, slide := range request.Slides {
			shard := clusterMap.FindShard(tile.NewPositionKey(request.Filter.Bucket, slide, max(slide, request.NestedFrom))).ID
			slidesByShard[shard] = append(slidesByShard[shard], slide)
		}
		shards := slices.Sorted(maps.Keys(slidesByShard))
		responses = make([]protocol.CBORMessage[protocol.DescribeSlidesResponse], len(shards))
		return c.runRequests(len(shards), func(index int) error {
			part := protocol.CBORMessage[protocol.DescribeSlidesRequest]{Value: request}
			part.Value.Slides = slidesByShard[shards[index]]
			return c.callShard(ctx, shards[index], rpc.MethodDescribeSlides, part.Encode(), &responses[index])
		})
	})
	for _, response := range responses {
		merged.Changes, merged.Parents = append(merged.Changes, response.Value.Changes...), append(merged.Parents, response.Value.Parents...)
		merged.NestedFrom = response.Value.NestedFrom
	}
	slices.SortFunc(merged.Changes, func(a, b protocol.Change) int { return strings.Compare(a.Slide, b.Slide) })
	return merged, err
}
