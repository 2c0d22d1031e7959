package chunkstore

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestDiskWithChunksAndNoLabelIsNotUnused(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.crash()
		n.process = n.main
		file, err := n.capacityDisks[0].Attach(n.main).Open(testFileName)
		n.requireError(err, nil)
		n.requireError(errors.Join(file.WriteAt(make([]byte, labelSize), 0, device.CauseMetadata), file.Close()), nil)
		if err := NewScanner(n.main, n.listDiskConfigs(true)).CheckUnused(); err == nil || !strings.Contains(err.Error(), "holds chunks") {
			t.Errorf("CheckUnused returned %v, expected a refusal", err)
		}
	})
}

func TestFindOwnerDoesNotWaitForAScan(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 50)
		n.crash()
		n.process = n.main
		n.capacityDisks[0].InjectDelay(time.Second)
		scanner := NewScanner(n.main, n.listDiskConfigs(false))
		scanner.ListShard(1)
		sched.Sleep(n.main, 5*time.Second)
		startTime := n.main.Now()
		if _, id, err := scanner.FindOwner(); id != n.config.NodeID || n.main.Now() > startTime {
			t.Errorf("FindOwner returned node %d and error %v after %v", id, err, n.main.Now()-startTime)
		}
	})
}

func TestFindOwnerDoesNotWaitForAHungDisk(t *testing.T) {
	runSimulation(t, 1, 2, func(n *testNode) {
		n.start()
		n.crash()
		n.process = n.main
		n.capacityDisks[0].InjectHang(true)
		n.world.After(time.Minute, n.capacityDisks[0].ClearFaults)
		scanner, startTime := NewScanner(n.main, n.listDiskConfigs(false)), n.main.Now()
		_, id, err := scanner.FindOwner()
		scanner.Stop()
		if elapsed := n.main.Now() - startTime; id != n.config.NodeID || elapsed > device.MaxHangDetectionTime {
			t.Errorf("FindOwner returned node %d and error %v, and Stop returned after %v", id, err, elapsed)
		}
	})
}
