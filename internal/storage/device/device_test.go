package device

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func fillBlocks(count int, value byte) []byte {
	buffer := AllocateBuffer(count * BlockSize)
	for index := range buffer {
		buffer[index] = value
	}
	return buffer
}

func openTestDirectory(t *testing.T, path string, options Options) *Directory {
	directory, err := OpenDirectory(path, options)
	requireNoError(t, err)
	return directory
}

func createTestFile(t *testing.T, disk Disk, size int64) File {
	file, err := disk.Create("data", size)
	requireNoError(t, err)
	return file
}

func readFirstBytes(t *testing.T, disk Disk) (values []byte) {
	file, err := disk.Open("data")
	requireNoError(t, err)
	content := make([]byte, file.Size())
	requireNoError(t, file.ReadAt(content, 0, CauseRead), file.Close())
	for stored := range slices.Chunk(content, BlockSize) {
		values = append(values, stored[0])
	}
	return values
}

func TestDiskContract(t *testing.T) {
	for name, disk := range map[string]*meteredDisk{
		"memory":    NewMemoryDisk().Attach(sched.Real{}).(*meteredDisk),
		"directory": &openTestDirectory(t, filepath.Join(t.TempDir(), "a", "b"), Options{}).meteredDisk,
		"volatile":  &openTestDirectory(t, t.TempDir(), Options{IsVolatile: true}).meteredDisk,
	} {
		t.Run(name, func(t *testing.T) {
			file := createTestFile(t, disk, 5*BlockSize)
			requireNoError(t, file.WriteAt(fillBlocks(4, 1), 0, CauseSeal), file.WriteAt(fillBlocks(1, 2), BlockSize, CauseRepair), file.Discard(2*BlockSize, BlockSize))
			for range 2 {
				if values := readFirstBytes(t, disk); !bytes.Equal(values, []byte{1, 2, 0, 1, 0}) {
					t.Fatalf("blocks are %v", values)
				}
				requireNoError(t, file.Sync())
			}
			pair := make([]byte, 2)
			requireNoError(t, file.ReadAt(pair, BlockSize-1, CauseScrub))
			counters := disk.GetCounters()
			if !bytes.Equal(pair, []byte{1, 2}) || counters.Read[CauseScrub] != 2*BlockSize || counters.Written[CauseSeal] != 4*BlockSize {
				t.Fatalf("read %v with counters %+v", pair, counters)
			}
			for index, err := range []error{
				file.ReadAt(pair, 5*BlockSize-1, CauseRead), file.WriteAt(fillBlocks(1, 0), 1, CauseSeal),
				file.WriteAt(fillBlocks(2, 0)[1:BlockSize+1], 0, CauseSeal), file.Discard(0, 6*BlockSize),
			} {
				if err == nil {
					t.Errorf("invalid request %d succeeded", index)
				}
			}
			disk.InjectError(OperationWrite, ErrNoSpace)
			if err := file.WriteAt(fillBlocks(1, 0), 0, CauseSeal); !errors.Is(err, ErrNoSpace) || disk.GetCounters() != counters {
				t.Fatalf("WriteAt returned %v, expected ErrNoSpace without traffic", err)
			}
			disk.ClearFaults()
			requireNoError(t, file.Close(), disk.WriteFile("label", []byte("old")), disk.WriteFile("label", []byte("new")))
			content, readErr := disk.ReadFile("label")
			names, listErr := disk.List("")
			requireNoError(t, readErr, listErr)
			if string(content) != "new" || !slices.Equal(names, []string{"data", "label"}) {
				t.Fatalf("content is %q and names are %v", content, names)
			}
			if _, err := disk.ReadFile("data"); !errors.Is(err, ErrChecksum) {
				t.Fatalf("ReadFile returned %v, expected ErrChecksum", err)
			}
			requireNoError(t, disk.Remove("data"))
			if _, err := disk.Open("data"); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("Open returned %v, expected fs.ErrNotExist", err)
			}
		})
	}
}

func TestVolatileWritesReachFileAtSync(t *testing.T) {
	path := t.TempDir()
	file := createTestFile(t, openTestDirectory(t, path, Options{IsVolatile: true}), 2*BlockSize)
	requireNoError(t, file.WriteAt(fillBlocks(2, 1), 0, CauseSeal), file.Sync(), file.WriteAt(fillBlocks(1, 2), 0, CauseSeal), file.Close())
	if values := readFirstBytes(t, openTestDirectory(t, path, Options{})); !bytes.Equal(values, []byte{1, 1}) {
		t.Fatalf("blocks are %v, expected only the synced write", values)
	}
}

func TestCrashKeepsSubsetOfUnsyncedBlocks(t *testing.T) {
	disk := NewMemoryDisk()
	file := createTestFile(t, disk.Attach(sched.Real{}), 3*BlockSize)
	requireNoError(t, file.WriteAt(fillBlocks(3, 1), 0, CauseSeal), file.Sync(), file.WriteAt(fillBlocks(2, 2), BlockSize, CauseSeal))
	outcomes := map[string]bool{}
	for seed := range uint64(60) {
		clone := disk.Clone()
		clone.Crash(rand.New(rand.NewPCG(seed, 0)))
		outcomes[string(readFirstBytes(t, clone.Attach(sched.Real{})))] = true
	}
	if len(outcomes) != 4 || !outcomes["\x01\x01\x02"] || !outcomes["\x01\x02\x01"] {
		t.Fatalf("outcomes are %#v, expected every subset of two blocks", outcomes)
	}
	if locations := disk.FindBytes([]byte{1, 2}); !slices.Equal(locations, []Location{{Name: "data", Offset: BlockSize - 1}}) {
		t.Fatalf("locations are %v", locations)
	}
}

func TestThrottleServiceTimes(t *testing.T) {
	const size = 900 * BlockSize
	for throttle, expected := range map[Throttle]time.Duration{
		ThrottleHDD: 5*hddSeekTime + 6*size*time.Second/hddBytesPerSecond,
		ThrottleSSD: 6*size*time.Second/ssdBytesPerSecond + ssdSyncTime,
	} {
		requireNoError(t, sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
			disk := NewMemoryDisk()
			disk.SetThrottle(throttle)
			file, buffer := createTestFile(t, disk.Attach(process), 2*size), AllocateBuffer(size)
			start := process.Now()
			requireNoError(t, file.WriteAt(buffer, 0, CauseSeal), file.WriteAt(buffer, size, CauseSeal), file.Sync())
			sched.RunParallel(process, 4, func(int) { requireNoError(t, file.ReadAt(buffer, 0, CauseRead)) })
			if elapsed := process.Now() - start; elapsed < expected || elapsed > expected+3*memorySyncTime {
				t.Errorf("throttle %d took %v, expected %v", throttle, elapsed, expected)
			}
		}))
	}
}

func FuzzSmallFile(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stored []byte) {
		if content, err := decodeSmallFile(stored); err == nil && len(content) >= len(stored) {
			t.Fatalf("%d stored bytes gave %d bytes of content", len(stored), len(content))
		}
	})
}
