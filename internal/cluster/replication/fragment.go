package replication

import (
	"math/bits"

	"github.com/klauspost/reedsolomon"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

const (
	// maxDataCount is the data fragment count of the widest code, which uses every voter.
	maxDataCount = clustermap.VoterCount - toleratedFailureCount

	toleratedFailureCount = clustermap.PayloadCopyCount - 1
	// partHeaderSize is the tag and the checksum that precede a coded entry's part in an append.
	partHeaderSize = 5
)

// partTag says which part of a payload a voter stores: the whole, or the fragment at one position of
// a code. A fragment's tag is even.
type partTag uint8

const (
	noPart    partTag = 0
	wholePart partTag = 1
)

func newFragmentTag(dataCount, position int) partTag { return partTag(dataCount<<4 | position<<1) }

func (t partTag) isFragment() bool  { return t > wholePart }
func (t partTag) getDataCount() int { return max(int(t>>4), 1) }
func (t partTag) getPosition() int  { return int(t >> 1 & 7) }

func (t partTag) isValid() bool {
	dataCount := t.getDataCount()
	return t == wholePart || t&1 == 0 && dataCount > 1 && dataCount <= maxDataCount && t.getPosition() < clustermap.VoterCount
}

// getSize returns the size of the part for a payload of payloadSize bytes.
func (t partTag) getSize(payloadSize int) int {
	return (payloadSize + t.getDataCount() - 1) / t.getDataCount()
}

// getRange returns the range of the part that is needed to decode length bytes at offset of the payload.
func (t partTag) getRange(payloadSize, offset, length int) (partOffset, partLength int) {
	partSize := t.getSize(payloadSize)
	if offset%partSize+length > partSize {
		return 0, partSize
	}
	return offset % partSize, length
}

// encoders has a systematic Reed-Solomon code with one position for each voter, by data fragment count.
var encoders = func() (encoders [maxDataCount + 1]reedsolomon.Encoder) {
	for dataCount := 2; dataCount <= maxDataCount; dataCount++ {
		encoder, err := reedsolomon.New(dataCount, clustermap.VoterCount-dataCount, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(err)
		}
		encoders[dataCount] = encoder
	}
	return encoders
}()

// framedPart is a tag, the CRC32C of the content, and the content.
type framedPart []byte

func appendPartHeader(buffer []byte, tag partTag, checksum uint32) []byte {
	return wire.AppendUint32(append(buffer, byte(tag)), checksum)
}

func (p framedPart) getTag() partTag     { return partTag(p[0]) }
func (p framedPart) getChecksum() uint32 { return wire.NewReader(p[1:]).Uint32() }
func (p framedPart) getContent() []byte  { return p[partHeaderSize:] }

// readFramedPart returns a verified part of the payload that reference describes, without copying it.
func readFramedPart(reader *wire.Reader, reference PayloadRef) framedPart {
	start := len(reader.GetSource()) - reader.Len()
	tag, checksum := partTag(reader.Byte()), reader.Uint32()
	content := reader.Raw(tag.getSize(reference.Size))
	if reader.Err() != nil || !tag.isValid() || wire.Checksum(content) != checksum || tag == wholePart && checksum != reference.Checksum {
		return nil
	}
	return reader.GetSource()[start:][:partHeaderSize+len(content)]
}

// encodeFragments splits the concatenation of payload, which is not empty, into dataCount equal
// fragments, and adds parity fragments for the other positions.
func encodeFragments(payload [][]byte, dataCount int) *[clustermap.VoterCount]framedPart {
	size := newFragmentTag(dataCount, 0).getSize(wire.SumLengths(payload))
	buffer := make([]byte, clustermap.VoterCount*(partHeaderSize+size))
	fragments := &[clustermap.VoterCount]framedPart{}
	var contents [clustermap.VoterCount][]byte
	for position := range fragments {
		fragments[position] = buffer[position*(partHeaderSize+size):][: partHeaderSize+size : partHeaderSize+size]
		contents[position] = fragments[position].getContent()
	}
	offset := 0
	for _, slice := range payload {
		for len(slice) > 0 {
			count := copy(contents[offset/size][offset%size:], slice)
			slice = slice[count:]
			offset += count
		}
	}
	if err := encoders[dataCount].Encode(contents[:]); err != nil {
		panic(err)
	}
	for position, content := range contents {
		appendPartHeader(fragments[position][:0], newFragmentTag(dataCount, position), wire.Checksum(content))
	}
	return fragments
}

// fragmentSet has the same range of some fragments of one payload, by position.
type fragmentSet struct {
	// tag is that of any fragment in ranges.
	tag    partTag
	ranges [clustermap.VoterCount][]byte
}

func (s *fragmentSet) add(tag partTag, content []byte) {
	if s.tag == noPart || s.tag.getDataCount() == tag.getDataCount() {
		s.tag = tag
		s.ranges[tag.getPosition()] = content
	}
}

// countMissing returns how many more fragments decode needs. It is 1 for an empty set.
func (s *fragmentSet) countMissing() int {
	count := s.tag.getDataCount()
	for _, content := range s.ranges {
		if content != nil {
			count--
		}
	}
	return max(count, 0)
}

// decode returns length bytes at offset of the payload. It requires that no fragment is missing, and
// that each has the range of getRange.
func (s *fragmentSet) decode(payloadSize, offset, length int) []byte {
	ranges := s.ranges
	if err := encoders[s.tag.getDataCount()].ReconstructData(ranges[:]); err != nil {
		panic(err)
	}
	size := s.tag.getSize(payloadSize)
	rangeOffset, _ := s.tag.getRange(payloadSize, offset, length)
	content := make([]byte, length)
	for count := 0; count < length; {
		next := offset + count
		count += copy(content[count:], ranges[next/size][next%size-rangeOffset:])
	}
	return content
}

// fragmentCounts is the parts of one payload that a group's voters store.
type fragmentCounts struct {
	wholeCount int
	// positions has a bit for each position of which a voter stores the fragment.
	positions uint8
	// dataCount is 0 if there is no fragment.
	dataCount int
}

func countFragments(tags []partTag) (counts fragmentCounts) {
	for _, tag := range tags {
		if tag == wholePart {
			counts.wholeCount++
		} else if tag.isFragment() {
			counts.positions |= 1 << tag.getPosition()
			counts.dataCount = tag.getDataCount()
		}
	}
	return counts
}

// countCopies returns how many voters must fail, at least, before the payload is lost.
func (c fragmentCounts) countCopies() int {
	if c.dataCount == 0 {
		return c.wholeCount
	}
	return c.wholeCount + max(bits.OnesCount8(c.positions)-c.dataCount+1, 0)
}

// selectAddedPart returns the smallest part that adds a copy on a voter that stores nothing.
func (c fragmentCounts) selectAddedPart() partTag {
	position := bits.TrailingZeros8(^c.positions)
	if c.dataCount == 0 || position >= clustermap.VoterCount || bits.OnesCount8(c.positions)+1 < c.dataCount {
		return wholePart
	}
	return newFragmentTag(c.dataCount, position)
}
