package auditlog

import (
	"testing"
	"time"

	"stripeseal/internal/audit"
	"stripeseal/internal/clustermap"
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
