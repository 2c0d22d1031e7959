package sequencer

import (
	"testing"
	"time"

	"stripeseal/internal/tile"
)

func TestPeerBoundIsKeptOnlyForTheChangesThatItCovers(t *testing.T) {
	const peerBound, since, laterStart, receivedAt = time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second
	for name, test := range map[string]struct {
		isAbsent, hasLaterChange bool
		expected                 time.Duration
	}{
		"covered":              {expected: peerBound},
		"changed in the query": {hasLaterChange: true, expected: receivedAt},
		"bound of deletes":     {isAbsent: true, expected: receivedAt},
	} {
		var log ChangeLog
		log.Reset(0, 0)
		query := HistoryQuery{Keys: []tile.RoutingKey{tile.NewRoutingKey("bucket", "slide/0")}, Since: since}
		key := newLoggedKey(query.Keys[0])
		log.writes.add(loggedChange{key: key, origin: NewUnknownOrigin(receivedAt), deletedAt: Never}, receivedAt)
		history := log.Describe(query)
		history.Query.IsAbsent[0] = test.isAbsent
		if test.hasLaterChange {
			log.writes.add(loggedChange{key: key, origin: ChangeOrigin{StartedAt: laterStart, isExact: true}, deletedAt: Never}, receivedAt)
		}
		history.MergePeer(0, peerBound)
		log.AdoptPeerBounds(history)
		if startedBy := log.Describe(query).StartedBy[0]; startedBy != test.expected {
			t.Errorf("%s: StartedBy is %v, expected %v", name, startedBy, test.expected)
		}
	}
}
