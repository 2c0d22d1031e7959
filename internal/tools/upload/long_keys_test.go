package upload

import (
	"fmt"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestKeysThatJSONLengthensAreUploaded(t *testing.T) {
	const fileCount = 3000
	files := map[string]string{}
	for index := range fileCount {
		files[fmt.Sprintf("case/%d.dcm", index)] = "tile"
	}
	config := Config{Directory: createDirectory(t, files), Prefix: strings.Repeat("&", 1000)}
	if summary := startFakeGateway(t).runUpload(t, config, ""); summary.FailureCount > 0 || summary.CompletedCount != 1 {
		t.Errorf("the upload has %+v, expected one completion and no failure", summary)
	}
}

func TestLongMarkerKeyFailsOnlyItsSlide(t *testing.T) {
	gateway, prefix := startFakeGateway(t), strings.Repeat("p", tile.MaxKeyLength-len("/a/"+tile.CompletionMarker))
	config := Config{Directory: writeNamedFiles(t, "a/1.dcm bb/1.dcm"), Prefix: prefix}
	if summary := gateway.runUpload(t, config, ""); summary.FailureCount != 1 || summary.CompletedCount != 1 {
		t.Errorf("the upload has %+v, expected one failure and one completion", summary)
	}
	gateway.requireKeys(t, prefix+"/a/1.dcm "+prefix+"/a/_SUCCESS")
}
