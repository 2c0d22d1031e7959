package sequencer

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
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
	// WaitingAt is a time before the change at which its caller still waited. It is Never unless the
	// change is an overwrite that this replica has accepted as the leader.
	WaitingAt time.Duration
	// signatureAge is protocol.Timing.SignatureAge, or 0 if that is unknown.
	signatureAge time.Duration
	callID       uint32
}

// NewUnknownOrigin describes a change of which only a bound of its start is known.
func NewUnknownOrigin(startedAt time.Duration) ChangeOrigin {
	return ChangeOrigin{StartedAt: startedAt, WaitingAt: Never}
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
}

// Reset empties the log of a replica whose state has been loaded instead of applied.
func (c *ChangeLog) Reset(appliedIndex uint64, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes = keyLog{current: changeGeneration{createdAt: now}, coveredFrom: now}
	c.imports = keyLog{current: changeGeneration{createdAt: now}, coveredFrom: Never}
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
			origins = current.appendOrigins(origins[:0], entry)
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
		switch applied := applied.(type) {
		case *state.WriteOperation:
			c.addWrite(applied, results[index].Outcomes, origin, entry.ReceivedBy)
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
					c.imports.add(hashKey(record.Key), origin, nil, entry.ReceivedBy)
				}
				c.importedAt = max(c.importedAt, origin.StartedAt)
			}
		case *state.PrefixDeleteOperation:
			c.addPrefix(deletedPrefix{key: applied.Key, startedAt: origin.StartedAt})
		}
	}
}

func hashKey(key tile.RoutingKey) uint64 { return xxh3.HashString(string(key)) }

// addWrite requires the mutex.
func (c *ChangeLog) addWrite(write *state.WriteOperation, outcomes []protocol.Outcome, origin ChangeOrigin, now time.Duration) {
	for position, changed := range write.Records {
		if len(outcomes) > 0 && outcomes[position] != protocol.OutcomeOK && outcomes[position] != protocol.OutcomeUnchanged {
			continue
		}
		replaced := write.GetReplaced(position)
		if origin.WaitingAt == Never {
			c.writes.add(hashKey(changed.Key), origin, nil, now)
		} else {
			c.writes.add(hashKey(changed.Key), origin, &replaced, now)
		}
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

// FindChanges returns the change of each key that started last, if it started after since.
func (c *ChangeLog) FindChanges(keys []tile.RoutingKey, since time.Duration) (origins []ChangeOrigin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		latest := c.imports.findLatestStarted(hashKey(key), c.writes.findLatestStarted(hashKey(key), NewUnknownOrigin(since)))
		if latest.StartedAt > since {
			origins = append(origins, latest)
		}
	}
	return origins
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
// It may overstate a StartedBy that is not after since.
func (c *ChangeLog) Describe(keys []tile.RoutingKey, since time.Duration) *History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	history := &History{Parent: c.parent, ImportedBy: Never, Position: c.position}
	if keys[0].IsCatalog() {
		history.add(KeyHistory{StartedBy: max(c.findPrefixDelete(keys), c.prefixesCoveredFrom), WaitingAt: Never}, c.importedAt)
		return history
	}
	for _, key := range keys {
		history.add(c.writes.describe(hashKey(key), since), c.imports.describe(hashKey(key), since).StartedBy)
	}
	return history
}

// OrderBeforeLastChange returns the outcome that a conditional put or delete has just before the last
// change of its key, if that change supersedes it. Only one write can succeed there.
func (c *ChangeLog) OrderBeforeLastChange(mutation *protocol.Mutation, refused *WritePrecondition) (outcome protocol.Outcome, isOrdered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last, generation := c.writes.findLast(hashKey(refused.Keys[0]))
	if last == nil || last.replacedNumber == replacedUnknown || mutation.Kind == protocol.MutationSetAttributes || mutation.Protection != protocol.ProtectionNone ||
		!refused.IsSupersededBy(KeyHistory{WaitingAt: last.origin.WaitingAt, CallID: last.origin.callID}) {
		return 0, false
	}
	var replaced tileindex.Record
	if last.replacedNumber != replacedAbsent {
		replaced.Exists, replaced.Entry.Info.MD5 = true, generation.replaced[last.replacedNumber-1].MD5
	}
	outcome = state.CheckCondition(mutation, &replaced)
	if outcome == protocol.OutcomeOK {
		last.replacedNumber = replacedUnknown
	}
	return outcome, true
}

// appendOrigins appends the origin of each operation of an entry that is in flight.
func (p *Sequencer) appendOrigins(origins []ChangeOrigin, entry replication.Entry) []ChangeOrigin {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position := slices.IndexFunc(p.inFlight, func(proposed proposedEntry) bool { return proposed.index == entry.Index })
	if position < 0 {
		return origins
	}
	for _, submitted := range p.inFlight[position].submissions {
		origin := NewUnknownOrigin(p.inFlight[position].proposedAt)
		if precondition := submitted.Precondition; precondition != nil && precondition.DeletedPrefix == "" && !precondition.IsLocalityBatch {
			origin = precondition.describeLoggedOrigin(p.createdAt)
		}
		origins = append(origins, origin)
	}
	return origins
}
