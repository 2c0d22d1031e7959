package protocol

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/wire"
)

// MaxUnmarkedRetryDelay is how long after a write an equal request without an attempt number may be its retry.
// rclone waits 5 minutes for a response, and a busy shard has the details of its writes for 20.
const MaxUnmarkedRetryDelay = 20 * time.Minute

// RequestDigest replaces the InvocationID of a client that retries, but has no ID that is unique to a call. Two calls
// can have one digest, so a match can stop a write, but never answers it. The zero value describes nothing.
type RequestDigest struct {
	// Hash is equal in all attempts of a call.
	Hash uint64
	// MaxAttemptCount is the number of attempts after which the client gives up, or 0 if it sets Call.IsRetry.
	MaxAttemptCount int
	// HasUnknownClient means that MaxAttemptCount is an assumption, and that the client may make no retry at all.
	HasUnknownClient bool
	// IsFromCommand means that the connection is that of a program, and ends with it. Its attempts can be set above MaxAttemptCount.
	IsFromCommand bool
	Response      ResponseID
}

// UnknownResponseAge is the ResponseState.SettledAge of a response of a process that has crashed.
const UnknownResponseAge time.Duration = -1

// ResponseState is the result of rpc.MethodQueryResponse.
type ResponseState struct {
	// SettledAge is for how long the caller is known not to have waited for the response. It is 0 if the caller may still retry.
	SettledAge time.Duration
	// ClosedAge is the time since the connection has ended after the response. It is 0 if it is open, or has lost the response.
	ClosedAge time.Duration
	// IsIdle means that the connection is open, and has acknowledged the response.
	IsIdle bool
	// IsReset means that a reset has ended the connection, and that no HTTP proxy shows itself.
	IsReset bool
	// PeerEndAge is the time since the gateway has seen the other side end the connection, or 0.
	PeerEndAge time.Duration
}

// Encode returns the body of the RPC's response.
func (s ResponseState) Encode() []byte {
	return appendDurations(wire.AppendBool(wire.AppendBool(appendDurations(nil, s.SettledAge, s.ClosedAge), s.IsIdle), s.IsReset), s.PeerEndAge)
}

// DecodeResponseState leaves a missing field 0.
func DecodeResponseState(body []byte) (state ResponseState) {
	reader := wire.NewReader(body)
	readDurations(reader, &state.SettledAge, &state.ClosedAge)
	state.IsIdle, state.IsReset = reader.Bool(), reader.Bool()
	readDurations(reader, &state.PeerEndAge)
	return state
}

// ResponseID identifies a gateway's response to one request.
type ResponseID struct {
	Node, Number uint32
}

// Encode returns the request of rpc.MethodQueryResponse.
func (id ResponseID) Encode() []byte {
	return wire.AppendUvarint(wire.AppendUvarint(nil, id.Number), id.Node)
}

// DecodeResponseID reads the result of ResponseID.Encode.
func DecodeResponseID(body []byte) ResponseID {
	reader := wire.NewReader(body)
	return ResponseID{Number: uint32(reader.Uvarint()), Node: uint32(reader.Uvarint())}
}

// IsSet reports whether the digest describes a request.
func (d RequestDigest) IsSet() bool { return d.Hash != 0 }

// DeriveStepDigest is InvocationID.DeriveStepID for a digest.
func (d RequestDigest) DeriveStepDigest(step uint64) RequestDigest {
	if d.IsSet() && step != 0 {
		d.Hash = xxh3.HashSeed(wire.AppendUint64(nil, step), d.Hash)
	}
	return d
}

// GetLoggedID returns the form in which the write history stores the digest. Its short form is Hash.
func (d RequestDigest) GetLoggedID() InvocationID {
	var id InvocationID
	wire.AppendUint32(wire.AppendUint32(wire.AppendUint64(id[:0], d.Hash), d.Response.Node), d.Response.Number)
	return id
}

// GetResponseID returns the RequestDigest.Response of a result of GetLoggedID.
func (id InvocationID) GetResponseID() ResponseID {
	return ResponseID{binary.LittleEndian.Uint32(id[shortInvocationIDLength:]), binary.LittleEndian.Uint32(id[shortInvocationIDLength+4:])}
}

func (d RequestDigest) append(buffer []byte) []byte {
	id := d.GetLoggedID()
	return wire.AppendUvarint(append(buffer, id[:]...), d.MaxAttemptCount)
}

// read leaves the fields that WriteTrailer encodes as flags.
func (d *RequestDigest) read(reader *wire.Reader) {
	var id InvocationID
	copy(id[:], reader.Raw(len(id)))
	d.Hash, d.MaxAttemptCount, d.Response = id.GetShortID(), int(reader.Uvarint()), id.GetResponseID()
}
