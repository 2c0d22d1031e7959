package s3

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const (
	// rangesParameter selects the listing of a follower. See docs/internals/second-site.md.
	rangesParameter = "ranges"
	maxRangesSize   = 4 * tile.MaxKeyLength * protocol.MaxSlideRangeCount
)

func (r *request) listSlideRanges() error {
	body, err := r.readBody()
	if err != nil {
		return err
	}
	var ranges []tile.SlideRange
	reader := wire.NewReader(body)
	if reader.BoundedCBOR(&ranges); reader.Err() != nil || len(ranges) == 0 {
		return newBadRequest("InvalidArgument", "the body must be a CBOR array of 1 to %d ranges", protocol.MaxSlideRangeCount)
	}
	for _, keys := range ranges {
		if !r.scope.AllowsPrefix(clustermap.VerbList, r.bucket, keys.Prefix) {
			return errOutOfScope
		}
	}
	if err := r.connection.reserveWorkMemory(protocol.MaxSlideRangeCount*infoMemory, reserveTimeout); err != nil {
		return err
	}
	page, err := r.server.store.ListSlideRanges(r.connection.ctx, r.bucket, ranges)
	if err != nil {
		return err
	}
	encoded := wire.AppendCBOR(nil, &page)
	r.connection.releaseWorkMemory()
	if err := r.connection.reserveRequestMemory(int64(len(encoded))); err != nil {
		return err
	}
	var listed []string
	for _, found := range page.Tiles {
		if prefix := tile.GetLocalityPrefix(found.Key); len(listed) == 0 || listed[len(listed)-1] != prefix {
			listed = append(listed, prefix)
		}
	}
	r.recordFoundKeys(listed)
	r.exchange.SetContentType("application/cbor")
	r.exchange.Response.SetBodyRaw(encoded)
	return nil
}
