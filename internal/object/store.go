// Package object is the part of large objects that only nodes run. It frees the pieces that no object refers to, closes
// abandoned uploads, and checks objects for shard leaders and recoveries. Package client reads and writes the objects.
package object

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/tile"
)

const (
	// StreamRenewInterval is the longest time between two renewals of the record of a PutObject.
	StreamRenewInterval = time.Minute
	// MultipartRenewInterval is the longest time between the renewal of an upload's record and the end of a part.
	MultipartRenewInterval = time.Hour
)

// ErrPiecesUnavailable means that a piece is neither known to be readable nor known to be lost.
var ErrPiecesUnavailable = errors.New("too few nodes confirm the chunks of the object's content")

// Upload names an upload. It is open while its record exists, and committed while its key refers to it.
type Upload struct{ Bucket, Key, ID string }

// Record describes an open upload.
type Record struct {
	RenewedAt time.Time
	// IsStream is true for the upload of a PutObject, and false for a multipart upload.
	IsStream bool
}

// PostponeFunc reports whether it takes over the free of all pieces of a closed upload. A nil one never does.
type PostponeFunc func(ctx context.Context, upload Upload) bool

// Sweep is the arguments of Store.Sweep.
type Sweep struct {
	Bucket, Prefix string
	// CheckRecord, unless nil, decides on each open upload.
	CheckRecord func(Record) (needsRenewal, isAbandoned bool)
	Postpone    PostponeFunc
}

// Store is the requests that a Collector sends to the shards. client.NewObjectStore returns one.
type Store interface {
	// DecodeManifest returns the upload that has written a manifest, and whether its content is in pieces.
	DecodeManifest(encoded []byte) (uploadID string, hasPieces bool, err error)
	IsOpen(ctx context.Context, upload Upload) (bool, error)
	IsCommitted(ctx context.Context, upload Upload) (bool, error)
	// ListUsedPrefixes returns the key prefixes of the pieces of upload that its key refers to.
	ListUsedPrefixes(ctx context.Context, upload Upload) ([]string, error)
	// FindMissingPieces returns a key among the pieces of a large object if one is permanently missing, and an empty
	// key if all are readable. Its error may match ErrPiecesUnavailable.
	FindMissingPieces(ctx context.Context, key tile.RoutingKey) (tile.RoutingKey, error)
	// IsRetained reports whether only a retained tile refers to upload.
	IsRetained(ctx context.Context, upload Upload) (bool, error)
	// LacksPieces reports whether a live or retained object refers to upload, of which a piece is permanently missing.
	// Its error may match ErrPiecesUnavailable.
	LacksPieces(ctx context.Context, upload Upload) (bool, error)
	// IsTileLost reports whether a tile cannot be decoded, even after the nodes that are down have returned.
	IsTileLost(ctx context.Context, bucket, key string) (bool, error)
	// FindPendingOverwrite returns nil unless the key of upload has an overwrite that its shard's checkpoint lacks.
	// waitForCheckpoint returns false after timeout.
	FindPendingOverwrite(ctx context.Context, upload Upload) (waitForCheckpoint func(timeout time.Duration) bool)

	CloseUpload(ctx context.Context, upload Upload) error
	// FenceCommits makes the fence of every commit to key that is in flight stale.
	FenceCommits(ctx context.Context, bucket, key string) error
	// FreeGarbage deletes the pieces of a closed upload that its key does not refer to. Unless isSuspected, it first
	// looks for any, because a fence delays the other writers of the key.
	FreeGarbage(ctx context.Context, upload Upload, isSuspected bool, postpone PostponeFunc) error
	// Sweep closes the abandoned and the committed uploads under a prefix, and frees the garbage of the closed ones.
	Sweep(ctx context.Context, sweep Sweep) error

	// IsTransient reports whether a later call may succeed after an error of the other methods.
	IsTransient(err error) bool
	// IsOverload reports whether an error of the other methods is due to an overload.
	IsOverload(err error) bool
}
