package tile

import "testing"

func TestPrefixSet(t *testing.T) {
	set := NewPrefixSet("d/", "b/x", "b", "b/y", "b")
	for name, expected := range map[string]struct{ isContained, overlaps bool }{
		"": {false, true}, "a": {}, "b": {true, true}, "b/z": {true, true},
		"c": {}, "d": {false, true}, "d/1": {true, true}, "d0": {},
	} {
		if set.Contains(name) != expected.isContained || set.Overlaps(name) != expected.overlaps {
			t.Errorf("%q: Contains is %t and Overlaps is %t, expected %+v",
				name, set.Contains(name), set.Overlaps(name), expected)
		}
	}
}
