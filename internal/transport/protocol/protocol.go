// Package protocol defines the messages between clients and nodes.
//
// Every request to a shard starts with the shard's ID as a varint, and every response with a
// Header. The rest of a response is present only if the status is StatusOK.
package protocol

import (
	"errors"
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// Status is the outcome of a request to a shard.
type Status uint8

// The statuses. Except for StatusOK and StatusInterrupted, this attempt had no effect.
const (
	StatusOK Status = iota
	// StatusNotLeader asks for a retry at Header.Leader, or at another replica if that is 0.
	StatusNotLeader
	// StatusWrongShard means that a key is outside the shard's range, or that the bucket of a put does
	// not exist: the caller's map is old.
	StatusWrongShard
	// StatusStaleFence means that no attempt with the request's ID and fence has been applied or
	// ever will be. The sender checks that its caller still waits, and resends with Header.Fence.
	StatusStaleFence
	// StatusFenceExpired is StatusStaleFence, except that the leader no longer knows whether an
	// earlier attempt was applied. If one may have been, the outcome is unknown.
	StatusFenceExpired
	// StatusInterrupted means that the write may still commit. The sender repeats it unchanged.
	StatusInterrupted
	// StatusOverloaded means that a queue stayed full. A later attempt may succeed.
	StatusOverloaded
	// StatusFull means that the capacity disks or staging have no space.
	StatusFull
	// StatusUnavailable means that too few nodes are reachable.
	StatusUnavailable
	// StatusInvalid means that the request is malformed or exceeds a limit.
	StatusInvalid
	// StatusDenied means that the credential's scope excludes the request.
	StatusDenied
	// StatusCannotSeal means that too few nodes take the chunks of a rpc.MethodWriteDirect, or that its
	// repeated keys have more than MaxWriteBytes. The sender stages the tiles with rpc.MethodWrite.
	StatusCannotSeal
	// StatusDelayed means that the write could replace one that started after its caller gave up. Only
	// a write with a Timing gets it, and only the caller can repeat that.
	StatusDelayed
	// StatusRateLimited means that the credential has exceeded its read rate. Only a read whose
	// ReadOrigin is refusable gets it.
	StatusRateLimited
	// StatusPossibleCopy means that the write has no effect, but that another copy of its caller's request may have had one.
	// Only a write with Signature.SignedAt or Call.HasTicket gets it.
	StatusPossibleCopy
)

// ClassifyCallError returns the status of a failed rpc call: StatusInterrupted if its handler may
// have run, and otherwise StatusUnavailable.
func ClassifyCallError(err error) Status {
	if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, rpc.ErrDenied) {
		return StatusUnavailable
	}
	return StatusInterrupted
}

// Fence is a position in a shard's order of writes. A write is applied only in the fence's term, and only if
// none of its keys has changed after the fence. The sender must have received the fence at a time
// when its caller still waited. The zero Fence is always stale.
type Fence struct {
	Term  uint64
	Index uint64
}

// IsBefore reports whether f is an earlier position than other.
func (f Fence) IsBefore(other Fence) bool {
	return f.Term < other.Term || (f.Term == other.Term && f.Index < other.Index)
}

// Append appends the encoding of the fence.
func (f Fence) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(buffer, f.Term), f.Index)
}

// ReadFence reads what Fence.Append wrote.
func ReadFence(reader *wire.Reader) Fence {
	return Fence{Term: reader.Uvarint(), Index: reader.Uvarint()}
}

// Header starts every response of a shard.
type Header struct {
	Status Status
	Leader clustermap.NodeID
	// Fence is the leader's latest position, or zero. Senders cache the latest one of each shard.
	Fence Fence
	// Message names the cause of a failure. It contains no tile key.
	Message string
}

// IsFinalRefusal reports whether the header of a failed write proves that no attempt with the
// request's ID and fence has been applied or ever will be.
func (h *Header) IsFinalRefusal(fence Fence) bool {
	isUndecided := h.Status == StatusNotLeader || h.Status == StatusInterrupted || h.Status == StatusFenceExpired
	return !isUndecided && h.Fence.Term >= fence.Term
}

// Append appends the encoding of the header.
func (h *Header) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(append(buffer, byte(h.Status)), h.Leader)
	return wire.AppendBytes(h.Fence.Append(buffer), h.Message)
}

// ReadHeader reads what Header.Append wrote.
func ReadHeader(reader *wire.Reader) Header {
	return Header{
		Status:  Status(reader.Byte()),
		Leader:  clustermap.NodeID(reader.Uvarint()),
		Fence:   ReadFence(reader),
		Message: reader.Text(),
	}
}

// Error is a Status other than StatusOK.
type Error struct {
	Status  Status
	Message string
}

// NewError returns an Error with a formatted message.
func NewError(status Status, format string, arguments ...any) *Error {
	return &Error{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// GetStatus returns the status of an Error, StatusOK for nil, or else StatusUnavailable.
func GetStatus(err error) Status {
	if failure, hasStatus := errors.AsType[*Error](err); hasStatus {
		return failure.Status
	} else if err != nil {
		return StatusUnavailable
	}
	return StatusOK
}
