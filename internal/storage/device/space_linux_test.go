package device

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	space, err := querySpace(func(stats *unix.Statfs_t) error {
		*stats = unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 100, Bavail: 10}
		return nil
	})
	if expected := (Space{Total: 409600, Free: 40960}); space != expected || err != nil {
		t.Errorf("querySpace returned %+v and %v, expected %+v", space, err, expected)
	}
}
