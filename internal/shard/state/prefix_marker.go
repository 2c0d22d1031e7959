package state

import (
	"math"

	"stripeseal/internal/base/tile"
)

// prefixMarkerSequence marks an import that stands for a prefix delete, in a log of feature level 1.
const prefixMarkerSequence = math.MaxUint64

// GetDeletedPrefix returns the key of an operation that logs a prefix delete.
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
