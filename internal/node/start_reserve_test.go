package node

import (
	"errors"
	"os"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestStartReserveIsReleasedOnlyOnAFullFileSystem(t *testing.T) {
	for _, test := range []struct {
		space      device.Space
		isReleased bool
	}{
		{device.Space{Free: minStartReserveSize}, false},
		{device.Space{Free: minStartReserveSize - 1}, true},
		{device.Space{Free: 1 << 30, IsLowOnInodes: true}, false},
		{device.Space{Free: 1 << 30, IsLowOnInodes: true, IsOutOfInodes: true}, true},
	} {
		reserve := newStartReserve(t.TempDir(), 0)
		if err := reserve.createFiles(); err != nil {
			t.Fatal(err)
		}
		reserve.getSpace = func() (device.Space, error) { return test.space, nil }
		if err := reserve.releaseIfFull(); err != nil {
			t.Fatal(err)
		}
		if err := reserve.createFiles(); !errors.Is(err, device.ErrNoSpace) {
			t.Errorf("createFiles returned %v with %+v, expected ErrNoSpace", err, test.space)
		}
		if files, _ := os.ReadDir(reserve.path); test.isReleased && len(files) > 0 || !test.isReleased && len(files) != startReserveFileCount {
			t.Errorf("the reserve has %d files with %+v, expected isReleased %v", len(files), test.space, test.isReleased)
		}
	}
}
