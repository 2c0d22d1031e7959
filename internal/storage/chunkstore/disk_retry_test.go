package chunkstore

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/internal/storage/device"
)

// lateDisk fails to open a file until err is nil.
type lateDisk struct {
	device.Disk
	err error
}

func (d *lateDisk) Open(name string) (device.File, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.Disk.Open(name)
}

// mountLate reopens the node's only disk, which fails with openErr for a minute.
func (n *testNode) mountLate(openErr error) {
	configs := n.listDiskConfigs(false)
	late := &lateDisk{configs[0].Disk, openErr}
	configs[0].Disk = late
	for _, isOffline := range []bool{true, false} {
		configs[0].IsOffline = isOffline
		n.requireError(n.store.SetDisks(configs), nil)
	}
	n.sleep(time.Minute)
	n.requireMissingCount(makeIDs(0, 5), 5)
	late.err = nil
	n.sleep(2 * openRetryInterval)
}

func TestDiskEntersServiceOnceItCanBeOpened(t *testing.T) {
	for _, openErr := range []error{fs.ErrNotExist, syscall.EBUSY, syscall.EACCES} {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 5)
			n.mountLate(openErr)
			n.requireMissingCount(makeIDs(0, 5), 0)
			n.writeRange(5, 10)
		})
	}
}

func TestLateDiskOfAnotherNodeStaysOutOfService(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 5)
		foreign := n.capacityDisks[0]
		n.config.NodeID++
		n.capacityDisks[0] = device.NewMemoryDisk()
		n.restart()
		n.capacityDisks[0] = foreign
		n.mountLate(fs.ErrNotExist)
		if status := n.store.GetStatus().Disks[0]; status.State != DiskFailed || !strings.Contains(status.Error, "belongs to node 7") {
			t.Fatalf("the disk is %s, expected a failure that names its owner", status)
		}
	})
}

func TestLateDiskThatWasSetOfflineStaysClosed(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 5)
		n.main.Go(func() {
			n.sleep(30 * time.Second)
			configs := n.listDiskConfigs(false)
			configs[0].IsOffline = true
			n.requireError(n.store.SetDisks(configs), nil)
		})
		n.mountLate(fs.ErrNotExist)
		n.requireMissingCount(makeIDs(0, 5), 5)
	})
}
