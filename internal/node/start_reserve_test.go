package node

import (
	"errors"
	"os"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestStartReserveReleasesOnlyWhatAStartNeeds(t *testing.T) {
	const fileSize, partFileCount, minInodeCount = minStartReserveSize / startReserveFileCount, startReserveFileCount / startReservePartCount, 16
	for _, test := range []struct{ freeSize, freeInodeCount, releasedCount int }{
		{minStartReserveSize / startReservePartCount, 1000, 0},
		{0, 1000, partFileCount},
		{1 << 30, minInodeCount, 0},
		{1 << 30, 0, minInodeCount},
	} {
		reserve := newStartReserve(t.TempDir(), 0)
		if err := reserve.createFiles(); err != nil {
			t.Fatal(err)
		}
		countReleased := func() int {
			files, _ := os.ReadDir(reserve.path)
			return startReserveFileCount - len(files)
		}
		reserve.getSpace = func() (device.Space, error) {
			inodeCount := test.freeInodeCount + countReleased()
			return device.Space{Free: int64(test.freeSize + countReleased()*fileSize), IsOutOfInodes: inodeCount < minInodeCount, IsLowOnInodes: inodeCount < 256}, nil
		}
		if err := reserve.releaseIfFull(); err != nil {
			t.Fatal(err)
		}
		if err := reserve.createFiles(); !errors.Is(err, device.ErrNoSpace) || countReleased() != test.releasedCount {
			t.Errorf("%d files are released with %+v, and createFiles returned %v; expected ErrNoSpace", countReleased(), test, err)
		}
	}
}
