package tile

import (
	"slices"
	"strings"
	"testing"
)

func TestSlideSetCompletesOnlyTheSlidesOfTheUpload(t *testing.T) {
	for _, test := range []struct{ prefix, keys, expectedSlides string }{
		{"", "a S.dzi S_files/0/0_0.jpeg", "S_files/"},
		{"site/", "site/S.dzi site/S.zarr/0/0 site/S.zarr/labels/0", "site/S.zarr/labels/ site/S.zarr/"},
		{"n/", "n/0017/a.dcm n/0018/a.dcm", "n/"},
		{"n/0017/", "n/0017/a.dcm n/0017/1/a.dcm", "n/0017/"},
		{"n/0017/", "n/0017/a.dcm n/0017/_SUCCESS", "n/0017/"},
		{"n/", "n/0017/a.dcm n/0017/_SUCCESS n/0018/a.dcm", "n/0017/"},
		{"n/", "n/_SUCCESS n/0017/_SUCCESS n/0018/a.dcm", "n/0017/ n/"},
	} {
		keys := strings.Fields(test.keys)
		for range 2 {
			slides := SlideSet{}
			for _, key := range keys {
				slides.AddKey(test.prefix, key)
			}
			actual := strings.ReplaceAll(strings.Join(slices.Concat(slides.ListMarkers()...), " "), CompletionMarker, "")
			if actual != test.expectedSlides {
				t.Errorf("the keys %q under %q complete %q, expected %q", keys, test.prefix, actual, test.expectedSlides)
			}
			slices.Reverse(keys)
		}
	}
}
