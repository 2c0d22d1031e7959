package node

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/sched"
	"stripeseal/internal/status"
)

const indexDirectoryName = "index"

// openDevices sets the disks and the store of config.
func (p *process) openDevices(stateDirectory string, config *Config) error {
	ssdThrottle, capacityThrottle := device.ThrottleNone, device.ThrottleNone
	if p.config.IsThrottled {
		ssdThrottle, capacityThrottle = device.ThrottleSSD, device.ThrottleHDD
	}
	// The counters are an option of the device that stores them.
	uncounted, err := device.OpenDirectory(stateDirectory, device.Options{})
	if err != nil {
		return err
	}
	saved, err := readCounters(uncounted)
	if err != nil {
		return err
	}
	saved.addDisks(p.config.CapacityDisks)
	counters := saved.Devices
	written := sched.Real{}.NewSignal()
	ssd, err := device.OpenDirectory(stateDirectory, device.Options{Throttle: ssdThrottle, IsVolatile: p.config.IsVolatile, InitialCounters: counters[0], OnWrite: written.Notify})
	if err != nil {
		return err
	}
	store, err := kv.OpenPebble(ssd, indexDirectoryName, kv.PebbleOptions{
		CacheSize: int64(p.config.CacheSize / 16 * 3), MemTableSize: int64(p.config.MemTableSize), Logger: p.logger, OnFailure: p.reportFailure,
	})
	if err != nil {
		return err
	}
	go p.scrubIndex(store)
	config.SSD, config.Store = ssd, store
	config.DeviceInfos = []status.DeviceInfo{{Path: p.config.Directory, EnduranceBytes: int64(p.config.SSDEndurance)}}
	config.RemovedCounters = map[int]device.Counters{}
	for index, path := range saved.Paths {
		position := slices.IndexFunc(p.config.CapacityDisks, func(disk DiskFileConfig) bool { return disk.Path == path })
		if position < 0 {
			config.RemovedCounters[1+index] = counters[1+index]
			config.DeviceInfos = append(config.DeviceInfos, status.DeviceInfo{Path: path})
			continue
		}
		disk := p.config.CapacityDisks[position]
		var opened device.Disk
		opened, err = device.OpenDirectory(filepath.Dir(disk.Path), device.Options{
			Throttle: capacityThrottle, IsVolatile: p.config.IsVolatile, IsExclusive: true, InitialCounters: counters[1+index], OnWrite: written.Notify,
		})
		if err != nil {
			opened = failedDisk{err: err, counters: counters[1+index]}
		}
		config.CapacityDisks = append(config.CapacityDisks, chunkstore.DiskConfig{Disk: opened, FileName: filepath.Base(disk.Path), Path: disk.Path, Size: int64(disk.Size), MayFormat: disk.MayFormat, IsDraining: disk.IsDraining})
		config.DeviceInfos = append(config.DeviceInfos, status.DeviceInfo{Path: disk.Path, EnduranceBytes: int64(disk.Endurance)})
	}
	go runRecentCounterWriter(ssd, written, config)
	return nil
}

// scrubIndex verifies the index once a day. The store reports damage to its OnFailure.
func (p *process) scrubIndex(store *kv.Pebble) {
	const firstDelay, interval, bytesPerSecond = time.Hour, 24 * time.Hour, 1 << 20
	for time.Sleep(firstDelay); ; time.Sleep(interval) {
		if err := store.Scrub(context.Background(), bytesPerSecond); err != nil {
			p.logger.Warn("index scrub failed", "error", err)
		}
	}
}

// failedDisk is a capacity disk whose directory cannot be opened. The node serves without it.
type failedDisk struct {
	err      error
	counters device.Counters
}

func (d failedDisk) Open(string) (device.File, error)          { return nil, d.err }
func (d failedDisk) Create(string, int64) (device.File, error) { return nil, d.err }
func (d failedDisk) Remove(string) error                       { return d.err }
func (d failedDisk) List(string) ([]string, error)             { return nil, d.err }
func (d failedDisk) ReadFile(string) ([]byte, error)           { return nil, d.err }
func (d failedDisk) WriteFile(string, []byte) error            { return d.err }
func (d failedDisk) GetCounters() device.Counters              { return d.counters }
func (d failedDisk) GetFreeSpace() (int64, error)              { return 0, d.err }
