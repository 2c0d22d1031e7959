package control

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// planRingPositions adds to changes the ring positions that its changes of racks need. Neighbours on the
// ring share replicas, so they must be in different racks.
//
// A node that moves to another rack is placed as if it joined. Doing so for every node of a cluster
// without racks leaves some neighbours in one, so the ring is then interleaved once, with the last label.
func planRingPositions(current *state, changes *delta) {
	hasNewRack := func(record nodeRecord) bool { return record.Rack != current.nodeRecords[record.ID-1].Rack }
	if !slices.ContainsFunc(changes.Nodes, hasNewRack) {
		return
	}
	records, hasFirstLabel := slices.Clone(current.nodeRecords), false
	for _, changed := range changes.Nodes {
		index := int(changed.ID) - 1
		if hasNewRack(changed) && records[index].Rack != "" {
			changed.RingPosition = buildRing(slices.Concat(records[:index], records[index+1:])).choosePosition(changed.Rack)
		}
		hasFirstLabel = hasFirstLabel || hasNewRack(changed) && records[index].Rack == ""
		records[index] = changed
	}
	isUnlabeled := func(record nodeRecord) bool { return record.Rack == "" && !isRemoved(record.Node) }
	if hasFirstLabel && !slices.ContainsFunc(records, isUnlabeled) && buildRing(records).hasCrowdedRack() {
		interleaveRacks(records)
	}
	changes.Nodes = nil
	for index, record := range records {
		if record.RingPosition != current.nodeRecords[index].RingPosition {
			changes.setNode(record)
		} else if record.Version == changes.Version {
			changes.Nodes = append(changes.Nodes, record)
		}
	}
}

// hasCrowdedRack reports whether some shard could lose its quorum with one rack.
func (r ring) hasCrowdedRack() bool {
	indexes := r.listIndexes()
	for start := range r {
		counts := map[string]int{}
		for _, id := range r.findTarget(start, nil) {
			rack := r[indexes[id]].Rack
			counts[rack]++
			if counts[rack] >= clustermap.QuorumSize {
				return true
			}
		}
	}
	return false
}
