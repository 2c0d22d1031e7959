package state

import (
	"math"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/tileindex"
)

// prefixMarkerSequence is never the next sequence of an import, so every release applies that import without an effect.
const prefixMarkerSequence = math.MaxUint64

// NewPrefixDelete returns the operation that puts a prefix delete into the ChangeLog of every replica.
func NewPrefixDelete(clusterMap *clustermap.Map, key tile.RoutingKey) Operation {
	if clusterMap.HasLevel(clustermap.Level2) {
		return &PrefixDeleteOperation{Key: key}
	}
	return &ImportOperation{Sequence: prefixMarkerSequence, Export: tileindex.Export{Records: []tileindex.ExportedRecord{{Key: key}}}}
}

// GetDeletedPrefix returns the key of an operation that is from NewPrefixDelete.
func GetDeletedPrefix(operation Operation) (key tile.RoutingKey, isPrefixDelete bool) {
	switch operation := operation.(type) {
	case *PrefixDeleteOperation:
		return operation.Key, true
	case *ImportOperation:
		if operation.Sequence == prefixMarkerSequence && len(operation.Records) == 1 {
			return operation.Records[0].Key, true
		}
	}
	return "", false
}
