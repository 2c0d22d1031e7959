package journal

import (
	"stripeseal/internal/storage/device"
)

// The first payload of a frame may be split: its head replaces the padding of the frame before it.
// See journal/decisions/split-payloads.md.

// isSplittable leaves out whole payloads, which are all that feature level 1 has.
func isSplittable(fragment uint8) bool { return fragment != 0 }

// fillPadding ends the frame with the head of next, and returns the size of that head.
func (b *frameBuilder) fillPadding(next *storedPayload) int {
	if !isSplittable(next.fragment) || next.isReleased {
		return 0
	}
	b.filler = sliceParts(next.parts, 0, min(b.getPadding(b.getUnpaddedSize()), next.size))
	return len(b.filler)
}

// removeHead removes the first size bytes of the payloads, with which the previous frame ends.
func (b *frameBuilder) removeHead(size int) {
	payloads := b.blocks[frameHeaderSize:][:b.payloadsSize]
	copy(payloads, payloads[size:])
	b.payloadsSize -= size
	b.headSize = size
}

// getRanges returns the offsets in its extent of the two parts of length bytes at offset of the
// payload, and the length of the first.
func (p *storedPayload) getRanges(offset, length int) (headOffset, restOffset int64, headLength int) {
	headLength = min(max(p.headSize-offset, 0), length)
	start := p.offset + int64(offset)
	return start - frameHeaderSize, start + int64(headLength), headLength
}

// readRange reads length bytes at offset of the payload from its extent.
func (p *storedPayload) readRange(source *extent, offset, length int, cause device.Cause) ([]byte, error) {
	headOffset, restOffset, headLength := p.getRanges(offset, length)
	if headLength == 0 {
		return source.readContent(restOffset, length, cause)
	}
	content, err := source.readContent(headOffset, frameHeaderSize+length, cause)
	if err != nil {
		return nil, err
	}
	copy(content[frameHeaderSize:], content[:headLength])
	return content[frameHeaderSize:], nil
}

// findParts returns the two parts of the payload in the content of its extent.
func (p *storedPayload) findParts(content []byte) (head, rest []byte) {
	headOffset, restOffset, headLength := p.getRanges(0, p.size)
	return content[headOffset:][:headLength], content[restOffset:][:p.size-headLength]
}
