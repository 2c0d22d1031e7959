package sequencer

import (
	"strconv"
	"testing"
	"time"

	"stripeseal/internal/tile"
)

func TestKeyLogSummarizesDroppedChanges(t *testing.T) {
	const since, later = time.Second, 2 * time.Second
	log := newKeyLog(0, Never)
	own, other := ChangeOrigin{StartedAt: later, callID: 1}, ChangeOrigin{StartedAt: later, callID: 2}
	addChange := func(key string, origin ChangeOrigin, deletedAt time.Duration) {
		log.add(loggedChange{newLoggedKey(tile.NewRoutingKey("bucket", key)), origin, deletedAt}, later)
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
