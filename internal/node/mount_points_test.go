package node

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestNoDiskIsCreatedOnAnEmptyMountPoint(t *testing.T) {
	mountPoint, isMounted := filepath.Join(t.TempDir(), "hdd"), true
	statPath := func(path string) (os.FileInfo, error) {
		info, err := os.Stat(path)
		if err == nil && isMounted && strings.HasPrefix(path, mountPoint) {
			info.Sys().(*syscall.Stat_t).Dev++
		}
		return info, err
	}
	running := &process{config: FileConfig{Directory: t.TempDir()}, written: sched.Real{}.NewSignal()}
	config := DiskFileConfig{Path: filepath.Join(mountPoint, "stripeseal", "chunks"), MayFormat: true}
	// The disk is new, then not mounted, and then replaced.
	for _, isMounted = range []bool{true, false, true} {
		if err := os.Mkdir(mountPoint, 0o700); err != nil {
			t.Fatal(err)
		}
		file, err := running.openCapacityDirectory(config, nil, statPath).Create("chunks", device.BlockSize)
		if entries, _ := os.ReadDir(mountPoint); isMounted != (err == nil) || isMounted != (len(entries) > 0) {
			t.Fatalf("with isMounted %v, Create returned %v and left %v", isMounted, err, entries)
		}
		if err == nil {
			file.Close()
		}
		if err := os.RemoveAll(mountPoint); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBindMountOfAnEmptyMountPointIsRecognized(t *testing.T) {
	disk, hostDirectory := mount{"/mnt/disk-0", "/"}, mount{"/mnt/disk-0", "/mnt/hdd"}
	if !hostDirectory.isParentOf(disk) || disk.isParentOf(hostDirectory) || disk.isParentOf(disk) {
		t.Fatal("only the directory of the host may count as an unmounted disk")
	}
}
