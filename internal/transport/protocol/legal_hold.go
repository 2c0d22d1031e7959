package protocol

import (
	"strings"

	"stripeseal/internal/cluster/clustermap"
)

// The bucket actions that change BucketRequest.LegalHolds. Their sender then fences every shard.
const (
	BucketSetLegalHolds     BucketAction = "set_legal_holds"
	BucketReleaseLegalHolds BucketAction = "release_legal_holds"
)

// MaxChangedLegalHoldCount limits the holds of one BucketRequest.
const MaxChangedLegalHoldCount = 100

// ListLegalHoldsRequest asks for the holds on any key that starts with Prefix. An empty Bucket means all.
type ListLegalHoldsRequest struct {
	Bucket string `json:"bucket"`
	Prefix []byte `json:"prefix"`
	// IsForDelete lets the verb delete suffice. The response then has only what a refused delete reveals of a hold.
	IsForDelete bool `json:"is_for_delete,omitempty"`
	// IsForPurge and IsPartial describe the sender's next step, for the audit record of its refusal.
	IsForPurge bool `json:"is_for_purge,omitempty"`
	IsPartial  bool `json:"is_partial,omitempty"`
}

// Protection keeps a Mutation from changing an existing tile.
type Protection uint8

// The protections.
const (
	ProtectionNone Protection = iota
	ProtectionCreateOnly
	// ProtectionLegalHold is set by the leader.
	ProtectionLegalHold
	// ProtectionRetention is set by the leader, and needs feature level 3. It protects only as Mutation.Retention says.
	ProtectionRetention
)

// The outcomes of a protected mutation whose tile exists. None has an effect.
const (
	// OutcomeUnchanged is a put of the content and attributes that the tile has, such as a retry.
	OutcomeUnchanged Outcome = 32 + iota
	OutcomeCreateOnly
	// OutcomeLegalHold is also that of a retention, so that earlier clients know it. Its message tells them apart.
	OutcomeLegalHold
)

// IsDenial reports whether a protection has forbidden the mutation.
func (o Outcome) IsDenial() bool { return o == OutcomeCreateOnly || o == OutcomeLegalHold }

// CreateOnlyMessage describes OutcomeCreateOnly.
const CreateOnlyMessage = "the key exists with other content or attributes, and the credential may only create keys"

// legalHoldMessageStart marks a StatusDenied as that of a hold. Earlier clients know no other status for it.
const legalHoldMessageStart = "forbidden by a legal hold"

// NewLegalHoldError returns the StatusDenied of a request that hold forbids. hold is nil if it has been released since.
func NewLegalHoldError(hold *clustermap.LegalHold) *Error {
	if hold == nil {
		return NewError(StatusDenied, "%s, which has been released since", legalHoldMessageStart)
	}
	return NewError(StatusDenied, "%s: %s", legalHoldMessageStart, hold.Describe())
}

// IsLegalHoldMessage reports whether message is that of NewLegalHoldError.
func IsLegalHoldMessage(message string) bool {
	return strings.HasPrefix(message, legalHoldMessageStart)
}
