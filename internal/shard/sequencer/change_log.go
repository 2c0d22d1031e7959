package sequencer

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/tile"
)

const (
	// A ChangeLog starts a new generation after changeLogDuration or changeLogCapacity keys, and keeps two.
	changeLogDuration = time.Minute
	changeLogCapacity = 1 << 17
	// maxLoggedPrefixCount bounds its prefix deletes.
	maxLoggedPrefixCount = 4096

	// Never is before every time of a scheduler.
	Never = time.Duration(math.MinInt64 / 2)
)

// ChangeOrigin describes the call that made a change. Its times are on this node's monotonic clock.
type ChangeOrigin struct {
	// StartedAt is not before the start of the call.
	StartedAt time.Duration
	// WaitingAt is a time before the change at which its caller still waited. It is never unless the
	// change is an overwrite that this replica has accepted as the leader.
	WaitingAt time.Duration
	// signatureAge is protocol.Timing.SignatureAge, or 0 if that is unknown.
	signatureAge time.Duration
}

// NewUnknownOrigin describes a change of which only a bound of its start is known.
func NewUnknownOrigin(startedAt time.Duration) ChangeOrigin {
	return ChangeOrigin{StartedAt: startedAt, WaitingAt: Never}
}

// GetSignedAt returns when the call was signed, if its signer's clock is right.
func (o ChangeOrigin) GetSignedAt() time.Duration { return o.StartedAt - o.signatureAge }

type loggedChange struct {
	keyHash uint64
	origin  ChangeOrigin
}

// changeGeneration is indexed on demand, because only delayed writes read it.
type changeGeneration struct {
	changes   []loggedChange
	createdAt time.Duration
	// maxStartedAt is the greatest StartedAt in changes.
	maxStartedAt time.Duration
	// positions has, for each key in changes[:indexedCount], its change with the greatest StartedAt.
	positions    map[uint64]int32
	indexedCount int
}

func (g *changeGeneration) find(keyHash uint64) (ChangeOrigin, bool) {
	if g.positions == nil {
		g.positions = map[uint64]int32{}
	}
	for ; g.indexedCount < len(g.changes); g.indexedCount++ {
		added := &g.changes[g.indexedCount]
		position, isKnown := g.positions[added.keyHash]
		if !isKnown || added.origin.StartedAt >= g.changes[position].origin.StartedAt {
			g.positions[added.keyHash] = int32(g.indexedCount)
		}
	}
	position, isKnown := g.positions[keyHash]
	if !isKnown {
		return ChangeOrigin{}, false
	}
	return g.changes[position].origin, true
}

type deletedPrefix struct {
	// key is the catalog key of the prefix.
	key       tile.RoutingKey
	startedAt time.Duration
}

// ChangeLog is the recent writes and prefix deletes that a replica has applied, with their times.
// Followers keep it too, because a delayed write often arrives after a failover. See delayed_write.go.
type ChangeLog struct {
	mutex             sync.Mutex
	current, previous changeGeneration
	prefixes          []deletedPrefix
	// Every change of a key that started after keysCoveredFrom is in the log, and every prefix delete
	// that started after prefixesCoveredFrom.
	keysCoveredFrom, prefixesCoveredFrom time.Duration
}

// Reset empties the log of a replica whose state has been loaded instead of applied.
func (c *ChangeLog) Reset(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.previous, c.prefixes = changeGeneration{createdAt: now}, changeGeneration{}, nil
	c.keysCoveredFrom, c.prefixesCoveredFrom = now, now
}

// addEntry logs the operations of an applied entry. origins is empty, or has one element for each.
func (c *ChangeLog) addEntry(entry replication.Entry, operations []state.Operation, results []state.WriteResult, origins []ChangeOrigin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, applied := range operations {
		origin := NewUnknownOrigin(entry.ReceivedBy)
		if len(origins) > 0 {
			origin = origins[index]
		}
		switch applied := applied.(type) {
		case *state.WriteOperation:
			for position, changed := range applied.Records {
				if outcomes := results[index].Outcomes; len(outcomes) == 0 || outcomes[position] == protocol.OutcomeOK {
					c.addKey(changed.Key, origin, entry.ReceivedBy)
				}
			}
		case *state.SplitOperation:
			// The imports lack the keys that the parent has deleted before its copy began.
			if applied.Step == state.StepBeginImport {
				c.keysCoveredFrom = max(c.keysCoveredFrom, origin.StartedAt)
			}
		case *state.ImportOperation:
			// A child learns its parent's changes from imports, but not its prefix deletes.
			if applied.Sequence != 0 {
				for _, record := range applied.Records {
					c.addKey(record.Key, origin, entry.ReceivedBy)
				}
				c.prefixesCoveredFrom = max(c.prefixesCoveredFrom, origin.StartedAt)
			}
		case *state.PrefixDeleteOperation:
			c.addPrefix(deletedPrefix{key: applied.Key, startedAt: origin.StartedAt})
		}
	}
}

// addKey requires the mutex.
func (c *ChangeLog) addKey(key tile.RoutingKey, origin ChangeOrigin, now time.Duration) {
	if len(c.current.changes) >= changeLogCapacity || now-c.current.createdAt >= changeLogDuration {
		c.keysCoveredFrom = max(c.keysCoveredFrom, c.previous.maxStartedAt)
		c.previous = c.current
		c.current = changeGeneration{changes: make([]loggedChange, 0, len(c.previous.changes)), createdAt: now}
	}
	c.current.changes = append(c.current.changes, loggedChange{xxh3.HashString(string(key)), origin})
	c.current.maxStartedAt = max(c.current.maxStartedAt, origin.StartedAt)
}

// addPrefix requires the mutex.
func (c *ChangeLog) addPrefix(added deletedPrefix) {
	c.prefixes = append(c.prefixes, added)
	if len(c.prefixes) > maxLoggedPrefixCount {
		c.prefixesCoveredFrom = max(c.prefixesCoveredFrom, c.prefixes[0].startedAt)
		c.prefixes = c.prefixes[1:]
	}
}

// FindChanges returns the change of each key that started last, if it started after since, and the
// time from which the log is complete.
func (c *ChangeLog) FindChanges(keys []tile.RoutingKey, since time.Duration) (origins []ChangeOrigin, coveredFrom time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		latest := NewUnknownOrigin(since)
		for _, generation := range [...]*changeGeneration{&c.current, &c.previous} {
			if generation.maxStartedAt <= latest.StartedAt {
				continue
			}
			origin, isKnown := generation.find(xxh3.HashString(string(key)))
			if isKnown && origin.StartedAt > latest.StartedAt {
				latest = origin
			}
		}
		if latest.StartedAt > since {
			origins = append(origins, latest)
		}
	}
	return origins, c.keysCoveredFrom
}

// FindPrefixDelete returns the last start of a prefix delete that covers one of the sorted catalog
// keys, or never, and the time from which the log is complete.
func (c *ChangeLog) FindPrefixDelete(keys []tile.RoutingKey) (startedAt, coveredFrom time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startedAt = Never
	for _, deleted := range c.prefixes {
		index, _ := slices.BinarySearch(keys, deleted.key)
		if index < len(keys) && strings.HasPrefix(string(keys[index]), string(deleted.key)) {
			startedAt = max(startedAt, deleted.startedAt)
		}
	}
	return startedAt, c.prefixesCoveredFrom
}

// AddEntries precedes the completion of the entries' submissions. current is nil unless the replica leads.
func (c *ChangeLog) AddEntries(entries []replication.Entry, applied *state.Applied, current *Sequencer) {
	var origins []ChangeOrigin
	for index, entry := range entries {
		if current != nil && applied.Commands[index].Position.Term == current.Term {
			origins = current.appendOrigins(origins[:0], entry)
		}
		c.addEntry(entry, applied.Commands[index].Operations, applied.Results[index], origins)
	}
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
			origin = precondition.DescribeOrigin(p.createdAt)
		}
		origins = append(origins, origin)
	}
	return origins
}
