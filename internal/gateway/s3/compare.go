package s3

import (
	"context"
	"errors"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// compareParameter selects the request by which a writer learns what it need not send. See docs/upload.md.
const compareParameter = "compare"

// compareETags takes a JSON array in which each key is followed by an ETag.
func (r *request) compareETags() error {
	pairs, err := r.readKeyList()
	if err != nil {
		return err
	}
	if len(pairs)%2 != 0 {
		return newBadRequest("InvalidArgument", "the array has %d elements; expected an ETag after each key", len(pairs))
	}
	var keys []string
	for pair := range slices.Chunk(pairs, 2) {
		if err := r.checkScope(clustermap.VerbWrite, r.bucket, pair[0]); err != nil {
			return describeKeyError(pair[0], err)
		}
		keys = append(keys, pair[0])
	}
	var comparisons []tile.Comparison
	err = r.lookUpWithWorkMemory(keys, func(ctx context.Context) (err error) {
		comparisons, err = r.compareKeys(ctx, keys, pairs)
		return err
	})
	if err != nil {
		return err
	}
	var found []string
	for index, comparison := range comparisons {
		if comparison != tile.ComparisonAbsent {
			found = append(found, keys[index])
		}
	}
	r.recordFoundKeys(found)
	return r.writeJSON(comparisons)
}

// compareKeys takes the keys of pairs too.
func (r *request) compareKeys(ctx context.Context, keys, pairs []string) ([]tile.Comparison, error) {
	comparisons := make([]tile.Comparison, 0, len(keys))
	for part := range slices.Chunk(keys, lookupCount) {
		results := r.server.store.HeadBatch(ctx, r.bucket, part)
		var stored []client.Info
		for index, result := range results {
			if result.Err == nil {
				stored = append(stored, result.Info)
			} else if !errors.Is(result.Err, client.ErrNotFound) {
				return nil, describeKeyError(part[index], result.Err)
			}
		}
		isLost, err := r.server.store.FindLostTiles(ctx, r.bucket, stored)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			comparison, etag := tile.ComparisonDifferent, pairs[2*len(comparisons)+1]
			if digest, partCount, isValid := parseETag(etag); result.Err != nil {
				comparison = tile.ComparisonAbsent
			} else if result.Info.MD5 == tile.LostMD5 && isLost[part[index]] {
				if !strings.HasPrefix(etag, tile.ComparedSizePrefix) || etag == tile.FormatComparedSize(int64(result.Info.Size)) {
					comparison = tile.ComparisonUnknown
				}
			} else if isValid && digest == result.Info.MD5 && partCount == result.Info.GetPartCount() {
				if comparison = tile.ComparisonEqual; isLost[part[index]] {
					comparison = tile.ComparisonLost
				}
			}
			comparisons = append(comparisons, comparison)
		}
	}
	return comparisons, nil
}
