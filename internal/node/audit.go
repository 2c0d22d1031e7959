package node

import (
	"context"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/shard"
	"stripeseal/internal/transport/rpc"
)

// prepareAuditLog sets AuditLog, and returns it for the shards. It returns nil if the node keeps none.
func (n *Node) prepareAuditLog() shard.AuditLog {
	if n.config.Audit == nil {
		return nil
	}
	n.AuditLog = auditlog.NewWriter(auditlog.WriterConfig{
		Scheduler: n.config.Scheduler, Logger: n.config.Logger, NodeID: n.Identity.NodeID, Source: n.Agent,
		Recorder: n.config.Audit, Client: n.Client, Transport: n.config.Transport, SSD: n.config.SSD, GetTime: n.getTime, IsTileLost: client.NewObjectStore(n.Client).IsTileLost,
	})
	return n.AuditLog
}

func (n *Node) startAudit() {
	if n.AuditLog == nil {
		return
	}
	n.AuditLog.Start()
	n.AuditLog.Serve(n.clientServer)
	n.config.Scheduler.Go(n.runAuditExpiry)
}

// getAuditFailure returns why the node cannot store its audit records, or "".
func (n *Node) getAuditFailure() string {
	if n.AuditLog == nil {
		return ""
	}
	if err := n.AuditLog.GetFailure(); err != nil {
		return err.Error()
	}
	return ""
}

func (n *Node) getTime() time.Time {
	now, _ := n.Clock.Read()
	return now.Timestamp
}

// runAuditExpiry deletes the records that have outlived the retention, while this node leads the control group.
func (n *Node) runAuditExpiry() {
	n.runLeaderRounds(lifecycleIdleFactor, func(startedAt time.Duration) {
		now, err := n.Clock.ReadExpiryTime(startedAt, clusterTimeTimeout)
		if err != nil {
			return
		}
		// A retention that was raised before this point must hold.
		current, err := n.Agent.RefreshMap(context.Background())
		if err != nil {
			return
		}
		if err := auditlog.ExpireDays(context.Background(), n.Client, now.GetCutoff(current.Settings.GetAuditRetention())); err != nil {
			n.config.Logger.Info("the expiry of audit records is postponed", "error", err)
		}
	})
}

// recordNodeChanges records the nodes that have joined, and those that may have lost records, since
// previous. Only the control leader does.
func (n *Node) recordNodeChanges(previous, current *clustermap.Map) {
	if n.config.Audit == nil || n.Agent.GetControlReport() == nil {
		return
	}
	for _, node := range current.Nodes {
		switch before := previous.GetNode(node.ID); {
		case before == nil:
			event := audit.Event{Caller: audit.Caller{Protocol: audit.ProtocolNode}, Action: audit.ActionJoinNode, Outcome: audit.OutcomeOK}
			n.config.Scheduler.Go(func() { n.config.Audit.AddAct(event, map[string]any{"node": node.ID, "address": node.Address}) })
		case before.Incarnation != node.Incarnation:
			n.config.Scheduler.Go(func() { auditlog.AddGap(n.config.Audit, node.ID, "the node has returned with an empty SSD") })
		case before.State == clustermap.NodeUp && node.State == clustermap.NodeDown:
			n.config.Scheduler.Go(func() { auditlog.AddGap(n.config.Audit, node.ID, "the node is down, and may have crashed") })
		case before.State == clustermap.NodeUp && node.State == clustermap.NodeRemoved:
			n.config.Scheduler.Go(func() { auditlog.AddGap(n.config.Audit, node.ID, "the node was removed while it was serving") })
		}
	}
}

// recordAct records an administrative act on this node that has ended with err.
func (p *process) recordAct(sender rpc.Sender, action audit.Action, err error) {
	event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: action, Outcome: control.ClassifyAct(err)}
	if event.Outcome == audit.OutcomeUnknown {
		event.Outcome = audit.OutcomeFailed // No other node takes part.
	}
	p.audit.AddAct(event, map[string]any{"address": p.config.Address})
}

// stopAfterRemoval stores the last audit records, for which a removed node has no next start.
func (p *process) stopAfterRemoval() {
	const flushTimeout = 5 * time.Second
	p.stopGateway()
	if err := p.node.Load().AuditLog.Flush(flushTimeout); err != nil {
		p.logger.Warn("cannot store the last audit records", "error", err)
	}
}
