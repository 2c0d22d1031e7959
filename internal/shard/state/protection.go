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
	case mutation.Retention != nil && target.Entry.Info.ModifiedAt < mutation.Retention.Cutoff:
		return protocol.OutcomeOK
	case mutation.Kind == protocol.MutationPut && !target.Entry.IsLost() && isSameObject(&mutation.Info, &target.Entry.Info):
		return protocol.OutcomeUnchanged
	case isInGraceTime(mutation, target):
		return protocol.OutcomeOK
	}
	return GetDenial(mutation.Protection)
}

// isInGraceTime reports whether mutation overwrites a protected tile in the grace time of its key.
func isInGraceTime(mutation *protocol.Mutation, target *tileindex.Record) bool {
	check, current := mutation.Retention, &target.Entry.Info
	if check == nil || check.GraceTime == 0 || mutation.Kind == protocol.MutationDelete || !target.Exists || current.ModifiedAt < check.Cutoff {
		return false
	}
	_, firstWriteAt := current.SplitFirstWrite()
	size := len(tile.ReplaceAttributes(current.Attributes, mutation.Info.Attributes)) + tile.FirstWriteSize
	// Clocks that were ahead have dated a first write in the future.
	return max(check.CheckedAt-firstWriteAt, firstWriteAt-check.CheckedAt) < check.GraceTime && size <= tile.MaxAttributesSize
}

// getNewAttributes returns the attributes of mutation. An overwrite in the grace time keeps the time of the first write.
func getNewAttributes(mutation *protocol.Mutation, target *tileindex.Record) []byte {
	if !isInGraceTime(mutation, target) {
		return mutation.Info.Attributes
	}
	_, firstWriteAt := target.Entry.Info.SplitFirstWrite()
	return tile.AppendFirstWrite(mutation.Info.Attributes, firstWriteAt)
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
	return a.Size == b.Size && a.Checksum == b.Checksum && a.MD5 == b.MD5 && bytes.Equal(getUserAttributes(a), getUserAttributes(b))
}

func getUserAttributes(info *tile.Info) []byte {
	attributes, _ := info.SplitFirstWrite()
	_, attributes = tile.SplitManifest(attributes)
	return attributes
}
