// Package kv is the ordered key-value store that holds the applied state of all replicas of a
// node. It has no write-ahead log: a crash keeps a prefix of the committed batches, which includes
// all batches committed before the last Flush.
//
// The first byte of a key selects its owner: 'r' replication, 'c' control, 's' a data shard, 'b' the node's
// write budget. Byte 0 is reserved for this package.
//
// Only Flush, Compact, ReclaimDeleted and a Loader block in the sense of package sched; the other methods may be called
// with a mutex held. Any error means that the store is corrupt or that its device has failed.
package kv

import "errors"

// ErrCorrupt reports that the store's files are damaged, or have lost flushed batches.
var ErrCorrupt = errors.New("index is corrupt")

// Span is the keys from Start up to but excluding End.
type Span struct {
	Start []byte `cbor:"1,keyasint"`
	End   []byte `cbor:"2,keyasint"`
}

// Reader reads one state of the store.
type Reader interface {
	// NewIterator returns an unpositioned iterator over span, which sees the state at this call.
	NewIterator(span Span) (Iterator, error)
}

// Iterator is not safe for concurrent use. Slices that it returns are valid until its next call.
type Iterator interface {
	// Find returns the value of exactly key, using Bloom filters. It is fastest for ascending
	// keys. Next is not valid after it.
	Find(key []byte) (value []byte, isFound bool)
	// SetSpan replaces the span, and unsets the position. That is cheaper than a new iterator, and keeps the state.
	SetSpan(span Span)
	// Clone returns an unpositioned iterator over span in the same state. It is closed first.
	Clone(span Span) Iterator
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() []byte
	// Close returns the first error of any operation. Results count only if it returns nil.
	Close() error
}

// Batch is an atomic, write-only set of changes. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteSpan(span Span)
	// Commit makes the changes visible and releases the batch. Commits that change the same key must not overlap.
	Commit() error
}

// Loader adds many keys to spans that hold none, at a fraction of the cost of batches. It is not
// atomic: keys may become visible before Commit, but never durable without the batches that were
// committed before NewLoader. It ends with Commit or Abort, and its methods may block.
type Loader interface {
	// Add takes keys in ascending order, and copies its arguments.
	Add(key, value []byte) error
	// EndTable makes the next key start a new file.
	EndTable() error
	// Commit makes all keys visible, like a batch.
	Commit() error
	// Abort drops the keys that are not visible yet.
	Abort() error
}

// Snapshot is a fixed state of the store.
type Snapshot interface {
	Reader
	Close() error
}

// Store is safe for concurrent use.
type Store interface {
	Reader
	NewBatch() Batch
	NewLoader() Loader
	NewSnapshot() Snapshot
	// Flush makes all batches durable that were committed before the call.
	Flush() error
	// Compact rewrites span so that no file holds its deleted keys or values. pattern, unless nil, covers inner
	// parts of span, where that holds only for the keys that it selects.
	Compact(span Span, pattern *KeyPattern) error
	// ReclaimDeleted rewrites the files of which a large part is deleted, and merges adjacent small ones.
	ReclaimDeleted() error
	// IsolateSpans replaces the spans inside within whose keys should share no file with other keys.
	// It affects only the bytes written, and is forgotten at a restart.
	IsolateSpans(within Span, spans []Span)
	// FindTableEnd returns the least bound of an isolated span that is above key, or nil.
	FindTableEnd(key []byte) []byte
	// IsOverloaded reports that Commit will soon stall, so that new writes should wait.
	IsOverloaded() bool
	// GetTableSize returns the bytes of the files that compaction rewrites. It does not block.
	GetTableSize() int64
}
