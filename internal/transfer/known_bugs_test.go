package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"stripeseal/internal/knownbug"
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

// Every tile is renamed after the first partition has finished.
func testKnownBugRenameAcrossPartitions(r *importTrial) {
	r.requireSummary(Summary{CopiedCount: 7})
	original := r.listCopies()
	for key := range original {
		r.putObject("renamed-"+key, r.objects[key])
		r.runLocked(func() { delete(r.objects, key) })
	}
	r.job.Deletes, r.job.Partition = true, Partition{Index: 1, Count: 2}
	_, err := r.runImport()
	requireNoError(r.T, err)
	copies := r.listCopies()
	knownbug.ExpectFailure(r.T, "has neither name", func(t *testing.T) {
		for key := range original {
			if copies[key].Key == "" && copies["renamed-"+key].Key == "" {
				t.Errorf("the backup has neither name of %q", key)
			}
		}
	})
}
