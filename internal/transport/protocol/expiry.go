package protocol

import (
	"fmt"
	"math"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// DeletePrefixRequest deletes a bounded slice from the start of a selection. It is fenced and
// deduplicated as a WriteRequest is.
type DeletePrefixRequest struct {
	ID     RequestID
	Fence  Fence
	Bucket string
	Selection
	// ModifiedBefore, in Unix milliseconds, keeps the tiles from that time on. Zero keeps none.
	ModifiedBefore int64
	// AcceptsAnyCount lets the response have a DeletedCount above MaxMutationCount. Version 2.1 neither sends nor reads it.
	AcceptsAnyCount bool
}

// Encode returns the request's slices.
func (r *DeletePrefixRequest) Encode() [][]byte {
	buffer := wire.AppendBytes(r.Fence.Append(append([]byte(nil), r.ID[:]...)), r.Bucket)
	buffer = wire.AppendUvarint(r.append(buffer), r.ModifiedBefore)
	if r.AcceptsAnyCount {
		buffer = wire.AppendBool(buffer, true)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *DeletePrefixRequest) Decode(reader *wire.Reader) {
	copy(r.ID[:], reader.Raw(len(r.ID)))
	r.Fence, r.Bucket, r.Selection = ReadFence(reader), reader.Text(), readSelection(reader)
	r.ModifiedBefore = int64(reader.Uvarint())
	r.AcceptsAnyCount = reader.Len() > 0 && reader.Bool()
}

// DeletePrefixResponse is the result of one slice.
type DeletePrefixResponse struct {
	DeletedCount int
	Cursor
	// OldestKeptAt is the least ModifiedAt of the tiles that the slice has kept, or math.MaxInt64 if there
	// is none. Zero means unknown: the first release sends no such field.
	OldestKeptAt int64
}

// Encode returns the response's slices.
func (r *DeletePrefixResponse) Encode() [][]byte {
	buffer := r.append(wire.AppendUvarint(nil, r.DeletedCount))
	if r.OldestKeptAt > 0 {
		buffer = wire.AppendUvarint(buffer, r.OldestKeptAt)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *DeletePrefixResponse) Decode(reader *wire.Reader) {
	r.DeletedCount, r.Cursor = reader.Int(math.MaxInt32), readCursor(reader)
	if reader.Len() > 0 {
		r.OldestKeptAt = int64(reader.Int(math.MaxInt64))
	}
}

// These limit the prefixes of one purge, and their total size.
const (
	MaxPurgePrefixCount = 1000
	MaxPurgePrefixBytes = 128 << 10
)

// PurgeRequest has a shard physically erase the tiles under Prefixes that were deleted or
// overwritten before the first request with this ID. The sender repeats it, to every shard,
// until the response is complete.
type PurgeRequest struct {
	ID     RequestID
	Bucket string
	// Prefixes is not empty. More than one needs feature level 3.
	Prefixes []string
	// IsWholeName limits the redaction of the audit log to the names that a prefix selects as a tile.Scope.
	IsWholeName bool
	// AcceptsBound means that the sender repeats the shard's first PurgeResponse.VersionBound as VersionBound. It needs
	// feature level 3.
	AcceptsBound bool
	// VersionBound is above the IDs of the versions that the purge erases. So a delayed request erases no later one.
	VersionBound string
	// HasUploads means that a selected key has an open upload or pieces, whose purge needs more verbs.
	HasUploads bool
}

// The flags of a PurgeRequest.
const purgeIsWholeName, purgeAcceptsBound, purgeHasUploads = 1, 2, 4

// Encode returns the request's slices.
func (r *PurgeRequest) Encode() [][]byte {
	buffer := wire.AppendBytes(wire.AppendBytes(append([]byte(nil), r.ID[:]...), r.Bucket), r.Prefixes[0])
	var flags byte
	if r.IsWholeName {
		flags = purgeIsWholeName
	}
	if r.HasUploads {
		flags |= purgeHasUploads
	}
	if r.AcceptsBound {
		buffer = wire.AppendBytes(append(buffer, flags|purgeAcceptsBound), r.VersionBound)
	} else if flags != 0 || len(r.Prefixes) > 1 {
		buffer = append(buffer, flags)
	}
	for _, prefix := range r.Prefixes[1:] {
		buffer = wire.AppendBytes(buffer, prefix)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *PurgeRequest) Decode(reader *wire.Reader) {
	copy(r.ID[:], reader.Raw(len(r.ID)))
	r.Bucket, r.Prefixes = reader.Text(), []string{reader.Text()}
	if reader.Len() > 0 {
		flags := reader.Byte()
		r.IsWholeName, r.AcceptsBound, r.HasUploads = flags&purgeIsWholeName != 0, flags&purgeAcceptsBound != 0, flags&purgeHasUploads != 0
	}
	if r.AcceptsBound {
		r.VersionBound = reader.Text()
	}
	for reader.Len() > 0 && len(r.Prefixes) <= MaxPurgePrefixCount {
		r.Prefixes = append(r.Prefixes, reader.Text())
	}
	if r.Validate() != nil {
		reader.Fail()
	}
}

// Validate checks the number and the total size of the prefixes.
func (r *PurgeRequest) Validate() error {
	size := 0
	for _, prefix := range r.Prefixes {
		size += len(prefix)
	}
	if len(r.Prefixes) == 0 || len(r.Prefixes) > MaxPurgePrefixCount || size > MaxPurgePrefixBytes {
		return fmt.Errorf("the purge has %d prefixes of %d bytes, expected 1 to %d prefixes of at most %d bytes in all",
			len(r.Prefixes), size, MaxPurgePrefixCount, MaxPurgePrefixBytes)
	}
	return nil
}

// PurgeResponse is the progress of a purge in one shard. It is complete if IsRunning is false
// and PendingNodes is empty.
type PurgeResponse struct {
	IsRunning bool
	// PendingNodes is the unreachable nodes that may still hold purged bytes.
	PendingNodes []clustermap.NodeID
	// PurgeCounts is trailing bytes, which the first release neither sends nor reads. They are left out if zero.
	PurgeCounts
	// VersionBound, unless empty, must be in the next request. The purge has not started.
	VersionBound string
	// IsFirstPoll marks the request that has started the purge. It is not sent.
	IsFirstPoll bool
}

// Encode returns the response's slices.
func (r *PurgeResponse) Encode() [][]byte {
	buffer := wire.AppendUvarint(wire.AppendBool(nil, r.IsRunning), len(r.PendingNodes))
	for _, node := range r.PendingNodes {
		buffer = wire.AppendUvarint(buffer, node)
	}
	if r.PurgeCounts != (PurgeCounts{}) || r.VersionBound != "" {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, r.SegmentCount), r.PayloadCount)
	}
	if r.VersionBound != "" {
		buffer = wire.AppendBytes(buffer, r.VersionBound)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *PurgeResponse) Decode(reader *wire.Reader) {
	r.IsRunning, r.PendingNodes = reader.Bool(), make([]clustermap.NodeID, reader.Count())
	for index := range r.PendingNodes {
		r.PendingNodes[index] = clustermap.NodeID(reader.Uvarint())
	}
	if reader.Len() > 0 {
		r.SegmentCount, r.PayloadCount = reader.Int(math.MaxInt32), reader.Int(math.MaxInt32)
	}
	if reader.Len() > 0 {
		r.VersionBound = reader.Text()
	}
}

// FenceBucketRequest returns once the shard has applied every put to Bucket that it will ever accept
// with a cluster map before MapVersion.
type FenceBucketRequest struct {
	Bucket     string
	MapVersion uint64
}

// Encode returns the request's slices.
func (r *FenceBucketRequest) Encode() [][]byte {
	return [][]byte{wire.AppendUvarint(wire.AppendBytes(nil, r.Bucket), r.MapVersion)}
}

// Decode reads what Encode wrote.
func (r *FenceBucketRequest) Decode(reader *wire.Reader) {
	r.Bucket, r.MapVersion = reader.Text(), reader.Uvarint()
}
