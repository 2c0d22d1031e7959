package state

import (
	"cmp"
	"maps"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// segmentClass tells which jobs may have work on a segment.
type segmentClass byte

const (
	// classResident is a part of a checkpoint, or a segment without live tiles that waits for its free or for a
	// GrowReferencesOperation.
	classResident segmentClass = 0
	// The classes from 1 to lastCandidateClass are the partly dead segments, by their live share in sixtieths. The
	// thresholds of package compaction are multiples of that.
	lastCandidateClass segmentClass = 60
	// classShared is any other segment that has tiles which are not live in this shard.
	classShared segmentClass = 61
	// classFull is a wholly live segment, or none.
	classFull segmentClass = 62
)

func (c segmentClass) isCandidate() bool { return c > classResident && c <= lastCandidateClass }

// countedSegment is the fields of a Segment on which the summary depends. The zero value is no segment.
type countedSegment struct {
	layout                     *segment.Layout
	liveBytes, attributedBytes int
	hasOwner, hasReferences    bool
}

func newCountedSegment(s *Segment) countedSegment {
	if s.isRemoved {
		return countedSegment{}
	}
	return countedSegment{s.Layout, s.LiveBytes, s.AttributedBytes, s.OwnerShard != 0, len(s.References) > 0}
}

// isData is described at Segment.IsData.
func (s countedSegment) isData() bool {
	return (s.liveBytes > 0 || s.hasReferences) && !checkpoint.IsPart(s.layout.ID)
}

func (s countedSegment) getClass() segmentClass {
	switch {
	case s.layout == nil:
		return classFull
	case !s.isData() || s.liveBytes == 0 && s.attributedBytes > 0:
		return classResident
	case s.liveBytes < s.attributedBytes:
		return segmentClass((s.liveBytes*int(lastCandidateClass) + s.attributedBytes - 1) / s.attributedBytes)
	case s.liveBytes < s.layout.TileBytes || s.hasOwner || s.hasReferences:
		return classShared
	}
	return classFull
}

// SegmentTotals is sums over segments. All but Count and CheckpointBytes leave out the parts of checkpoints.
type SegmentTotals struct {
	Count int64
	// LiveCount counts the segments with live tiles, and CandidateCount those of them that have dead ones too.
	LiveCount, CandidateCount int64
	// AttributedStoredBytes and AttributedSyncBytes are the shard's parts of the chunks, and of their
	// segment.ChunkSyncCost.
	LiveBytes, AttributedBytes, AttributedStoredBytes, AttributedSyncBytes int64
	// BacklogBytes is the part of DeadBytes in segments that are due for compaction or freeing.
	DeadBytes, BacklogBytes int64
	// These describe the segments that the shard owns. StoredBytes is the size of their chunks.
	OwnedCount, StoredBytes, PaddingBytes int64
	// CheckpointBytes is the size of the chunks of the current checkpoint.
	CheckpointBytes int64
}

func (t *SegmentTotals) listCounters() [13]*int64 {
	return [...]*int64{
		&t.Count, &t.LiveCount, &t.CandidateCount, &t.LiveBytes, &t.AttributedBytes, &t.AttributedStoredBytes,
		&t.AttributedSyncBytes, &t.DeadBytes, &t.BacklogBytes, &t.OwnedCount, &t.StoredBytes, &t.PaddingBytes, &t.CheckpointBytes,
	}
}

// AddSegment adds (sign 1) or subtracts (sign -1) a segment.
func (t *SegmentTotals) AddSegment(s *Segment, sign int) { t.addCounted(newCountedSegment(s), sign) }

func (t *SegmentTotals) addCounted(s countedSegment, sign int) {
	layout := s.layout
	if layout == nil {
		return
	}
	addIf := func(isIncluded bool, counter *int64, value int) {
		if isIncluded {
			*counter += int64(sign * value)
		}
	}
	t.Count += int64(sign)
	if checkpoint.IsPart(layout.ID) {
		addIf(s.liveBytes > 0, &t.CheckpointBytes, layout.GetStoredBytes())
		return
	}
	deadBytes := max(s.attributedBytes-s.liveBytes, 0)
	addIf(s.liveBytes > 0, &t.LiveCount, 1)
	addIf(s.getClass().isCandidate(), &t.CandidateCount, 1)
	t.LiveBytes += int64(sign * s.liveBytes)
	t.AttributedBytes += int64(sign * s.attributedBytes)
	t.AttributedStoredBytes += int64(sign * (layout.GetStoredBytes() * s.attributedBytes / max(layout.TileBytes, 1)))
	t.AttributedSyncBytes += int64(sign * (layout.GetWidth() * segment.ChunkSyncCost * s.attributedBytes / max(layout.TileBytes, 1)))
	t.DeadBytes += int64(sign * deadBytes)
	addIf(compaction.IsDue(s.attributedBytes, s.liveBytes) && (s.liveBytes > 0 || !s.hasReferences), &t.BacklogBytes, deadBytes)
	addIf(!s.hasOwner, &t.OwnedCount, 1)
	addIf(!s.hasOwner, &t.StoredBytes, layout.GetStoredBytes())
	addIf(!s.hasOwner, &t.PaddingBytes, layout.GetPaddingBytes())
}

// NodeChunks describes the chunks that a shard's segments have on one node.
type NodeChunks struct {
	// Sealed has those of the segments that the shard has sealed, and ForeignCount counts the others.
	Sealed       chunkstore.Digest
	ForeignCount int
	// DataCount counts those of data segments.
	DataCount int
}

func (n NodeChunks) append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(n.Sealed.Append(buffer), n.ForeignCount), n.DataCount)
}

func readNodeChunks(reader *wire.Reader) NodeChunks {
	return NodeChunks{Sealed: chunkstore.ReadDigest(reader), ForeignCount: int(reader.Uvarint()), DataCount: int(reader.Uvarint())}
}

// Racks numbers the rack of each node from 1. It is indexed by node ID, and immutable.
type Racks []int

// NewRacks returns the racks of nodes.
func NewRacks(nodes []clustermap.Node) Racks {
	racks, numbers := make(Racks, 1+len(nodes)), map[string]int{}
	for index := range nodes {
		node := &nodes[index]
		if numbers[node.Rack] == 0 {
			numbers[node.Rack] = 1 + len(numbers)
		}
		racks[node.ID] = numbers[node.Rack]
	}
	return racks
}

// GetRack returns 0 for a node that is newer than r.
func (r Racks) GetRack(node clustermap.NodeID) int {
	if int(node) >= len(r) {
		return 0
	}
	return r[node]
}

// CountLargestRack returns the most chunks of layout that one rack has.
func (r Racks) CountLargestRack(layout *segment.Layout) (largestCount int) {
	racks := make([]int, 0, 64)
	for _, chunk := range layout.Chunks {
		rack, count := r.GetRack(chunk.Node), 1
		for _, earlier := range racks {
			if earlier == rack {
				count++
			}
		}
		racks, largestCount = append(racks, rack), max(largestCount, count)
	}
	return largestCount
}

// StripeShape is what bounds the chunks that a stripe has on any set of nodes.
type StripeShape struct {
	segment.Geometry
	// LargestRackCount is the result of Racks.CountLargestRack.
	LargestRackCount int
}

// segmentSummary answers the questions about all segments of a shard without reading them.
type segmentSummary struct {
	totals SegmentTotals
	nodes  map[clustermap.NodeID]NodeChunks
	// shapeCounts counts the data segments, under racks.
	shapeCounts map[StripeShape]int
	racks       Racks
}

func newSegmentSummary(racks Racks) segmentSummary {
	return segmentSummary{nodes: map[clustermap.NodeID]NodeChunks{}, shapeCounts: map[StripeShape]int{}, racks: racks}
}

// hasSamePlacement reports whether a change from before to after leaves all but the totals as they are.
func hasSamePlacement(before, after countedSegment) bool {
	return before.layout == after.layout && before.isData() == after.isData() && before.hasOwner == after.hasOwner
}

// replaceSegment accounts for a change of a segment in shard.
func (s *segmentSummary) replaceSegment(shard clustermap.ShardID, before, after countedSegment) {
	s.totals.addCounted(before, -1)
	s.totals.addCounted(after, 1)
	if !hasSamePlacement(before, after) {
		s.addPlacement(shard, before, -1)
		s.addPlacement(shard, after, 1)
	}
}

func (s *segmentSummary) addPlacement(shard clustermap.ShardID, counted countedSegment, sign int) {
	layout := counted.layout
	if layout == nil {
		return
	}
	for position, chunk := range layout.Chunks {
		chunks := s.nodes[chunk.Node]
		if layout.ID.Shard == shard {
			chunks.Sealed.AddChunk(layout.GetChunkID(position), sign)
		} else {
			chunks.ForeignCount += sign
		}
		if counted.isData() {
			chunks.DataCount += sign
		}
		setUnlessZero(s.nodes, chunk.Node, chunks)
	}
	if counted.isData() {
		shape := StripeShape{layout.Geometry, s.racks.CountLargestRack(layout)}
		setUnlessZero(s.shapeCounts, shape, s.shapeCounts[shape]+sign)
	}
}

// setUnlessZero sets key to value, or deletes it if value is the zero value.
func setUnlessZero[K, V comparable](target map[K]V, key K, value V) {
	if value == *new(V) {
		delete(target, key)
	} else {
		target[key] = value
	}
}

func (s *segmentSummary) appendTotals(buffer []byte) []byte {
	for _, counter := range s.totals.listCounters() {
		buffer = wire.AppendUvarint(buffer, *counter)
	}
	for _, shape := range slices.SortedFunc(maps.Keys(s.shapeCounts), func(a, b StripeShape) int {
		return cmp.Or(a.DataCount-b.DataCount, a.ParityCount-b.ParityCount, a.LargestRackCount-b.LargestRackCount)
	}) {
		for _, value := range [...]int{shape.DataCount, shape.ParityCount, shape.LargestRackCount, s.shapeCounts[shape]} {
			buffer = wire.AppendUvarint(buffer, value)
		}
	}
	return buffer
}

func (s *segmentSummary) readTotals(reader *wire.Reader) {
	for _, counter := range s.totals.listCounters() {
		*counter = int64(reader.Uvarint())
	}
	for reader.Len() > 0 && reader.Err() == nil {
		shape := StripeShape{segment.Geometry{DataCount: int(reader.Uvarint()), ParityCount: int(reader.Uvarint())}, int(reader.Uvarint())}
		s.shapeCounts[shape] = int(reader.Uvarint())
	}
}

// hasRacks reports whether shapeCounts would be the same under racks.
func (s *segmentSummary) hasRacks(racks Racks) bool {
	if slices.Equal(s.racks, racks) {
		return true
	}
	for node, chunks := range s.nodes {
		if chunks.DataCount > 0 && s.racks.GetRack(node) != racks.GetRack(node) {
			return false
		}
	}
	return true
}
