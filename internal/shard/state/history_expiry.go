package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// ExpireHistoryOperation summarizes the puts before Before in the write history, and drops expired results. Its times
// are Unix milliseconds. It needs feature level 3.
type ExpireHistoryOperation struct{ Before, Time int64 }

// Append implements Operation.
func (o *ExpireHistoryOperation) Append(buffer []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(buffer, expireHistoryKind), o.Before), o.Time)
}

func (o *ExpireHistoryOperation) loadRecords(*tileindex.Update) {}

func (o *ExpireHistoryOperation) apply(c *applyContext) WriteResult {
	c.history.ExpirePuts(o.Before, o.Time, c.hasLevel4)
	c.applied.HasShrunkStore = true
	// A generation takes results for ResultDuration.
	if log := &c.totals.results; c.now-log.startedAt >= 2*ResultDuration {
		*log = resultLog{floor: c.startPosition, previousEnd: c.startPosition, startedAt: c.now}
		c.batch.DeleteSpan(kv.Span{Start: c.getResultKey(0, 0), End: c.getResultKey(termEndGeneration, 0)})
	}
	return WriteResult{}
}
