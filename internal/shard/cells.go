package shard

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/kv"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// cell is one index record while a group of entries is applied.
type cell struct {
	key    tile.RoutingKey
	exists bool
	// isRelocated is a change of the location alone, and isChanged any other.
	isRelocated bool
	isChanged   bool
	// isInserted means that the record did not exist before the group, without a lookup.
	isInserted bool
	// entry is the value of a tile, and generation that of a catalog record.
	entry      indexEntry
	generation protocol.Fence
}

// cellSet reads and writes the index records of a group of entries, each once and in key order.
type cellSet struct {
	requests []cellRequest
	cells    []cell
}

type cellRequest struct {
	key    tile.RoutingKey
	target **cell
	// isAbsent means that key does not exist before the requesting operation.
	isAbsent bool
	// source, unless nil, is a location that key has had.
	source *location
	// order is the request's position in the log.
	order int
}

// request has load point the request's target at the cell of its key.
func (s *cellSet) request(added cellRequest) {
	added.order = len(s.requests)
	s.requests = append(s.requests, added)
}

func (s *cellSet) load(machine *stateMachine) error {
	if len(s.requests) == 0 {
		return nil
	}
	slices.SortFunc(s.requests, func(a, b cellRequest) int {
		return cmp.Or(strings.Compare(string(a.key), string(b.key)), a.order-b.order)
	})
	s.cells = make([]cell, 0, len(s.requests))
	return machine.readIndex(allKeys, func(index *indexReader) {
		for rest := s.requests; len(rest) > 0; {
			count := 1
			for count < len(rest) && rest[count].key == rest[0].key {
				count++
			}
			s.cells = append(s.cells, machine.loadCell(index, rest[:count]))
			for _, request := range rest[:count] {
				*request.target = &s.cells[len(s.cells)-1]
			}
			rest = rest[count:]
		}
	})
}

// loadCell takes all requests for one key, in log order. It reads the index only if they do not tell the record.
func (m *stateMachine) loadCell(index *indexReader, requests []cellRequest) cell {
	key := requests[0].key
	if requests[0].isAbsent {
		return cell{key: key, isInserted: true}
	}
	for _, request := range requests {
		if request.source != nil {
			if entry, isFound := m.findStagedEntry(*request.source); isFound {
				return cell{key: key, exists: true, entry: entry}
			}
		}
	}
	// A split removes the records outside the range without cells.
	if current := m.leader.Load(); current != nil && m.getRange().Contains(key) {
		if prefetched, isFound := current.prefetched.findCell(key); isFound {
			return prefetched
		}
	}
	return readCell(index, key)
}

func readCell(index *indexReader, key tile.RoutingKey) cell {
	loaded := cell{key: key}
	value, isFound := index.findValue(key)
	loaded.exists = isFound
	if isFound && key.IsCatalog() {
		var generation protocol.Fence
		if err := decodeVersioned("catalog record", value, func(reader *wire.Reader) { generation = protocol.ReadFence(reader) }); err != nil {
			index.err = err
		}
		loaded.generation = generation
	} else if isFound {
		loaded.entry = index.decodeEntry(value)
	}
	return loaded
}

func (s *cellSet) store(id clustermap.ShardID, batch kv.Batch) {
	var value []byte
	key := getRecordKey(id, indexRecordKind)
	for index := range s.cells {
		stored := &s.cells[index]
		if !stored.isChanged && !stored.isRelocated {
			continue
		}
		key = append(key[:recordKeyPrefixLength], stored.key...)
		switch {
		case !stored.exists:
			batch.Delete(key)
		case stored.key.IsCatalog():
			value = stored.generation.Append(append(value[:0], formatVersion))
			batch.Set(key, value)
		default:
			value = stored.entry.append(value[:0])
			batch.Set(key, value)
		}
	}
}
