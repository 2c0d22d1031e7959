package transfer

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/tools/progress"
)

func TestKnownBugFileWithoutARecordIsNotVerified(t *testing.T) {
	knownbug.ExpectFailure(t, "a damaged file was imported", func(t *testing.T) {
		directory, restored := t.TempDir(), newMemoryStore(nil)
		exportStore(t, newMemoryStore(map[string]string{"a": "old"}), "", directory)
		requireNoError(t, os.WriteFile(filepath.Join(directory, "a"), []byte("new"), 0o644))
		_, err := Import(t.Context(), restored, directory, Location{Bucket: "bucket"}, recordFailures(map[string]string{}))
		if requireNoError(t, err); len(restored.tiles) > 0 {
			t.Error("a damaged file was imported")
		}
	})
}

// The source has the tile at all times, but never on the page that is being listed.
func testKnownBugRepeatedRenames(r *importTrial) {
	r.requireSummary(progress.Summary{CopiedCount: 7})
	name := "c"
	r.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ string) bool {
		r.runLocked(func() {
			object := r.objects[name]
			delete(r.objects, name)
			if name = "z"; request.URL.Query().Has("continuation-token") {
				name = "0"
			}
			r.objects[name] = object
		})
		return false
	})
	r.job.Deletes = true
	_, err := r.runImport()
	requireNoError(r.T, err)
	copies := r.listCopies()
	knownbug.ExpectFailure(r.T, "has no name", func(t *testing.T) {
		if len(copies) < 7 {
			t.Error("the backup has no name of the renamed tile")
		}
	})
}
