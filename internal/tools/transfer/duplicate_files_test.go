package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"stripeseal/client"
)

// The file of the key "a/b" is escaped only while "a" is a key too.
func TestTwoFilesOfOneKeyAreReported(t *testing.T) {
	const plainName = "a/b"
	escapedName := (&fileNamer{files: []string{"a"}}).assignFile(plainName).name
	for _, test := range []struct {
		name          string
		first, second map[string]string
		removedName   string
		outdatedName  string
	}{
		{"escaped-then-plain", map[string]string{"a": "x", "a/b": "old"}, map[string]string{"a/b": "new"}, "a", escapedName},
		{"plain-then-escaped", map[string]string{"a/b": "old"}, map[string]string{"a": "x", "a/b": "new"}, "", plainName},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			exportStore(t, newMemoryStore(test.first), "", directory)
			expectedFailures := map[string]string{"a/b": "remove " + filepath.Join(directory, test.outdatedName)}
			if test.removedName == "" {
				expectedFailures["a"] = "both a file and a directory"
			} else {
				requireNoError(t, os.Remove(filepath.Join(directory, test.removedName)))
			}
			store, failures := newMemoryStore(test.second), map[string]string{}
			_, err := ExportAndMerge(t.Context(), store, Location{Bucket: "bucket"}, directory, recordFailures(failures))
			requireNoError(t, err)
			checkFailures(t, failures, expectedFailures)
			checkTiles(t, importTree(t, directory, "", map[string]string{
				filepath.Join(directory, plainName): "same key", filepath.Join(directory, escapedName): "same key",
			}), map[string]client.Tile{})

			requireNoError(t, os.Remove(filepath.Join(directory, test.outdatedName)))
			exportStore(t, store, "", directory)
			checkTiles(t, importTree(t, directory, "", nil), store.tiles)
		})
	}
}
