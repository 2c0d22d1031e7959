package auditlog

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

func TestGapStartsAtTheLastStoredBatchOfItsNode(t *testing.T) {
	getTime := func(second int64) time.Time { return time.Unix(second, 0).UTC() }
	dater := newGapDater(getTime(5))
	addBatch := func(key string, second int64, kind batchKind, node clustermap.NodeID) {
		dater.addKey(key, batchKey{cutAt: getTime(second), firstAt: getTime(second), kind: kind, node: node})
	}
	addBatch("stored", 10, kindAccesses, 1)
	addBatch("of another node", 20, kindAccesses, 2)
	addBatch("after the restart", 100, kindAccesses, 1)
	addBatch("gaps", 100, kindActs, 1)
	addBatch("later", 110, kindAccesses, 3)
	addBatch("last", 120, kindAccesses, 3)
	var records []audit.Record
	for _, detail := range []string{`{"node":1}`, `{"node":3}`} {
		gap := audit.Record{FirstAt: getTime(100), LastAt: getTime(100), Event: gapEvent}
		gap.Detail = detail
		records = append(records, gap)
	}
	dater.extendGaps("gaps", records)
	for index, expected := range []time.Time{getTime(10), getTime(5)} {
		if !records[index].FirstAt.Equal(expected) {
			t.Errorf("the gap %s starts at %v, expected %v", records[index].Detail, records[index].FirstAt, expected)
		}
	}
}

// Node 1 may have recorded in its batch of acts that node 2 has crashed with the records after second 10.
func TestGapForALostBatchOfActsCoversTheGapsInIt(t *testing.T) {
	getTime := func(second int64) time.Time { return time.Unix(second, 0).UTC() }
	actsKey := formatKey(getTime(100), getTime(99), kindActs, 1, 0)
	accessesKey := formatKey(getTime(90), getTime(80), kindAccesses, 1, 0)
	discardGap, err := newBatchGap(actsKey, discardedBatchReason)
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		batch    client.Result
		expected bool
	}{
		"lost acts":      {client.Result{Info: client.Info{Key: actsKey}, Err: client.ErrLost}, true},
		"discarded acts": {client.Result{Info: client.Info{Key: actsKey}, Data: audit.EncodeRecord(discardGap)}, true},
		"lost accesses":  {client.Result{Info: client.Info{Key: accessesKey}, Err: client.ErrLost}, false},
	} {
		filter := Filter{Since: getTime(5), Until: getTime(20)}
		dater := newGapDater(filter.Since)
		for _, key := range []string{formatKey(getTime(10), getTime(9), kindAccesses, 2, 0), accessesKey, actsKey} {
			parsed, err := parseKey(key)
			if err != nil {
				t.Fatal(err)
			}
			dater.addKey(key, parsed)
		}
		records, err := decodeResult(test.batch)
		if err != nil {
			t.Fatal(err)
		}
		dater.extendGaps(test.batch.Info.Key, records)
		if filter.Matches(&records[0]) != test.expected {
			t.Errorf("%s: the gap starts at %v, expected %t for a match of the period until %v", name, records[0].FirstAt, test.expected, filter.Until)
		}
	}
}

// The recovery may have undone the put of an earlier recovery's gap, which had started before second 20.
func TestGapOfARecoveryCoversTheGapsThatItHasUndone(t *testing.T) {
	filter := Filter{Since: time.Unix(5, 0), Until: time.Unix(20, 0)}
	recoveredAt, dater := time.Unix(100, 0), newGapDater(filter.Since)
	dater.addKey("gaps", batchKey{cutAt: recoveredAt, firstAt: recoveredAt, kind: kindActs, node: 1})
	records := []audit.Record{{FirstAt: recoveredAt, LastAt: recoveredAt, Event: gapEvent}}
	records[0].Detail = `{"reason":"a forced recovery may have lost records of any node","since":"1970-01-01T00:01:00Z"}`
	dater.extendGaps("gaps", records)
	if !filter.Matches(&records[0]) {
		t.Errorf("the gap starts at %v, expected a match of the period until %v", records[0].FirstAt, filter.Until)
	}
}
