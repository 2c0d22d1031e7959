package state

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// recordSet reads and writes the index records of a group of entries, each once and in key order.
type recordSet struct {
	requests []recordRequest
	records  []tileindex.Record
}

type recordRequest struct {
	key    tile.RoutingKey
	target **tileindex.Record
	// isAbsent means that key does not exist before the requesting operation.
	isAbsent bool
	// source, unless nil, is a location that key has had.
	source *tileindex.Location
	// order is the request's position in the log.
	order int
}

// request has load point the request's target at the record of its key.
func (s *recordSet) request(added recordRequest) {
	added.order = len(s.requests)
	s.requests = append(s.requests, added)
}

func (s *recordSet) load(machine *Machine, caches *tileindex.Caches) error {
	if len(s.requests) == 0 {
		return nil
	}
	slices.SortFunc(s.requests, func(a, b recordRequest) int {
		return cmp.Or(strings.Compare(string(a.key), string(b.key)), a.order-b.order)
	})
	s.records = make([]tileindex.Record, 0, len(s.requests))
	return machine.GetView().GetIndex().Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for rest := s.requests; len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].key == rest[0].key {
				count++
			}
			s.records = append(s.records, machine.loadIndexRecord(index, caches, rest[:count]))
			for _, request := range rest[:count] {
				*request.target = &s.records[len(s.records)-1]
			}
			rest = rest[count:]
		}
	})
}

// loadIndexRecord takes all requests for one key, in log order. It reads the index only if they do not tell the record.
func (m *Machine) loadIndexRecord(index *tileindex.Reader, caches *tileindex.Caches, requests []recordRequest) tileindex.Record {
	key := requests[0].key
	if requests[0].isAbsent {
		return tileindex.Record{Key: key, IsInserted: true}
	}
	for _, request := range requests {
		if request.source != nil {
			if entry, isFound := m.findStagedEntry(*request.source); isFound {
				return tileindex.Record{Key: key, Exists: true, Entry: entry}
			}
		}
	}
	// A split removes the records outside the range without records.
	if caches != nil && m.rangeState.Load().Keys.Contains(key) {
		if prefetched, isFound := caches.Prefetched.FindRecord(key); isFound {
			return prefetched
		}
	}
	return tileindex.ReadRecord(index, key)
}

func (s *recordSet) store(id clustermap.ShardID, batch kv.Batch) {
	var value []byte
	key := codec.GetRecordKey(id, codec.IndexRecordKind)
	for index := range s.records {
		stored := &s.records[index]
		if !stored.IsChanged && !stored.IsRelocated {
			continue
		}
		key = append(key[:codec.RecordKeyPrefixLength], stored.Key...)
		switch {
		case !stored.Exists:
			batch.Delete(key)
		case stored.Key.IsCatalog():
			value = stored.Generation.Append(append(value[:0], codec.RecordVersion1))
			batch.Set(key, value)
		default:
			value = stored.Entry.Append(value[:0])
			batch.Set(key, value)
		}
	}
}
