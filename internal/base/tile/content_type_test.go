package tile

import (
	"maps"
	"os"
	"regexp"
	"testing"
)

func TestPythonHasTheSameContentTypes(t *testing.T) {
	source, err := os.ReadFile("../../../python/src/stripeseal/_content_types.py")
	copied := map[string]string{}
	for _, match := range regexp.MustCompile(`"(\..+)": "(.+)"`).FindAllStringSubmatch(string(source), -1) {
		copied[match[1]] = match[2]
	}
	if err != nil || !maps.Equal(copied, contentTypes) {
		t.Errorf("the Python package has %v with the error %v, expected %v", copied, err, contentTypes)
	}
}
