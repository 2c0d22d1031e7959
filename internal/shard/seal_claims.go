package shard

import "slices"

// sealClaim is the staged tiles that one running seal has chosen. It is immutable, so that it is
// built and searched without the mutex.
type sealClaim struct {
	// payloads is keyed by payload index.
	payloads    map[uint64]*claimedPayload
	size, count int
}

type claimedPayload struct {
	size int
	// offsets is sorted.
	offsets []int
}

func newSealClaim(tiles []*liveTile) *sealClaim {
	claim := &sealClaim{payloads: map[uint64]*claimedPayload{}, size: sumSizes(tiles), count: len(tiles)}
	for _, member := range tiles {
		claimed := claim.payloads[member.source.payloadIndex]
		if claimed == nil {
			claimed = &claimedPayload{}
			claim.payloads[member.source.payloadIndex] = claimed
		}
		claimed.size, claimed.offsets = claimed.size+member.size, append(claimed.offsets, member.source.offset)
	}
	for _, claimed := range claim.payloads {
		slices.Sort(claimed.offsets)
	}
	return claim
}

// sealClaims has the claim of each running seal.
type sealClaims []*sealClaim

func (c sealClaims) sumBytes() (total int) {
	for _, claim := range c {
		total += claim.size
	}
	return total
}

func (c sealClaims) sumCounts() (total int) {
	for _, claim := range c {
		total += claim.count
	}
	return total
}

func (c sealClaims) sumPayloadBytes(payloadIndex uint64) (total int) {
	for _, claim := range c {
		if claimed := claim.payloads[payloadIndex]; claimed != nil {
			total += claimed.size
		}
	}
	return total
}

// removeClaimed returns the tiles that no claim has. It reuses tiles.
func (c sealClaims) removeClaimed(tiles []*liveTile) []*liveTile {
	for _, claim := range c {
		tiles = slices.DeleteFunc(tiles, func(candidate *liveTile) (isClaimed bool) {
			if claimed := claim.payloads[candidate.source.payloadIndex]; claimed != nil {
				_, isClaimed = slices.BinarySearch(claimed.offsets, candidate.source.offset)
			}
			return isClaimed
		})
	}
	return tiles
}
