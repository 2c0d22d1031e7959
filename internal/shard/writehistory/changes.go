package writehistory

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// maxVisitedChangeCount bounds the changes of one key and log that a query compares. It treats the rest as one.
const maxVisitedChangeCount = 1024

// Certainty is how much a History knows about a Change.
type Certainty uint8

// The certainties.
const (
	// Known is a change of one of the keys.
	Known Certainty = iota
	// Summarized is a bound of the changes that the history no longer has in detail. There may have been none.
	Summarized
	// BeforeStart is the start of the history, before which any key may have changed.
	BeforeStart
)

// Change says that a call which may have changed a key started at least Age before the log reached Position.
type Change struct {
	Position  Position
	Age       time.Duration
	Certainty Certainty
}

// Entry is what the index has for a key.
type Entry struct {
	Exists bool
	// ModifiedAt is in Unix milliseconds. An upper bound will do.
	ModifiedAt int64
}

// Query asks for the changes of Keys.
type Query struct {
	Keys []tile.RoutingKey
	// Entries is nil, or has an element for each key. Without it, a Summarized change also covers other keys.
	Entries []Entry
	// Horizon saves work: the changes through it may be reported as one, without their ages.
	Horizon Position
	// Compare, unless nil, returns the Change.Age for a write. sched.Forever omits it. isOrdered means that the write
	// has passed the same check as the querying one, so that the key's earlier changes are irrelevant.
	Compare func(*Origin) (age time.Duration, isOrdered bool)
}

// FindChanges returns changes such that, if their calls started before some time, so did all that have changed
// query.Keys. They are sorted by descending position. The prefix deletes of the keys are in the catalog's history.
func (h *History) FindChanges(query *Query) []Change {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	search := changeSearch{history: h, query: query, lastPutTime: -1}
	for index, key := range query.Keys {
		search.addKey(index, hashKey(key))
		slideTombstone, _ := search.addChanges(TombstoneLog, NewSlideResult(key).keyHash)
		search.addDeletedPuts(slideTombstone)
	}
	summarized := h.summary.putTimes.findLastPosition(search.lastPutTime)
	summarized = getLaterPosition(summarized, search.summarized)
	changes := search.changes
	return reduceChanges(append(changes, Change{summarized, 0, Summarized}, Change{search.start, 0, BeforeStart}))
}

// changeSearch is the state of FindChanges.
type changeSearch struct {
	history *History
	query   *Query
	changes []Change
	// The keys' changes that are not in changes are at or before summarized or start, or are puts through lastPutTime.
	summarized, start Position
	lastPutTime       time.Duration
}

func (s *changeSearch) addKey(index int, keyHash uint64) {
	lastPut, orderedPut := s.addChanges(PutLog, keyHash)
	lastTombstone, orderedTombstone := s.addChanges(TombstoneLog, keyHash)
	// An ordered change hides only the earlier ones. The other log may have summarized a later one.
	ordered, summary := getLaterPosition(orderedPut, orderedTombstone), &s.history.summary
	if ordered == (Position{}) {
		s.start = summary.start
	}
	if slideFloor := summary.slideFloors[getSlideHash(keyHash)]; !ordered.IsAfter(slideFloor) {
		s.summarized = getLaterPosition(s.summarized, slideFloor)
	}
	if ordered.IsAfter(summary.floors[PutLog]) {
		return
	}
	if lastTombstone != ordered {
		s.addDeletedPuts(lastTombstone)
	}
	// The index entry shows the key's last summarized put only if no later change has replaced it.
	if s.query.Entries == nil || getLaterPosition(lastPut, lastTombstone).IsAfter(summary.floors[PutLog]) {
		s.summarized = getLaterPosition(s.summarized, summary.floors[PutLog])
	} else if entry := s.query.Entries[index]; entry.Exists {
		s.lastPutTime = max(s.lastPutTime, time.Duration(entry.ModifiedAt)*time.Millisecond)
	}
}

// addDeletedPuts covers the summarized puts whose index entry the delete at tombstone may have removed.
func (s *changeSearch) addDeletedPuts(tombstone Position) {
	bound := slices.MinFunc([]Position{tombstone, s.history.summary.floors[PutLog]}, Position.Compare)
	s.summarized = getLaterPosition(s.summarized, bound)
}

// addChanges visits the changes of a key in log, newest first, and returns the position of the newest. It
// ends at a change that is ordered, whose position it returns too.
func (s *changeSearch) addChanges(log Log, keyHash uint64) (newest, ordered Position) {
	visitedCount := 0
	for _, searched := range slices.Backward(s.history.listDetailed(log)) {
		index := searched.getIndex()
		for key, write := index.getKey(index.numbers[keyHash]); key != nil; key, write = index.getKey(key.previousNumber) {
			newest = getLaterPosition(newest, write.Position)
			change := Change{Position: write.Position}
			visitedCount++
			if s.query.Compare == nil || !write.Position.IsAfter(s.query.Horizon) || visitedCount > maxVisitedChangeCount {
				s.changes = append(s.changes, change)
				return newest, ordered
			}
			var isOrdered bool
			if change.Age, isOrdered = s.query.Compare(&write.Origin); change.Age != sched.Forever {
				s.changes = append(s.changes, change)
			}
			// A late write without effect is accepted without a check.
			if isOrdered && !key.keepsEntry {
				return newest, write.Position
			}
		}
	}
	return newest, ordered
}

// reduceChanges sorts changes, and removes each that one of the same certainty implies.
func reduceChanges(changes []Change) []Change {
	slices.SortFunc(changes, func(a, b Change) int {
		return cmp.Or(b.Position.Compare(a.Position), cmp.Compare(a.Age, b.Age), cmp.Compare(a.Certainty, b.Certainty))
	})
	minAges := [...]time.Duration{Known: sched.Forever, Summarized: sched.Forever, BeforeStart: sched.Forever}
	kept := changes[:0]
	for _, change := range changes {
		if change.Position != (Position{}) && change.Age < minAges[change.Certainty] {
			kept, minAges[change.Certainty] = append(kept, change), change.Age
		}
	}
	return kept
}

// FindPrefixDeletes is FindChanges for the prefix deletes that cover any of the sorted catalog keys.
func (h *History) FindPrefixDeletes(keys []tile.RoutingKey) []Change {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	search := changeSearch{history: h, query: &Query{}}
	search.changes = []Change{{h.summary.floors[PrefixLog], 0, Summarized}, {h.summary.start, 0, BeforeStart}}
	var previous tile.RoutingKey
	for _, key := range keys {
		for length := wire.GetSharedLength(previous, key) + 1; length <= len(key) && h.logs[PrefixLog] != nil; length++ {
			search.addChanges(PrefixLog, hashKey(key[:length]))
		}
		previous = key
	}
	return reduceChanges(search.changes)
}
