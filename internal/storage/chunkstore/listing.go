package chunkstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// Listing is the chunks of one shard on a node, for a recovery that has no index.
type Listing struct {
	// ClusterID and NodeID are zero if no disk has a label.
	ClusterID string            `json:"cluster_id"`
	NodeID    clustermap.NodeID `json:"node_id"`
	// IsScanning means that the other fields are not known yet.
	IsScanning bool `json:"is_scanning,omitempty"`
	// HasFailedDisk means that the node may have more chunks.
	HasFailedDisk bool `json:"has_failed_disk,omitempty"`
	// Generation is the highest that has written any chunk, of any shard.
	Generation clustermap.Generation `json:"generation"`
	// MaxShards has, for each generation, the highest shard that has created a segment in it.
	MaxShards []clustermap.ShardID `json:"max_shards,omitempty"`
	// FormatTime is the latest Label.FormatTime of the disks.
	FormatTime int64 `json:"format_time,omitempty"`
	// DiskIDs is empty from a Scanner.
	DiskIDs []uint64 `json:"disk_ids,omitempty"`
	// EncodedIDs is the concatenated results of ChunkID.Append.
	EncodedIDs []byte `json:"ids"`
}

func (l *Listing) addChunk(id ChunkID, shard clustermap.ShardID) {
	l.Generation = max(l.Generation, clustermap.GetGeneration(id.Write.Term))
	generation := int(min(clustermap.GetGeneration(id.Segment.Term), clustermap.MaxGeneration))
	for len(l.MaxShards) <= generation {
		l.MaxShards = append(l.MaxShards, 0)
	}
	l.MaxShards[generation] = max(l.MaxShards[generation], id.Segment.Shard)
	if id.Segment.Shard == shard {
		l.EncodedIDs = id.Append(l.EncodedIDs)
	}
}

// ListShard returns the chunks of a shard.
func (s *Store) ListShard(shard clustermap.ShardID) Listing {
	status := s.GetStatus()
	listing := Listing{
		ClusterID: s.config.ClusterID, NodeID: s.config.NodeID, IsScanning: status.IsRebuilding,
		HasFailedDisk: slices.ContainsFunc(status.Disks, DiskStatus.IsOutOfService),
	}
	for _, disk := range status.Disks {
		listing.FormatTime, listing.DiskIDs = max(listing.FormatTime, disk.label.FormatTime), append(listing.DiskIDs, disk.label.DiskID)
	}
	s.orphans.visitPages(func(ids []ChunkID) {
		for _, id := range ids {
			listing.addChunk(id, shard)
		}
	})
	return listing
}

// ReadWhole returns the verified data of a chunk.
func (s *Store) ReadWhole(id ChunkID) ([]byte, error) {
	return s.readVerified(id, PriorityBulk, device.CauseCheckpoint)
}

// Scanner reads the capacity disks of a node that belongs to no cluster yet. It never writes to them.
type Scanner struct {
	scheduler sched.Scheduler
	configs   []DiskConfig
	// fileLocks has one lock for each disk, which is held while its file is open.
	fileLocks []*sched.Semaphore
	// scanLabels has the label of each disk whose lock a scan holds, which may take hours.
	scanLabels []atomic.Pointer[Label]
	// overdueReads has, for each disk, the end of the last read of its label that has timed out.
	overdueReads []atomic.Pointer[sched.Event]

	mutex                sync.Mutex
	isStarted, isStopped bool
	// disks is nil until all are scanned.
	disks []scannedDisk
}

type scannedDisk struct {
	label  Label
	chunks []FoundChunk
	err    error
}

var errScannerStopped = errors.New("the node is opening its capacity disks")

// NewScanner reads nothing until it is asked.
func NewScanner(scheduler sched.Scheduler, configs []DiskConfig) *Scanner {
	s := &Scanner{scheduler: scheduler, configs: configs, scanLabels: make([]atomic.Pointer[Label], len(configs))}
	s.overdueReads = make([]atomic.Pointer[sched.Event], len(configs))
	for range configs {
		s.fileLocks = append(s.fileLocks, sched.NewSemaphore(scheduler, 1))
	}
	return s
}

func (s *Scanner) checkRunning() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped {
		return errScannerStopped
	}
	return nil
}

func (s *Scanner) useFile(index int, use func(file device.File) error) error {
	s.fileLocks[index].Acquire(context.Background(), 1, sched.Forever)
	defer s.fileLocks[index].Release(1)
	config := &s.configs[index]
	if config.IsOffline {
		return errOffline
	}
	if err := s.checkRunning(); err != nil {
		return err
	}
	file, err := config.Disk.Open(config.FileName)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// Stop returns once no file is open, or will be, except on a hung disk.
func (s *Scanner) Stop() {
	s.mutex.Lock()
	s.isStopped, s.disks = true, nil
	s.mutex.Unlock()
	for index, lock := range s.fileLocks {
		if !s.isHung(index) && lock.Acquire(context.Background(), 1, device.MaxHangDetectionTime) {
			lock.Release(1)
		}
	}
}

func (s *Scanner) scanDisks() {
	disks := make([]scannedDisk, len(s.configs))
	sched.RunParallel(s.scheduler, len(disks), func(index int) {
		if label, err := s.readLabel(index); err == nil {
			s.scanLabels[index].Store(&label)
			defer s.scanLabels[index].Store(nil)
		}
		disk := &disks[index]
		disk.err = s.useFile(index, func(file device.File) (err error) {
			disk.label, disk.chunks, err = (&blockReader{file: file}).listChunksWhile(func() bool { return s.checkRunning() == nil })
			return err
		})
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.disks = disks
	}
}

// getDisks starts the scan, and returns nil until it has ended.
func (s *Scanner) getDisks() []scannedDisk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStarted {
		s.isStarted = true
		s.scheduler.Go(s.scanDisks)
	}
	return s.disks
}

// ListShard returns the chunks of a shard. It includes freed chunks that were not discarded.
func (s *Scanner) ListShard(shard clustermap.ShardID) Listing {
	disks := s.getDisks()
	listing := Listing{IsScanning: disks == nil}
	isUnlabeled := !slices.ContainsFunc(disks, func(disk scannedDisk) bool { return disk.label.NodeID != 0 })
	for diskIndex, disk := range disks {
		if isUnlabeled && s.configs[diskIndex].MayFormat {
			continue // The machine is new.
		}
		if listing.NodeID == 0 {
			listing.ClusterID, listing.NodeID = disk.label.ClusterID, disk.label.NodeID
		}
		if disk.err != nil || disk.label.ClusterID != listing.ClusterID || disk.label.NodeID != listing.NodeID {
			listing.HasFailedDisk = true // A missing file may be on a file system that is not mounted.
			continue
		}
		listing.FormatTime = max(listing.FormatTime, disk.label.FormatTime)
		for index := range disk.chunks {
			if chunk := &disk.chunks[index]; chunk.isComplete {
				listing.addChunk(chunk.ID, shard)
			}
		}
	}
	return listing
}

// ReadWhole returns the verified data of a chunk.
func (s *Scanner) ReadWhole(id ChunkID) ([]byte, error) {
	for diskIndex, disk := range s.getDisks() {
		index := slices.IndexFunc(disk.chunks, func(chunk FoundChunk) bool { return chunk.ID == id && chunk.isComplete })
		if index < 0 {
			continue
		}
		var stored storedChunk
		err := s.useFile(diskIndex, func(file device.File) (err error) {
			stored, err = disk.chunks[index].read(file, &disk.label, device.CauseCheckpoint)
			return err
		})
		if err == nil && stored.isIntact {
			return stored.data, nil
		}
	}
	return nil, ErrMissing
}
