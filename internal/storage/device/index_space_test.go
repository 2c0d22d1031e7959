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
	// The write would take more than three quarters of the free space.
	fileSystem.getSpace = func() (Space, error) { return Space{Total: 1 << 30, Free: appendSize * 5 / 4}, nil }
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

func TestIndexCompactionLeavesItsReserveOrAQuarterOfTheFreeSpace(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	for initialSize, expectedSize := range map[int64]int64{512 << 20: maxCompactionReserveSize, 32 << 20: 8 << 20} {
		fileSystem, freeSize := directory.NewIndexFS(), initialSize
		fileSystem.getSpace = func() (Space, error) { return Space{Total: 1 << 30, Free: freeSize}, nil }
		for fileSystem.checkCompactionSpace(appendSize) == nil {
			freeSize -= appendSize
		}
		if freeSize != expectedSize {
			t.Errorf("a compaction left %d of %d free bytes, expected %d", freeSize, initialSize, expectedSize)
		}
	}
}
