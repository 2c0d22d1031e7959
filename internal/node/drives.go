package node

import (
	"slices"
	"sync"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// CapacityDisk is one capacity disk of a node.
type CapacityDisk struct {
	chunkstore.DiskConfig
	// EnduranceBytes is the drive's write rating, or 0.
	EnduranceBytes int64
}

type drive struct {
	status.DeviceInfo
	disk device.Disk
}

// driveList has the SSD first, and then every capacity disk that the node has had. A path keeps its
// index, because the control group records the counters by index.
type driveList struct {
	mutex  sync.Mutex
	drives []drive
}

func newDriveList(ssd device.Disk, info status.DeviceInfo) *driveList {
	return &driveList{drives: []drive{{info, ssd}}}
}

// findIndex returns the index of a capacity disk, or 0. It needs the mutex.
func (l *driveList) findIndex(path string) int {
	return 1 + slices.IndexFunc(l.drives[1:], func(candidate drive) bool { return candidate.Path == path })
}

// setDrive adds a capacity disk, or replaces the one at its path.
func (l *driveList) setDrive(info status.DeviceInfo, disk device.Disk) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findIndex(info.Path); index > 0 {
		l.drives[index] = drive{info, disk}
	} else {
		l.drives = append(l.drives, drive{info, disk})
	}
}

// findDisk returns the capacity disk at path, or nil.
func (l *driveList) findDisk(path string) device.Disk {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.findIndex(path); index > 0 {
		return l.drives[index].disk
	}
	return nil
}

func (l *driveList) getCounters() []device.Counters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counters := make([]device.Counters, len(l.drives))
	for index := range l.drives {
		counters[index] = l.drives[index].disk.GetCounters()
	}
	return counters
}

func (l *driveList) getInfos() []status.DeviceInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	infos := make([]status.DeviceInfo, len(l.drives))
	for index := range l.drives {
		infos[index] = l.drives[index].DeviceInfo
	}
	return infos
}

// setCapacityDisks gives the disks their indexes. Other disks keep theirs, without a rating.
func (l *driveList) setCapacityDisks(disks []CapacityDisk) {
	for _, info := range l.getInfos()[1:] {
		l.setDrive(status.DeviceInfo{Path: info.Path}, l.findDisk(info.Path))
	}
	for _, disk := range disks {
		l.setDrive(status.DeviceInfo{Path: disk.Path, EnduranceBytes: disk.EnduranceBytes}, disk.Disk)
	}
}

func listDiskConfigs(disks []CapacityDisk) []chunkstore.DiskConfig {
	configs := make([]chunkstore.DiskConfig, len(disks))
	for index, disk := range disks {
		configs[index] = disk.DiskConfig
	}
	return configs
}

// SetCapacityDisks is chunkstore.Store.SetDisks, and keeps the byte counters of each path.
func (n *Node) SetCapacityDisks(disks []CapacityDisk) error {
	err := n.Chunks.SetDisks(listDiskConfigs(disks))
	if err == nil {
		n.config.drives.setCapacityDisks(disks)
	}
	return err
}

// GetDeviceCounters implements control.Source.
func (n *Node) GetDeviceCounters() []device.Counters { return n.config.drives.getCounters() }

// GetDiskStatuses returns the capacity disks by their index in GetDeviceCounters.
func (n *Node) GetDiskStatuses() map[int]chunkstore.DiskStatus {
	disks, drives := n.Chunks.MeasureDisks(), n.config.drives
	drives.mutex.Lock()
	defer drives.mutex.Unlock()
	statuses := make(map[int]chunkstore.DiskStatus, len(disks))
	for _, disk := range disks {
		// A disk has no index until SetCapacityDisks returns.
		if index := drives.findIndex(disk.Path); index > 0 {
			statuses[index] = disk
		}
	}
	return statuses
}
