package clustermap

import (
	"math/rand/v2"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
)

// All keys have one hash, as the boundaries and the tiles of one directory do.
func TestMaskedBoundariesRouteTheKeysOfAScopeEquallyAndHideAllOthers(t *testing.T) {
	const hash, secret = "01234567", "jane-doe"
	random := rand.New(rand.NewPCG(1, 1))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	drawKey := func() (bucket, name string, key tile.RoutingKey) {
		bucket = choose("slides", "slides-2", "slide", "other") + choose("", "", tile.PiecesSuffix, tile.UploadsSuffix)
		name = choose("", "study-1", "study-10", "study-2") + choose("", "/", ".dzi", "_files/", "0") + choose("", "a", "z/") + choose("", "--"+secret)
		return bucket, name, tile.RoutingKey(hash + bucket + choose("\x00", "\x01") + name)
	}
	for range 100_000 {
		credential := Credential{Verbs: []Verb{VerbRead}, Bucket: choose("", "slides"), Prefix: choose("", "study-1", "study-1/", "study-1/a")}
		isInScope := func(bucket, name string) bool { return credential.Allows(VerbRead, tile.GetOwnerBucket(bucket), name) }
		bucket, name, whole := drawKey()
		boundary := whole[:len(whole)-random.IntN(2)*random.IntN(len(whole))]
		masked := credential.MaskBoundary(boundary)
		if !isInScope(bucket, name) && strings.Contains(string(masked), secret) || masked > boundary || credential.MaskBoundary(masked) != masked {
			t.Fatalf("%+v masks %q as %q", credential, boundary, masked)
		}
		bucket, name, key := drawKey()
		if isInScope(bucket, name) && (key < boundary) != (key < masked) || key <= boundary && credential.MaskBoundary(key) > masked {
			t.Fatalf("%+v masks %q as %q, which changes its order with %q", credential, boundary, masked, key)
		}
	}
}
