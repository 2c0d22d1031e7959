package sequencer

import (
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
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

func TestRestartedLeaderKeepsPeerBoundOfOneKey(t *testing.T) {
	const peerBound, since, restartedAt = time.Second, 2 * time.Second, 3 * time.Second
	keys := []tile.RoutingKey{tile.NewRoutingKey("bucket", "slide/0"), tile.NewRoutingKey("bucket", "slide/1")}
	var log ChangeLog
	log.Reset(0, restartedAt)
	history := log.Describe(HistoryQuery{Keys: keys[:1], Since: since})
	history.MergePeer(0, peerBound)
	log.AdoptPeerBounds(history)
	if actual := log.Describe(HistoryQuery{Keys: keys, Since: since}).StartedBy; actual[0] != peerBound || actual[1] != restartedAt {
		t.Errorf("StartedBy is %v, expected %v and %v", actual, peerBound, restartedAt)
	}
	log.Reset(0, 2*restartedAt)
	log.AdoptPeerBounds(history)
	if actual := log.Describe(history.Query).StartedBy[0]; actual != 2*restartedAt {
		t.Errorf("after a second Reset, StartedBy is %v, expected %v", actual, 2*restartedAt)
	}
}

func TestRetriedWriteLowersOnlyItsOwnStart(t *testing.T) {
	const receivedAt = 9 * time.Second
	for _, test := range []struct{ otherStart, fenceAge, expected time.Duration }{
		{time.Second, 6 * time.Second, 3 * time.Second}, {4 * time.Second, 6 * time.Second, 4 * time.Second}, {time.Second, 0, receivedAt},
	} {
		var log ChangeLog
		log.Reset(0, 0)
		query := HistoryQuery{Keys: []tile.RoutingKey{tile.NewRoutingKey("bucket", "slide/0")}}
		retried := &WritePrecondition{ID: protocol.RequestID{1}, ReceivedAt: receivedAt, Timing: protocol.Timing{Age: 7 * time.Second, FenceAge: test.fenceAge}}
		key := newLoggedKey(query.Keys[0])
		log.writes.add(loggedChange{key: key, origin: NewUnknownOrigin(test.otherStart), deletedAt: Never}, receivedAt)
		log.writes.add(loggedChange{key: key, origin: NewUnknownOrigin(receivedAt), deletedAt: Never, requestHash: state.HashRequestID(retried.ID)}, receivedAt)
		log.AddRetriedWrite(retried)
		if actual := log.Describe(query).StartedBy[0]; actual != test.expected {
			t.Errorf("%+v: StartedBy is %v", test, actual)
		}
	}
}
