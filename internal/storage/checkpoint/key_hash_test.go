package checkpoint

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestOmittedHashesAreComputedAgain(t *testing.T) {
	const tileCount, hashLength = 1000, 8
	keys := []string{"t", "x", "x12345678", "x12345678bucket\x00wrong/hash", "x" + string(tile.NewCatalogKey("bucket", "slide/"))}
	for index := range tileCount {
		key := tile.NewRoutingKey("bucket", fmt.Sprintf("%x/0/\x00data", sha256.Sum224(fmt.Append(nil, index))))
		keys = append(keys, "x"+string(key))
	}
	slices.Sort(keys)
	sizes := map[bool]int{}
	for _, omitsHashes := range []bool{false, true} {
		parts := partMap{}
		writer := NewWriter(PartID{}, 1<<20, nil, parts.storePart)
		writer.OmitsHashes = omitsHashes
		for _, key := range keys {
			if err := writer.Add([]byte(key), nil); err != nil {
				t.Fatal(err)
			}
		}
		manifest, err := writer.Finish(Manifest{}, Run{})
		if err != nil {
			t.Fatal(err)
		}
		var visited []string
		err = VisitRecords(manifest.Runs, parts.readPart, func(key, _ []byte) error {
			visited = append(visited, string(key))
			return nil
		})
		if err != nil || !slices.Equal(visited, keys) {
			t.Fatalf("OmitsHashes %v: read %d keys and error %v, expected the %d written ones", omitsHashes, len(visited), err, len(keys))
		}
		sizes[omitsHashes] = len(parts[manifest.GetHead()])
	}
	if savedBytes := sizes[false] - sizes[true]; savedBytes < tileCount*hashLength {
		t.Errorf("OmitsHashes saved %d bytes, expected at least %d", savedBytes, tileCount*hashLength)
	}
}
