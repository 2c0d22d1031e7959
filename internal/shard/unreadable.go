package shard

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/router"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// unreadableQuery is the request of codec.MethodListUnreadable.
type unreadableQuery struct{ start tile.RoutingKey }

// Decode reads what ListUnreadable wrote.
func (q *unreadableQuery) Decode(reader *wire.Reader) { q.start = tile.RoutingKey(reader.Text()) }

// unreadablePage is its response. next is empty at the end of the last shard.
type unreadablePage struct {
	keys []tile.RoutingKey
	next tile.RoutingKey
}

// Encode returns the response's slices.
func (p *unreadablePage) Encode() [][]byte {
	return [][]byte{codec.AppendRoutingKeys(wire.AppendBytes(nil, p.next), p.keys)}
}

// listUnreadable serves codec.MethodListUnreadable.
func (l *leader) listUnreadable(sender caller, query *unreadableQuery) (codec.Encodable, error) {
	if !sender.keys.Contains(query.start) || l.term.State.IsImporting() {
		return nil, codec.ErrWrongShard
	}
	page := &unreadablePage{}
	err := l.term.ReadInRange(sender.keys, func() (err error) {
		page.keys, page.next, err = l.jobs.ListUnreadable(sender.clusterMap, tile.Range{Start: query.start, End: sender.keys.End})
		return err
	})
	page.next = cmp.Or(page.next, sender.keys.End)
	return page, err
}

// ListUnreadable returns the unreadable tiles from start up to next, which is empty after the last key of the cluster.
// The caller must be a node.
func ListUnreadable(shards *router.Router, current *clustermap.Map, start tile.RoutingKey, timeout time.Duration) (keys []tile.RoutingKey, next tile.RoutingKey, err error) {
	reader, err := shards.Call(context.Background(), current.FindShard(start).ID, codec.MethodListUnreadable, timeout, wire.AppendBytes(nil, start))
	if err != nil {
		return nil, "", err
	}
	next = tile.RoutingKey(reader.Text())
	return codec.ReadRoutingKeys(reader), next, reader.Err()
}
