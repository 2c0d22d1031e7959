package jobs

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/transport/protocol"
)

// AuditLog is the part of *auditlog.Writer that purges and restores use.
type AuditLog interface {
	FlushForPurge(id protocol.RequestID) (pending []clustermap.NodeID)
	Redact(keys tile.Range, request *protocol.PurgeRequest) error
	ListHistoryLosses(since time.Time, notBefore time.Duration) (audit.HistoryLosses, error)
}

// redactAuditLog removes the purged names from this shard's part of the log, and returns the nodes that may
// still hold some. A failure does not keep the purge from erasing the tiles.
func (p *Purger) redactAuditLog(auditLog AuditLog, request *protocol.PurgeRequest) []clustermap.NodeID {
	if auditLog == nil {
		return nil
	}
	pending := auditLog.FlushForPurge(request.ID)
	p.state.RLock()
	hasNoBatch := p.state.IsUsageComplete() && p.state.GetBucketUsage(tile.AuditBucket).TileCount == 0
	p.state.RUnlock()
	if hasNoBatch {
		return pending
	}
	if err := auditLog.Redact(p.state.GetRange(), request); err != nil {
		p.term.Logger.Warn("a purge cannot remove names from the audit log", "shard", p.term.ID, "error", err)
		return append(pending, p.term.Replica.GetStatus().Voters...)
	}
	return pending
}
