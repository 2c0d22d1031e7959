package sequencer

import (
	"time"

	"stripeseal/internal/shard/state"
)

// A keyLog starts a new generation after keyLogDuration or keyLogCapacity keys, and keeps two.
const (
	keyLogDuration = time.Minute
	keyLogCapacity = 1 << 17
)

// Values of loggedChange.replacedNumber that are no position.
const (
	replacedUnknown = -1
	replacedAbsent  = 0
)

type loggedChange struct {
	keyHash uint64
	origin  ChangeOrigin
	// replacedNumber counts from 1 in changeGeneration.replaced.
	replacedNumber int32
}

// keyPositions is two changes of one key: the last, and that with the greatest StartedAt.
type keyPositions struct{ last, latestStarted int32 }

// changeGeneration is indexed on demand, because only delayed writes read it.
type changeGeneration struct {
	changes []loggedChange
	// replaced is the tiles that this replica's overwrites as a leader have replaced.
	replaced  []state.ReplacedTile
	createdAt time.Duration
	// maxStartedAt is the greatest StartedAt in changes, unless that is empty.
	maxStartedAt time.Duration
	// positions has the keys of changes[:indexedCount].
	positions    map[uint64]keyPositions
	indexedCount int
}

func (g *changeGeneration) getMaxStartedAt() time.Duration {
	if len(g.changes) == 0 {
		return Never
	}
	return g.maxStartedAt
}

// find returns nil for both if the generation has no change of the key.
func (g *changeGeneration) find(keyHash uint64) (last, latestStarted *loggedChange) {
	if g.positions == nil {
		g.positions = map[uint64]keyPositions{}
	}
	for ; g.indexedCount < len(g.changes); g.indexedCount++ {
		added := &g.changes[g.indexedCount]
		positions, isKnown := g.positions[added.keyHash]
		positions.last = int32(g.indexedCount)
		if !isKnown || added.origin.StartedAt >= g.changes[positions.latestStarted].origin.StartedAt {
			positions.latestStarted = positions.last
		}
		g.positions[added.keyHash] = positions
	}
	positions, isKnown := g.positions[keyHash]
	if !isKnown {
		return nil, nil
	}
	return &g.changes[positions.last], &g.changes[positions.latestStarted]
}

// keyLog is recent changes of keys. It has every change that started after coveredFrom.
type keyLog struct {
	current, previous changeGeneration
	coveredFrom       time.Duration
}

// add logs a change. replaced is nil if it is unknown.
func (l *keyLog) add(keyHash uint64, origin ChangeOrigin, replaced *state.ReplacedTile, now time.Duration) {
	if len(l.current.changes) >= keyLogCapacity || now-l.current.createdAt >= keyLogDuration {
		l.coveredFrom = max(l.coveredFrom, l.previous.getMaxStartedAt())
		l.previous = l.current
		l.current = changeGeneration{changes: make([]loggedChange, 0, len(l.previous.changes)), createdAt: now}
	}
	current := &l.current
	added := loggedChange{keyHash: keyHash, origin: origin, replacedNumber: replacedAbsent}
	if replaced == nil {
		added.replacedNumber = replacedUnknown
	} else if replaced.Exists {
		current.replaced = append(current.replaced, *replaced)
		added.replacedNumber = int32(len(current.replaced))
	}
	current.maxStartedAt = max(current.getMaxStartedAt(), origin.StartedAt)
	current.changes = append(current.changes, added)
}

// describe returns the history of a key. It may overstate a StartedBy that is not after since.
func (l *keyLog) describe(keyHash uint64, since time.Duration) KeyHistory {
	history := KeyHistory{StartedBy: l.coveredFrom, WaitingAt: Never}
	for _, generation := range [...]*changeGeneration{&l.previous, &l.current} {
		if generation == &l.previous && generation.getMaxStartedAt() <= since {
			history.StartedBy = max(history.StartedBy, generation.getMaxStartedAt())
			continue
		}
		if last, latestStarted := generation.find(keyHash); last != nil {
			history = KeyHistory{max(history.StartedBy, latestStarted.origin.StartedAt), last.origin.WaitingAt, last.origin.callID}
		}
	}
	return history
}

// findLatestStarted returns the change of a key that started last, or latest if none started after it.
func (l *keyLog) findLatestStarted(keyHash uint64, latest ChangeOrigin) ChangeOrigin {
	for _, generation := range [...]*changeGeneration{&l.current, &l.previous} {
		if generation.getMaxStartedAt() <= latest.StartedAt {
			continue
		}
		if _, found := generation.find(keyHash); found != nil && found.origin.StartedAt > latest.StartedAt {
			latest = found.origin
		}
	}
	return latest
}

// findLast returns the last change of a key and its generation, or nil.
func (l *keyLog) findLast(keyHash uint64) (*loggedChange, *changeGeneration) {
	for _, generation := range [...]*changeGeneration{&l.current, &l.previous} {
		if last, _ := generation.find(keyHash); last != nil {
			return last, generation
		}
	}
	return nil, nil
}
