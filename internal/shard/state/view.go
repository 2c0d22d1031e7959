package state

import (
	"errors"
	"maps"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
)

// View is read-only access to a Machine: what it returns is a copy, or immutable. The methods
// that say so need the lock, and the others must be called without it.
type View struct{ machine *Machine }

// GetView returns read-only access to the state.
func (m *Machine) GetView() View { return View{m} }

// RLock takes the lock, which keeps Apply from changing the state in memory.
func (v View) RLock() { v.machine.mutex.RLock() }

// TryRLock is RLock, unless that would block.
func (v View) TryRLock() bool { return v.machine.mutex.TryRLock() }

// RUnlock releases the lock.
func (v View) RUnlock() { v.machine.mutex.RUnlock() }

// GetIndex returns the shard's index, which needs no lock.
func (v View) GetIndex() tileindex.Index {
	return tileindex.New(v.machine.store, v.machine.id).WithBodyCache(&v.machine.Bodies)
}

// GetMissedTileCount returns tileindex.CachedBodies.MissedTileCount, which needs no lock.
func (v View) GetMissedTileCount() int64 { return v.machine.Bodies.MissedTileCount.Load() }

// GetRangeState may be called with or without the lock.
func (v View) GetRangeState() RangeState { return *v.machine.rangeState.Load() }

// GetRange returns the shard's keys. It may be called with or without the lock.
func (v View) GetRange() tile.Range { return v.machine.rangeState.Load().Keys }

// IsImporting reports that the shard is a child whose index is incomplete. It may be called with or without the lock.
func (v View) IsImporting() bool { return v.machine.rangeState.Load().Phase == PhaseImporting }

// GetTotals needs the lock.
func (v View) GetTotals() Totals { return v.machine.totals }

// GetLoadSeenAt returns the Unix milliseconds at which the shard last had write load, or 0. It needs the lock.
func (v View) GetLoadSeenAt() int64 { return v.machine.reclaimTimes.loadSeenAt }

// FindPayloadRef needs the lock.
func (v View) FindPayloadRef(index uint64) (ref replication.PayloadRef, isStaged bool) {
	if payload := v.machine.payloads[index]; payload != nil {
		return payload.Ref, true
	}
	return ref, false
}

// ListPayloads returns the payloads, oldest first. It needs the lock.
func (v View) ListPayloads() []Payload {
	payloads := make([]Payload, 0, len(v.machine.payloads))
	for _, index := range slices.Sorted(maps.Keys(v.machine.payloads)) {
		payloads = append(payloads, *v.machine.payloads[index])
	}
	return payloads
}

// ReadPayloadKeys returns the keys of all tiles, live or not, of each payload that is still staged.
func (v View) ReadPayloadKeys(payloadIndexes []uint64) ([][]tile.RoutingKey, error) {
	iterator, err := v.machine.store.NewIterator(codec.GetRecordSpan(v.machine.id))
	if err != nil {
		return nil, err
	}
	keys := make([][]tile.RoutingKey, len(payloadIndexes))
	for position, index := range payloadIndexes {
		if value, isFound := iterator.Find(codec.GetPayloadKey(v.machine.id, codec.PayloadRecordKind, index)); isFound && err == nil {
			err = codec.DecodeRecord(codec.PayloadRecordKind, value, func(reader *wire.Reader) {
				readPayloadRef(reader, index)
				keys[position] = codec.ReadRoutingKeys(reader)
			})
		}
	}
	return keys, errors.Join(err, iterator.Close())
}

// VisitUsage yields the buckets that have live or retained tiles, in any order. It needs the lock.
func (v View) VisitUsage(yield func(string, BucketUsage) bool) {
	for name, counter := range v.machine.usage.buckets {
		if !yield(name, counter.BucketUsage) {
			return
		}
	}
}
