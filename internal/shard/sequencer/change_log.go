package sequencer

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxLoggedPrefixCount bounds the prefix deletes of a ChangeLog.
	maxLoggedPrefixCount = 4096

	// Never is before every time of a scheduler.
	Never = time.Duration(math.MinInt64 / 2)
)

// ChangeOrigin describes the call that made a change. Its times are on this node's monotonic clock.
type ChangeOrigin struct {
	// StartedAt is not before the start of the call. In a ChangeLog, that includes the calls that it supersedes.
	StartedAt time.Duration
	// signatureAge is protocol.Timing.SignatureAge, or 0 if that is unknown.
	signatureAge time.Duration
	// ageCorrection is WritePrecondition.AgeCorrection.
	ageCorrection time.Duration
	callID        uint64
	// isExact means that this replica has accepted the change, so that no other knows an earlier StartedAt.
	isExact bool
	// mayHaveWaited means that the signature may have aged while the request waited unread in its gateway's machine.
	mayHaveWaited bool
}

// NewUnknownOrigin describes a change of which only a bound of its start is known.
func NewUnknownOrigin(startedAt time.Duration) ChangeOrigin {
	return ChangeOrigin{StartedAt: startedAt}
}

// IsSameCall reports whether both changes have the same protocol.Timing.CallID, which keeps them in order.
func (o ChangeOrigin) IsSameCall(other ChangeOrigin) bool {
	return o.callID != 0 && o.callID == other.callID
}

// GetSignedAt returns when the call was signed, if its signer's clock is right.
func (o ChangeOrigin) GetSignedAt() time.Duration { return o.StartedAt - o.signatureAge }

type deletedPrefix struct {
	// key is the catalog key of the prefix.
	key       tile.RoutingKey
	startedAt time.Duration
}

// ChangeLog is the recent writes and prefix deletes that a replica has applied, with their times.
// Followers keep it too, because a delayed write often arrives after a failover. See delayed_write.go.
type ChangeLog struct {
	mutex sync.Mutex
	// A split's child learns its parent's changes of keys from imports, but not its prefix deletes.
	writes, imports keyLog
	prefixes        []deletedPrefix
	// prefixes has each of this shard's that started after prefixesCoveredFrom. The parent's started by importedAt.
	prefixesCoveredFrom, importedAt time.Duration
	// parent is 0 unless the log has all imports.
	parent clustermap.ShardID
	// position is not before the last logged entry.
	position replication.LogPosition
	// writeStarts is not modified in place. See retried_writes.go.
	writeStarts []WriteStart
	lastRetryAt time.Duration
}

// Reset empties the log of a replica whose state has been loaded instead of applied.
func (c *ChangeLog) Reset(appliedIndex uint64, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes, c.imports = newKeyLog(now, now), newKeyLog(now, Never)
	c.prefixes, c.prefixesCoveredFrom, c.importedAt = nil, now, Never
	c.parent, c.position = 0, replication.LogPosition{Index: appliedIndex}
}

// NoteEmptyState follows a Reset whose state has no change that the log could lack.
func (c *ChangeLog) NoteEmptyState() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes.coveredFrom, c.prefixesCoveredFrom = Never, Never
}

// AddEntries precedes the completion of the entries' submissions. current is nil unless the replica leads.
func (c *ChangeLog) AddEntries(entries []replication.Entry, applied *state.Applied, after state.RangeState, current *Sequencer) {
	var origins []ChangeOrigin
	for index, entry := range entries {
		if current != nil && applied.Commands[index].Position.Term == current.Term {
			origins = current.appendOrigins(origins[:0], entry, &applied.Commands[index])
		}
		c.addEntry(entry, &applied.Commands[index], applied.Results[index], origins, after)
	}
}

// addEntry logs the operations of an applied entry. origins is empty, or has one element for each.
func (c *ChangeLog) addEntry(entry replication.Entry, command *state.Command, results []state.WriteResult, origins []ChangeOrigin, after state.RangeState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.position = replication.LogPosition{Term: command.Position.Term, Index: entry.Index}
	for index, applied := range command.Operations {
		origin := NewUnknownOrigin(entry.ReceivedBy)
		if len(origins) > 0 {
			origin = origins[index]
		}
		if key, isPrefixDelete := state.GetDeletedPrefix(applied); isPrefixDelete {
			c.addPrefix(deletedPrefix{key: key, startedAt: origin.StartedAt})
			continue
		}
		switch applied := applied.(type) {
		case *state.WriteOperation:
			c.addWrite(applied, results[index].Outcomes, origin, command.Position, entry.ReceivedBy)
		case *state.SplitOperation:
			// The imports lack the keys that the parent has deleted before its copy began.
			if applied.Step == state.StepBeginImport {
				c.imports.coveredFrom, c.importedAt = max(c.imports.coveredFrom, origin.StartedAt), max(c.importedAt, origin.StartedAt)
			}
			// A child has no write or prefix delete of its own before its activation.
			if applied.Step == state.StepBeginImport && after.Phase == state.PhaseImporting && after.Attempt == applied.Target.Attempt {
				c.parent, c.writes.coveredFrom, c.prefixesCoveredFrom = after.Peer, Never, Never
			}
		case *state.ImportOperation:
			if applied.Sequence != 0 {
				for _, record := range applied.Records {
					// Any record may stand for a delete.
					c.imports.add(loggedChange{key: newLoggedKey(record.Key), origin: origin, deletedAt: origin.StartedAt, position: command.Position}, entry.ReceivedBy)
				}
				c.importedAt = max(c.importedAt, origin.StartedAt)
			}
		}
	}
}

// addWrite requires the mutex.
func (c *ChangeLog) addWrite(write *state.WriteOperation, outcomes []protocol.Outcome, origin ChangeOrigin, entryPosition protocol.Fence, now time.Duration) {
	for position, changed := range write.Records {
		if len(outcomes) > 0 && outcomes[position] != protocol.OutcomeOK && outcomes[position] != protocol.OutcomeUnchanged {
			if write.Mutations[position].IsKeyPin() {
				c.writes.pinKey(newLoggedKey(changed.Key), now)
			}
			continue
		}
		change := loggedChange{key: newLoggedKey(changed.Key), origin: origin, deletedAt: Never, position: entryPosition}
		if len(outcomes) == 0 || outcomes[position] == protocol.OutcomeOK {
			change.copyHash, change.callHash = hashCopy(write.ID, &write.Mutations[position]), write.ID.GetCallHash()
		} else {
			change.keepsRecord = true
		}
		if len(write.Records) == 1 {
			change.requestHash = state.HashRequestID(write.ID)
		}
		if write.Mutations[position].Kind == protocol.MutationDelete {
			change.deletedAt, change.keepsRecord = now, !write.GetReplaced(position).Exists
		}
		c.writes.add(change, now)
	}
}

// addPrefix requires the mutex.
func (c *ChangeLog) addPrefix(added deletedPrefix) {
	c.prefixes = append(c.prefixes, added)
	if len(c.prefixes) > maxLoggedPrefixCount {
		c.prefixesCoveredFrom = max(c.prefixesCoveredFrom, c.prefixes[0].startedAt)
		c.prefixes = c.prefixes[1:]
	}
}

// FindPrefixDelete returns the last start of a logged prefix delete that covers one of the sorted catalog keys, or Never.
func (c *ChangeLog) FindPrefixDelete(keys []tile.RoutingKey) (startedAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findPrefixDelete(keys)
}

func (c *ChangeLog) findPrefixDelete(keys []tile.RoutingKey) (startedAt time.Duration) {
	startedAt = Never
	for _, deleted := range c.prefixes {
		index, _ := slices.BinarySearch(keys, deleted.key)
		if index < len(keys) && strings.HasPrefix(string(keys[index]), string(deleted.key)) {
			startedAt = max(startedAt, deleted.startedAt)
		}
	}
	return startedAt
}

// Describe returns the history of each key, or, if they are catalog keys, one history of their prefix deletes.
// It may overstate a StartedBy that is not after query.Since.
func (c *ChangeLog) Describe(query HistoryQuery) *History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	history := &History{Query: HistoryQuery{Keys: query.Keys, Since: query.Since}, Parent: c.parent, ImportedBy: Never, Position: c.position, WriteStarts: c.writeStarts, coveredFrom: c.writes.coveredFrom, peerBounds: map[int]time.Duration{}}
	if query.Keys[0].IsCatalog() {
		history.add(max(c.findPrefixDelete(query.Keys), c.prefixesCoveredFrom), c.importedAt)
		return history
	}
	for index := range query.Keys {
		own := c.writes.describe(&query, index)
		history.Query.IsAbsent = append(history.Query.IsAbsent, own.wasAbsent)
		history.lastChanges = append(history.lastChanges, own.last)
		history.isChanged = history.isChanged || own.isChanged
		history.add(own.startedBy, c.imports.describe(&history.Query, index).startedBy)
	}
	return history
}

// MayHaveChanged reports whether a write of key may have been applied after fence, which must be of the term in which
// this replica leads. It uses no clock.
func (c *ChangeLog) MayHaveChanged(key tile.RoutingKey, isAbsent bool, fence protocol.Fence) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writes.mayHaveChanged(newLoggedKey(key), isAbsent, fence)
}

// AdoptPeerBounds keeps what other replicas have added to history. They know the starts of this leader's changes
// only roughly, so after its next change of a key, none could give that bound again.
func (c *ChangeLog) AdoptPeerBounds(history *History) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, last := range history.lastChanges {
		// The bound of an absent key covers only its deletes.
		if bound, isKnown := history.peerBounds[index]; isKnown && !history.Query.IsAbsent[index] {
			c.writes.lowerBound(last, bound)
			// After a Reset, the log lacks later changes too.
			if history.coveredFrom == c.writes.coveredFrom {
				c.writes.extendCoverage(newLoggedKey(history.Query.Keys[index]), bound)
			}
		}
	}
}

// appendOrigins appends the origin of each operation of an entry that is in flight, and sets Submission.applied.
func (p *Sequencer) appendOrigins(origins []ChangeOrigin, entry replication.Entry, command *state.Command) []ChangeOrigin {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position := slices.IndexFunc(p.inFlight, func(proposed proposedEntry) bool { return proposed.index == entry.Index })
	if position < 0 {
		return origins
	}
	for index, submitted := range p.inFlight[position].submissions {
		submitted.applied = command.Operations[index]
		origin := NewUnknownOrigin(p.inFlight[position].proposedAt)
		if precondition := submitted.Precondition; precondition != nil && precondition.DeletedPrefix == "" && !precondition.IsLocalityBatch {
			origin = precondition.describeLoggedOrigin(p.createdAt)
		}
		origins = append(origins, origin)
	}
	return origins
}
