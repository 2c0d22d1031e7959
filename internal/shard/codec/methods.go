package codec

import (
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The methods that only nodes call.
const (
	MethodChangeCatalog rpc.Method = 128
	MethodFindOrphans   rpc.Method = 129
	MethodSplitStep     rpc.Method = 130
	MethodImport                   = 131 | rpc.Bulk
	MethodGetLayouts    rpc.Method = 132
	MethodUnregister    rpc.Method = 133
	MethodAttribution   rpc.Method = 134
	// MethodCheckSearch asks whether a shard has ended its search for moved tiles. Version 2 lacks it.
	MethodCheckSearch rpc.Method = 135
	// MethodReadHistory is served by any replica. A node of feature level 1 does not know it.
	MethodReadHistory rpc.Method = 140
	// MethodFindPrefixDelete needs feature level 2.
	MethodFindPrefixDelete rpc.Method = 150
	// MethodListUnreadable is only called by an operator's command.
	MethodListUnreadable rpc.Method = 151
	// These need feature level 2.
	MethodRequireCheckpoint rpc.Method = 152
	MethodReconcile         rpc.Method = 153
	MethodFindSegments      rpc.Method = 154
	MethodRefreshLayouts    rpc.Method = 155
	// MethodCompactShared is unknown to earlier releases, at either feature level.
	MethodCompactShared rpc.Method = 156
	// MethodForwardCatalogCall is served by any node. Earlier releases do not know it.
	MethodForwardCatalogCall rpc.Method = 157
	// MethodRelayed is what a follower makes of a protocol.MethodRelay.
	MethodRelayed     rpc.Method = 158
	MethodRelayedBulk            = 159 | rpc.Bulk
)

// These errors are sent as their status.
var (
	ErrWrongShard       = protocol.NewError(protocol.StatusWrongShard, "key is outside the shard's range")
	ErrMalformedRequest = protocol.NewError(protocol.StatusInvalid, "request is malformed or exceeds a limit")
)

// Encodable is a response.
type Encodable interface{ Encode() [][]byte }
