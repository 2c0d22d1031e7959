// Package device is the one layer through which a node reads and writes its disks. It counts
// bytes by device and cause, and can throttle, inject faults and lose unsynced writes.
package device

import (
	"errors"
	"time"
)

// BlockSize is the unit of alignment and of byte counting.
const BlockSize = 4096

// SectorSize is the unit that a power loss leaves either old or new.
const SectorSize = 512

// Cause is the reason for an I/O. Its value is stored and sent, so new causes go at the end.
type Cause uint8

// The causes.
const (
	CauseJournal     Cause = iota // staging log
	CauseJournalMove              // payloads that are moved to free a journal extent
	CauseIndex                    // Pebble
	CauseMetadata                 // disk labels, slot table, counters
	CauseSeal
	CauseCompaction // within the write budget
	CausePressure   // compaction that is forced by a nearly full cluster
	CausePurge
	CauseRepair
	CauseRebalance
	CauseScrub
	CauseRead       // reads for clients
	CauseDiscard    // zeroing of freed space on a raw block device
	CauseCheckpoint // index checkpoints
	CauseLeveling   // chunks that move to emptier nodes within the write budget
	CauseCount
)

var causeNames = [CauseCount]string{
	"journal", "journal_move", "index", "metadata", "seal", "compaction", "pressure", "purge",
	"repair", "rebalance", "scrub", "read", "discard", "checkpoint", "leveling",
}

func (c Cause) String() string { return causeNames[c] }

// ErrNoSpace reports that the file system is full. Unlike other write errors, it does not mean
// that the device has failed.
var ErrNoSpace = errors.New("no space left on device")

// Counters is the cumulative traffic of one device, in bytes of whole blocks, by Cause.
type Counters struct {
	Written [CauseCount]int64
	Read    [CauseCount]int64
}

// SumBytes returns the total of reads and writes.
func (c *Counters) SumBytes() (total int64) {
	for cause := range CauseCount {
		total += c.Written[cause] + c.Read[cause]
	}
	return total
}

// Disk is one device: a flat directory of files. All methods may block and may be called
// concurrently. A missing file gives an error that matches fs.ErrNotExist.
type Disk interface {
	// Open opens an existing file, which may be a raw block device.
	Open(name string) (File, error)
	// Create durably creates or replaces a file of size zero bytes, without writing its blocks.
	Create(name string, size int64) (File, error)
	// Remove durably removes a file.
	Remove(name string) error
	// List returns the sorted names of the files that start with prefix.
	List(prefix string) ([]string, error)
	// ReadFile returns what WriteFile stored. It fails if the content's checksum does not match.
	ReadFile(name string) ([]byte, error)
	// WriteFile atomically and durably replaces a small file, counted as CauseMetadata.
	WriteFile(name string, content []byte) error
	// GetCounters returns the traffic so far. It does not block.
	GetCounters() Counters
	// GetLatency returns the median duration of the latest operations of one kind, or 0 if too few are recent. now is
	// the time of the disk's scheduler. It does not block.
	GetLatency(operation Operation, now time.Duration) time.Duration
}

// File is a file of fixed size.
type File interface {
	// ReadAt fills buffer. It needs no alignment. With CauseScrub it bypasses the page cache.
	ReadAt(buffer []byte, offset int64, cause Cause) error
	// WriteAt writes whole blocks from a buffer that AllocateBuffer returned, or from a
	// block-aligned part of one. Until Sync returns, a crash may keep any subset of the sectors.
	WriteAt(buffer []byte, offset int64, cause Cause) error
	// WriteThrough is WriteAt for data that will soon be read. It leaves a copy in the page cache.
	WriteThrough(buffer []byte, offset int64, cause Cause) error
	// Sync makes all completed writes and discards durable.
	Sync() error
	// Discard deallocates whole blocks, which then read as zeros. On a raw block device, which may
	// have to write them, they count as written.
	Discard(offset, length int64) error
	// GetFileSystemSpace has no meaning for a raw block device.
	GetFileSystemSpace() (Space, error)
	Size() int64
	Close() error
}

// RoundUp returns the least multiple of BlockSize that is at least size.
func RoundUp[T ~int | ~int64](size T) T { return (size + BlockSize - 1) / BlockSize * BlockSize }
