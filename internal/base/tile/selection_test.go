package tile

import (
	"slices"
	"testing"
)

func TestOnlyAPartialSelectionHasLongerNames(t *testing.T) {
	for isPartial, expected := range map[bool][]string{false: {"S1", "S1.dzi", "S1/", "S1_files/"}, true: {"S1"}} {
		selection := Selection{Prefix: "S1", IsPartial: isPartial}
		if names := slices.Concat(selection.Expand()); !slices.Equal(names, expected) || !slices.IsSorted(names) {
			t.Errorf("%+v expands to %q, expected %q in byte order", selection, names, expected)
		}
		for key, isExpected := range map[string]bool{"S1.dzi": true, "S10/a": isPartial, "S2/a": false} {
			if selection.Contains(key) != isExpected {
				t.Errorf("%+v: Contains(%q) is %v", selection, key, !isExpected)
			}
		}
	}
}
