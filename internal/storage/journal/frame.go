package journal

import (
	"encoding/binary"
	"math"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

const (
	formatVersion = 1
	// splitFrameVersion is that of a frame whose first payload is split.
	splitFrameVersion = 2
	// stampedFrameVersion is that of every frame of a stamped extent. Its first payload may be split.
	stampedFrameVersion = 3
	frameHeaderSize     = 46
	checksumSize        = 4
	maxLogOverhead      = 5
	maxDescriptorSize   = 45
)

// frameHeader is the decoded header of a frame.
type frameHeader struct {
	layout
	version          byte
	isMove           bool
	journalID        uint64
	generation       uint32
	fileID           uint32
	firstSequence    Sequence
	recordCount      int
	payloadsSize     int
	metadataSize     int
	metadataChecksum uint32
}

func (h *frameHeader) getEndSequence() Sequence { return h.firstSequence + Sequence(h.recordCount) }

func (h *frameHeader) getUnpaddedSize() int { return frameHeaderSize + h.payloadsSize + h.metadataSize }

func (h *frameHeader) getSize() int64 {
	return int64(h.getUnpaddedSize() + h.getPadding(h.getUnpaddedSize()))
}

// encode overwrites the start of buffer.
func (h *frameHeader) encode(buffer []byte) {
	header := wire.AppendBool(append(buffer[:0], h.version), h.isMove)
	header = wire.AppendUint64(header, h.journalID)
	header = wire.AppendUint32(wire.AppendUint32(header, h.generation), h.fileID)
	header = wire.AppendUint64(header, uint64(h.firstSequence))
	header = wire.AppendUint32(header, uint32(h.recordCount))
	header = wire.AppendUint32(header, uint32(h.payloadsSize))
	header = wire.AppendUint32(header, uint32(h.metadataSize))
	header = wire.AppendUint32(header, h.metadataChecksum)
	wire.AppendUint32(header, wire.Checksum(header))
}

// decodeFrameHeader returns false unless content starts with a frame of the given journal.
func decodeFrameHeader(content []byte, journalID uint64) (frameHeader, bool) {
	reader := wire.NewReader(content)
	version := reader.Byte()
	if version < formatVersion || version > stampedFrameVersion {
		return frameHeader{}, false
	}
	header := frameHeader{
		layout: layout{isStamped: version == stampedFrameVersion}, version: version,
		isMove: reader.Bool(), journalID: reader.Uint64(), generation: reader.Uint32(), fileID: reader.Uint32(),
		firstSequence: Sequence(reader.Uint64()), recordCount: int(reader.Uint32()),
		payloadsSize: int(reader.Uint32()), metadataSize: int(reader.Uint32()), metadataChecksum: reader.Uint32(),
	}
	checksum := reader.Uint32()
	return header, reader.Err() == nil && header.journalID == journalID &&
		checksum == wire.Checksum(content[:frameHeaderSize-checksumSize]) &&
		header.getSize() <= int64(len(content)) && header.recordCount <= header.metadataSize &&
		header.firstSequence < math.MaxInt64
}

// hasNewerFrame reports whether content has an intact frame header of this journal with a later
// version. Every version has the journal ID and the header's checksum at the same offsets.
func hasNewerFrame(content []byte, journalID uint64) bool {
	const journalIDOffset, checksumOffset = 2, frameHeaderSize - checksumSize
	for offset := 0; offset+frameHeaderSize <= len(content); offset += device.BlockSize {
		header := content[offset:]
		if header[0] > stampedFrameVersion && binary.LittleEndian.Uint64(header[journalIDOffset:]) == journalID &&
			binary.LittleEndian.Uint32(header[checksumOffset:]) == wire.Checksum(header[:checksumOffset]) {
			return true
		}
	}
	return false
}

// findLayout takes the bytes of a file, and returns the layout of its first frame.
func findLayout(stored []byte, journalID uint64) layout {
	for offset := 0; offset < len(stored); offset += device.BlockSize {
		if header, isValid := decodeFrameHeader(stored[offset:], journalID); isValid {
			return header.layout
		}
	}
	return layout{}
}

// frameBuilder assembles one frame.
type frameBuilder struct {
	frameHeader
	*frameBuffer
	sizeLimit int
	payloads  []*storedPayload
	// headSize is the bytes of the first payload that are in the previous frame, and filler the same
	// bytes of the next frame.
	headSize int
	filler   []byte
	// encoded is the result of encodeFrame, which moves the payloads.
	encoded []byte
}

// newFrameBuilder returns a frame that takes at most fileSize bytes of its file.
func newFrameBuilder(buffer *frameBuffer, fileSize int, frameLayout layout) frameBuilder {
	buffer.logs, buffer.descriptors = buffer.logs[:0], buffer.descriptors[:0]
	sizeLimit := fileSize / device.BlockSize * frameLayout.getBlockSize()
	return frameBuilder{frameHeader: frameHeader{layout: frameLayout}, frameBuffer: buffer, sizeLimit: sizeLimit}
}

func (b *frameBuilder) releaseBuffer() {
	b.release()
	b.frameBuffer = nil
}

func (b *frameBuilder) hasCapacity(size int) bool { return b.getUnpaddedSize()+size <= b.sizeLimit }

func (b *frameBuilder) addLog(sequence Sequence, log []byte) {
	if b.recordCount == 0 {
		b.firstSequence = sequence
	}
	b.recordCount++
	b.logs = wire.AppendBytes(b.logs, log)
	b.metadataSize = len(b.logs) + len(b.descriptors)
}

// addPayload returns the space that the caller fills with the content of payload.
func (b *frameBuilder) addPayload(payload *storedPayload) []byte {
	for _, field := range [...]uint64{uint64(payload.id.Shard) | uint64(payload.fragment)<<32, payload.id.Term, payload.id.Index, uint64(payload.sequence), uint64(payload.size)} {
		b.descriptors = wire.AppendUvarint(b.descriptors, field)
	}
	b.descriptors = wire.AppendUint32(b.descriptors, payload.checksum)
	b.metadataSize = len(b.logs) + len(b.descriptors)
	b.payloads = append(b.payloads, payload)
	b.payloadsSize += payload.size
	return b.blocks[frameHeaderSize+b.payloadsSize-payload.size:][:payload.size]
}

// encodeFrame returns the blocks to write at fileOffset. A further call must have the same arguments.
func (b *frameBuilder) encodeFrame(journalID uint64, generation uint32, fileOffset int64) []byte {
	if b.encoded != nil {
		return b.encoded
	}
	frame := b.blocks[:b.getSize()]
	metadata := frame[frameHeaderSize+b.payloadsSize:][:b.metadataSize]
	copy(metadata[copy(metadata, b.logs):], b.descriptors)
	clear(frame[b.getUnpaddedSize():])
	copy(frame[len(frame)-len(b.filler):], b.filler)
	b.version = formatVersion
	if b.isStamped {
		b.version = stampedFrameVersion
	} else if b.headSize > 0 {
		b.version = splitFrameVersion
	}
	b.journalID, b.generation, b.metadataChecksum = journalID, generation, wire.Checksum(metadata)
	b.encode(frame)
	b.encoded = b.blocks[:b.getFileOffset(b.getSize())]
	if b.isStamped {
		stampSectors(b.encoded, journalID, generation, fileOffset)
	}
	return b.encoded
}

// scannedFrame is a frame with a valid header. It does not refer to the scanned content.
type scannedFrame struct {
	frameHeader
	offset           int64
	hasValidMetadata bool
	logs             [][]byte
	// payloads holds those that match their checksum.
	payloads        []*storedPayload
	corruptPayloads []corruptPayload
	// isUndecodable means that the metadata matches its checksum, but has an unknown layout.
	isUndecodable bool
}

func (f *scannedFrame) isIntact() bool { return f.hasValidMetadata && len(f.corruptPayloads) == 0 }

// scanFrames returns the frames of the highest generation in the content of an extent.
func (l layout) scanFrames(content []byte, journalID uint64) []*scannedFrame {
	var frames []*scannedFrame
	var generation uint32
	for offset := int64(0); offset < int64(len(content)); {
		header, isValid := decodeFrameHeader(content[offset:], journalID)
		if !isValid || header.layout != l || header.generation < generation {
			offset += int64(l.getBlockSize())
			continue
		}
		if header.generation > generation {
			frames, generation = nil, header.generation
		}
		frame := &scannedFrame{frameHeader: header, offset: offset}
		frame.decodeBody(content)
		frames = append(frames, frame)
		offset += header.getSize()
	}
	return frames
}

// decodeBody takes the content of the frame's extent.
func (f *scannedFrame) decodeBody(content []byte) {
	payloadsEnd := f.offset + int64(frameHeaderSize+f.payloadsSize)
	metadata := content[payloadsEnd:][:f.metadataSize]
	if wire.Checksum(metadata) != f.metadataChecksum {
		return
	}
	reader := wire.NewReader(append([]byte{}, metadata...))
	logs := make([][]byte, f.recordCount)
	for index := range logs {
		logs[index] = reader.Bytes()
	}
	var payloads []*storedPayload
	headSize := -f.payloadsSize
	for reader.Len() > 0 {
		shardAndFragment := reader.Uvarint()
		payload := &storedPayload{
			fragment: uint8(shardAndFragment >> 32),
			id:       PayloadID{Shard: clustermap.ShardID(shardAndFragment), Term: reader.Uvarint(), Index: reader.Uvarint()},
			sequence: Sequence(reader.Uvarint()), size: reader.Int(f.payloadsSize + device.BlockSize), checksum: reader.Uint32(),
		}
		payloads = append(payloads, payload)
		headSize += payload.size
	}
	isSplit := f.version >= splitFrameVersion && headSize > 0 && headSize <= payloads[0].size && int64(headSize) < f.offset
	f.isUndecodable = reader.Err() != nil || headSize != 0 && !isSplit
	if f.isUndecodable {
		return
	}
	f.hasValidMetadata, f.logs = true, logs
	offset := f.offset + int64(frameHeaderSize-headSize)
	for _, payload := range payloads {
		payload.offset, payload.headSize = offset, headSize
		offset += int64(payload.size)
		headSize = 0
		head, rest := payload.findParts(content)
		if wire.Checksum(head, rest) == payload.checksum {
			f.payloads = append(f.payloads, payload)
		} else {
			f.corruptPayloads = append(f.corruptPayloads, corruptPayload{id: payload.id, content: slices.Concat(head, rest)})
		}
	}
}
