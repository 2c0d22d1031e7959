package control

import "time"

// staleRecordTimeout exceeds the time that a leader takes to apply a heartbeat.
const staleRecordTimeout = 5 * time.Second

// checkStaleRecord follows each heartbeat. A leader of an earlier release has dropped Node.IsFileSystemFull from its
// state, so it sends no delta that clears it in the maps of upgraded nodes. Any other change of the record does.
func (a *Agent) checkStaleRecord(source Source, sent *heartbeat, isAnswered bool) {
	now := a.config.Scheduler.Now()
	switch own := a.state.Load().GetNode(a.identity.NodeID); {
	case !isAnswered || sent.IsFileSystemFull || own == nil || !own.IsFileSystemFull:
		a.staleRecordDeadline = 0
	case a.staleRecordDeadline == 0:
		a.staleRecordDeadline = now + staleRecordTimeout
	case now >= a.staleRecordDeadline:
		a.staleRecordDeadline = 0
		source.ChangeStorageEpoch()
	}
}
