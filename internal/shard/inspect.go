package shard

import (
	"context"
	"errors"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

// FetchLayout asks the shard that sealed a segment for its layout. The caller must be a node.
func FetchLayout(ctx context.Context, shards *router.Router, id chunkstore.SegmentID) (*segment.Layout, error) {
	reader, err := shards.Call(ctx, id.Shard, rpc.MethodGetLayouts, router.DefaultTimeout, codec.AppendSlice(nil, []chunkstore.SegmentID{id}))
	if err != nil {
		return nil, err
	}
	layouts := codec.ReadSlice(reader, segment.ReadLayout)
	if reader.Err() != nil || len(layouts) != 1 {
		return nil, wire.ErrMalformed
	}
	return layouts[0], nil
}

// VerifySegments calls state.SegmentView.Verify for each leader. A follower's records may be those of a snapshot that
// it has yet to load.
func (s *Service) VerifySegments() (err error) {
	for _, current := range s.listLeaders() {
		err = errors.Join(err, current.term.State.GetSegments().Verify())
	}
	return err
}
