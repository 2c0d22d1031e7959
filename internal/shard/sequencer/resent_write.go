package sequencer

import (
	"encoding/binary"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// A proxy that loses a response may resend the request, and its caller sees only the answer to that copy. So a
// write is not reported as refused if the ChangeLog has, or may lack, a change by another copy.

// ErrPossibleCopy is sent as its status.
var ErrPossibleCopy = protocol.NewError(protocol.StatusPossibleCopy, "the request was not applied now, but an earlier copy of it, as from a proxy that resends writes, may have been")

// hashCopy is never 0, and is equal for the copies of one mutation.
func hashCopy(id protocol.RequestID, mutation *protocol.Mutation) uint32 {
	return max(id.GetCallHash()^binary.LittleEndian.Uint32(mutation.Info.MD5[:]), 1)
}

// HasCopy reports whether the log has a change by a copy of any of mutations, which are those of write.
func (c *ChangeLog) HasCopy(write *WritePrecondition, mutations []protocol.Mutation) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, key := range write.Keys {
		keyHash, copyHash := newLoggedKey(key).hash, hashCopy(write.ID, &mutations[index])
		// A nonce identifies its call whatever the content, which a CopyObject reads again.
		isCopy := func(change *loggedChange) bool {
			return change.copyHash == copyHash || write.Timing.HasNonce && change.copyHash != 0 && change.callHash == write.ID.GetCallHash()
		}
		if c.writes.current.hasChange(keyHash, isCopy) || c.writes.previous.hasChange(keyHash, isCopy) {
			return true
		}
	}
	return false
}

func (g *changeGeneration) hasChange(keyHash uint64, matches func(*loggedChange) bool) bool {
	change, _ := g.find(keyHash)
	for change != nil && !matches(change) && change.previousNumber != 0 {
		change = &g.changes[change.previousNumber-1]
	}
	return change != nil && matches(change)
}

// StartsBefore reports whether this replica has applied all changes that started after since, as writes.
func (c *ChangeLog) StartsBefore(since time.Duration) bool {
	return !c.MayLackChangeSince(nil, since)
}

// MayLackChangeSince reports whether HasCopy may miss a change of keys that started after since.
func (c *ChangeLog) MayLackChangeSince(keys []tile.RoutingKey, since time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.writes.coveredFrom, c.importedAt) > since || slices.ContainsFunc(keys, func(key tile.RoutingKey) bool {
		return c.writes.getKeySummary(newLoggedKey(key)).latest.StartedAt > since
	})
}

// MayLackChangeAfter reports whether HasCopy may miss a change of key after fence. The arguments are those of MayHaveChanged.
func (c *ChangeLog) MayLackChangeAfter(key tile.RoutingKey, isAbsent bool, fence protocol.Fence) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	logged := newLoggedKey(key)
	return fence.IsBefore(c.writes.getKeySummary(logged).lastPosition) && c.writes.mayHaveChanged(logged, isAbsent, fence)
}
