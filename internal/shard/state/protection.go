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
	isRecent := func(date, now int64) bool { return max(now-date, date-now) < check.GraceTime }
	if check.EpochTime != 0 {
		// The second condition defeats a first write that its sender has forged before the retention was set.
		return isRecent(firstWriteAt, check.EpochTime) && isRecent(current.ModifiedAt, check.CheckedAt) && size <= tile.MaxAttributesSize
	}
	return isRecent(firstWriteAt, check.CheckedAt) && size <= tile.MaxAttributesSize
}

// getNewAttributes returns the attributes of mutation, with the time of the first write if its key has a grace time.
func getNewAttributes(mutation *protocol.Mutation, target *tileindex.Record) []byte {
	attributes, check := mutation.Info.Attributes, mutation.Retention
	if isInGraceTime(mutation, target) {
		_, firstWriteAt := target.Entry.Info.SplitFirstWrite()
		return tile.AppendFirstWrite(attributes, firstWriteAt)
	}
	if check != nil && check.EpochTime != 0 && mutation.Kind == protocol.MutationPut && len(attributes)+tile.FirstWriteSize <= tile.MaxAttributesSize {
		return tile.AppendFirstWrite(attributes, check.EpochTime)
	}
	return attributes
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
