// Package journal is the group-committed log on a node's SSD, shared by all its replicas.
//
// A record has log bytes and payloads. Log bytes are replayed in order after a restart and are
// released as a prefix. Payloads are found by ID and released one by one; the journal moves
// long-lived payloads so that they do not pin extents.
//
// # Format
//
// Integers are little-endian, and checksums are CRC32C. The file journal.manifest has two blocks,
// each a copy of:
//
//	version (1), journal ID (8), first unreleased sequence (8), a synced sequence (8), checksum (4)
//
// An extent is a file journal-NUMBER of block-aligned frames. Each use of an extent has a higher
// generation, and frames of an earlier generation are stale. A frame is:
//
//	header    version (1), is move (1), journal ID (8), generation (4), file ID (4), first sequence (8),
//	          record count (4), payloads size (4), metadata size (4), metadata checksum (4),
//	          header checksum (4)
//	payloads  concatenated
//	metadata  for each record: log length (varint), log bytes
//	          for each payload: shard + fragment<<32, term, index, sequence, size (varints), checksum (4)
//	padding   zeros, and then perhaps the head of the next frame's first payload
//
// A frame of version 2 lacks that head, so its payloads size is that much below the sum of their sizes.
//
// A frame of version 3, which needs feature level 3, may lack that head too. Its extent is stamped: the frames have
// 504 bytes of each 512-byte sector, which ends with the generation (4) and a checksum (4). The initial value of that
// checksum is the journal ID xor the sector's index. The file ID is 0 in earlier versions; see end_proof.go.
//
// The journal ID is random, so a payload cannot imitate a frame. A move frame holds copies from
// other extents. Of the other frames only one is unsynced at a time, so only the one with the
// highest sequence can be torn, and only if the manifest does not record it as synced.
package journal

import (
	"errors"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

var (
	// ErrPayloadMissing means that the journal does not hold the payload.
	ErrPayloadMissing = errors.New("payload is not in the journal")
	// ErrCorrupt means that synced bytes failed their checksum.
	ErrCorrupt = errors.New("journal is corrupt")
)

// Sequence numbers the records from 1, without gaps, across restarts.
type Sequence uint64

// PayloadID identifies the payload of one Raft entry.
type PayloadID struct {
	Shard clustermap.ShardID
	Term  uint64
	Index uint64
}

// Payload is the concatenation of Parts, which must stay unmodified. Appending an ID that the
// journal already holds replaces that copy.
type Payload struct {
	ID    PayloadID
	Parts [][]byte
	// Checksum is the CRC32C of the payload, computed by the caller.
	Checksum uint32
	// Fragment is 0 for a whole payload. The caller defines the other values.
	Fragment uint8
}

// Record is the unit of atomicity: a crash keeps a prefix of the records, each one whole.
type Record struct {
	Log      []byte
	Payloads []Payload
	// Cause is device.CauseJournal or device.CauseRepair.
	Cause device.Cause
	// MaxDelay lets the record wait this long for another record's sync, to save padding.
	MaxDelay time.Duration
	// NeedsConfirmation delays OnDurable until the loss of the record would make Open fail. That costs a second
	// sync and one block for the first frame of an extent, and for each frame without a proof of its end.
	NeedsConfirmation bool
	// IsFinal announces a clean stop, after which the files stay valid even if their holes are filled.
	IsFinal bool
	// OnDurable, if not nil, is called after the sync, in sequence order. It must not block.
	// After a device failure it is never called.
	OnDurable func()
}

// Usage is the journal's space, in bytes.
type Usage struct {
	// Capacity is the configured limit, lowered while the file system is full.
	Capacity int64
	// FileSystemCapacity is what the file system could hold beside the index, whatever the configured limit.
	FileSystemCapacity int64
	// Used is the size of all extents that cannot be reused yet, plus Queued.
	Used int64
	// LivePayloads is the size of all payloads that are not released.
	LivePayloads int64
	// Queued is the size of the records that are not durable yet.
	Queued int64
	// SinceLogRelease is the size of the extents that unreleased log bytes pin.
	SinceLogRelease int64
	// ExtentSize is the step in which Used and SinceLogRelease change.
	ExtentSize int64
	// IsDiskNearlyFull means that the file system has little space beyond the smallest journal.
	IsDiskNearlyFull bool
	// SpareSize is the free space of the file system beyond MinFreeSize. It may be negative.
	SpareSize int64
	// MinFreeSize is the free space of the file system below which IsDiskNearlyFull becomes true. An idle journal does not query that space.
	MinFreeSize int64
	// LonePayloadShare is the share of recent payloads that had a frame to themselves.
	LonePayloadShare float64
}

// Journal is safe for concurrent use. Only ReadPayload, VerifyPayload, Confirm and Erase block.
type Journal interface {
	// Append queues a record. It never refuses: the caller bounds its appends by GetUsage. At the
	// capacity, a record with payloads waits for a free extent, or for a later record without payloads.
	Append(record Record) Sequence
	// GetDurableSequence returns the sequence of the last synced record.
	GetDurableSequence() Sequence
	// Confirm returns once the loss of any record that is durable now would make Open fail with ErrCorrupt.
	Confirm() error
	// ReleaseLog declares that the log bytes of records below sequence are no longer needed. A
	// restart replays all records from some sequence at or below it, without gaps.
	ReleaseLog(sequence Sequence)

	// HasPayload reports whether a payload is held, durable or still queued.
	HasPayload(id PayloadID) bool
	// FindPayload is HasPayload that also returns Payload.Fragment.
	FindPayload(id PayloadID) (fragment uint8, isHeld bool)
	// ListPayloads returns the held payloads in ID order. After a restart it can include
	// payloads that were released before it.
	ListPayloads() []PayloadID
	// ReadPayload returns length bytes from offset, or the rest if length is -1, without
	// verifying them. The result must not be modified.
	ReadPayload(id PayloadID, offset, length int, cause device.Cause) ([]byte, error)
	// VerifyPayload reads a payload from the device. If its checksum does not match, it sets aside
	// and releases the payload, calls Config.OnCorruptPayload, and returns ErrCorrupt.
	VerifyPayload(id PayloadID) error
	// ReleasePayload frees a payload, if it is held.
	ReleasePayload(id PayloadID)

	// Erase returns once the device holds no byte of any payload or log record that was released
	// before the call. The caller first calls ReleaseLog with a recent sequence.
	Erase() error
	GetUsage() Usage
}
