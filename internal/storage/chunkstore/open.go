package chunkstore

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

const (
	defaultMaxChunkSize = 2 << 20
	// chunkSizeLimit leaves space for a chunk's framing in an rpc body.
	chunkSizeLimit   = rpc.MaxBodySize / 2
	maxClusterIDSize = 1024
)

// Config configures a Store.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	ClusterID string
	NodeID    clustermap.NodeID
	// FormerNodeID, unless 0, is replaced by NodeID on the disks of RecordFormerDisks. Their chunks are then orphans.
	FormerNodeID clustermap.NodeID
	// MetadataDisk holds the slot tables, in files whose names start with "slots-".
	MetadataDisk device.Disk
	// Disks is the first argument of SetDisks.
	Disks []DiskConfig
	// MaxChunkSize includes the header. The default is 2 MiB.
	MaxChunkSize int
	// GetScrubPeriod returns the time in which every chunk is verified once. See planScrubPeriod for 0 and nil.
	GetScrubPeriod func() time.Duration
	// IsPacingDisabled schedules compaction and repair like seal writes. They finish sooner on a
	// busy disk, and reads wait longer. It is for measuring that cost; see
	// journal/decisions/disk-scheduler.md.
	IsPacingDisabled bool

	// MinTableCopyDiskSize is the size from which a disk holds a copy of its slot table. The default is 64 GiB. It must
	// be the same whenever a disk is opened.
	MinTableCopyDiskSize int64
	// ReserveTableMemory, unless nil, is told the memory that the table of a disk takes once it is full of largest chunks.
	ReserveTableMemory func(path string, size int64)
	// HasLevel3, unless nil, reports whether such copies may be written. It must not block.
	HasLevel3 func() bool

	// keepsUnitVersion, unless nil, lets tests create disks of feature level 1 and delay their conversion.
	keepsUnitVersion func() bool
	// Generation is that of the control group in the node's map.
	Generation clustermap.Generation
	// IsBootstrapping, if not nil, reports whether the node is still bootstrapping its cluster. See Label.FormatTime.
	IsBootstrapping func() bool

	Server      rpc.Server
	FindOrphans OrphanFinder
	// GetReferencedDigest, unless nil, returns the digest of some chunks of this node that FindOrphans would not return.
	// It blocks.
	GetReferencedDigest func(shard clustermap.ShardID) (Digest, error)
	// IsRevoked, if not nil, reports whether a node of that incarnation must free no chunk.
	IsRevoked func(incarnation uint64) bool
	// OnEpochChange is called, without a lock, after each change of the storage epoch that
	// follows Open. It must not block.
	OnEpochChange func()
	// OnFillChange, if not nil, is called after Status.FillPercent has changed by minFillChange. It must not block.
	OnFillChange func()
	// GetCheckpointShare, if not nil, returns the share of each disk that only checkpoints may use. It must not block.
	GetCheckpointShare func() float64
	// CheckErasable, if not nil, returns an error while the node has other state that an erase does
	// not reach. It may block.
	CheckErasable func() error
	// IsClusterRedundant reports whether every shard has all its chunks. It may block. Without it, a rebuild retains no unidentified data.
	IsClusterRedundant func() bool
	// OnFailure is called if MetadataDisk fails.
	OnFailure func(err error)
}

// Open loads or rebuilds the slot tables and starts to serve. A disk that cannot be read is out
// of service; one that is foreign, newer or too small gives an error that matches ErrIncompatible.
func Open(config Config) (*Store, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxChunkSize = cmp.Or(config.MaxChunkSize, defaultMaxChunkSize)
	if config.GetScrubPeriod == nil {
		config.GetScrubPeriod = func() time.Duration { return 0 }
	}
	if size := config.MaxChunkSize; size < 0 || size > chunkSizeLimit || size%device.BlockSize != 0 {
		return nil, fmt.Errorf("MaxChunkSize is %d, but must be a multiple of %d up to %d", size, device.BlockSize, chunkSizeLimit)
	}
	if len(config.ClusterID) > maxClusterIDSize {
		return nil, fmt.Errorf("ClusterID has %d bytes, but the limit is %d", len(config.ClusterID), maxClusterIDSize)
	}
	if config.HasLevel3 == nil {
		config.HasLevel3 = func() bool { return false }
	}
	scheduler := config.Scheduler
	store := &Store{
		config: config, writes: map[ChunkID]*sched.Event{}, tableOwners: map[uint64]*capacityDisk{},
		moveLock: sched.NewSemaphore(scheduler, moveWeight), changeLock: sched.NewSemaphore(scheduler, 1),
		copyLock: sched.NewSemaphore(scheduler, 1),
	}
	store.buffers.New = func() any { return new(device.AllocateBuffer(config.MaxChunkSize)) }
	store.orphans = &orphanSweeper{store: store, signal: scheduler.NewSignal(), unconfirmed: map[ChunkID]struct{}{}}
	store.changeEpoch()
	store.disks.Store(new([]*capacityDisk))
	if err := store.SetDisks(config.Disks); err != nil {
		return nil, err
	}
	store.isOpen.Store(true)
	store.orphans.requestFullSweep()
	scheduler.Go(store.orphans.run)
	store.addHandlers()
	return store, nil
}
