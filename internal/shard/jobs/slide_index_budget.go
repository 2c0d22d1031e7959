package jobs

import "stripeseal/internal/shard/state"

// A tile is entitled to one listing table each time that it is written or compacted. A further table, as after a
// change of its attributes, is optional: it gets only the write budget that checkpoints and compaction do not need.

const (
	// First tables of up to a cheapTableDivisor-th of their tiles' size do not wait for the write budget.
	cheapTableDivisor = 32
	// Optional tables leave optionalMarginPercent of a turnover, so they stop where the cluster's budget stops compaction.
	optionalMarginPercent = 6
	// maxBacklogCost bounds the capacity bytes that reclaim one dead byte of a segment that is one third dead.
	maxBacklogCost = 2 * maxStripeCost
)

// tableCredit counts the tile bytes that have not had their first table. A term starts with all live bytes. The runner's
// lock guards it.
type tableCredit struct {
	tileBytes int64
	// logicalWritten is state.Totals.LogicalWritten at the last update.
	logicalWritten int64
	isStarted      bool
}

func (c *tableCredit) update(totals state.Totals) {
	if !c.isStarted {
		c.tileBytes, c.isStarted = totals.LiveBytes, true
	}
	c.tileBytes = min(c.tileBytes+totals.LogicalWritten-c.logicalWritten, totals.LiveBytes)
	c.logicalWritten = totals.LogicalWritten
}

// recordMove credits the survivors of a compaction, which takes them out of their blocks.
func (c *tableCredit) recordMove(victim *state.Segment) {
	if !victim.Layout.ID.IsListingTable() {
		c.tileBytes += int64(victim.LiveBytes)
	}
}

// chargeTables reports whether tables of cost capacity bytes may be written for tiles of tileBytes, and then takes their credit.
func (x *SlideIndexer) chargeTables(cost, tileBytes int64) bool {
	x.runner.lock()
	defer x.runner.unlock()
	totals := x.state.GetTotals()
	x.tableCredit.update(totals)
	firstBytes := min(tileBytes, x.tableCredit.tileBytes)
	// The allowance of a first wave would leave too little for the checkpoint that follows a table.
	turnoverBytes, budgetBytes := totals.Ledger.GetTurnover(totals.GetSealedLiveBytes())
	if 2*firstBytes < tileBytes {
		budgetBytes -= turnoverBytes*optionalMarginPercent/100 + x.checkpoints.getRequiredBytes() +
			maxBacklogCost*x.state.GetSegments().GetTotals().BacklogBytes
	} else if x.retention.isTileSegmentWaiting() {
		budgetBytes -= x.checkpoints.getRequiredBytes()
	}
	if !x.node.SlideIndex.IsUnbudgeted && cost > max(firstBytes/cheapTableDivisor, budgetBytes-x.checkpoints.sumUnchargedBytes()) {
		return false
	}
	x.tableCredit.tileBytes -= firstBytes
	return true
}
