package device_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func getKernelCounter(t *testing.T, name string) (size int64) {
	content, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Skipf("the kernel has no I/O accounting: %v", err)
	}
	_, rest, _ := strings.Cut(string(content), "\n"+name+":")
	if _, err := fmt.Sscan(rest, &size); err != nil {
		t.Fatal(err)
	}
	return size
}

// compareWithKernel allows the kernel to count more, for the file system's own metadata.
func compareWithKernel(t *testing.T, directory *device.Directory, maxRatio float64, write func() error) {
	sumWritten := func() (size int64) {
		for _, written := range directory.GetCounters().Written {
			size += written
		}
		return size
	}
	kernelSize, countedSize := -getKernelCounter(t, "write_bytes"), -sumWritten()
	if err := write(); err != nil {
		t.Fatal(err)
	}
	kernelSize, countedSize = kernelSize+getKernelCounter(t, "write_bytes"), countedSize+sumWritten()
	if kernelSize == 0 {
		t.Skip("the temporary directory is not on a block device")
	}
	ratio := float64(kernelSize) / float64(countedSize)
	t.Logf("the kernel counted %d bytes, %.3f times ours", kernelSize, ratio)
	if ratio < 0.98 || ratio > maxRatio {
		t.Errorf("ratio is %.3f, expected 0.98 to %.2f", ratio, maxRatio)
	}
}

func TestDirectWritesMatchKernelCount(t *testing.T) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		writeSize int64
		write     func(device.File, []byte, int64, device.Cause) error
	}{{16 << 10, device.File.WriteAt}, {1 << 20, device.File.WriteAt}, {16 << 10, device.File.WriteThrough}, {1 << 20, device.File.WriteThrough}} {
		writeSize := test.writeSize
		file, err := directory.Create("data", 8<<20)
		if err != nil {
			t.Fatal(err)
		}
		buffer := device.AllocateBuffer(int(writeSize))
		writeFile := func() (err error) {
			for offset := int64(0); offset < file.Size(); offset += writeSize {
				err = errors.Join(err, test.write(file, buffer, offset, device.CauseSeal), file.Sync())
			}
			return err
		}
		// The first write of a block also changes the inode and the allocation bitmap.
		compareWithKernel(t, directory, 1.02+3*device.BlockSize/float64(writeSize), writeFile)
		compareWithKernel(t, directory, 1.05, writeFile)
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyScrubReadsTheDeviceAfterWriteThrough(t *testing.T) {
	const size = 1 << 20
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	file, err := directory.Create("data", size)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	content := device.AllocateBuffer(size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	compareWithKernel(t, directory, 1.1, func() error { return file.WriteThrough(content, 0, device.CauseSeal) })
	for cause, expected := range map[device.Cause]bool{device.CauseRead: false, device.CauseScrub: true} {
		before, actual := getKernelCounter(t, "read_bytes"), make([]byte, size-3)
		if err := file.ReadAt(actual, 1, cause); err != nil || !bytes.Equal(actual, content[1:size-2]) {
			t.Fatalf("the read for %v returned other bytes, or error %v", cause, err)
		}
		if readSize := getKernelCounter(t, "read_bytes") - before; (readSize >= size) != expected {
			t.Errorf("the read for %v took %d of %d bytes from the device", cause, readSize, size)
		}
	}
}

func TestIndexWritesMatchKernelCount(t *testing.T) {
	directory, err := device.OpenDirectory(t.TempDir(), device.Options{})
	if err != nil {
		t.Fatal(err)
	}
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	if err != nil {
		t.Fatal(err)
	}
	compareWithKernel(t, directory, 1.1, func() (err error) {
		random, entry := rand.NewChaCha8([32]byte{}), make([]byte, 80)
		for range 10 {
			batch := store.NewBatch()
			for range 20000 {
				_, _ = random.Read(entry)
				batch.Set(entry[:30], entry[30:])
			}
			err = errors.Join(err, batch.Commit(), store.Flush())
		}
		return errors.Join(err, store.Close())
	})
}

func TestBlockDeviceIsExclusiveAndCountsDiscards(t *testing.T) {
	const size, discardSize = 8 << 20, 1 << 20
	image := filepath.Join(t.TempDir(), "image")
	if err := os.WriteFile(image, bytes.Repeat([]byte{1}, size), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := exec.Command("losetup", "--find", "--show", image).Output()
	if err != nil {
		t.Skipf("cannot attach a loop device: %v", err)
	}
	path := strings.TrimSpace(string(output))
	defer func() { _ = exec.Command("losetup", "--detach", path).Run() }()
	directory, err := device.OpenDirectory(filepath.Dir(path), device.Options{IsExclusive: true})
	if err != nil {
		t.Fatal(err)
	}
	file, err := directory.Open(filepath.Base(path))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := directory.Open(filepath.Base(path)); !errors.Is(err, syscall.EBUSY) {
		t.Errorf("a second Open returned %v, expected EBUSY", err)
	}
	content := make([]byte, 2)
	if err := errors.Join(file.ReadAt(content, discardSize-1, device.CauseRead), file.Discard(0, discardSize), file.ReadAt(content, discardSize-1, device.CauseRead)); err != nil {
		t.Fatal(err)
	}
	if counted := directory.GetCounters().Written[device.CauseDiscard]; file.Size() != size || counted != discardSize || !bytes.Equal(content, []byte{0, 1}) {
		t.Errorf("size is %d, the discard counted %d bytes, and the bytes around its end are %v", file.Size(), counted, content)
	}
}
