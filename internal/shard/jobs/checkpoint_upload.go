package jobs

import "stripeseal/internal/transport/protocol"

// AnswerUploadQuery returns the indexes of a protocol.UploadState.
func (c *Checkpointer) AnswerUploadQuery(kind protocol.UploadQueryKind) (requiredIndex, coveredIndex uint64) {
	c.runner.lock()
	defer c.runner.unlock()
	status := c.state.GetCheckpointStatus()
	if kind == protocol.QueryOverwrites {
		// The checkpoint that stands in for a child's first one may lack an overwrite from before the split.
		if c.state.GetRangeState().Depth > 0 && !status.Manifest.HasRecords() {
			status.OverwrittenIndex = max(status.OverwrittenIndex, 1)
		}
		return status.OverwrittenIndex, c.retention.getCheckpointedIndex()
	}
	if kind == protocol.QueryPiecesAndCheckpoint && status.UrgentIndex > c.retention.getCheckpointedIndex() {
		c.isRequested = true
		c.scheduleCheckpoint(c.term.Maps.GetMap())
	}
	return status.UrgentIndex, c.retention.getCheckpointedIndex()
}
