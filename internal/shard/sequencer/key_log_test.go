package sequencer

import (
	"strconv"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

func TestKeyLogSummarizesDroppedChanges(t *testing.T) {
	const since, later = time.Second, 2 * time.Second
	log := newKeyLog(0, Never)
	own, other := ChangeOrigin{StartedAt: later, callID: 1}, ChangeOrigin{StartedAt: later, callID: 2}
	addChange := func(key string, origin ChangeOrigin, deletedAt time.Duration) {
		log.add(loggedChange{key: newLoggedKey(tile.NewRoutingKey("bucket", key)), origin: origin, deletedAt: deletedAt}, later)
	}
	addChange("deleted/0", other, later)
	addChange("shared/0", other, Never)
	addChange("shared/1", ChangeOrigin{StartedAt: later + 1, callID: own.callID}, Never)
	addChange("slow-delete/0", other, Never)
	for index := range 3 * keyLogCapacity {
		addChange("own/"+strconv.Itoa(index), own, Never)
	}
	addChange("slow-delete/0", ChangeOrigin{}, later)
	for _, test := range []struct {
		key                 string
		isAbsent, isChanged bool
	}{
		{"deleted/0", true, true},
		{"shared/0", false, true},
		{"shared/new", true, false},
		{"slow-delete/0", true, true},
		{"own/0", false, false},
		{"own/" + strconv.Itoa(3*keyLogCapacity-1), false, false},
		{"untouched/0", false, false},
	} {
		query := HistoryQuery{Keys: []tile.RoutingKey{tile.NewRoutingKey("bucket", test.key)}, Since: since, IsAbsent: []bool{test.isAbsent}, IsEarlier: own.IsSameCall}
		if startedBy := log.describe(&query, 0).startedBy; (startedBy > since) != test.isChanged {
			t.Errorf("the changes of %q started by %v; expected a time after %v: %t", test.key, startedBy, since, test.isChanged)
		}
	}
}

func TestKeyLogComparesDroppedChangesWithFences(t *testing.T) {
	log, fence := newKeyLog(0, Never), protocol.Fence{Term: 2, Index: 5}
	convertKey := func(key string) loggedKey { return newLoggedKey(tile.NewRoutingKey("bucket", key)) }
	later := protocol.Fence{Term: 2, Index: 6}
	log.add(loggedChange{key: convertKey("earlier/0"), position: protocol.Fence{Term: 1, Index: 9}}, 0)
	log.add(loggedChange{key: convertKey("deleted/0"), position: later}, 0)
	for index := range 3 * keyLogCapacity {
		log.add(loggedChange{key: convertKey("written/" + strconv.Itoa(index)), deletedAt: Never, position: later}, 0)
	}
	for _, test := range []struct {
		key                string
		isAbsent, expected bool
	}{{"earlier/0", true, false}, {"deleted/0", true, true}, {"written/0", false, true}, {"written/new", true, false}} {
		if actual := log.mayHaveChanged(convertKey(test.key), test.isAbsent, fence); actual != test.expected {
			t.Errorf("mayHaveChanged(%q) is %t, expected %t", test.key, actual, test.expected)
		}
	}
}

// A proxy sends a delete, and then on the same connection one that it has held for as long as the put.
func TestSummarizedHeldWriteDoesNotHideDelete(t *testing.T) {
	const signedAt, deletedAt, releasedAt = time.Second, 3 * time.Second, 6 * time.Second
	key := tile.NewRoutingKey("bucket", "slide/0")
	heldPut := WritePrecondition{Keys: []tile.RoutingKey{key}, ReceivedAt: releasedAt, Timing: protocol.Timing{StartedAt: releasedAt, SignatureAge: releasedAt - signedAt, CallID: 2}}
	for _, heldKey := range []string{"slide/0", "slide/1"} {
		log := newKeyLog(0, Never)
		log.add(loggedChange{key: newLoggedKey(key), origin: ChangeOrigin{StartedAt: deletedAt, signatureAge: time.Millisecond, callID: 1}, deletedAt: deletedAt}, deletedAt)
		held := ChangeOrigin{StartedAt: releasedAt, signatureAge: releasedAt - signedAt, callID: 1}
		log.add(loggedChange{key: newLoggedKey(tile.NewRoutingKey("bucket", heldKey)), origin: held, deletedAt: releasedAt, keepsRecord: true}, releasedAt)
		unrelated := loggedChange{key: newLoggedKey(tile.NewRoutingKey("bucket", "other/0")), deletedAt: Never}
		for range 2 * keyLogCapacity {
			log.add(unrelated, releasedAt)
		}
		if startedBy := log.describe(&heldPut.ListHistoryQueries()[0], 0).startedBy; startedBy < deletedAt {
			t.Errorf("after a held delete of %q, the changes started by %v, expected at least %v", heldKey, startedBy, deletedAt)
		}
	}
}
