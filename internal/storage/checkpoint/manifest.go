package checkpoint

import (
	"cmp"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// MapShard is the shard whose checkpoints have the cluster map.
const MapShard clustermap.ShardID = 1

// MinPartWidth is the least number of chunks of a part that is written while a stripe of tiles can be written.
// The three machines that a group loses with its quorum then cannot have all chunks of a head.
const MinPartWidth = clustermap.QuorumSize + 1

const (
	formatVersion = 1

	partFlag, headFlag               = chunkstore.CheckpointPartFlag, 1 << 61
	dataCountShift, parityCountShift = 48, 40
	numberMask                       = 1<<parityCountShift - 1
	// wideFlag marks a head whose writer observes MinPartWidth. Earlier releases neither set nor read it.
	wideFlag = 1 << 60
)

// PartID identifies a part among those of a shard. Later parts compare higher.
type PartID struct {
	Term   uint64 `json:"term"`
	Number uint64 `json:"number"`
}

// Compare orders parts by the time of their writing.
func (p PartID) Compare(other PartID) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Number, other.Number))
}

// GetWriteID returns the ID under which the part is written.
func (p PartID) GetWriteID(geometry segment.Geometry, isHead bool) chunkstore.WriteID {
	sequence := partFlag | uint64(geometry.DataCount)<<dataCountShift | uint64(geometry.ParityCount)<<parityCountShift | p.Number
	if isHead {
		sequence |= headFlag
	}
	return chunkstore.WriteID{Term: p.Term, Sequence: sequence}
}

// MarkWideHead returns id with wideFlag if it is that of a head with MinPartWidth chunks or more.
func MarkWideHead(id chunkstore.SegmentID) chunkstore.SegmentID {
	if isHead(id) && getGeometry(id).GetWidth() >= MinPartWidth {
		id.Sequence |= wideFlag
	}
	return id
}

// IsPart reports whether a segment is a part of a checkpoint. No index entry refers to such a segment.
func IsPart(id chunkstore.SegmentID) bool { return id.IsCheckpointPart() }

// GetPartID returns the part that a segment holds.
func GetPartID(id chunkstore.SegmentID) PartID {
	return PartID{Term: id.Term, Number: id.Sequence & numberMask}
}

func isHead(id chunkstore.SegmentID) bool { return id.Sequence&headFlag != 0 }

func getGeometry(id chunkstore.SegmentID) segment.Geometry {
	return segment.Geometry{DataCount: int(id.Sequence >> dataCountShift & 0x7f), ParityCount: int(uint8(id.Sequence >> parityCountShift))}
}

// Run is consecutive parts.
type Run struct {
	First       PartID
	PartCount   int
	RecordCount int64
	// Tier counts the merges that have produced the run. It is finalTier if it takes part in no more.
	Tier   byte
	HasMap bool
}

// GetPart returns the part at index.
func (r *Run) GetPart(index int) PartID {
	return PartID{Term: r.First.Term, Number: r.First.Number + uint64(index)}
}

// Manifest describes a checkpoint. It is immutable.
type Manifest struct {
	// The checkpoint has the effect of all log entries through Index, and of all requests that were
	// acknowledged before Time, in Unix milliseconds. Term is that of its writer.
	Term, Index uint64
	Time        int64
	// Keys and Depth are the shard's range and its number of ancestors.
	Keys  tile.Range
	Depth uint64
	// MapDigest identifies the cluster map in the last run that has one. It was current at MapTime.
	MapDigest uint64
	MapTime   int64
	// OtherRecordCount is the number of records in the base that are not tiles.
	OtherRecordCount int64
	// Runs starts with the base. It is empty if a purge has had to drop the checkpoint.
	Runs []Run
}

// HasRuns is false for a nil Manifest.
func (m *Manifest) HasRuns() bool { return m != nil && len(m.Runs) > 0 }

// HasRecords is HasRuns, but false if the runs have only the cluster map.
func (m *Manifest) HasRecords() bool { return m.HasRuns() && m.Index > 0 }

// IsOfGeneration reports whether m is not nil, and no forced recovery lies between its writing and term.
func (m *Manifest) IsOfGeneration(term uint64) bool {
	return m != nil && clustermap.GetGeneration(m.Term) == clustermap.GetGeneration(term)
}

// Covers reports whether the checkpoint has all of keys.
func (m *Manifest) Covers(keys tile.Range) bool {
	return m.Keys.Contains(keys.Start) && (m.Keys.End == "" || keys.End != "" && keys.End <= m.Keys.End)
}

// GetHead returns the part that has the manifest.
func (m *Manifest) GetHead() PartID {
	last := &m.Runs[len(m.Runs)-1]
	return last.GetPart(last.PartCount - 1)
}

// VisitParts yields the parts of all runs.
func (m *Manifest) VisitParts(yield func(PartID) bool) {
	for _, run := range m.Runs {
		for index := range run.PartCount {
			if !yield(run.GetPart(index)) {
				return
			}
		}
	}
}

// Append appends the encoding of the manifest. Each run's term is relative to the previous run's.
func (m *Manifest) Append(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, formatVersion), m.Keys.Start), m.Keys.End)
	for _, value := range [...]uint64{m.Term, m.Index, uint64(m.Time), m.Depth, m.MapDigest, uint64(m.MapTime), uint64(m.OtherRecordCount), uint64(len(m.Runs))} {
		buffer = wire.AppendUvarint(buffer, value)
	}
	var previousTerm uint64
	for _, run := range m.Runs {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, run.First.Term-previousTerm), run.First.Number)
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, run.PartCount), run.RecordCount)
		buffer, previousTerm = wire.AppendBool(append(buffer, run.Tier), run.HasMap), run.First.Term
	}
	return buffer
}

// ReadManifest reads what Manifest.Append wrote. Another version fails the reader.
func ReadManifest(reader *wire.Reader) *Manifest {
	if reader.Byte() != formatVersion {
		reader.Fail()
	}
	m := &Manifest{
		Keys: tile.Range{Start: tile.RoutingKey(reader.Text()), End: tile.RoutingKey(reader.Text())},
		Term: reader.Uvarint(), Index: reader.Uvarint(), Time: int64(reader.Uvarint()), Depth: reader.Uvarint(),
		MapDigest: reader.Uvarint(), MapTime: int64(reader.Uvarint()), OtherRecordCount: int64(reader.Uvarint()),
	}
	var term uint64
	for range reader.Count() {
		term += reader.Uvarint()
		m.Runs = append(m.Runs, Run{
			First: PartID{Term: term, Number: reader.Uvarint()}, PartCount: reader.Int(numberMask), RecordCount: int64(reader.Uvarint()),
			Tier: reader.Byte(), HasMap: reader.Bool(),
		})
	}
	return m
}
