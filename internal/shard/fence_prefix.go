package shard

import (
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
)

// fencePrefix serves rpc.MethodFencePrefix.
func (w *tileWriter) fencePrefix(sender caller, request *protocol.FencePrefixRequest) (codec.Encodable, error) {
	err := sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, sender.keys.Start)
	if err != nil {
		return nil, err
	}
	if request.RangeEnd != sender.keys.End && request.RangeEnd != sender.maskBoundary(sender.keys.End) {
		return nil, codec.ErrWrongShard
	}
	localities := make([]tile.RoutingKey, len(request.LocalityPrefixes))
	for index, prefix := range request.LocalityPrefixes {
		if !strings.HasPrefix(prefix, request.Prefix) && !strings.HasPrefix(request.Prefix, prefix) {
			return nil, protocol.NewError(protocol.StatusInvalid, "locality %d has no key with the prefix", index)
		}
		localities[index] = tile.NewPositionKey(request.Bucket, prefix, prefix)
	}
	w.catalog.FenceLocalities(localities...)
	// The floors of a deposed leader, or of one whose shard has split, would stop no put.
	return nil, w.term.ReadInRange(sender.keys, func() error { return nil })
}
