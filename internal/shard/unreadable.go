package shard

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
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
	return rawResponse(codec.AppendRoutingKeys(codec.AppendRoutingKeys(response, page.Tiles), page.Objects)), err
}

// ListUnreadable returns the unreadable tiles from start up to Next, which is empty after the last key of the cluster.
// The caller must be a node.
func ListUnreadable(shards *router.Router, current *clustermap.Map, start tile.RoutingKey, timeout time.Duration) (page jobs.UnreadablePage, err error) {
	reader, err := shards.Call(context.Background(), current.FindShard(start).ID, rpc.MethodListUnreadable, timeout, wire.AppendBytes(nil, start))
	if err != nil {
		return page, err
	}
	page = jobs.UnreadablePage{Next: tile.RoutingKey(reader.Text()), Tiles: codec.ReadRoutingKeys(reader), Objects: codec.ReadRoutingKeys(reader)}
	return page, reader.Err()
}
