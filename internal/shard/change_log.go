package shard

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
)

const (
	// A changeLog starts a new generation after changeLogDuration or changeLogCapacity keys, and keeps two.
	changeLogDuration = time.Minute
	changeLogCapacity = 1 << 17

	// never is before every time of a scheduler.
	never = time.Duration(math.MinInt64 / 2)
)

// changeOrigin describes the call that made a change. Its times are on this node's monotonic clock.
type changeOrigin struct {
	// startedAt is not before the start of the call.
	startedAt time.Duration
	// waitingAt is a time before the change at which its caller still waited. It is never unless the
	// change is an overwrite that this replica has accepted as the leader.
	waitingAt time.Duration
	// signatureAge is protocol.Timing.SignatureAge, or 0 if that is unknown.
	signatureAge time.Duration
}

func newUnknownOrigin(startedAt time.Duration) changeOrigin {
	return changeOrigin{startedAt: startedAt, waitingAt: never}
}

func (o changeOrigin) getSignedAt() time.Duration { return o.startedAt - o.signatureAge }

type loggedChange struct {
	keyHash uint64
	origin  changeOrigin
}

// changeGeneration is indexed on demand, because only delayed writes read it.
type changeGeneration struct {
	changes   []loggedChange
	createdAt time.Duration
	// maxStartedAt is the greatest startedAt in changes.
	maxStartedAt time.Duration
	// positions has, for each key in changes[:indexedCount], its change with the greatest startedAt.
	positions    map[uint64]int32
	indexedCount int
}

func (g *changeGeneration) find(keyHash uint64) (changeOrigin, bool) {
	if g.positions == nil {
		g.positions = map[uint64]int32{}
	}
	for ; g.indexedCount < len(g.changes); g.indexedCount++ {
		added := &g.changes[g.indexedCount]
		position, isKnown := g.positions[added.keyHash]
		if !isKnown || added.origin.startedAt >= g.changes[position].origin.startedAt {
			g.positions[added.keyHash] = int32(g.indexedCount)
		}
	}
	position, isKnown := g.positions[keyHash]
	if !isKnown {
		return changeOrigin{}, false
	}
	return g.changes[position].origin, true
}

type deletedPrefix struct {
	// key is the catalog key of the prefix.
	key       tile.RoutingKey
	startedAt time.Duration
}

// changeLog is the recent writes and prefix deletes that a replica has applied, with their times.
// Followers keep it too, because a delayed write often arrives after a failover. See delayed_write.go.
type changeLog struct {
	mutex             sync.Mutex
	current, previous changeGeneration
	prefixes          []deletedPrefix
	// Every change of a key that started after keysCoveredFrom is in the log, and every prefix delete
	// that started after prefixesCoveredFrom.
	keysCoveredFrom, prefixesCoveredFrom time.Duration
}

// reset empties the log of a replica whose state has been loaded instead of applied.
func (c *changeLog) reset(now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.previous, c.prefixes = changeGeneration{createdAt: now}, changeGeneration{}, nil
	c.keysCoveredFrom, c.prefixesCoveredFrom = now, now
}

// addEntry logs the operations of an applied entry. origins is empty, or has one element for each.
func (c *changeLog) addEntry(entry replication.Entry, operations []operation, results []writeResult, origins []changeOrigin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, applied := range operations {
		origin := newUnknownOrigin(entry.ReceivedBy)
		if len(origins) > 0 {
			origin = origins[index]
		}
		switch applied := applied.(type) {
		case *writeOperation:
			for position, changed := range applied.cells {
				if outcomes := results[index].outcomes; len(outcomes) == 0 || outcomes[position] == protocol.OutcomeOK {
					c.addKey(changed.key, origin, entry.ReceivedBy)
				}
			}
		case *importOperation:
			// A child learns its parent's changes from imports, but not its prefix deletes.
			if applied.sequence != 0 {
				for _, record := range applied.records {
					c.addKey(record.key, origin, entry.ReceivedBy)
				}
				c.prefixesCoveredFrom = max(c.prefixesCoveredFrom, origin.startedAt)
			}
		case *prefixDeleteOperation:
			c.addPrefix(deletedPrefix{key: applied.key, startedAt: origin.startedAt})
		}
	}
}

// addKey requires the mutex.
func (c *changeLog) addKey(key tile.RoutingKey, origin changeOrigin, now time.Duration) {
	if len(c.current.changes) >= changeLogCapacity || now-c.current.createdAt >= changeLogDuration {
		c.keysCoveredFrom = max(c.keysCoveredFrom, c.previous.maxStartedAt)
		c.previous = c.current
		c.current = changeGeneration{changes: make([]loggedChange, 0, len(c.previous.changes)), createdAt: now}
	}
	c.current.changes = append(c.current.changes, loggedChange{xxh3.HashString(string(key)), origin})
	c.current.maxStartedAt = max(c.current.maxStartedAt, origin.startedAt)
}

// addPrefix requires the mutex.
func (c *changeLog) addPrefix(added deletedPrefix) {
	c.prefixes = append(c.prefixes, added)
	if len(c.prefixes) > maxLoggedPrefixCount {
		c.prefixesCoveredFrom = max(c.prefixesCoveredFrom, c.prefixes[0].startedAt)
		c.prefixes = c.prefixes[1:]
	}
}

// findChanges returns the change of each key that started last, if it started after since, and the
// time from which the log is complete.
func (c *changeLog) findChanges(keys []tile.RoutingKey, since time.Duration) (origins []changeOrigin, coveredFrom time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		latest := newUnknownOrigin(since)
		for _, generation := range [...]*changeGeneration{&c.current, &c.previous} {
			if generation.maxStartedAt <= latest.startedAt {
				continue
			}
			origin, isKnown := generation.find(xxh3.HashString(string(key)))
			if isKnown && origin.startedAt > latest.startedAt {
				latest = origin
			}
		}
		if latest.startedAt > since {
			origins = append(origins, latest)
		}
	}
	return origins, c.keysCoveredFrom
}

// findPrefixDelete returns the last start of a prefix delete that covers one of the sorted catalog
// keys, or never, and the time from which the log is complete.
func (c *changeLog) findPrefixDelete(keys []tile.RoutingKey) (startedAt, coveredFrom time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startedAt = never
	for _, deleted := range c.prefixes {
		index, _ := slices.BinarySearch(keys, deleted.key)
		if index < len(keys) && strings.HasPrefix(string(keys[index]), string(deleted.key)) {
			startedAt = max(startedAt, deleted.startedAt)
		}
	}
	return startedAt, c.prefixesCoveredFrom
}

// logChanges precedes the completion of the entries' submissions.
func (m *stateMachine) logChanges(entries []replication.Entry, commands []command, results [][]writeResult) {
	current := m.leader.Load()
	var origins []changeOrigin
	for index, entry := range entries {
		if current != nil && commands[index].position.Term == current.term {
			origins = current.proposer.appendOrigins(origins[:0], entry)
		}
		m.changeLog.addEntry(entry, commands[index].operations, results[index], origins)
	}
}

// appendOrigins appends the origin of each operation of an entry that is in flight.
func (p *proposer) appendOrigins(origins []changeOrigin, entry replication.Entry) []changeOrigin {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position := slices.IndexFunc(p.inFlight, func(proposed proposedEntry) bool { return proposed.index == entry.Index })
	if position < 0 {
		return origins
	}
	for _, submitted := range p.inFlight[position].submissions {
		origin := newUnknownOrigin(p.inFlight[position].proposedAt)
		if checked := submitted.guard; checked != nil && checked.deletedPrefix == "" && !checked.isLocalityBatch {
			origin = checked.describeOrigin(p.createdAt)
		}
		origins = append(origins, origin)
	}
	return origins
}
