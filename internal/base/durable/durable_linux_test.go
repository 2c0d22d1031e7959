package durable

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/testing/syscallfault"
)

func TestFailedSyncIsReportedAndKeepsTheOldFile(t *testing.T) {
	syscallfault.Run(t, unix.SYS_FSYNC, unix.EIO, func() {
		directory := t.TempDir()
		path := filepath.Join(directory, "key")
		if err := os.WriteFile(path, []byte("old"), 0o600); err != nil {
			t.Fatal(err)
		}
		err := WriteFile(path, []byte("new"), 0o600)
		content, _ := os.ReadFile(path)
		entries, _ := os.ReadDir(directory)
		if !errors.Is(err, unix.EIO) || string(content) != "old" || len(entries) != 1 {
			t.Errorf("WriteFile returned %v, and left %q and the files %v", err, content, entries)
		}
		if err := MkdirAll(filepath.Join(directory, "a/b"), 0o700); !errors.Is(err, unix.EIO) {
			t.Errorf("MkdirAll returned %v, expected the error of the sync", err)
		}
	})
}

func TestReplacedFileKeepsItsOwner(t *testing.T) {
	const nobodyID = 65534
	path, ownerID := filepath.Join(t.TempDir(), "a/b/key"), cmp.Or(os.Geteuid(), nobodyID)
	err := errors.Join(MkdirAll(filepath.Dir(path), 0o700), WriteFile(path, []byte("first"), 0o640),
		os.Chown(path, ownerID, -1), WriteFile(path, []byte("next"), 0o640))
	var info unix.Stat_t
	if err := errors.Join(err, unix.Stat(path, &info)); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	if string(content) != "next" || int(info.Uid) != ownerID || info.Mode&0o777 != 0o640 {
		t.Errorf("the file has %q, the owner %d and the mode %o", content, info.Uid, info.Mode)
	}
}
