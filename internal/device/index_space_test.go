package device

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestIndexCompactionLeavesTheLastSpaceToFlushes(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	fileSystem := directory.NewIndexFS()
	fileSystem.getSpace = func() (Space, error) { return Space{Total: 1 << 30, Free: 32 << 20}, nil }
	for category, expected := range map[vfs.DiskWriteCategory]error{compactionCategory: ErrNoSpace, "pebble-memtable-flush": nil} {
		file, err := fileSystem.Create(filepath.Join(directory.GetPath(), string(category)), category)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.Write(make([]byte, appendSize))
		if err = errors.Join(err, file.Close()); !errors.Is(err, expected) {
			t.Errorf("a write of the category %s returned %v, expected %v", category, err, expected)
		}
	}
}
