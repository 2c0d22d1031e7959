package tile

import (
	"strings"
	"testing"
)

func FuzzVersionKeyOrder(f *testing.F) {
	f.Add("a", "a\x00", "\x00\x01", 20)
	f.Add("a/\x00\x00", "a/\x00", "\xff", 15)
	f.Add("a/b", "a/bc", "", 14)
	f.Fuzz(func(t *testing.T, name, otherName, id string, boundLength int) {
		key := NewPositionKey("bucket", "", name)
		version := NewVersionKey(key, id)
		if actualKey, actualID := version.SplitVersion(); actualKey != key || actualID != id || key.IsVersion() || version.IsCatalog() {
			t.Fatalf("%q splits into %q and %q, expected %q and %q", version, actualKey, actualID, key, id)
		}
		other := NewPositionKey("bucket", "", otherName)
		start := other[:min(max(boundLength, 1), len(other))]
		for _, bound := range []RoutingKey{other, start, GetPrefixEnd(start), GetKeyRange(key).End, NewCatalogKey("bucket", otherName)} {
			if (key < bound) != (version < GetVersionBound(bound)) {
				t.Errorf("%q and its version are on different sides of %q", key, bound)
			}
		}
		prefixes := NewRoutingPrefixSet([]string{"bucket"}, []string{otherName}).ToVersionPrefixes()
		if prefixes.Contains(version.TrimHash()) != strings.HasPrefix(name, otherName) {
			t.Errorf("the prefix %q selects %q, but not its version, or the reverse", otherName, name)
		}
	})
}
