package control

import (
	"cmp"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// maxRackVoterCount is the most voters that a group can lose with one rack.
const maxRackVoterCount = clustermap.VoterCount - clustermap.QuorumSize

// rackOrder is the racks of the members, in ring order. Each window of VoterCount members is a possible placement.
type rackOrder []string

// countExcessVoters sums the voters above maxRackVoterCount over the windows that contain index.
func (o rackOrder) countExcessVoters(index int) (excess int) {
	for start := index + len(o) - clustermap.VoterCount + 1; start <= index+len(o); start++ {
		for last := start + maxRackVoterCount; last < start+clustermap.VoterCount; last++ {
			earlierCount := 0
			for earlier := start; earlier < last; earlier++ {
				if o[earlier%len(o)] == o[last%len(o)] {
					earlierCount++
				}
			}
			if earlierCount >= maxRackVoterCount {
				excess++
			}
		}
	}
	return excess
}

// swapRacks returns the change of the excess voters of all windows.
func (o rackOrder) swapRacks(first, second int) (change int) {
	setRack := func(index int, rack string) {
		change -= o.countExcessVoters(index)
		o[index] = rack
		change += o.countExcessVoters(index)
	}
	firstRack := o[first]
	setRack(first, o[second])
	setRack(second, firstRack)
	return change
}

// isSeparable is false if a member has no rack, or if one rack has too many members for any order.
func (o rackOrder) isSeparable() bool {
	sizes := map[string]int{}
	for _, rack := range o {
		if sizes[rack]++; rack == "" || sizes[rack]*clustermap.VoterCount > len(o)*maxRackVoterCount {
			return false
		}
	}
	return len(o) > clustermap.VoterCount
}

func (r ring) listRacks() (racks rackOrder) {
	for index := range r {
		racks = append(racks, r[index].Rack)
	}
	return racks
}

// separateRacks swaps the positions of nodes while that lowers the excess voters, and reports whether none is left.
func (r ring) separateRacks() (isSeparated bool) {
	racks := r.listRacks()
	for hasSwapped := true; hasSwapped; {
		hasSwapped, isSeparated = false, true
		for first := range r {
			for second := 0; second < len(r) && racks.countExcessVoters(first) > 0; second++ {
				isSeparated = false
				if racks.swapRacks(first, second) >= 0 {
					racks[first], racks[second] = racks[second], racks[first]
					continue
				}
				r[first], r[second], hasSwapped = r[second], r[first], true
				r[first].RingPosition, r[second].RingPosition = r[second].RingPosition, r[first].RingPosition
			}
		}
	}
	return isSeparated
}

// assignSeparatedPositions gives records, whose racks are separable, ring positions without excess voters.
//
// Consecutive nodes of a rack are VoterCount indexes apart, so a window has one of them for each pass around the
// ring, and a separable rack needs at most maxRackVoterCount passes. If VoterCount, a prime, divides the length, each pass
// starts one index later. A rack of the largest separable size must then start with a pass, so the racks are sorted by size.
func assignSeparatedPositions(records []nodeRecord) {
	sizes := map[string]int{}
	for _, record := range records {
		sizes[record.Rack]++
	}
	slices.SortStableFunc(records, func(a, b nodeRecord) int { return cmp.Or(sizes[b.Rack]-sizes[a.Rack], cmp.Compare(a.Rack, b.Rack)) })
	for index := range records {
		offset := index * clustermap.VoterCount
		if len(records)%clustermap.VoterCount == 0 {
			offset += offset / len(records)
		}
		records[index].RingPosition = divideEvenly(offset%len(records), len(records))
	}
}

func listMembers(current *state) []nodeRecord {
	return slices.DeleteFunc(slices.Clone(current.nodeRecords), func(record nodeRecord) bool { return !record.IsMember() })
}

// rackSeparator keeps each rack from holding a quorum of any group, whichever joins, removals and labels have led to the ring.
type rackSeparator struct {
	// settled is the last order that needed no change.
	settled rackOrder
}

// planPositions reorders the whole ring, which moves most replicas, only if swaps are not enough. It changes
// nothing unless the racks are separable.
func (s *rackSeparator) planPositions(current *state) *delta {
	changes, members := current.newDelta(), buildRing(listMembers(current))
	racks := members.listRacks()
	if slices.Equal(racks, s.settled) || !racks.isSeparable() {
		return changes
	}
	// buildRing orders nodes with equal positions by rack, which can undo a swap.
	if !members.separateRacks() || !slices.Equal(buildRing(members).listRacks(), members.listRacks()) {
		members = listMembers(current)
		assignSeparatedPositions(members)
	}
	for _, record := range members {
		if record.RingPosition != current.nodeRecords[record.ID-1].RingPosition {
			changes.setNode(record)
		}
	}
	if changes.isEmpty() {
		s.settled = racks
	}
	return changes
}
