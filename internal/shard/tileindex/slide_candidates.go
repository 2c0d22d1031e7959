package tileindex

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

const (
	candidateCount = 32
	// After maxMissCount inserts in a row into other localities, only one in admissionInterval makes a candidate.
	// The header is then rarely rewritten.
	maxMissCount, admissionInterval = 128, 16
	// One insert in probeSamplingInterval counts its locality in any case, so no order of writes keeps a large
	// locality from its record.
	probeSamplingInterval = 1024
)

// slideCandidates decides when the tiles of a locality without a record are counted, which takes a seek. With one
// directory for each tile, almost no put needs one. It is stored, because all replicas must decide alike.
type slideCandidates struct {
	// tags has 16 bits of the hash of recent localities, and tileCounts the estimated size of each.
	tags       [candidateCount]uint16
	tileCounts [candidateCount]uint8
	missCount  uint8
}

func getCandidateTag(locality tile.RoutingKey) uint16 {
	return uint16(xxh3.HashString(string(locality)))
}

// addInsert reports whether locality has had another recent insert, and whether its tiles must be counted now.
func (c *slideCandidates) addInsert(key, locality tile.RoutingKey, position Position) (isRecent, needsCount bool) {
	tag, random := getCandidateTag(locality), xxh3.HashStringSeed(string(key), position.Index)
	isSampled := (random>>32)%probeSamplingInterval == 0
	if slot := slices.Index(c.tags[:], tag); slot >= 0 {
		c.missCount = 0
		c.tileCounts[slot]++
		return true, isSampled || c.tileCounts[slot] >= MinSlideTileCount
	}
	if c.missCount = min(c.missCount+1, maxMissCount); c.missCount < maxMissCount || (random>>16)%admissionInterval == 0 {
		slot := slices.Index(c.tileCounts[:], 0)
		if slot < 0 {
			slot = int(random % candidateCount)
		}
		c.tags[slot], c.tileCounts[slot] = tag, 1
	}
	return false, isSampled
}

// setTileCount corrects the size of locality, if that is a candidate. One that gets a record frees its slot.
func (c *slideCandidates) setTileCount(locality tile.RoutingKey, tileCount int) {
	if tileCount >= MinSlideTileCount {
		tileCount = 0
	}
	if slot := slices.Index(c.tags[:], getCandidateTag(locality)); slot >= 0 {
		c.tileCounts[slot] = uint8(tileCount)
	}
}

func (c *slideCandidates) append(buffer []byte) []byte {
	for _, tag := range &c.tags {
		buffer = binary.BigEndian.AppendUint16(buffer, tag)
	}
	return append(append(buffer, c.tileCounts[:]...), c.missCount)
}

func (c *slideCandidates) read(reader *wire.Reader) {
	for slot := range c.tags {
		c.tags[slot] = uint16(reader.Byte())<<8 | uint16(reader.Byte())
	}
	copy(c.tileCounts[:], reader.Raw(candidateCount))
	c.missCount = reader.Byte()
}
