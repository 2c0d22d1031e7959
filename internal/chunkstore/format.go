package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/wire"
)

const (
	formatVersion = 1
	labelMagic    = "STRPSEAL"
	labelSize     = device.BlockSize
	checksumSize  = 4
	maxUnitCount  = 1 << 31
	// headerDiskIDOffset is the position of the disk ID in a chunk header.
	headerDiskIDOffset = 40
)

var (
	// ErrNoLabel means that a file does not start with an intact label.
	ErrNoLabel = errors.New("capacity disk has no valid label")
	// ErrIncompatible means that a disk belongs to another node or cluster, or that its format or
	// size cannot be used.
	ErrIncompatible = errors.New("capacity disk is refused")
)

// Label identifies a capacity disk and fixes its geometry.
type Label struct {
	ClusterID string
	NodeID    clustermap.NodeID
	DiskID    uint64
	UnitSize  int
	UnitCount int
}

func (l *Label) getOffset(unit int) int64 { return labelSize + int64(unit)*int64(l.UnitSize) }

func (l *Label) countUnits(size int64) int {
	return int((size + int64(l.UnitSize) - 1) / int64(l.UnitSize))
}

func (l *Label) roundToUnits(size int64) int64 { return int64(l.countUnits(size)) * int64(l.UnitSize) }

// getStoredSize returns the bytes that are written for a chunk with length bytes of data.
func getStoredSize(length int) int64 { return device.RoundUp(int64(HeaderSize + length)) }

func appendChecksum(block []byte) {
	end := len(block) - checksumSize
	binary.LittleEndian.PutUint32(block[end:], wire.Checksum(block[:end]))
}

func hasValidChecksum(block []byte) bool {
	end := len(block) - checksumSize
	return binary.LittleEndian.Uint32(block[end:]) == wire.Checksum(block[:end])
}

func newVersionError(subject string, version byte) error {
	return fmt.Errorf("%w: %s has format version %d, but only version %d is supported", ErrIncompatible, subject, version, formatVersion)
}

func encodeLabel(label Label) []byte {
	fields := wire.AppendUint64(append([]byte{formatVersion}, labelMagic...), label.DiskID)
	fields = wire.AppendUvarint(fields, label.NodeID)
	fields = wire.AppendUvarint(wire.AppendUvarint(fields, label.UnitSize), label.UnitCount)
	block := device.AllocateBuffer(labelSize)
	copy(block, wire.AppendBytes(fields, label.ClusterID))
	appendChecksum(block)
	return block
}

func decodeLabel(block []byte) (Label, error) {
	reader := wire.NewReader(block)
	version := reader.Byte()
	// Every version has the magic and the checksum, so that bit rot is not taken for a newer version.
	if len(block) != labelSize || string(reader.Raw(len(labelMagic))) != labelMagic || !hasValidChecksum(block) {
		return Label{}, ErrNoLabel
	}
	if version > formatVersion {
		return Label{}, newVersionError("the label", version)
	}
	label := Label{
		DiskID: reader.Uint64(), NodeID: clustermap.NodeID(reader.Uvarint()),
		UnitSize: reader.Int(chunkSizeLimit), UnitCount: reader.Int(maxUnitCount), ClusterID: reader.Text(),
	}
	if reader.Err() != nil || label.UnitSize == 0 || label.UnitSize%device.BlockSize != 0 {
		return Label{}, ErrNoLabel
	}
	return label, nil
}

// ReadLabel returns the label of a capacity disk. A file that is shorter than its label states
// gives ErrNoLabel.
func ReadLabel(file device.File) (Label, error) {
	if file.Size() < labelSize {
		return Label{}, ErrNoLabel
	}
	block := make([]byte, labelSize)
	if err := file.ReadAt(block, 0, device.CauseMetadata); err != nil {
		return Label{}, err
	}
	label, err := decodeLabel(block)
	if err == nil && label.getOffset(label.UnitCount) > file.Size() {
		return Label{}, fmt.Errorf("%w: the file is truncated to %d bytes", ErrNoLabel, file.Size())
	}
	return label, err
}

// Header describes one stored chunk.
type Header struct {
	ID ChunkID
	// Offset is the position of the header in the file.
	Offset int64
	// Length and Checksum are those of the data, which follows the header.
	Length   int
	Checksum uint32
}

func (l *Label) encodeHeader(buffer []byte, unit int, header Header) {
	id := header.ID
	fields := wire.AppendUint32(append(buffer[:0], formatVersion, id.Position, 0, 0), uint32(id.Segment.Shard))
	for _, value := range [...]uint64{id.Segment.Term, id.Segment.Sequence, id.Write.Term, id.Write.Sequence, l.DiskID} {
		fields = wire.AppendUint64(fields, value)
	}
	for _, value := range [...]uint32{uint32(unit), uint32(header.Length), header.Checksum} {
		fields = wire.AppendUint32(fields, value)
	}
	appendChecksum(buffer[:HeaderSize])
}

// decodeHeader returns false unless buffer starts with a header that was written for unit.
func (l *Label) decodeHeader(buffer []byte, unit int) (Header, bool) {
	if len(buffer) < HeaderSize {
		return Header{}, false
	}
	buffer, isValid := l.correctHeader(buffer)
	if !isValid || buffer[0] != formatVersion {
		return Header{}, false
	}
	reader := wire.NewReader(buffer[4:HeaderSize])
	header := Header{Offset: l.getOffset(unit), ID: ChunkID{
		Position: buffer[1],
		Segment:  SegmentID{Shard: clustermap.ShardID(reader.Uint32()), WriteID: WriteID{Term: reader.Uint64(), Sequence: reader.Uint64()}},
		Write:    WriteID{Term: reader.Uint64(), Sequence: reader.Uint64()},
	}}
	diskID, storedUnit := reader.Uint64(), reader.Uint32()
	header.Length, header.Checksum = int(reader.Uint32()), reader.Uint32()
	return header, diskID == l.DiskID && int(storedUnit) == unit && unit+l.countUnits(getStoredSize(header.Length)) <= l.UnitCount
}

// decodeChunk returns the header of stored, a header and its data, if it is an intact copy of id.
func (l *Label) decodeChunk(stored []byte, unit int, id ChunkID) (Header, bool) {
	header, isValid := l.decodeHeader(stored, unit)
	return header, isValid && header.ID == id && header.Length == len(stored)-HeaderSize && header.Checksum == wire.Checksum(stored[HeaderSize:])
}
