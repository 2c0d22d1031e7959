package jobs

import "stripeseal/internal/transport/protocol"

// AnswerUploadQuery returns the indexes of a protocol.UploadState.
func (c *Checkpointer) AnswerUploadQuery(kind protocol.UploadQueryKind) (requiredIndex, coveredIndex uint64) {
	c.runner.lock()
	defer c.runner.unlock()
	status := c.state.GetCheckpointStatus()
	requiredIndex, coveredIndex = status.UrgentIndex, c.retention.getCheckpointedIndex()
	if kind == protocol.QueryOverwrites || kind == protocol.QueryOverwritesAndCheckpoint {
		requiredIndex = status.OverwrittenIndex
		// The checkpoint that stands in for a child's first one may lack an overwrite from before the split.
		if c.state.GetRangeState().Depth > 0 && !status.Manifest.HasRecords() {
			requiredIndex = max(requiredIndex, 1)
		}
	}
	if (kind == protocol.QueryPiecesAndCheckpoint || kind == protocol.QueryOverwritesAndCheckpoint) && requiredIndex > coveredIndex {
		c.isRequested = true
		c.scheduleCheckpoint(c.term.Maps.GetMap())
	}
	return requiredIndex, coveredIndex
}
