package chunkstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
)

// requireDiskState probes the only disk, whose chunk 0 must be readable in any state.
func requireDiskState(t *testing.T, store *Store, expected DiskState) {
	t.Helper()
	for range 2 { // The first call may join a probe that began earlier.
		store.getDisks()[0].watchdog.Verify(time.Minute)
	}
	// Verify does not wait while an I/O is overdue.
	for deadline := time.Now().Add(device.MaxHangDetectionTime); store.GetStatus().Disks[0].State != expected; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the disk is %s, expected %s", store.GetStatus().Disks[0].State, expected)
		}
	}
	if missing := store.findMissing(makeIDs(0, 1)); (len(missing) == 0) != (expected == DiskOK) {
		t.Errorf("in the state %s, findMissing returned %v", expected, missing)
	}
	whole, wholeErr := store.readVerified(makeID(0), PriorityBulk, device.CauseRead)
	part, partErr := store.readRange(Extent{Chunk: makeID(0), Length: 100}, PriorityBulk, device.CauseRead)
	if !bytes.Equal(whole, makeData(0, fullLength)) || !bytes.Equal(part, makeData(0, 100)) {
		t.Errorf("in the state %s, the reads returned %v and %v", expected, wholeErr, partErr)
	}
	data := makeData(1, 100)
	if err := store.writeChunk(makeID(1), data, wire.Checksum(data), device.File.WriteAt, device.CauseSeal, false); (err == nil) != (expected == DiskOK) {
		t.Errorf("in the state %s, writeChunk returned %v", expected, err)
	}
}

func TestFileReplacedDiskOnlyServesReads(t *testing.T) {
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	drive := openDirectory(t)
	path := filepath.Join(drive.GetPath(), testFileName)
	requireNoError(os.WriteFile(path, make([]byte, 4<<20), 0o600))
	store := openReal(t, openDirectory(t), drive, testChunkSize)
	defer func() {
		store.getDisks()[0].fail(errOffline)
		store.getDisks()[0].waitForClose()
	}()
	writeChunks(t, store, 1, 1)

	epoch := store.GetStatus().StorageEpoch
	requireNoError(os.Rename(path, path+".renamed"))
	requireDiskState(t, store, DiskOK)

	// A stat of this link gives ELOOP, which is no evidence against the disk.
	requireNoError(os.Symlink(path, path+".link"), os.Rename(path+".link", path))
	requireDiskState(t, store, DiskOK)

	content, err := os.ReadFile(path + ".renamed")
	requireNoError(err, os.Remove(path), os.Remove(path+".renamed"))
	requireDiskState(t, store, DiskReadOnly)
	if store.GetStatus().StorageEpoch == epoch {
		t.Error("StorageEpoch is unchanged, so no leader verifies the chunks again")
	}
	// The copy lacks later writes to the open file, so only a reload puts it in service.
	requireNoError(os.WriteFile(path, content, 0o600))
	requireDiskState(t, store, DiskReadOnly)
	requireNoError(store.SetDisks([]DiskConfig{store.getDisks()[0].config}))
	requireDiskState(t, store, DiskOK)
}

func TestIdleDiskThatRefusesWritesOnlyServesReads(t *testing.T) {
	for _, operation := range []device.Operation{device.OperationWrite, device.OperationSync} {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 5)
			n.sleep(time.Minute)
			n.capacityDisks[0].InjectError(operation, syscall.EROFS)
			before := n.store.GetStatus()
			n.sleep(writeProbeInterval)
			if during := n.store.GetStatus(); during.Disks[0].State != DiskReadOnly || during.StorageEpoch == before.StorageEpoch {
				t.Fatalf("the status is %+v, expected a read-only disk and a new epoch", during)
			}
			n.requireMissingCount(makeIDs(0, 5), 5)
			n.requireChunk(0, fullLength)
			n.capacityDisks[0].ClearFaults()
			n.sleep(time.Minute)
			n.requireMissingCount(makeIDs(0, 5), 0)
		})
	}
}

func TestBusyDiskThatRefusesWritesOnlyServesReads(t *testing.T) {
	for _, cause := range []error{syscall.EROFS, syscall.EPERM} {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 5)
			n.capacityDisks[0].InjectError(device.OperationWrite, cause)
			if err := n.write(5, fullLength, device.CauseSeal); err == nil {
				t.Fatal("the write has succeeded")
			}
			n.sleep(time.Minute)
			if state := n.store.GetStatus().Disks[0].State; state != DiskReadOnly {
				t.Fatalf("the state is %v, expected a read-only disk", state)
			}
			n.requireChunk(0, fullLength)
			n.capacityDisks[0].ClearFaults()
			n.sleep(time.Minute)
			n.requireMissingCount(makeIDs(0, 5), 0)
			n.writeRange(6, 8)
		})
	}
}
