package catalog

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// PrefixQuery is the request of MethodFindPrefixDelete.
type PrefixQuery struct {
	// Start must be in the shard's range.
	Start tile.RoutingKey
	// Keys is the keys of puts as sorted catalog keys.
	Keys []tile.RoutingKey
	// MinAge is the PrefixReport.Age that the sender needs.
	MinAge time.Duration
}

// Decode reads what FindPrefixDelete wrote.
func (q *PrefixQuery) Decode(reader *wire.Reader) {
	q.Start, q.Keys, q.MinAge = tile.RoutingKey(reader.Text()), codec.ReadRoutingKeys(reader), time.Duration(reader.Uvarint())
	if len(q.Keys) == 0 || !q.Keys[0].IsCatalog() {
		reader.Fail()
	}
}

// PrefixReport is the result of FindPrefixDelete in one shard as an age, and the end of its range.
type PrefixReport struct {
	Age time.Duration
	End tile.RoutingKey
}

// Encode returns the response's slices. Version 2.1 reads two ages.
func (r *PrefixReport) Encode() [][]byte {
	return [][]byte{wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(nil, r.Age), r.Age), r.End)}
}

// prefixSearch is the argument of the queries for one put or for several.
type prefixSearch struct {
	// keys is sorted catalog keys, and start the catalog key of their first locality.
	start tile.RoutingKey
	keys  []tile.RoutingKey
	since time.Duration
}

// FindPrefixDelete returns a time by which all prefix deletes that cover one of putKeys have started, which it may
// overstate up to since. It may omit those that will fence the keys after this call. The result is clock.Never if there
// has been none, or if no other node was asked.
func (r *Registry) FindPrefixDelete(clusterMap *clustermap.Map, bucket string, putKeys []tile.RoutingKey, since time.Duration) (startedBy time.Duration, _ error) {
	localities := make([]tile.RoutingKey, len(putKeys))
	for index, putKey := range putKeys {
		localities[index] = putKey.GetLocality()
	}
	if len(putKeys) == 0 || r.isUnfencedSince(sortKeys(localities), since) {
		return clock.Never, nil
	}
	var keys, starts []tile.RoutingKey
	for _, putKey := range putKeys {
		_, key := putKey.Split()
		keys = append(keys, tile.NewCatalogKey(bucket, key))
		starts = append(starts, tile.NewCatalogKey(bucket, tile.GetLocalityPrefix(key)))
	}
	search := prefixSearch{start: slices.Min(starts), keys: sortKeys(keys), since: since}
	if holder := clusterMap.FindShard(search.start); holder.Range.Contains(slices.Max(search.keys)) {
		return r.queries.findPrefixDelete(holder.ID, search)
	}
	return r.queryCatalog(search)
}

// queryCatalog asks all catalog shards that a delete of a prefix of the keys reads: those from a key's locality to the key.
func (r *Registry) queryCatalog(search prefixSearch) (startedBy time.Duration, _ error) {
	startedBy = clock.Never
	for start := search.start; start != "" && start <= search.keys[len(search.keys)-1]; {
		holder, body := r.term.Maps.GetMap().FindShard(start).ID, codec.AppendRoutingKeys(wire.AppendBytes(nil, start), search.keys)
		body = wire.AppendUvarint(body, uint64(clock.GetMinAge(search.since, r.term.Now())))
		reader, err := r.routes.callShard(holder, rpc.MethodFindPrefixDelete, body)
		if err == nil {
			if _, age := reader.Uvarint(), time.Duration(reader.Uvarint()); age < -clock.Never {
				startedBy = max(startedBy, clock.ConvertAge(age, r.term.Now()))
			}
			start, err = tile.RoutingKey(reader.Text()), reader.Err()
		}
		if err != nil {
			return 0, protocol.NewCatalogError(fmt.Sprint("read the prefix deletes of catalog shard ", holder), err)
		}
	}
	return startedBy, nil
}
