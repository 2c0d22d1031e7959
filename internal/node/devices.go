package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

const (
	indexDirectoryName = "index"
	// journalFilePrefix starts the names of the journal's manifest and extents.
	journalFilePrefix = "journal"
)

// openDevices sets the disks and the store of config.
func (p *process) openDevices(stateDirectory string, config *Config) error {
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
	ssd, err := device.OpenDirectory(stateDirectory, p.getDeviceOptions(device.ThrottleSSD, saved.Devices[0]))
	if err != nil {
		return err
	}
	store, err := kv.OpenPebble(ssd, indexDirectoryName, kv.PebbleOptions{
		CacheSize: getIndexCacheSize(int64(p.memory.cacheSize)), MemTableSize: int64(p.config.MemTableSize), Logger: p.logger, OnFailure: p.reportFailure,
	})
	if err != nil {
		return err
	}
	go p.scrubIndex(store)
	config.SSD, config.Store, config.getSSDSpace = ssd, store, ssd.GetSpace
	config.checkSSDPaths = func() error { return checkSSDPaths(ssd, store) }
	config.drives = newDriveList(ssd, status.DeviceInfo{Path: p.config.Directory, EnduranceBytes: int64(p.config.SSDEndurance)})
	for index, path := range saved.Paths {
		config.drives.setDrive(status.DeviceInfo{Path: path}, unopenedDisk{counters: saved.Devices[1+index]})
	}
	config.CapacityDisks = p.openCapacityDisks(config.drives, p.config.CapacityDisks)
	go runRecentCounterWriter(ssd, p.written, config.drives)
	return nil
}

func checkSSDPaths(ssd *device.Directory, store *kv.Pebble) error {
	return errors.Join(ssd.CheckPaths(indexDirectoryName, journalFilePrefix), store.CheckPaths())
}

func (p *process) getDeviceOptions(throttle device.Throttle, counters device.Counters) device.Options {
	if !p.config.IsThrottled {
		throttle = device.ThrottleNone
	}
	return device.Options{Throttle: throttle, IsVolatile: p.config.IsVolatile, IsExclusive: true, InitialCounters: counters, OnWrite: p.written.Notify}
}

func (p *process) openCapacityDisks(drives *driveList, configs []DiskFileConfig) (disks []CapacityDisk) {
	for _, config := range configs {
		disks = append(disks, CapacityDisk{EnduranceBytes: int64(config.Endurance), DiskConfig: chunkstore.DiskConfig{
			Disk: p.openCapacityDirectory(config, drives.findDisk(config.Path), os.Stat), FileName: filepath.Base(config.Path), Path: config.Path,
			Size: int64(config.Size), MayFormat: config.MayFormat, IsDraining: config.IsDraining, IsOffline: config.IsOffline,
		}})
	}
	return disks
}

// openCapacityDirectory returns a disk that continues the counters of previous, which may be nil.
// It creates a missing directory only for a disk that may be formatted. A disk whose mount hangs is out of service.
func (p *process) openCapacityDirectory(config DiskFileConfig, previous device.Disk, statPath func(string) (os.FileInfo, error)) device.Disk {
	var counters device.Counters
	if previous != nil {
		counters = previous.GetCounters()
	}
	options := p.getDeviceOptions(device.ThrottleHDD, counters)
	// Reads count against a hard disk's rating, so they must outlast a crash like writes.
	options.OnRead = options.OnWrite
	checkMount := func() error { return checkMounted(p.config.Directory, config.Path, statPath) }
	options.CheckAccess = func() error { return errors.Join(checkMount(), p.encryption.checkDrive(config.Path)) }
	path, result := filepath.Dir(config.Path), make(chan error, 1)
	var responded sched.Event
	go func() {
		var err error
		if _, statErr := statPath(path); statErr != nil && config.MayFormat && !config.IsOffline && checkMount() == nil {
			_, err = device.OpenDirectory(path, options)
		}
		responded.Set()
		result <- err
	}()
	directory, isOpen := previous.(*device.Directory)
	if late, isLate := previous.(lateDirectory); isLate {
		directory, isOpen = late.Directory, true
	}
	// The file of an open one may be in use, and keeps counting there.
	if !isOpen {
		directory = device.NewDirectory(path, options)
	}
	select {
	case err := <-result:
		if err != nil && !isOpen {
			return unopenedDisk{err: err, counters: counters}
		}
		return directory
	case <-time.After(device.HangTimeout):
		return lateDirectory{directory, &responded}
	}
}

// lateDirectory is a capacity disk that opens no file until its mount has responded.
type lateDirectory struct {
	*device.Directory
	responded *sched.Event
}

func (d lateDirectory) Open(name string) (device.File, error) {
	if !d.responded.IsSet() {
		return nil, device.ErrHung
	}
	return d.Directory.Open(name)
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

// unopenedDisk is a capacity disk that is removed, or whose directory cannot be opened.
type unopenedDisk struct {
	err      error
	counters device.Counters
}

func (d unopenedDisk) Open(string) (device.File, error)          { return nil, d.err }
func (d unopenedDisk) Create(string, int64) (device.File, error) { return nil, d.err }
func (d unopenedDisk) Remove(string) error                       { return d.err }
func (d unopenedDisk) List(string) ([]string, error)             { return nil, d.err }
func (d unopenedDisk) ReadFile(string) ([]byte, error)           { return nil, d.err }
func (d unopenedDisk) WriteFile(string, []byte) error            { return d.err }
func (d unopenedDisk) GetCounters() device.Counters              { return d.counters }

func (d unopenedDisk) GetLatency(device.Operation, time.Duration) time.Duration { return 0 }

// minIndexCacheSize leaves each shard of the index's cache space for the filter of a table. A filter
// that does not fit is read from the SSD for every key, and one batch then outlasts its timeout.
const minIndexCacheSize = 32 << 20

func getIndexCacheSize(cacheSize int64) int64 { return max(cacheSize/16*3, minIndexCacheSize) }
