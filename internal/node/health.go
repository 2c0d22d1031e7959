package node

import "stripeseal/internal/cluster/health"

func (n *Node) startProber() {
	n.Prober = health.StartProber(health.Config{
		Scheduler: n.config.Scheduler, Server: n.config.Server, Transport: n.config.Transport,
		Maps: n.Agent, NodeID: n.Identity.NodeID,
	})
}

// canLead implements replication.Config.CanServe.
func (n *Node) canLead() bool { return n.Agent.HasConfirmedMap() && !n.Prober.IsDemoted() }
