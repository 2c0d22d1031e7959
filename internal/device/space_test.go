package device

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	if space := convertToSpace(&unix.Statfs_t{Bsize: BlockSize}); space.Free < 1<<40 {
		t.Errorf("a file system that reports no size has %d free bytes, expected no limit", space.Free)
	}
	if space := convertToSpace(&unix.Statfs_t{Bsize: BlockSize, Blocks: 100}); space.Free != 0 {
		t.Errorf("a full file system has %d free bytes, expected 0", space.Free)
	}
}
