package shard

import (
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// A prefix delete leaves no trace in a shard that has no tile under the prefix. So it is committed in
// each catalog shard that it reads, and the leader of a delayed put asks those. The delete commits before
// it visits any locality, so a put that does not find it has a fence that prefix_fence.go rejects.

// prefixDeleteOperation puts a prefix delete into the changeLog of every replica. It needs feature level 2.
type prefixDeleteOperation struct {
	// key is the catalog key of the prefix.
	key tile.RoutingKey
}

func (o *prefixDeleteOperation) append(buffer []byte) []byte {
	return wire.AppendBytes(append(buffer, prefixDeleteKind), o.key)
}

func (o *prefixDeleteOperation) loadCells(*cellSet) {}

func (o *prefixDeleteOperation) apply(*change) writeResult { return writeResult{} }

// logPrefixDelete precedes a prefix delete's read of this shard's catalog records.
func (l *leader) logPrefixDelete(clusterMap *clustermap.Map, key tile.RoutingKey) error {
	if clusterMap.HasLevel(clustermap.Level2) {
		if err := l.proposer.commit(&prefixDeleteOperation{key: key}); err != nil {
			return err
		}
	}
	l.deletions.add(key)
	return nil
}

// prefixQuery is the request of methodFindPrefixDelete.
type prefixQuery struct {
	// start must be in the shard's range.
	start tile.RoutingKey
	// keys is the keys of puts as sorted catalog keys.
	keys []tile.RoutingKey
}

// Decode reads what findPrefixDelete wrote.
func (q *prefixQuery) Decode(reader *wire.Reader) {
	q.start, q.keys = tile.RoutingKey(reader.Text()), readRoutingKeys(reader)
}

// prefixReport is the result of changeLog.findPrefixDelete as ages, and the end of the shard's range.
type prefixReport struct {
	deleteAge, coveredAge time.Duration
	end                   tile.RoutingKey
}

// Encode returns the response's slices.
func (r *prefixReport) Encode() [][]byte {
	return [][]byte{wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(nil, uint64(r.deleteAge)), uint64(r.coveredAge)), r.end)}
}

// servePrefixQuery serves methodFindPrefixDelete.
func (l *leader) servePrefixQuery(sender caller, request *prefixQuery) (encodable, error) {
	if !sender.keys.Contains(request.start) {
		return nil, errWrongShard
	}
	var startedAt, coveredFrom time.Duration
	err := l.readForCaller(sender, func() error {
		startedAt, coveredFrom = l.changeLog.findPrefixDelete(request.keys)
		return nil
	})
	return &prefixReport{deleteAge: l.now() - startedAt, coveredAge: l.now() - coveredFrom, end: sender.keys.End}, err
}

// findPrefixDelete is changeLog.findPrefixDelete for the routing keys of puts, in all catalog shards
// that a delete of one of their prefixes reads: those from the key's locality to the key.
func (l *leader) findPrefixDelete(clusterMap *clustermap.Map, bucket string, putKeys []tile.RoutingKey) (startedAt, coveredFrom time.Duration, _ error) {
	startedAt, coveredFrom = never, never
	if len(putKeys) == 0 || !clusterMap.HasLevel(clustermap.Level2) {
		return startedAt, coveredFrom, nil
	}
	var keys, localities []tile.RoutingKey
	for _, putKey := range putKeys {
		_, key := putKey.Split()
		keys = append(keys, tile.NewCatalogKey(bucket, key))
		localities = append(localities, tile.NewCatalogKey(bucket, tile.GetLocalityPrefix(key)))
	}
	slices.Sort(keys)
	for start := slices.Min(localities); start != "" && start <= keys[len(keys)-1]; {
		holder, body := clusterMap.FindShard(start).ID, appendRoutingKeys(wire.AppendBytes(nil, start), keys)
		reader, err := runWhileLeading(l, func() (*wire.Reader, error) {
			return l.service.Router.CallAfterPing(background, holder, methodFindPrefixDelete, catalogTimeout, body)
		})
		if err == nil {
			startedAt = max(startedAt, l.now()-time.Duration(reader.Uvarint()))
			coveredFrom = max(coveredFrom, l.now()-time.Duration(reader.Uvarint()))
			start, err = tile.RoutingKey(reader.Text()), reader.Err()
		}
		if err != nil {
			return 0, 0, protocol.NewError(protocol.StatusUnavailable, "read the prefix deletes of catalog shard %d: %v", holder, err)
		}
	}
	return startedAt, coveredFrom, nil
}
