package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestHungMountDoesNotBlockTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statHungPath := func(string) (os.FileInfo, error) {
			<-t.Context().Done()
			return nil, os.ErrNotExist
		}
		starting := &process{config: FileConfig{Directory: t.TempDir()}, written: sched.Real{}.NewSignal()}
		disk := starting.openCapacityDirectory(DiskFileConfig{Path: "/hung/chunks"}, nil, statHungPath)
		if _, err := disk.Open("chunks"); !errors.Is(err, device.ErrHung) {
			t.Fatalf("Open returned %v, expected %v", err, device.ErrHung)
		}
	})
}

func TestDirectoryThatAppearsAfterTheStartCanBeOpened(t *testing.T) {
	for _, statDelay := range []time.Duration{0, 2 * device.HangTimeout} {
		synctest.Test(t, func(t *testing.T) {
			statSlowly := func(path string) (os.FileInfo, error) {
				time.Sleep(statDelay)
				return os.Stat(path)
			}
			path, starting := filepath.Join(t.TempDir(), "mount", "chunks"), &process{config: FileConfig{Directory: t.TempDir()}, written: sched.Real{}.NewSignal()}
			disk := starting.openCapacityDirectory(DiskFileConfig{Path: path}, nil, statSlowly)
			time.Sleep(statDelay)
			if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
				t.Fatal(err)
			}
			file, err := disk.Open("chunks")
			if err != nil {
				t.Fatalf("after a stat of %v, Open returned %v", statDelay, err)
			}
			_ = file.Close()
		})
	}
}
