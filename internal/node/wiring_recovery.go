package node

import (
	"stripeseal/internal/cluster/recovery"
)

func (n *Node) serveRecovery() {
	config := &n.config
	recovery.Serve(recovery.Config{
		Scheduler:       config.Scheduler,
		Logger:          config.Logger,
		Identity:        n.Identity,
		Agent:           n.Agent,
		Host:            n.Host,
		ListNodeSecrets: n.listNodeSecrets,
		Objects:         n.collector,
		SweepUploads:    n.sweepUploads,
		GetTime:         n.getTime,
		CreateBucket:    n.Client.CreateBucket,
		SetAsideStates:  config.SetAsideStates,
		Transport:       config.Transport,
		Server:          config.Server,
		ClientServer:    n.clientServer,
		Audit:           config.Audit,
	})
}
