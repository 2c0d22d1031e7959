package catalog

import (
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/rpc"
)

// Purge removes this shard's catalog records of the empty localities under prefix, because a
// record holds a part of the deleted keys. Only the shard that owns a locality may remove its record.
func (r *Registry) Purge(bucket, prefix string) error {
	start := tile.NewCatalogKey(bucket, prefix)
	keys := tile.Range{Start: start, End: tile.GetPrefixEnd(start)}
	for {
		var localities []tile.RoutingKey
		err := r.term.Index.Read(keys, func(index *tileindex.Reader) {
			for isValid := index.Seek(keys.Start); isValid && len(localities) < catalogBatchCount; isValid = index.Next() {
				localities = append(localities, getLocalityOfRecord(index.GetKey()))
				start = index.GetKey() + "\x00"
			}
		})
		if err != nil || len(localities) == 0 {
			return err
		}
		if err := r.sendUnregister(localities); err != nil {
			return err
		}
		keys.Start = start
	}
}

func (r *Registry) sendUnregister(localities []tile.RoutingKey) error {
	slices.Sort(localities)
	for len(localities) > 0 {
		owner := r.term.Maps.GetMap().FindShard(localities[0])
		count := 1
		for count < len(localities) && owner.Range.Contains(localities[count]) {
			count++
		}
		if _, err := r.term.Router.Call(context.Background(), owner.ID, rpc.MethodUnregister, catalogTimeout, codec.AppendRoutingKeys(nil, localities[:count])); err != nil {
			return fmt.Errorf("remove empty localities of shard %d: %w", owner.ID, err)
		}
		localities = localities[count:]
	}
	return nil
}
