package tile

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestSlideSetCompletesOnlyTheSlidesOfTheUpload(t *testing.T) {
	for _, test := range []struct{ prefix, keys, expectedSlides string }{
		{"", "a S.dzi S_files/0/0_0.jpeg", "S_files/"},
		{"site/", "site/S.dzi site/S.zarr/0/0 site/S.zarr/labels/0", "site/S.zarr/labels/ site/S.zarr/"},
		{"n/", "n/0017/a.dcm n/0018/a.dcm", "n/0017/ n/0018/"},
		{"n/", "n/notes.txt n/2024/notes.txt n/2024/0018/a.dcm", "n/2024/0018/"},
		{"n/", "n/17/a.dcm n/18/a.dcm", "n/17/ n/18/"},
		{"n/", "n/a.dcm n/0018/a.dcm", "n/0018/"},
		{"n/", "n/_SUCCESS n/0018/a.dcm", "n/0018/ n/"},
		{"n/", "n/0/1_1.jpeg n/1/1_1.jpeg", "n/"},
		{"n/", "n/.zattrs n/100/0/.zarray", "n/100/ n/"},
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

// The Python package is tested with the same file.
func TestSlidesOfAKey(t *testing.T) {
	var expectedByKey map[string][]string
	content, err := os.ReadFile("testdata/slides.json")
	if err == nil {
		err = json.Unmarshal(content, &expectedByKey)
	}
	if err != nil || len(expectedByKey) == 0 {
		t.Fatalf("read the test vectors: %v", err)
	}
	for key, expected := range expectedByKey {
		if actual := ListSlides(key); !slices.Equal(actual, expected) {
			t.Errorf("the slides of %q are %q, expected %q", key, actual, expected)
		}
	}
}
