package transfer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"stripeseal/internal/testing/syscallfault"

	"golang.org/x/sys/unix"
)

func TestExportSyncsEachFileAndDirectory(t *testing.T) {
	syscallfault.Run(t, unix.SYS_FSYNC, unix.EIO, func() {
		directory, failures := createTree(t, map[string]string{"replaced": "old"}), map[string]string{}
		store := newMemoryStore(map[string]string{"replaced": "new", "a/b/created": "new"})
		_, err := Export(t.Context(), store, Location{Bucket: "bucket"}, directory, recordFailures(failures))
		for _, name := range []string{".", "a", "a/b"} {
			if !errors.Is(err, unix.EIO) || !strings.Contains(err.Error(), fmt.Sprintf("directory %q", name)) {
				t.Errorf("the error is %v, expected that of the sync of %q", err, name)
			}
		}
		checkFailures(t, failures, map[string]string{"replaced": "sync", "a/b/created": "sync"})
		checkTree(t, directory, map[string]string{"replaced": "old", "a/b/created": "new"})
	})
}

func TestManifestIsSynced(t *testing.T) {
	syscallfault.Run(t, unix.SYS_FSYNC, unix.EIO, func() {
		directory, err := os.OpenRoot(t.TempDir())
		requireNoError(t, err)
		defer directory.Close()
		err = new(manifestWriter).appendManifest(directory, []manifestRecord{{File: "a", ContentType: "text/plain"}})
		if !errors.Is(err, unix.EIO) {
			t.Errorf("the error is %v, expected that of the sync", err)
		}
	})
}
