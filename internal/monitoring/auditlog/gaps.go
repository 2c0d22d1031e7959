package auditlog

import (
	"encoding/json"
	"maps"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
)

// The reasons of a gap that replaces a batch. Stored gaps are recognized by discardedBatchReason, so it must not change.
const (
	lostBatchReason      = "a forced recovery could not restore a batch of the node's records"
	discardedBatchReason = "an administrator has discarded an unreadable batch of the node's records"
)

// cutTimes is, for each node, the time of its last stored batch of accesses. The node has stored all earlier records.
type cutTimes map[clustermap.NodeID]time.Time

// gapDater finds the start of each gap while a query lists the log. A gap is recorded after the records that it
// stands for, and nobody knows then for how long they had waited.
type gapDater struct {
	// start is that of the query, or else the earliest event of the listing.
	start time.Time
	// earlier has the batches before second, and current those of it, which may follow a restart.
	earlier, current cutTimes
	second           time.Time
	// beforeActs has earlier at each batch of acts that is listed and not yet read.
	beforeActs map[string]cutTimes
}

func newGapDater(since time.Time) *gapDater {
	return &gapDater{start: since, earlier: cutTimes{}, current: cutTimes{}, beforeActs: map[string]cutTimes{}}
}

// addKey takes every key of the listing, in order.
func (d *gapDater) addKey(key string, parsed batchKey) {
	if d.start.IsZero() {
		d.start = parsed.firstAt
	}
	if parsed.cutAt.After(d.second) {
		maps.Copy(d.earlier, d.current)
		clear(d.current)
		d.second = parsed.cutAt
	}
	if parsed.kind == kindActs {
		d.beforeActs[key] = maps.Clone(d.earlier)
	} else {
		d.current[parsed.node] = parsed.cutAt
	}
}

// extendGaps moves the start of each gap among the records of the batch with key back to its node's last stored batch.
func (d *gapDater) extendGaps(key string, records []audit.Record) {
	cuts := d.beforeActs[key]
	delete(d.beforeActs, key)
	for index := range records {
		gap := &records[index]
		var detail struct {
			Node   clustermap.NodeID
			Since  time.Time
			Reason string
		}
		if cuts == nil || gap.Action != audit.ActionGap || json.Unmarshal([]byte(gap.Detail), &detail) != nil {
			continue
		}
		start, isFound := cuts[detail.Node]
		if !detail.Since.IsZero() && detail.Reason != recoveryReason {
			start = detail.Since
		} else if !isFound || detail.Reason == lostBatchReason || detail.Reason == discardedBatchReason {
			// A batch of acts that is replaced, or whose put a recovery has undone, may have had the gap of any node or recovery.
			start = d.start
		}
		if start.Before(gap.FirstAt) {
			gap.FirstAt = start.UTC()
		}
	}
}
