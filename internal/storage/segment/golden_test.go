package segment

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/testing/golden"
)

func TestGoldenSegments(t *testing.T) {
	for _, geometry := range []Geometry{{3, 2}, {16, 3}} {
		layout, _, chunks := buildSegment(t, geometry)
		name, content := fmt.Sprintf("%d-%d", geometry.DataCount, geometry.ParityCount), slices.Concat(chunks...)
		digest := sha256.Sum256(content)
		golden.Check(t, "layout-"+name, layout.Append(nil))
		golden.Check(t, "directory-"+name, content[layout.TileBytes:][:layout.DirectorySize])
		golden.Check(t, "stripe-sha256-"+name, digest[:])
	}
}
