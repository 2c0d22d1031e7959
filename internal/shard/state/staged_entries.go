package state

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// findStagedEntries is the tileindex.StagedSource of Apply.
func (m *Machine) findStagedEntries(payloadIndex uint64) *tileindex.StagedEntries {
	if payload := m.payloads[payloadIndex]; payload != nil {
		return payload.entries
	}
	return nil
}

// VisitStagedEntries visits the live tiles of a payload whose record has keys. It reports false if only
// the index has them intact, and the caller then discards what was visited.
func (v View) VisitStagedEntries(payloadIndex uint64, keys []tile.RoutingKey, visit func(tile.RoutingKey, tileindex.Entry)) bool {
	v.RLock()
	defer v.RUnlock()
	payload := v.machine.payloads[payloadIndex]
	return payload == nil || len(keys) == 0 || payload.entries.Visit(keys, visit)
}
