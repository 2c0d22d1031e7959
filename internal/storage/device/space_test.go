package device

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFileSystemWithoutASizeIsNotFull(t *testing.T) {
	for _, result := range []error{nil, unix.ENOSYS} {
		if space, err := querySpace(func(*unix.Statfs_t) error { return result }); space.Free < 1<<40 {
			t.Errorf("a statfs without a size that returns %v gave %d free bytes and error %v, expected no limit", result, space.Free, err)
		}
	}
	space, err := querySpace(func(stats *unix.Statfs_t) error {
		*stats = unix.Statfs_t{Bsize: BlockSize, Blocks: 100}
		return nil
	})
	if space.Free != 0 || err != nil {
		t.Errorf("a full file system gave %d free bytes and error %v, expected 0", space.Free, err)
	}
}
