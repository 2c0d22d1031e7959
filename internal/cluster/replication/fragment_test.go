package replication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

func TestAnyRangeDecodesFromAnyFragments(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		size, dataCount := 1+random.IntN(1<<random.IntN(14)), 2+random.IntN(2)
		payload, cut := generatePayload(random.Uint64(), size), random.IntN(size+1)
		offset := random.IntN(size)
		length := 1 + random.IntN(size-offset)
		fragments := encodeFragments([][]byte{payload[:cut], nil, payload[cut:]}, dataCount)
		var set fragmentSet
		for _, position := range random.Perm(clustermap.VoterCount)[:dataCount] {
			if set.countMissing() == 0 {
				t.Fatalf("fewer than %d fragments count as complete", dataCount)
			}
			part := readFramedPart(wire.NewReader(fragments[position]), PayloadRef{Size: size})
			partOffset, partLength := part.getTag().getRange(size, offset, length)
			set.add(part.getTag(), part.getContent()[partOffset:][:partLength])
		}
		if !bytes.Equal(set.decode(size, offset, length), payload[offset:][:length]) {
			t.Fatalf("%d bytes at offset %d of %d bytes differ after decoding %d+2", length, offset, size, dataCount)
		}
	}
}

func TestDamagedPartIsRefused(t *testing.T) {
	fragment := encodeFragments([][]byte{generatePayload(1, 100)}, 3)[4]
	for offset := 1; offset < len(fragment); offset++ {
		damaged := slices.Clone(fragment)
		damaged[offset] ^= 1
		if readFramedPart(wire.NewReader(damaged), PayloadRef{Size: 100}) != nil {
			t.Errorf("a flipped bit at offset %d was accepted", offset)
		}
	}
}

func TestRestorePlanReachesThreeCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		dataCount, tags := 2+random.IntN(2), make([]partTag, 3+random.IntN(3))
		for index := range tags {
			fragment := newFragmentTag(dataCount, random.IntN(clustermap.VoterCount))
			tags[index] = []partTag{noPart, wholePart, fragment, fragment}[random.IntN(4)]
		}
		if counted, actual := countFragments(tags).countCopies(), countFailuresUntilLoss(tags); counted > actual {
			t.Fatalf("tags %x count as %d copies, but %d failures lose the payload", tags, counted, actual)
		}
		if planned := planRestore(tags, random.Perm(len(tags)), 3); countFailuresUntilLoss(planned) < 3 {
			t.Fatalf("tags %x become %x, which two failures lose", tags, planned)
		}
	}
}

func TestNewVoterGetsOnlyTheMissingFragment(t *testing.T) {
	tags := []partTag{newFragmentTag(3, 0), newFragmentTag(3, 1), newFragmentTag(3, 3), newFragmentTag(3, 4), noPart}
	expected := append(slices.Clone(tags[:4]), newFragmentTag(3, 2))
	if planned := planRestore(tags, []int{0, 1, 2, 3, 4}, 3); !slices.Equal(planned, expected) {
		t.Errorf("the plan is %x, expected %x", planned, expected)
	}
}
