package jobs

import (
	"time"

	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
)

// runDeadline is what a term knows about the wait of its next run. The runner's lock guards it.
type runDeadline struct {
	// inheritedIndex is the last urgent change before this term's first observation, which isStarted marks.
	inheritedIndex uint64
	isStarted      bool
	// logicalWritten is state.Totals.LogicalWritten at the start of the last run, or else of the term.
	logicalWritten   int64
	unfundedBaseTime time.Duration
	// unchargedRuns is the recent runs that the shard's ledger lacks, oldest first.
	unchargedRuns []unchargedRun
}

// unchargedRun has the size of a run, and state.Totals.LogicalWritten at its start.
type unchargedRun struct{ storedBytes, logicalWritten int64 }

// maxUnchargedRunCount bounds runDeadline.unchargedRuns.
const maxUnchargedRunCount = 1024

func (d *runDeadline) recordRun(run *checkpointRun, duration time.Duration) {
	d.logicalWritten, d.unfundedBaseTime = run.logicalWritten, 0
	if run.isUncharged() {
		d.unchargedRuns = append(d.unchargedRuns[max(len(d.unchargedRuns)-maxUnchargedRunCount+1, 0):], unchargedRun{run.storedBytes, run.logicalWritten})
	}
	if run.isBase && run.storedBytes > run.allowance {
		d.unfundedBaseTime = duration
	}
}

// sumUnchargedBytes returns what this term's runs of the last turnover have stored without a charge to the ledger. The
// caller holds the runner's lock.
func (c *Checkpointer) sumUnchargedBytes() (total int64) {
	totals := c.state.GetTotals()
	turnoverBytes, _ := totals.Ledger.GetTurnover(totals.GetSealedLiveBytes())
	for _, run := range c.deadline.unchargedRuns {
		if totals.LogicalWritten-run.logicalWritten <= turnoverBytes {
			total += run.storedBytes
		}
	}
	return total
}

// getBacklog follows checkpoint.Pacer.Observe. The caller holds the runner's lock.
func (c *Checkpointer) getBacklog(status state.CheckpointStatus) checkpoint.Backlog {
	logicalWritten, keyLog := c.state.GetTotals().LogicalWritten, c.state.GetKeyLog()
	if !c.deadline.isStarted {
		c.deadline = runDeadline{inheritedIndex: status.UrgentIndex, isStarted: true, logicalWritten: logicalWritten}
	}
	backlog := checkpoint.Backlog{
		IsIncrement: c.state.GetRangeState().Depth == 0, WrittenBytes: logicalWritten - c.deadline.logicalWritten, KeyLogSize: keyLog.GetSize(),
		ChainBytes: c.state.GetSegments().GetTotals().CheckpointBytes, UnfundedBaseTime: c.deadline.unfundedBaseTime,
	}
	if status.Manifest.HasRecords() {
		backlog.IsIncrement = !c.isNarrowed() && keyLog.HasChangesAfter(status.Manifest.Index)
	}
	switch coveredIndex := c.retention.getCheckpointedIndex(); {
	case status.UrgentIndex <= coveredIndex:
	case c.deadline.inheritedIndex <= coveredIndex:
		backlog.Lag = c.getLag()
	default:
		backlog.Lag = max(c.getLag(), c.getInheritedLag(status.Manifest))
	}
	return backlog
}

// getInheritedLag bounds the age of the changes of earlier terms and of a split's parent, whose seals have no stored time.
// Without a checkpoint it is the age of the oldest bucket.
func (c *Checkpointer) getInheritedLag(manifest *checkpoint.Manifest) (lag time.Duration) {
	now, _ := c.term.Clock.Read()
	if manifest.HasRecords() {
		return getTimeSince(manifest.Time, now.Timestamp)
	}
	for _, bucket := range c.term.Maps.GetMap().Buckets {
		if lag = max(lag, getTimeSince(bucket.CreatedAt.UnixMilli(), now.Timestamp)); lag >= checkpoint.MaxDelay {
			break
		}
	}
	return lag
}
