package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// ListSlideRanges is for `import --follow`. It returns one page of the tiles in ranges, grouped by range.
// It reads no catalog, and visits no other slide.
func (c *Client) ListSlideRanges(ctx context.Context, bucket string, ranges []tile.SlideRange) (result protocol.SlideRangePage, err error) {
	if len(ranges) > protocol.MaxSlideRangeCount {
		return result, fmt.Errorf("%w: the listing has %d ranges, and the limit is %d", ErrInvalid, len(ranges), protocol.MaxSlideRangeCount)
	}
	ranges, found := slices.Clone(ranges), make([][]protocol.ListedTile, len(ranges))
	pending := make([]int, len(ranges))
	for index, keys := range ranges {
		if err := validatePrefix(bucket, keys.Prefix); err != nil {
			return result, err
		}
		pending[index] = index
	}
	// A scan has no upper bound, so its limit starts low, and grows while the range continues.
	for count, limit := 0, 64; len(pending) > 0 && count < protocol.SlideRangePageSize; limit *= 16 {
		limit = min(limit, protocol.MaxSlideRangeCount/len(pending))
		scans := make([]listScan, len(pending))
		for position, index := range pending {
			scans[position].selection = newRangeSelection(ranges[index])
		}
		if err := c.runWithMap(ctx, bucket, func(clusterMap *clustermap.Map) error {
			return c.runScans(ctx, clusterMap, protocol.ScanRequest{Bucket: bucket, Limit: limit}, scans)
		}); err != nil {
			return result, err
		}
		var unfinished []int
		for position, index := range pending {
			keys, page := &ranges[index], &scans[position].page
			listed, err := newListPage(slices.DeleteFunc(page.Items, func(item protocol.Item) bool { return !keys.Contains(item.Key) }), limit)
			if err != nil {
				return result, err
			}
			for _, info := range listed.Tiles {
				found[index] = append(found[index], protocol.ListedTile{
					Key: info.Key, Size: info.Size, MD5: info.MD5, PartCount: info.GetPartCount(), ModifiedAt: info.ModifiedAt.UnixMilli(),
				})
			}
			count += len(listed.Tiles)
			if keys.Start = max(keys.Start, page.From); page.HasMore && keys.Contains(keys.Start) {
				unfinished = append(unfinished, index)
			}
		}
		pending = unfinished
	}
	for _, index := range pending {
		result.Remaining = append(result.Remaining, ranges[index])
	}
	result.Tiles = slices.Concat(found...)
	return result, nil
}

// newRangeSelection extends the prefix to what both bounds share, so that the scan of a narrow range ends near its end.
func newRangeSelection(keys tile.SlideRange) protocol.Selection {
	selection := protocol.Selection{LocalityPrefix: tile.GetLocalityPrefix(keys.Prefix), Prefix: keys.Prefix, From: keys.Start}
	length := 0
	for length < min(len(keys.Start), len(keys.End)) && keys.Start[length] == keys.End[length] {
		length++
	}
	if common := keys.Start[:length]; strings.HasPrefix(common, keys.Prefix) {
		selection.Prefix = common
	}
	return selection
}
