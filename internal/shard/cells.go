package shard

import (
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
}

// request has load point target at the cell of key.
func (s *cellSet) request(key tile.RoutingKey, target **cell) {
	s.requests = append(s.requests, cellRequest{key: key, target: target})
}

func (s *cellSet) load(machine *stateMachine) error {
	if len(s.requests) == 0 {
		return nil
	}
	slices.SortFunc(s.requests, func(a, b cellRequest) int { return strings.Compare(string(a.key), string(b.key)) })
	s.cells = make([]cell, 0, len(s.requests))
	return machine.readIndex(allKeys, func(index *indexReader) {
		for _, request := range s.requests {
			if len(s.cells) == 0 || s.cells[len(s.cells)-1].key != request.key {
				s.cells = append(s.cells, readCell(index, request.key))
			}
			*request.target = &s.cells[len(s.cells)-1]
		}
	})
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
