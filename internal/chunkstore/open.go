package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
)

const (
	defaultMaxChunkSize = 2 << 20
	defaultScrubPeriod  = 14 * 24 * time.Hour
	// chunkSizeLimit leaves room for a chunk's framing in an rpc body.
	chunkSizeLimit   = rpc.MaxBodySize / 2
	maxClusterIDSize = 1024
	// rebuildWaitTime is how long Open waits for rebuilds, which then continue in the background.
	rebuildWaitTime = 5 * time.Second
)

// DiskConfig names one capacity disk.
type DiskConfig struct {
	Disk     device.Disk
	FileName string
	// Path, if not empty, names the disk in messages. Several disks can have the same FileName.
	Path string
	// Size is the size of the file if it is created. An existing file keeps its size.
	Size int64
	// MayFormat allows formatting a file that is absent or has no valid label. Otherwise such a
	// disk is out of service.
	MayFormat bool
	// IsDraining moves the disk's chunks to the other disks, and gives it no new ones.
	IsDraining bool
}

func (c *DiskConfig) getName() string { return cmp.Or(c.Path, c.FileName) }

// Config configures a Store.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	ClusterID string
	NodeID    clustermap.NodeID
	// MetadataDisk holds the slot tables, in files whose names start with "slots-".
	MetadataDisk device.Disk
	Disks        []DiskConfig
	// MaxChunkSize includes the header. The default is 2 MiB.
	MaxChunkSize int
	// ScrubPeriod is the time in which every chunk is verified once. The default is two weeks.
	ScrubPeriod time.Duration
	// IsPacingDisabled schedules compaction and repair like seal writes. They finish sooner on a
	// busy disk, and reads wait longer. It is for measuring that cost; see
	// journal/disk-scheduler.md.
	IsPacingDisabled bool

	Server      rpc.Server
	FindOrphans OrphanFinder
	// OnEpochChange is called, without a lock, after each change of the storage epoch that
	// follows Open. It must not block.
	OnEpochChange func()
	// OnFailure is called if MetadataDisk fails.
	OnFailure func(err error)
}

// Open loads or rebuilds the slot tables and starts to serve. A disk that cannot be read is out
// of service; one that is foreign, newer or too small gives an error that matches ErrIncompatible.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxChunkSize = cmp.Or(config.MaxChunkSize, defaultMaxChunkSize)
	config.ScrubPeriod = cmp.Or(config.ScrubPeriod, defaultScrubPeriod)
	if size := config.MaxChunkSize; size < 0 || size > chunkSizeLimit || size%device.BlockSize != 0 {
		return nil, fmt.Errorf("MaxChunkSize is %d, but must be a multiple of %d up to %d", size, device.BlockSize, chunkSizeLimit)
	}
	if len(config.ClusterID) > maxClusterIDSize {
		return nil, fmt.Errorf("ClusterID has %d bytes, but the limit is %d", len(config.ClusterID), maxClusterIDSize)
	}
	scheduler := config.Scheduler
	store := &Store{config: config, writes: map[ChunkID]*sched.Event{}, moveLock: sched.NewSemaphore(scheduler, moveWeight)}
	store.buffers.New = func() any { return new(device.AllocateBuffer(config.MaxChunkSize)) }
	store.orphans = &orphanSweeper{store: store, signal: scheduler.NewSignal(), unconfirmed: map[ChunkID]struct{}{}}
	store.changeEpoch()
	for _, diskConfig := range config.Disks {
		store.disks = append(store.disks, &capacityDisk{
			store: store, config: diskConfig, state: DiskRebuilding, discardSignal: scheduler.NewSignal(),
			commitLock: sched.NewSemaphore(scheduler, 1), discardLock: sched.NewSemaphore(scheduler, 1),
		})
	}
	for _, isDraining := range []bool{true, false} {
		for _, disk := range store.disks {
			if disk.config.IsDraining == isDraining {
				store.lookupOrder = append(store.lookupOrder, disk)
			}
		}
	}
	if err := store.openDisks(); err != nil {
		return nil, err
	}
	store.isOpen.Store(true)
	store.orphans.requestFullSweep()
	scheduler.Go(store.orphans.run)
	store.addHandlers()
	return store, nil
}

func (s *Store) openDisks() error {
	scheduler := s.config.Scheduler
	starts, errs := make([]func(), len(s.disks)), make([]error, len(s.disks))
	sched.RunParallel(scheduler, len(s.disks), func(index int) {
		disk := s.disks[index]
		start, err := disk.prepare()
		if errors.Is(err, ErrIncompatible) {
			errs[index] = fmt.Errorf("%s: %w", disk.config.getName(), err)
		} else if err != nil {
			start = func() { disk.fail(err) }
		}
		starts[index] = start
	})
	var tableNames []string
	for _, disk := range s.disks {
		if disk.log == nil {
			continue
		}
		if slices.Contains(tableNames, disk.log.name) {
			errs = append(errs, fmt.Errorf("%s: %w: another disk has the same ID %016x", disk.config.getName(), ErrIncompatible, disk.label.DiskID))
		}
		tableNames = append(tableNames, disk.log.name)
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if len(tableNames) == len(s.disks) {
		if err := s.removeOtherTables(tableNames); err != nil {
			return fmt.Errorf("removing the slot tables of replaced disks: %w", err)
		}
	}
	var started sched.Event
	scheduler.Go(func() {
		sched.RunParallel(scheduler, len(starts), func(index int) { starts[index]() })
		started.Set()
	})
	started.Wait(context.Background(), scheduler, rebuildWaitTime)
	return nil
}

// prepare opens the disk and returns the function that puts it in service.
func (d *capacityDisk) prepare() (start func(), err error) {
	config := &d.store.config
	isFormatted, err := d.openFile()
	if err != nil {
		return nil, err
	}
	d.io, d.log = newDiskScheduler(config.Scheduler, d.file), newTableLog(config.MetadataDisk, &d.label)
	if isFormatted {
		empty := newTable(&d.label, config.MaxChunkSize)
		empty.scrub = scrubPosition{startedAt: config.Scheduler.WallTime().Unix(), unit: d.label.UnitCount}
		return func() { d.startService(empty, true) }, nil
	}
	loaded, err := d.loadTable()
	if err == nil || errors.Is(err, ErrIncompatible) {
		return func() { d.startService(loaded, false) }, err
	}
	config.Logger.Warn("rebuilding the slot table from chunk headers", "file", d.config.getName(), "reason", err)
	return d.rebuild, nil
}

func (s *Store) removeOtherTables(tableNames []string) error {
	names, err := s.config.MetadataDisk.List(tableFilePrefix)
	for _, name := range names {
		if tableName, _, _ := strings.Cut(name, "."); err == nil && !slices.Contains(tableNames, tableName) {
			err = s.config.MetadataDisk.Remove(name)
		}
	}
	return err
}
