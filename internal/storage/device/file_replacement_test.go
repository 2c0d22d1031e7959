package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestCheckPaths(t *testing.T) {
	for name, test := range map[string]struct {
		removedName string
		isClosed    bool
		expected    error
	}{
		"open file":     {"journal-1", false, ErrFileReplaced},
		"closed file":   {"journal-1", true, nil},
		"other prefix":  {"table", false, nil},
		"required file": {"LOCK", true, ErrFileReplaced},
		"directory":     {"", false, ErrFileReplaced},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := OpenDirectory(filepath.Join(t.TempDir(), "state"), Options{IsVolatile: true})
			if err != nil {
				t.Fatal(err)
			}
			for _, fileName := range []string{"journal-1", "table", "LOCK"} {
				file, err := directory.Create(fileName, BlockSize)
				if err != nil {
					t.Fatal(err)
				}
				if test.isClosed {
					_ = file.Close()
				} else {
					t.Cleanup(func() { _ = file.Close() })
				}
			}
			if err := errors.Join(directory.CheckPaths("LOCK", "journal"), os.RemoveAll(filepath.Join(directory.GetPath(), test.removedName))); err != nil {
				t.Fatal(err)
			}
			if err := directory.CheckPaths("LOCK", "journal"); !errors.Is(err, test.expected) {
				t.Errorf("CheckPaths returned %v, expected %v", err, test.expected)
			}
		})
	}
}
