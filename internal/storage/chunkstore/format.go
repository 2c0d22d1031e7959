package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

const (
	// The label, the chunk headers and the table snapshot have one of these versions. Slots of
	// unitVersion are whole units. Those of blockVersion, from feature level 2, are blocks and may be split.
	unitVersion, blockVersion = 1, 2
	// formatVersion is that of log frames and of the list of damaged chunks.
	formatVersion = 1
	// unitsPerChunk is the number of units of the largest chunk.
	unitsPerChunk = 16
	// lastPartFlag is set in the part number of the last header of a split slot.
	lastPartFlag = 1 << 15
	labelMagic   = "STRPSEAL"
	labelSize    = device.BlockSize
	checksumSize = 4
	maxUnitCount = 1 << 31
	// headerDiskIDOffset is the position of the disk ID in a chunk header.
	headerDiskIDOffset = 40
	// formatTimeOffset is the position of Label.FormatTime, which has its own checksum.
	formatTimeOffset = trailerOffset - 8 - checksumSize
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
	Version   byte
	ClusterID string
	NodeID    clustermap.NodeID
	DiskID    uint64
	UnitSize  int
	UnitCount int
	// Generation is that of the control group when an SSD last started a slot table for the disk. Earlier releases ignore it.
	Generation clustermap.Generation
	// FormatTime is when the disk was formatted, in Unix milliseconds. It is 0 for the disks with which a cluster was
	// bootstrapped, and after an earlier release or a repair has written the label.
	FormatTime int64
}

func getBlockOffset(block int) int64 { return labelSize + int64(block)*device.BlockSize }

func (l *Label) getBlockCount() int { return l.UnitCount * l.getAlignment(unitVersion) }

// getAlignment returns the number of blocks to which version rounds a slot. Stored positions count in it.
func (l *Label) getAlignment(version byte) int {
	if version == unitVersion {
		return l.UnitSize / device.BlockSize
	}
	return 1
}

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
	return fmt.Errorf("%w: %s has format version %d, but the latest supported is %d", ErrIncompatible, subject, version, blockVersion)
}

func encodeLabel(label Label) []byte {
	fields := wire.AppendUint64(append([]byte{label.Version}, labelMagic...), label.DiskID)
	fields = wire.AppendUvarint(fields, label.NodeID)
	fields = wire.AppendUvarint(wire.AppendUvarint(fields, label.UnitSize), label.UnitCount)
	block := device.AllocateBuffer(labelSize)
	copy(block, wire.AppendUvarint(wire.AppendBytes(fields, label.ClusterID), label.Generation))
	// The repair of a damaged label compares its checksum without knowing FormatTime.
	appendNeutralChecksum(wire.AppendUint64(block[formatTimeOffset:formatTimeOffset], uint64(label.FormatTime)))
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
	if version > blockVersion {
		return Label{}, newVersionError("the label", version)
	}
	label := Label{
		Version: version, DiskID: reader.Uint64(), NodeID: clustermap.NodeID(reader.Uvarint()),
		UnitSize: reader.Int(chunkSizeLimit), UnitCount: reader.Int(maxUnitCount), ClusterID: reader.Text(),
		Generation: clustermap.Generation(reader.Uvarint()), FormatTime: int64(wire.NewReader(block[formatTimeOffset:]).Uint64()),
	}
	if reader.Err() != nil || version == 0 || label.UnitSize == 0 || label.UnitSize%device.BlockSize != 0 {
		return Label{}, ErrNoLabel
	}
	return label, nil
}

// ReadLabel returns the label of a capacity disk. A file that is shorter than its label states
// gives ErrNoLabel.
func ReadLabel(file device.File) (Label, error) {
	label, _, err := readLabelAndTrailer(file)
	return label, err
}

func readLabelAndTrailer(file device.File) (Label, labelTrailer, error) {
	if file.Size() < labelSize {
		return Label{}, labelTrailer{}, ErrNoLabel
	}
	block := make([]byte, labelSize)
	if err := file.ReadAt(block, 0, device.CauseMetadata); err != nil {
		return Label{}, labelTrailer{}, err
	}
	label, err := decodeLabel(block)
	if err != nil {
		return Label{}, labelTrailer{}, err
	}
	if getBlockOffset(label.getBlockCount()) > file.Size() {
		return Label{}, labelTrailer{}, fmt.Errorf("%w: the file is truncated to %d bytes", ErrNoLabel, file.Size())
	}
	return label, decodeTrailer(block), nil
}

// Header describes one stored chunk.
type Header struct {
	ID ChunkID
	// Offset is the position of the header in the file.
	Offset int64
	// Length is that of the data that follows the header. Checksum is that of the chunk's whole data.
	Length   int
	Checksum uint32

	// partNumber counts the parts of a split slot from 1. It is 0 in any other slot.
	partNumber int
	isLastPart bool
}

func (h *Header) getRun() blockRun {
	return blockRun{first: int((h.Offset - labelSize) / device.BlockSize), count: countStoredBlocks(h.Length)}
}

// encodeHeader writes the header of one part of a chunk to the start of buffer.
func (l *Label) encodeHeader(buffer []byte, version byte, part slotPart, chunk Header) {
	id, partField := chunk.ID, uint16(part.number)
	if part.isLast {
		partField |= lastPartFlag
	}
	fields := binary.LittleEndian.AppendUint16(append(buffer[:0], version, id.Position), partField)
	fields = wire.AppendUint32(fields, uint32(id.Segment.Shard))
	for _, value := range [...]uint64{id.Segment.Term, id.Segment.Sequence, id.Write.Term, id.Write.Sequence, l.DiskID} {
		fields = wire.AppendUint64(fields, value)
	}
	for _, value := range [...]uint32{uint32(part.block / l.getAlignment(version)), uint32(part.length), chunk.Checksum} {
		fields = wire.AppendUint32(fields, value)
	}
	appendChecksum(buffer[:HeaderSize])
}

// decodeHeader returns false unless buffer starts with a header that was written for block.
func (l *Label) decodeHeader(buffer []byte, block int) (Header, bool) {
	if len(buffer) < HeaderSize {
		return Header{}, false
	}
	buffer, isValid := l.correctHeader(buffer)
	if !isValid || buffer[0] != unitVersion && buffer[0] != blockVersion {
		return Header{}, false
	}
	reader := wire.NewReader(buffer[4:HeaderSize])
	header := Header{Offset: getBlockOffset(block), ID: ChunkID{
		Position: buffer[1],
		Segment:  SegmentID{Shard: clustermap.ShardID(reader.Uint32()), WriteID: WriteID{Term: reader.Uint64(), Sequence: reader.Uint64()}},
		Write:    WriteID{Term: reader.Uint64(), Sequence: reader.Uint64()},
	}}
	partField := binary.LittleEndian.Uint16(buffer[2:])
	header.partNumber, header.isLastPart = int(partField&^lastPartFlag), partField&lastPartFlag != 0
	diskID, position, alignment := reader.Uint64(), reader.Uint32(), l.getAlignment(buffer[0])
	header.Length, header.Checksum = int(reader.Uint32()), reader.Uint32()
	isAtPosition := block%alignment == 0 && position == uint32(block/alignment)
	return header, diskID == l.DiskID && isAtPosition && header.getRun().getEnd() <= l.getBlockCount()
}
