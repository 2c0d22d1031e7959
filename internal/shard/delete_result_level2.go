package shard

import (
	"slices"
	"sync"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

// Feature level 2 does not log the end of a slice. A new leader continues after the last key that the slice has deleted.

// maxRecentDeleteKeyCount bounds a recentDeletes.
const maxRecentDeleteKeyCount = 32 * deleteSliceCount

// recentDeletes is the last deletes of feature level 2 that a replica has applied.
type recentDeletes struct {
	mutex    sync.Mutex
	writes   []recentDelete
	keyCount int
}

type recentDelete struct {
	id   protocol.RequestID
	keys []string
}

func (r *recentDeletes) addCommands(commands []state.Command) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, command := range commands {
		for _, operation := range command.Operations {
			write, isWrite := operation.(*state.WriteOperation)
			if !isWrite || write.HasOrigin || len(write.Mutations) == 0 || write.Mutations[0].Kind != protocol.MutationDelete {
				continue
			}
			keys := make([]string, len(write.Mutations))
			for index := range keys {
				keys[index] = write.Mutations[index].Key
			}
			r.writes, r.keyCount = append(r.writes, recentDelete{write.ID, keys}), r.keyCount+len(keys)
		}
	}
	for r.keyCount > maxRecentDeleteKeyCount {
		r.writes, r.keyCount = r.writes[1:], r.keyCount-len(r.writes[0].keys)
	}
}

// restoreSliceEnd sets the SliceEnd of result to what describe makes of the slice's keys, if it has none and those are known.
func (r *recentDeletes) restoreSliceEnd(id protocol.RequestID, result *state.WriteResult, describe func(keys []string) codec.Encodable) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.writes, func(write recentDelete) bool { return write.id == id })
	if index >= 0 && len(result.SliceEnd) == 0 {
		result.SliceEnd = encodeSliceEnd(id, describe(r.writes[index].keys))
	}
}

// describePrefixSlice returns the response of a slice that has deleted keys. Its OldestKeptAt of 0 skips no later expiry.
func describePrefixSlice(keys []string) codec.Encodable {
	return &protocol.DeletePrefixResponse{Cursor: protocol.Cursor{HasMore: true, From: keys[len(keys)-1] + "\x00"}}
}

// describeLocalitySlice is describePrefixSlice for a batch of localities, which deletes in each all or nothing.
func describeLocalitySlice(localityPrefixes, keys []string) codec.Encodable {
	isDeleted := map[string]bool{}
	for _, key := range keys {
		isDeleted[tile.GetLocalityPrefix(key)] = true
	}
	response := &protocol.DeleteLocalitiesResponse{VisitedCount: len(localityPrefixes)}
	for index, localityPrefix := range localityPrefixes {
		if !isDeleted[localityPrefix] {
			response.Skipped = append(response.Skipped, index)
		}
	}
	return response
}
