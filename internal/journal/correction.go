package journal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"stripeseal/internal/device"
	"stripeseal/internal/wire"
)

// A damaged frame that the manifest does not confirm would be dropped as torn, although it may be acknowledged. So one bad
// byte in its header, in its metadata and in each payload is corrected by their checksums. The frame checksum, which has
// another polynomial, verifies the result. A frame of an earlier release, or with a full padding, has none and is not corrected.

// correctedBlock is the content that one block of an extent was written with.
type correctedBlock struct {
	offset  int64
	content []byte
}

// writeFrameChecksum does nothing if the padding behind the first size bytes of frame is too short.
func writeFrameChecksum(frame []byte, size int) {
	if len(frame) >= size+checksumSize {
		binary.LittleEndian.PutUint32(frame[size:], crc32.ChecksumIEEE(frame[:size]))
	}
}

func hasValidFrameChecksum(frame []byte, size int) bool {
	return len(frame) >= size+checksumSize && binary.LittleEndian.Uint32(frame[size:]) == crc32.ChecksumIEEE(frame[:size])
}

// correctUnconfirmedFrames corrects the content of an extent in place, and returns the blocks that have changed.
func correctUnconfirmedFrames(content []byte, stored manifest) (corrections []correctedBlock) {
	for offset := int64(0); offset+device.BlockSize <= int64(len(content)); offset += device.BlockSize {
		const journalIDOffset = 2
		// One bad byte leaves one half of the ID intact.
		difference := binary.LittleEndian.Uint64(content[offset+journalIDOffset:]) ^ stored.journalID
		if uint32(difference) != 0 && difference>>32 != 0 {
			continue
		}
		for _, corrected := range correctFrame(content, offset, stored) {
			start := corrected / device.BlockSize * device.BlockSize
			corrections = append(corrections, correctedBlock{offset: start, content: bytes.Clone(content[start:][:device.BlockSize])})
		}
	}
	return corrections
}

// correctFrame returns the offsets of the bytes that it has changed. It changes none unless the frame at offset is then intact.
func correctFrame(content []byte, offset int64, stored manifest) (offsets []int64) {
	var masks []byte
	applyMask := func(position int64, mask byte) {
		if mask != 0 && position >= offset {
			content[position] ^= mask
			offsets, masks = append(offsets, position), append(masks, mask)
		}
	}
	correctRange := func(checked []byte, endOffset int64, checksum uint32) {
		index, mask := wire.FindByteError(checked, checksum)
		applyMask(endOffset-int64(len(checked)-index), mask)
	}
	checksumOffset := offset + frameHeaderSize - checksumSize
	fields := content[offset:checksumOffset]
	correctRange(fields, checksumOffset, binary.LittleEndian.Uint32(content[checksumOffset:]))
	for index, expected := range wire.AppendUint32(nil, wire.Checksum(fields)) {
		applyMask(checksumOffset+int64(index), content[checksumOffset+int64(index)]^expected)
	}
	if header, isValid := decodeFrameHeader(content[offset:], stored.journalID); isValid && header.firstSequence > stored.syncedSequence {
		frame, end := scannedFrame{frameHeader: header, offset: offset}, offset+int64(header.getUnpaddedSize())
		correctRange(content[end-int64(header.metadataSize):end], end, header.metadataChecksum)
		frame.decodeBody(content)
		for _, payload := range frame.corruptPayloads {
			correctRange(payload.content, payload.endOffset, payload.checksum)
		}
		if hasValidFrameChecksum(content[offset:][:header.getSize()], header.getUnpaddedSize()) {
			return offsets
		}
	}
	for index, position := range offsets {
		content[position] ^= masks[index]
	}
	return nil
}

// writeCorrections leaves the sync to persistRecovery.
func writeCorrections(scanned []*scannedExtent) error {
	block := device.AllocateBuffer(device.BlockSize)
	for _, e := range scanned {
		for _, corrected := range e.corrections {
			copy(block, corrected.content)
			if err := e.file.WriteAt(block, corrected.offset, device.CauseJournal); err != nil {
				return err
			}
		}
	}
	return nil
}
