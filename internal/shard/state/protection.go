package state

import (
	"bytes"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// checkProtection returns the outcome of a mutation whose condition holds. Even a put of equal content
// replaces nothing, because only its sender has computed the MD5.
func checkProtection(mutation *protocol.Mutation, target *tileindex.Record) protocol.Outcome {
	switch {
	case mutation.Protection == protocol.ProtectionNone || !target.Exists:
		return protocol.OutcomeOK
	case mutation.Kind == protocol.MutationPut && !target.Entry.IsLost() && isSameObject(&mutation.Info, &target.Entry.Info):
		return protocol.OutcomeUnchanged
	}
	return GetDenial(mutation.Protection)
}

// GetDenial returns the outcome of a mutation that protection forbids.
func GetDenial(protection protocol.Protection) protocol.Outcome {
	if protection == protocol.ProtectionCreateOnly {
		return protocol.OutcomeCreateOnly
	}
	return protocol.OutcomeLegalHold
}

// isSameObject ignores manifests, which differ between two uploads of one large object.
func isSameObject(a, b *tile.Info) bool {
	_, first := tile.SplitManifest(a.Attributes)
	_, second := tile.SplitManifest(b.Attributes)
	return a.Size == b.Size && a.Checksum == b.Checksum && a.MD5 == b.MD5 && bytes.Equal(first, second)
}
