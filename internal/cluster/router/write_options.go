package router

import (
	"context"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

// WriteOptions is what a gateway, or a call of several steps, adds to a write. It is the only value that a write takes from
// its context, through which it passes the public methods of the client.
type WriteOptions struct {
	// Caller is nil if the write's caller is in this process. Otherwise the write sends only fences that it has confirmed.
	Caller Caller
	// Step differs between the writes of one call that may have the same key. See protocol.InvocationID.DeriveStepID.
	Step uint64
	// IsUnrepeatable means that the write must not succeed without a log entry. See protocol.Call.NeedsLogEntry.
	IsUnrepeatable bool
	// ReadsSource is as in protocol.Call.
	ReadsSource bool
	// Ticket is nil unless the request has one.
	Ticket *TicketRequest
	// IsCreateOnly gives the write protocol.ProtectionCreateOnly. A gateway sends with its node's identity, so the leader
	// does not see the credential.
	IsCreateOnly bool
	// Purpose and ModificationLimit are as in protocol.WriteTrailer.
	Purpose           protocol.WritePurpose
	ModificationLimit int64

	// checkFence and needsBarrier are set by WithFenceCheck and WithTargetCheck.
	checkFence   func(isInternal bool) error
	needsBarrier bool
}

type writeOptionsKey struct{}

// WithWriteOptions returns a context whose writes have options. They may be changed while no write runs.
func WithWriteOptions(ctx context.Context, options *WriteOptions) context.Context {
	return context.WithValue(ctx, writeOptionsKey{}, options)
}

// GetWriteOptions returns a copy of the options of ctx, or the zero value.
func GetWriteOptions(ctx context.Context) WriteOptions {
	if options, hasOptions := ctx.Value(writeOptionsKey{}).(*WriteOptions); hasOptions {
		return *options
	}
	return WriteOptions{}
}

// ChangeWriteOptions returns a context with a changed copy of the options of ctx.
func ChangeWriteOptions(ctx context.Context, change func(*WriteOptions)) context.Context {
	options := GetWriteOptions(ctx)
	change(&options)
	return WithWriteOptions(ctx, &options)
}

// WithCaller sets WriteOptions.Caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return ChangeWriteOptions(ctx, func(options *WriteOptions) { options.Caller = caller })
}

// WithTicket sets WriteOptions.Ticket.
func WithTicket(ctx context.Context, ticket *TicketRequest) context.Context {
	return ChangeWriteOptions(ctx, func(options *WriteOptions) { options.Ticket = ticket })
}

// WithStep returns the context for a step within that of ctx. Each attempt of the call must give it the same number.
func WithStep(ctx context.Context, number uint64) context.Context {
	if number == 0 {
		return ctx
	}
	return ChangeWriteOptions(ctx, func(options *WriteOptions) {
		options.Step = xxh3.HashSeed(wire.AppendUint64(nil, number), options.Step)
	})
}

// GetInvocationID returns the ID of the write's step. It is unset with a ticket, which identifies the call instead.
func (o WriteOptions) GetInvocationID() protocol.InvocationID {
	if o.Caller == nil || o.Ticket != nil {
		return protocol.InvocationID{}
	}
	return o.Caller.GetTiming().InvocationID.DeriveStepID(o.Step)
}

// GetDigest is GetInvocationID for a client that has none.
func (o WriteOptions) GetDigest() protocol.RequestDigest {
	if o.Caller == nil || o.Ticket != nil {
		return protocol.RequestDigest{}
	}
	return o.Caller.GetTiming().Digest.DeriveStepDigest(o.Step)
}

// GetSignature describes the header signature of the request. isOld means that the request may be a late copy, as from
// a proxy that resends writes. Both results are zero for a request without such a signature, or with a ticket.
func (o WriteOptions) GetSignature() (hash uint32, isOld bool) {
	if o.Caller == nil || o.Ticket != nil || o.Caller.GetTiming().SignedAt == 0 {
		return 0, false
	}
	timing := o.Caller.GetTiming()
	return max(timing.SignatureHash, 1), timing.SignatureAge > protocol.MaxFreshSignatureAge
}

// IsCopyDetectable reports whether a leader can tell that the request is a second copy. Its answer then takes
// precedence over a condition that the first copy may have made fail.
func (o WriteOptions) IsCopyDetectable() bool {
	hash, isOld := o.GetSignature()
	return isOld || hash != 0 && o.Caller.GetTiming().IsSignatureUnique || o.GetInvocationID().IsSet() || o.GetDigest().IsSet()
}
