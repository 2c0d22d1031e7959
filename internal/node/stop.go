package node

import (
	"errors"
	"time"

	"stripeseal/internal/monitoring/auditlog"
)

const (
	// handoverTimeout exceeds the time for which a seal can defer a handover.
	handoverTimeout = 5 * time.Second
	// saveTimeout bounds the last save of the counters and of the journal's manifest.
	saveTimeout = 2 * time.Second
	// auditFlushTimeout is short, because no put succeeds while the whole cluster stops.
	auditFlushTimeout = 300 * time.Millisecond
)

// stop moves the node's work to other nodes, so that its exit delays and fails no request. Nothing
// that is stored depends on it: the next start is the same as after a crash.
func (p *process) stop() {
	running := p.node.Load()
	if running == nil {
		return
	}
	p.service.SetStopping()
	delay := time.After(p.config.ShutdownDelay)
	if leaderCount := running.Host.HandOver(handoverTimeout); leaderCount > 0 {
		p.logger.Info("some groups have no successor for this leader", "count", leaderCount)
	}
	if p.config.S3Address != "" {
		<-delay
	}
	p.stopGateway()
	p.copyResponses(running)
	_ = running.AuditLog.Flush(auditFlushTimeout) // Stop keeps what is not stored.
	saved := make(chan error, 1)
	go func() {
		saved <- errors.Join(running.AuditLog.Stop(), running.counters.save(), running.Host.ConfirmJournal(), running.Host.SaveFinalPosition(),
			p.gateway.SaveResponses(running.config.SSD))
	}()
	select {
	case err := <-saved:
		if err != nil {
			p.logger.Warn("cannot save the audit records, the device counters, the S3 responses, or the journal's manifest or position", "error", err)
		}
	case <-time.After(saveTimeout):
	}
	p.logger.Info("stopped")
}

func (p *process) stopGateway() {
	if err := p.gateway.Shutdown(); err != nil {
		p.logger.Warn("S3 requests are still in flight", "error", err)
		auditlog.AddGap(p.audit, p.node.Load().Identity.NodeID, "the node has stopped during a request")
	}
}
