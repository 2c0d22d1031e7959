package sequencer

import (
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

const (
	// A keyLog starts a new generation at keyLogCapacity changes, or after keyLogDuration if it has
	// minKeyLogLength of them. It keeps two.
	keyLogDuration  = time.Minute
	keyLogCapacity  = 1 << 17
	minKeyLogLength = 1 << 10
	// maxCoveredKeyCount bounds keyLog.keysCoveredFrom.
	maxCoveredKeyCount = 1 << 12
	// summaryCount bounds the summaries of a keyLog. Localities that share one can cause each other's refusals.
	summaryCount = 1 << 12
	// A routing key starts with the hash of its locality.
	localityHashLength = 8
)

// loggedKey identifies a key, and the summary of its locality.
type loggedKey struct {
	hash         uint64
	summaryIndex uint16
}

func newLoggedKey(key tile.RoutingKey) loggedKey {
	return loggedKey{xxh3.HashString(string(key)), uint16(xxh3.HashString(string(key[:min(len(key), localityHashLength)])) % summaryCount)}
}

type loggedChange struct {
	key    loggedKey
	origin ChangeOrigin
	// deletedAt is Never, unless the change is a delete. All earlier changes of the key had then started by it.
	deletedAt time.Duration
	// position is that of the change's log entry. It is after every fence that was given out before the change.
	position protocol.Fence
	// requestHash is 0, unless a WriteStart may still lower origin.
	requestHash uint64
	// copyHash is the result of hashCopy, or 0 if the change has had no effect. callHash is protocol.RequestID.GetCallHash.
	copyHash, callHash uint32
	// previousNumber is one more than the index of the key's previous change in the generation, or 0. find sets it.
	previousNumber int32
	// keepsRecord marks the delete of an absent key, or a put that has kept an equal tile.
	keepsRecord bool
}

// keyPositions is two changes of one key: the last, and that with the greatest StartedAt.
type keyPositions struct{ last, latestStarted int32 }

// changeGeneration is indexed on demand, because only delayed writes read it.
type changeGeneration struct {
	changes   []loggedChange
	createdAt time.Duration
	// maxTime is the greatest StartedAt or deletedAt in changes, unless that is empty.
	maxTime time.Duration
	// positions has the keys of changes[:indexedCount].
	positions    map[uint64]keyPositions
	indexedCount int
}

func (g *changeGeneration) getMaxTime() time.Duration {
	if len(g.changes) == 0 {
		return Never
	}
	return g.maxTime
}

// find returns nil for both if the generation has no change of the key.
func (g *changeGeneration) find(keyHash uint64) (last, latestStarted *loggedChange) {
	if g.positions == nil {
		g.positions = map[uint64]keyPositions{}
	}
	for ; g.indexedCount < len(g.changes); g.indexedCount++ {
		added := &g.changes[g.indexedCount]
		positions, isKnown := g.positions[added.key.hash]
		if isKnown {
			added.previousNumber = positions.last + 1
		}
		positions.last = int32(g.indexedCount)
		if !isKnown || added.origin.StartedAt >= g.changes[positions.latestStarted].origin.StartedAt {
			positions.latestStarted = positions.last
		}
		g.positions[added.key.hash] = positions
	}
	positions, isKnown := g.positions[keyHash]
	if !isKnown {
		return nil, nil
	}
	return &g.changes[positions.last], &g.changes[positions.latestStarted]
}

// excludesLastChanges reports whether query excludes last, and the key's earlier changes back to one that has replaced its record.
// That one was compared with its predecessors. A delayed write that keeps the record is accepted without that comparison.
func (g *changeGeneration) excludesLastChanges(query *HistoryQuery, last *loggedChange) bool {
	isExcluded := query.excludes(last.origin)
	for change := last; isExcluded && change.keepsRecord && change.previousNumber != 0; {
		change = &g.changes[change.previousNumber-1]
		isExcluded = change.origin.StartedAt <= query.Since || query.excludes(change.origin)
	}
	return isExcluded
}

// changeSummary bounds the changes of some localities in the generations that a keyLog has dropped. It
// lets an upload outlast the log, although the upload itself and the writers of other slides fill it.
type changeSummary struct {
	// latest started last. The changes of all other calls, and those that have overtaken it, started by othersStartedBy.
	latest                     ChangeOrigin
	othersStartedBy, deletedAt time.Duration
	// lastPosition is that of the last change, and deletePosition that of the last delete.
	lastPosition, deletePosition protocol.Fence
}

func (s changeSummary) add(change loggedChange) changeSummary {
	earlier := change.origin
	if earlier.StartedAt > s.latest.StartedAt {
		earlier, s.latest = s.latest, earlier
	}
	// A proxy can send a request that it has held after a later one, on the same connection.
	isSameRequest := earlier.signatureAge-earlier.ageCorrection == s.latest.signatureAge-s.latest.ageCorrection
	if !earlier.IsSameCall(s.latest) || !isSameRequest && IsSignedBefore(s.latest, earlier) {
		s.othersStartedBy = max(s.othersStartedBy, earlier.StartedAt)
	}
	s.deletedAt, s.lastPosition = max(s.deletedAt, change.deletedAt), change.position
	if change.deletedAt != Never {
		s.deletePosition = change.position
	}
	return s
}

// keyLog is recent changes of keys. It has every change that started after coveredFrom, at least in a summary.
type keyLog struct {
	current, previous changeGeneration
	summaries         map[uint16]changeSummary
	pins              map[uint64]*keyPin
	coveredFrom       time.Duration
	// keysCoveredFrom replaces coveredFrom for the hashes of keys that another replica has described.
	keysCoveredFrom map[uint64]time.Duration
}

func newKeyLog(now, coveredFrom time.Duration) keyLog {
	return keyLog{current: changeGeneration{createdAt: now}, summaries: map[uint16]changeSummary{}, pins: map[uint64]*keyPin{}, coveredFrom: coveredFrom, keysCoveredFrom: map[uint64]time.Duration{}}
}

func (l *keyLog) getSummary(key loggedKey) changeSummary {
	if summary, isKnown := l.summaries[key.summaryIndex]; isKnown {
		return summary
	}
	return changeSummary{latest: NewUnknownOrigin(Never), othersStartedBy: Never, deletedAt: Never}
}

// getKeySummary returns the narrowest summary that covers key.
func (l *keyLog) getKeySummary(key loggedKey) changeSummary {
	if pin := l.pins[key.hash]; pin != nil {
		return pin.summary
	}
	return l.getSummary(key)
}

func (l *keyLog) add(change loggedChange, now time.Duration) {
	if length := len(l.current.changes); length >= keyLogCapacity || length >= minKeyLogLength && now-l.current.createdAt >= keyLogDuration {
		for _, dropped := range l.previous.changes {
			l.summaries[dropped.key.summaryIndex] = l.getSummary(dropped.key).add(dropped)
		}
		l.updatePins(l.previous.changes)
		l.previous = l.current
		l.current = changeGeneration{changes: make([]loggedChange, 0, length), createdAt: now}
	}
	l.current.maxTime = max(l.current.getMaxTime(), change.origin.StartedAt, change.deletedAt)
	l.current.changes = append(l.current.changes, change)
}

// keyReport is what a keyLog knows about one key of a HistoryQuery.
type keyReport struct {
	// The changes that the query does not exclude have started by startedBy. That may overstate a time up to Since.
	startedBy time.Duration
	// isChanged means that the exact start of one of them is after Since.
	isChanged bool
	// wasAbsent means that the key is absent, and that the log has no delete of it after Since.
	wasAbsent bool
	// last is the key's last change, or zero.
	last loggedChange
}

func (l *keyLog) describe(query *HistoryQuery, index int) keyReport {
	key := newLoggedKey(query.Keys[index])
	summary := l.getKeySummary(key)
	report, deletedAt := keyReport{startedBy: summary.latest.StartedAt}, summary.deletedAt
	if query.excludes(summary.latest) {
		report.startedBy = summary.othersStartedBy
	}
	for _, generation := range [...]*changeGeneration{&l.previous, &l.current} {
		if maxTime := generation.getMaxTime(); maxTime <= query.Since && generation == &l.previous {
			report.startedBy, deletedAt = max(report.startedBy, maxTime), max(deletedAt, maxTime)
		} else if last, latestStarted := generation.find(key.hash); last != nil {
			report.last, deletedAt = *last, max(deletedAt, last.deletedAt)
			if origin := latestStarted.origin; !query.excludes(origin) || !generation.excludesLastChanges(query, last) {
				report.startedBy = max(report.startedBy, origin.StartedAt)
				report.isChanged = report.isChanged || origin.isExact && origin.StartedAt > query.Since
			}
		}
	}
	if query.IsAbsent != nil && query.IsAbsent[index] && deletedAt <= query.Since {
		report = keyReport{startedBy: min(report.startedBy, deletedAt), wasAbsent: true}
	}
	report.startedBy = max(report.startedBy, l.getCoveredFrom(key))
	return report
}

// mayHaveChanged reports whether key may have a change after fence. isAbsent is as in HistoryQuery.
func (l *keyLog) mayHaveChanged(key loggedKey, isAbsent bool, fence protocol.Fence) bool {
	for _, generation := range [...]*changeGeneration{&l.current, &l.previous} {
		if last, _ := generation.find(key.hash); last != nil {
			return fence.IsBefore(last.position)
		}
	}
	if isAbsent {
		return fence.IsBefore(l.getKeySummary(key).deletePosition)
	}
	return fence.IsBefore(l.getKeySummary(key).lastPosition)
}

func (l *keyLog) getCoveredFrom(key loggedKey) time.Duration {
	if coveredFrom, isKnown := l.keysCoveredFrom[key.hash]; isKnown {
		return min(coveredFrom, l.coveredFrom)
	}
	return l.coveredFrom
}

// extendCoverage notes that the changes of key which the log lacks have started by startedBy.
func (l *keyLog) extendCoverage(key loggedKey, startedBy time.Duration) {
	if startedBy < l.getCoveredFrom(key) && len(l.keysCoveredFrom) < maxCoveredKeyCount {
		l.keysCoveredFrom[key.hash] = startedBy
	}
}

// lowerBound notes that all changes of a key through covered have started by startedBy. It does nothing after a later change.
func (l *keyLog) lowerBound(covered loggedChange, startedBy time.Duration) {
	if last, latestStarted := l.current.find(covered.key.hash); last != nil && *last == covered && !latestStarted.origin.isExact && startedBy < latestStarted.origin.StartedAt {
		latestStarted.origin = NewUnknownOrigin(startedBy)
	}
}
