package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/rpc"
)

// unreadableQuery is the request of rpc.MethodListUnreadable.
type unreadableQuery struct{ start tile.RoutingKey }

// Decode reads what ListUnreadable wrote.
func (q *unreadableQuery) Decode(reader *wire.Reader) { q.start = tile.RoutingKey(reader.Text()) }

// listUnreadable serves rpc.MethodListUnreadable.
func (l *leader) listUnreadable(sender caller, query *unreadableQuery) (codec.Encodable, error) {
	if !sender.keys.Contains(query.start) || l.term.State.IsImporting() {
		return nil, codec.ErrWrongShard
	}
	var page jobs.UnreadablePage
	err := l.term.ReadInRange(sender.keys, func() (err error) {
		page, err = l.jobs.ListUnreadable(sender.clusterMap, tile.Range{Start: query.start, End: sender.keys.End})
		return err
	})
	response := wire.AppendBytes(nil, cmp.Or(page.Next, sender.keys.End))
	response = codec.AppendRoutingKeys(codec.AppendRoutingKeys(response, page.Tiles), page.Objects)
	if len(page.Retained)+len(page.RetainedObjects) > 0 { // They need feature level 3.
		response = codec.AppendRoutingKeys(codec.AppendRoutingKeys(response, page.Retained), page.RetainedObjects)
	}
	return rawResponse(response), err
}

// ListUnreadable returns the unreadable tiles from start up to Next, which is empty after the last key of the cluster.
// The caller must be a node.
func ListUnreadable(shards *router.Router, current *clustermap.Map, start tile.RoutingKey, timeout time.Duration) (page jobs.UnreadablePage, err error) {
	reader, err := shards.Call(context.Background(), current.FindShard(start).ID, rpc.MethodListUnreadable, timeout, wire.AppendBytes(nil, start))
	if err != nil {
		return page, err
	}
	page = jobs.UnreadablePage{Next: tile.RoutingKey(reader.Text()), Tiles: codec.ReadRoutingKeys(reader), Objects: codec.ReadRoutingKeys(reader)}
	if reader.Len() > 0 {
		page.Retained, page.RetainedObjects = codec.ReadRoutingKeys(reader), codec.ReadRoutingKeys(reader)
	}
	return page, reader.Err()
}

// recomputeQuery is the request of rpc.MethodRecomputeDetails.
type recomputeQuery struct{ keys []tile.RoutingKey }

// Decode reads what RecomputeDetails wrote.
func (q *recomputeQuery) Decode(reader *wire.Reader) { q.keys = codec.ReadRoutingKeys(reader) }

// recomputeDetails serves rpc.MethodRecomputeDetails.
func (l *leader) recomputeDetails(sender caller, query *recomputeQuery) (codec.Encodable, error) {
	isOutside := func(key tile.RoutingKey) bool { return !sender.keys.Contains(key.GetTileKey()) }
	if slices.ContainsFunc(query.keys, isOutside) || l.term.State.IsImporting() {
		return nil, codec.ErrWrongShard
	}
	count, err := l.jobs.Details.Recompute(query.keys, func(entry *tileindex.Entry) (areDetailsLost, isContentLost bool) {
		if l.term.Maps.GetMap().CheckLossesAreFinal() != nil {
			return false, false
		}
		return l.jobs.SlideIndexer.CheckLoss(entry)
	}, l.jobs.LimitSalvagedTiles)
	return rawResponse(wire.AppendUvarint(nil, count)), err
}

// RecomputeDetails calls details.Source.Recompute at the leader of keys, which are in one shard. The caller must be a node.
func RecomputeDetails(shards *router.Router, current *clustermap.Map, keys []tile.RoutingKey, timeout time.Duration) (count int, err error) {
	reader, err := shards.Call(context.Background(), current.FindShard(keys[0].GetTileKey()).ID, rpc.MethodRecomputeDetails, timeout, codec.AppendRoutingKeys(nil, keys))
	if err != nil {
		return 0, err
	}
	return reader.Int(len(keys)), reader.Err()
}
