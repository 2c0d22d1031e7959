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

// FindPrefixDelete returns a time by which all prefix deletes that cover one of putKeys
// have started, which it may overstate up to since. It asks all catalog shards that a delete of one of
// their prefixes reads: those from the key's locality to the key. The result is clock.Never if there has been none.
func (r *Registry) FindPrefixDelete(clusterMap *clustermap.Map, bucket string, putKeys []tile.RoutingKey, since time.Duration) (startedBy time.Duration, _ error) {
	startedBy = clock.Never
	if len(putKeys) == 0 {
		return startedBy, nil
	}
	var keys, localities []tile.RoutingKey
	for _, putKey := range putKeys {
		_, key := putKey.Split()
		keys = append(keys, tile.NewCatalogKey(bucket, key))
		localities = append(localities, tile.NewCatalogKey(bucket, tile.GetLocalityPrefix(key)))
	}
	slices.Sort(keys)
	for start := slices.Min(localities); start != "" && start <= keys[len(keys)-1]; {
		holder, body := clusterMap.FindShard(start).ID, codec.AppendRoutingKeys(wire.AppendBytes(nil, start), keys)
		body = wire.AppendUvarint(body, uint64(clock.GetMinAge(since, r.term.Now())))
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
