package node

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestHungMountDoesNotBlockTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statHungPath := func(string) (os.FileInfo, error) {
			<-t.Context().Done()
			return nil, os.ErrNotExist
		}
		starting := &process{written: sched.Real{}.NewSignal()}
		disk := starting.openCapacityDirectory(DiskFileConfig{Path: "/hung/chunks"}, nil, statHungPath)
		if _, err := disk.Open("chunks"); !errors.Is(err, device.ErrHung) {
			t.Fatalf("Open returned %v, expected %v", err, device.ErrHung)
		}
	})
}
