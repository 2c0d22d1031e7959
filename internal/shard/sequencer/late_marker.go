package sequencer

import (
	"time"

	"stripeseal/internal/transport/protocol"
)

// LateMarker describes a marker that may be abandoned to another leader, whose monotonic clock differs. Each age ends at its sending.
type LateMarker struct {
	StartAge time.Duration `cbor:"1,keyasint"`
	// DeadlineAge counts only if IsLate.
	DeadlineAge time.Duration `cbor:"2,keyasint"`
	IsLate      bool          `cbor:"3,keyasint"`
	// SignedAfterAge is that of WritePrecondition.GetSignedAfter.
	SignedAfterAge time.Duration `cbor:"4,keyasint"`
	SignedAt       int64         `cbor:"5,keyasint"`
	SignatureAge   time.Duration `cbor:"6,keyasint"`
	AgeCorrection  time.Duration `cbor:"7,keyasint"`
	MayHaveWaited  bool          `cbor:"8,keyasint"`
	ConnectionID   uint64        `cbor:"9,keyasint"`
	HasTicket      bool          `cbor:"11,keyasint"`
	// IsUpload means that the marker's own call may have changed its slide.
	IsUpload bool `cbor:"10,keyasint"`
}

// DescribeLateMarker takes the present monotonic time.
func (g *WritePrecondition) DescribeLateMarker(now time.Duration, isUpload bool) LateMarker {
	return LateMarker{
		StartAge: now - g.GetStartedAt(), DeadlineAge: now - g.Timing.Deadline, IsLate: g.Timing.IsLate, SignedAfterAge: now - g.GetSignedAfter(),
		SignedAt: g.Signature.SignedAt, SignatureAge: g.Signature.Age, AgeCorrection: g.AgeCorrection, MayHaveWaited: g.Signature.MayHaveWaited,
		ConnectionID: g.Call.ConnectionID, HasTicket: g.Call.HasTicket, IsUpload: isUpload,
	}
}

// NewPrecondition returns the marker as a write to bucket, without keys, that has arrived at the monotonic time now.
func (m *LateMarker) NewPrecondition(bucket string, now time.Duration) *WritePrecondition {
	return &WritePrecondition{Bucket: bucket, ReceivedAt: now, AgeCorrection: m.AgeCorrection, WriteTrailer: protocol.WriteTrailer{
		Call:      protocol.Call{ConnectionID: m.ConnectionID, HasTicket: m.HasTicket},
		Timing:    protocol.Timing{Age: m.StartAge, StartedAt: now - m.StartAge, Deadline: now - m.DeadlineAge, IsLate: m.IsLate},
		Signature: protocol.Signature{SignedAt: m.SignedAt, Age: m.SignatureAge, SignedAfter: now - m.SignedAfterAge, MayHaveWaited: m.MayHaveWaited},
	}}
}
