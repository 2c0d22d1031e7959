package shard

import (
	"fmt"
	"slices"

	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// unregisterRequest is the localities whose catalog records must be removed now if they are empty.
type unregisterRequest struct{ localities []tile.RoutingKey }

// Decode reads what appendRoutingKeys wrote.
func (r *unregisterRequest) Decode(reader *wire.Reader) { r.localities = readRoutingKeys(reader) }

// purgeCatalog removes this shard's catalog records of the empty localities under target, because a
// record holds a part of the deleted keys. Only the shard that owns a locality may remove its record.
func (l *leader) purgeCatalog(target purgeTarget) error {
	start := tile.NewCatalogKey(target.bucket, target.prefix)
	keys := tile.Range{Start: start, End: tile.GetPrefixEnd(start)}
	for {
		var localities []tile.RoutingKey
		err := l.readIndex(keys, func(index *indexReader) {
			for isValid := index.seek(keys.Start); isValid && len(localities) < catalogBatchCount; isValid = index.iterator.Next() {
				_, prefix := index.getKey().Split()
				localities = append(localities, tile.NewPositionKey(target.bucket, prefix, prefix))
				start = index.getKey() + "\x00"
			}
		})
		if err != nil || len(localities) == 0 {
			return err
		}
		if err := l.sendUnregister(localities); err != nil {
			return err
		}
		keys.Start = start
	}
}

func (l *leader) sendUnregister(localities []tile.RoutingKey) error {
	slices.Sort(localities)
	for len(localities) > 0 {
		owner := l.service.Maps.GetMap().FindShard(localities[0])
		count := 1
		for count < len(localities) && owner.Range.Contains(localities[count]) {
			count++
		}
		if _, err := l.service.Router.Call(background, owner.ID, methodUnregister, catalogTimeout, appendRoutingKeys(nil, localities[:count])); err != nil {
			return fmt.Errorf("remove empty localities of shard %d: %w", owner.ID, err)
		}
		localities = localities[count:]
	}
	return nil
}

// serveUnregister serves methodUnregister.
func (l *leader) serveUnregister(sender caller, request *unregisterRequest) (encodable, error) {
	if slices.ContainsFunc(request.localities, func(locality tile.RoutingKey) bool { return !sender.keys.Contains(locality) }) {
		return nil, errWrongShard
	}
	isComplete, err := l.unregisterEmpty(request.localities)
	if err == nil && !isComplete {
		return nil, protocol.NewError(protocol.StatusUnavailable, "an empty locality of shard %d is pinned", l.id)
	}
	return nil, err
}
