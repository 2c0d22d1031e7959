package node

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

func TestCountersAreReadableWithoutADurableSave(t *testing.T) {
	written := sched.Real{}.NewSignal()
	ssd, err := device.OpenDirectory(t.TempDir(), device.Options{OnWrite: written.Notify})
	if err != nil {
		t.Fatal(err)
	}
	drives := newDriveList(ssd, status.DeviceInfo{})
	if err := ssd.WriteFile(counterFileName, drives.encodeCounters()); err != nil {
		t.Fatal(err)
	}
	go runRecentCounterWriter(ssd, written, drives)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		counters, err := readCounters(ssd)
		if err == nil && counters.Devices[0].Written[device.CauseMetadata] == device.BlockSize {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the saved counters are %v with error %v, expected one block of metadata", counters, err)
		}
	}
}
