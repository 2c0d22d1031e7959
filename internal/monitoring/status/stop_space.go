package status

import (
	"fmt"
	"slices"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/stripe"
)

const (
	// A stop must leave each chunk of a stripe a stopSpaceDivisor-th of the median node, or ampleStopBytes, which
	// exceeds a day of a node's share of the peak load. Half of the space before the stop is enough too.
	stopSpaceDivisor = 10
	ampleStopBytes   = 256 << 30
)

// checkSealBytes returns ErrCannotSeal if, without stopped, every seal needs a node that has little space. A fill
// level does not show that for a small disk, or under the rack limit.
func checkSealBytes(nodes []clustermap.Node, stopped []clustermap.NodeID) error {
	var capacities []int64
	for index := range nodes {
		if node := &nodes[index]; node.State == clustermap.NodeUp {
			capacities = append(capacities, node.CapacityBytes)
		}
	}
	if len(capacities) == 0 {
		return nil
	}
	slices.Sort(capacities)
	requiredBytes := min(capacities[len(capacities)/2]/stopSpaceDivisor, ampleStopBytes, stripe.MeasureSealSpace(nodes)/2)
	if freeBytes := stripe.MeasureSealSpace(nodes, stopped...); freeBytes < requiredBytes {
		return fmt.Errorf("without them, every seal needs a node with at most %s free, so %w", bytesize.Size(freeBytes), ErrCannotSeal)
	}
	return nil
}
