package catalog

import (
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// PrefixQuery is the request of MethodFindPrefixDelete.
type PrefixQuery struct {
	// Start must be in the shard's range.
	Start tile.RoutingKey
	// Keys is the keys of puts as sorted catalog keys.
	Keys []tile.RoutingKey
	// MinAge is the BoundAge that the sender needs.
	MinAge time.Duration
}

// Decode reads what FindPrefixDelete wrote.
func (q *PrefixQuery) Decode(reader *wire.Reader) {
	q.Start, q.Keys, q.MinAge = tile.RoutingKey(reader.Text()), codec.ReadRoutingKeys(reader), time.Duration(reader.Uvarint())
	if len(q.Keys) == 0 || !q.Keys[0].IsCatalog() {
		reader.Fail()
	}
}

// PrefixReport is the results of FindPrefixDelete in one shard as ages, and the end of its range.
type PrefixReport struct {
	// DeleteAge ignores the deletes that the log has lost. If it has none, that is the age of sequencer.Never.
	DeleteAge, BoundAge time.Duration
	End                 tile.RoutingKey
}

// Encode returns the response's slices.
func (r *PrefixReport) Encode() [][]byte {
	return [][]byte{wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(nil, uint64(r.DeleteAge)), uint64(r.BoundAge)), r.End)}
}

// FindPrefixDelete returns a time by which all prefix deletes that cover one of putKeys
// have started, which it may overstate up to since. It asks all catalog shards that a delete of one of
// their prefixes reads: those from the key's locality to the key. isLogged means that one of them has such a delete in its log.
func (r *Registry) FindPrefixDelete(clusterMap *clustermap.Map, bucket string, putKeys []tile.RoutingKey, since time.Duration) (startedBy time.Duration, isLogged bool, _ error) {
	startedBy = sequencer.Never
	if len(putKeys) == 0 {
		return startedBy, false, nil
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
		body = wire.AppendUvarint(body, uint64(sequencer.GetMinAge(since, r.term.Now())))
		reader, err := r.routes.callShard(holder, rpc.MethodFindPrefixDelete, body)
		if err == nil {
			deleteAge, boundAge := time.Duration(reader.Uvarint()), time.Duration(reader.Uvarint())
			isLogged = isLogged || deleteAge < -sequencer.Never
			startedBy = max(startedBy, sequencer.ConvertAge(boundAge, r.term.Now()))
			start, err = tile.RoutingKey(reader.Text()), reader.Err()
		}
		if err != nil {
			return 0, false, protocol.NewCatalogError(fmt.Sprint("read the prefix deletes of catalog shard ", holder), err)
		}
	}
	return startedBy, isLogged, nil
}
