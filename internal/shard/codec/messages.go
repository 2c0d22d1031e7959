package codec

import (
	"stripeseal/internal/transport/protocol"
)

// These errors are sent as their status.
var (
	ErrWrongShard       = protocol.NewError(protocol.StatusWrongShard, "key is outside the shard's range")
	ErrMalformedRequest = protocol.NewError(protocol.StatusInvalid, "request is malformed or exceeds a limit")
)

// Encodable is a response.
type Encodable interface{ Encode() [][]byte }
