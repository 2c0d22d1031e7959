package protocol

import (
	"crypto/md5"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// Limits of one WriteRequest. A request of one mutation is always within them.
const (
	MaxMutationCount = 8192
	// MaxWriteHeaderBytes limits the keys and attributes together.
	MaxWriteHeaderBytes = 1 << 20
	// MaxWriteBytes limits the contents of a rpc.MethodWrite request.
	MaxWriteBytes = tile.MaxSize
	// MaxDirectWriteBytes limits the contents of a rpc.MethodWriteDirect request.
	MaxDirectWriteBytes = 32 << 20
)

// RequestID is unique to one write, and equal in all its attempts.
type RequestID [16]byte

// MutationKind selects what a Mutation does.
type MutationKind uint8

// The kinds of mutation.
const (
	MutationPut MutationKind = iota
	MutationDelete
	// MutationSetAttributes replaces the attributes and the time of an existing tile.
	MutationSetAttributes
)

// Condition is a precondition on the current tile.
type Condition uint8

// The conditions.
const (
	ConditionNone Condition = iota
	ConditionAbsent
	ConditionMD5 // the tile exists and has Mutation.ExpectedMD5
)

// Mutation changes one key.
type Mutation struct {
	Kind        MutationKind
	Key         string
	Condition   Condition
	ExpectedMD5 [md5.Size]byte
	Protection  Protection
	// Retention is nil without ProtectionRetention.
	Retention *RetentionCheck
	// Info is unused by a delete. The leader sets ModifiedAt, unless IsBackdated.
	Info tile.Info
	// IsBackdated makes a put keep Info.ModifiedAt, if that is before the time of the write. It needs
	// feature level 2.
	IsBackdated bool
	// CompletesNoSlide makes the put of a marker leave its slide incomplete. It needs feature level 4.
	CompletesNoSlide bool
	// Data is the content of a put, of Info.Size bytes.
	Data []byte
}

// These are the highest bits of the nibble that has the kind.
const backdatedFlag, completesNoSlideFlag = 0x08, 0x04

// GetModifiedAt returns the time of the tile that a put stores at writtenAt.
func (m *Mutation) GetModifiedAt(writtenAt int64) int64 {
	if m.IsBackdated {
		return min(m.Info.ModifiedAt, writtenAt)
	}
	return writtenAt
}

// AppendHeader appends all fields but Data, with the key compressed against previousKey.
func (m *Mutation) AppendHeader(buffer []byte, previousKey string) []byte {
	flags := byte(m.Kind) | byte(m.Condition)<<4 | byte(m.Protection)<<6
	if m.IsBackdated {
		flags |= backdatedFlag
	}
	if m.CompletesNoSlide {
		flags |= completesNoSlideFlag
	}
	buffer = wire.AppendKey(append(buffer, flags), previousKey, m.Key)
	if m.Condition == ConditionMD5 {
		buffer = append(buffer, m.ExpectedMD5[:]...)
	}
	if m.Protection == ProtectionRetention {
		buffer = m.Retention.append(buffer)
	}
	if m.Kind != MutationDelete {
		buffer = m.Info.Append(buffer)
	}
	return buffer
}

// ReadHeader reads what AppendHeader wrote.
func (m *Mutation) ReadHeader(reader *wire.Reader, previousKey string) {
	flags := reader.Byte()
	m.Kind, m.Condition, m.Key = MutationKind(flags&3), Condition(flags>>4&3), reader.Key(previousKey)
	m.Protection = Protection(flags >> 6)
	m.IsBackdated, m.CompletesNoSlide = flags&backdatedFlag != 0, flags&completesNoSlideFlag != 0
	if m.Kind > MutationSetAttributes || m.Condition > ConditionMD5 || len(m.Key) > tile.MaxStoredKeyLength {
		reader.Fail()
	}
	if m.Condition == ConditionMD5 {
		copy(m.ExpectedMD5[:], reader.Raw(md5.Size))
	}
	if m.Protection == ProtectionRetention {
		m.Retention = readRetentionCheck(reader)
	}
	if m.Kind != MutationDelete {
		m.Info = tile.ReadInfo(reader)
	}
}

// WriteRequest is mutations of one shard. They are applied in order, in one log entry.
type WriteRequest struct {
	ID        RequestID
	Fence     Fence
	Bucket    string
	Mutations []Mutation
	// WriteTrailer is set by Decode. A router appends it to the encoded request.
	WriteTrailer
}

// Encode returns the request's slices, which alias the mutations' Data.
func (r *WriteRequest) Encode() [][]byte {
	parts := make([][]byte, 1, 1+len(r.Mutations))
	buffer := append(make([]byte, 0, 128+64*len(r.Mutations)), r.ID[:]...)
	buffer = wire.AppendUvarint(wire.AppendBytes(r.Fence.Append(buffer), r.Bucket), len(r.Mutations))
	previousKey := ""
	for index := range r.Mutations {
		mutation := &r.Mutations[index]
		buffer, previousKey = mutation.AppendHeader(buffer, previousKey), mutation.Key
		if mutation.Kind == MutationPut {
			parts = append(parts, mutation.Data)
		}
	}
	parts[0] = buffer
	return parts
}

// Decode reads what Encode wrote.
func (r *WriteRequest) Decode(reader *wire.Reader) {
	copy(r.ID[:], reader.Raw(len(r.ID)))
	r.Fence, r.Bucket = ReadFence(reader), reader.Text()
	r.Mutations = make([]Mutation, reader.Int(min(MaxMutationCount, reader.Len())))
	previousKey := ""
	for index := range r.Mutations {
		r.Mutations[index].ReadHeader(reader, previousKey)
		previousKey = r.Mutations[index].Key
	}
	for index := range r.Mutations {
		if mutation := &r.Mutations[index]; mutation.Kind == MutationPut {
			mutation.Data = reader.Raw(mutation.Info.Size)
		}
	}
	r.readTrailer(reader)
}

// Outcome is the result for one key.
type Outcome uint8

// The outcomes. A delete of an absent key is OutcomeOK, unless it has ConditionMD5.
const (
	OutcomeOK Outcome = iota
	OutcomeNotFound
	OutcomeConditionFailed
	// OutcomeUnavailable is a tile that exists but cannot be read now.
	OutcomeUnavailable
	// OutcomeDeferred is a read that did not fit the response, or a mutation that was not applied because an earlier
	// attempt has applied others of its write. The client sends it again.
	OutcomeDeferred
	// OutcomeLost is a tile that exists, but whose content a forced recovery could not restore.
	OutcomeLost
)

// IsConditionFailure reports whether the current tile has kept a mutation from being applied.
func (o Outcome) IsConditionFailure() bool {
	return o == OutcomeConditionFailed || o == OutcomeNotFound
}

// WriteResponse is the result of a WriteRequest.
type WriteResponse struct {
	// ModifiedAt is the leader's monotonic time in nanoseconds if the request has no mutation.
	ModifiedAt int64
	// Outcomes has one element for each mutation, or none if all are OutcomeOK.
	Outcomes []Outcome
	// Denials has a message for each OutcomeCreateOnly and OutcomeLegalHold.
	Denials []string
}

// Encode returns the response's slices.
func (r *WriteResponse) Encode() [][]byte {
	buffer := wire.AppendUvarint(wire.AppendUvarint(nil, r.ModifiedAt), len(r.Outcomes))
	for _, outcome := range r.Outcomes {
		buffer = append(buffer, byte(outcome))
	}
	for _, message := range r.Denials {
		buffer = wire.AppendBytes(buffer, message)
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *WriteResponse) Decode(reader *wire.Reader) {
	r.ModifiedAt = int64(reader.Uvarint())
	for _, outcome := range reader.Bytes() {
		r.Outcomes = append(r.Outcomes, Outcome(outcome))
	}
	for _, outcome := range r.Outcomes {
		if outcome.IsDenial() {
			r.Denials = append(r.Denials, reader.Text())
		}
	}
}

// NoTermResponse follows StatusNotLeader if the node serves no term of the shard.
type NoTermResponse struct{}

// Encode returns the response's body.
func (NoTermResponse) Encode() [][]byte { return [][]byte{wire.AppendBool(nil, true)} }

// IsNoTermResponse reports whether the body in reader is a NoTermResponse.
func IsNoTermResponse(reader *wire.Reader) bool { return reader.Len() > 0 && reader.Bool() }
