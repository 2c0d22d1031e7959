package journal

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// The defaults of Config.
const (
	DefaultCapacity     = 1 << 30
	DefaultExtentSize   = 16 << 20
	DefaultCommitWindow = 4 * time.Millisecond
)

const (
	minExtentSize  = 4 * device.BlockSize
	minExtentCount = 4
	// maxFrameSize applies unless a single record is larger.
	maxFrameSize = 4 << 20
)

// Config is the argument of Open.
type Config struct {
	Scheduler sched.Scheduler
	Disk      device.Disk
	// Capacity is the size of used extents at which appends of payloads wait. Moves and records
	// without payloads take the extents that they need on top of it, so that they can always free space.
	Capacity int64
	// ExtentSize is a multiple of device.BlockSize. A larger record gets an extent of its own.
	// The default is DefaultExtentSize, or Capacity/16 if that is less.
	ExtentSize int64
	// CommitWindow is the longest wait for concurrent records to share a sync. A negative value
	// turns waiting off, which trades padding for latency (journal/decisions/ssd-journal-commit-window.md).
	CommitWindow time.Duration
	// MustExist makes Open fail with ErrCorrupt instead of creating a journal.
	MustExist bool
	// OnFailure is called once, when a background read, write or sync fails for any reason but
	// lack of space. No later record becomes durable.
	OnFailure func(error)
	// OnCorruptPayload, if not nil, is called without a lock when the journal stops holding a payload
	// because it fails its checksum. It is not called for the payloads that Open finds corrupt.
	OnCorruptPayload func(PayloadID)
	// GetIndexSize, if not nil, returns the size of the index on the same file system. It must not block.
	GetIndexSize func() int64
	// HasLevel3, if not nil, reports whether frames may be stamped. It must not block.
	HasLevel3 func() bool
}

func (c *Config) applyDefaults() error {
	if c.Capacity == 0 {
		c.Capacity = DefaultCapacity
	}
	if c.ExtentSize == 0 {
		c.ExtentSize = max(minExtentSize, min(DefaultExtentSize, device.RoundUp(c.Capacity/16)))
	}
	if c.CommitWindow == 0 {
		c.CommitWindow = DefaultCommitWindow
	}
	if c.ExtentSize < minExtentSize || c.ExtentSize%device.BlockSize != 0 {
		return fmt.Errorf("journal extent size %d must be a multiple of %d and at least %d", c.ExtentSize, device.BlockSize, minExtentSize)
	}
	if c.Capacity < minExtentCount*c.ExtentSize {
		return fmt.Errorf("journal capacity %d must be at least %d extents of %d bytes", c.Capacity, minExtentCount, c.ExtentSize)
	}
	return nil
}

// extentJournal implements Journal. It has two tasks: the writer commits queued frames, and the
// cleaner writes the manifest, moves data and removes extents.
type extentJournal struct {
	config        Config
	journalID     uint64
	frameLimit    int
	manifestFile  device.File
	writerSignal  sched.Signal
	cleanerSignal sched.Signal
	buffers       contiguousBuffers
	// manifestLock serializes the writes of manifestFile.
	manifestLock *sched.Semaphore
	isStamping   atomic.Bool
	// isStopping is set by a record with IsFinal.
	isStopping atomic.Bool

	mutex   sync.Mutex
	failure error

	queue           []*queuedFrame
	window          commitWindow
	nextSequence    Sequence
	durableSequence Sequence
	// lastExemptSequence is the last record without payloads. No record up to it waits for Config.Capacity.
	lastExemptSequence Sequence
	// confirmationTime is when the manifest is due, if it lacks a durable record.
	confirmationTime time.Duration
	// releasedSequence is the highest argument of ReleaseLog; logStart is the same, limited to
	// durable records.
	releasedSequence Sequence
	logStart         Sequence
	// manifest is the durable content of manifestFile.
	manifest manifest

	payloads map[PayloadID]*storedPayload
	// lastPayloadTime is when a payload was last appended.
	lastPayloadTime time.Duration
	lonePayloads    lonePayloadShare

	extents []*extent
	// logExtent and moveExtent receive the next frames. Either may be nil.
	logExtent      *extent
	moveExtent     *extent
	nextNumber     uint64
	nextGeneration uint32

	usedSize        int64
	logPinnedSize   int64
	livePayloadSize int64
	queuedSize      int64
	// capacity is Config.Capacity, lowered to what the file system can hold.
	capacity            int64
	fileSystemCapacity  int64
	minFreeSize         int64
	spareSize           int64
	isWriterOutOfSpace  bool
	isCleanerOutOfSpace bool

	// Calls of Erase are numbered. One pass serves all calls that precede its start.
	requestedErase, startedErase, completedErase uint64
}

func (j *extentJournal) GetDurableSequence() Sequence {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.durableSequence
}

func (j *extentJournal) ReleaseLog(sequence Sequence) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.releasedSequence = max(j.releasedSequence, min(sequence, j.nextSequence))
	j.advanceLogStart()
}

func (j *extentJournal) advanceLogStart() {
	if logStart := min(j.releasedSequence, j.durableSequence+1); logStart > j.logStart {
		j.logStart = logStart
		j.updateExtents()
	}
}

func (j *extentJournal) GetUsage() Usage {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	usage := Usage{
		Capacity: j.capacity, Used: j.usedSize + j.queuedSize, LivePayloads: j.livePayloadSize,
		Queued: j.queuedSize, SinceLogRelease: j.logPinnedSize, ExtentSize: j.config.ExtentSize,
		IsDiskNearlyFull: j.spareSize < 0, SpareSize: j.spareSize, MinFreeSize: j.minFreeSize, FileSystemCapacity: j.fileSystemCapacity,
		LonePayloadShare: float64(j.lonePayloads),
	}
	if j.isWriterOutOfSpace {
		usage.Capacity = min(j.capacity, max(j.usedSize, j.config.ExtentSize))
		usage.FileSystemCapacity = usage.Capacity
	}
	return usage
}

// runLocked lets a function that blocks have critical sections.
func (j *extentJournal) runLocked(section func()) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	section()
}

func (j *extentJournal) reportFailure(err error) {
	err = fmt.Errorf("journal failed: %w", err)
	isFirst := false
	j.runLocked(func() {
		if isFirst = j.failure == nil; isFirst {
			j.failure = err
		}
	})
	if isFirst && j.config.OnFailure != nil {
		j.config.OnFailure(err)
	}
}
