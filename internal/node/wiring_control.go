package node

import (
	"context"
	"errors"
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
)

// joinCluster blocks until the node belongs to a cluster. It sets Identity and Agent.
func (n *Node) joinCluster(sources *chunkSources) (*control.Membership, error) {
	agentConfig := n.buildAgentConfig(sources)
	membership, err := control.Join(agentConfig)
	if err != nil {
		return nil, err
	}
	n.Identity = membership.GetIdentity()
	if n.Agent, err = control.NewAgent(agentConfig, membership); err != nil {
		return nil, err
	}
	n.Agent.CheckIncarnation()
	if err := n.Agent.SaveBackup(); err != nil {
		return nil, fmt.Errorf("save the identity in the index: %w", err)
	}
	return membership, nil
}

func (n *Node) buildAgentConfig(sources *chunkSources) control.AgentConfig {
	config := &n.config
	return control.AgentConfig{
		Scheduler:    config.Scheduler,
		Logger:       config.Logger,
		ClusterID:    config.ClusterID,
		Location:     config.Location,
		Seeds:        config.Seeds,
		Disk:         config.SSD,
		Store:        config.Store,
		Server:       config.Server,
		Transport:    config.Transport,
		OnFailure:    config.OnFailure,
		ClientServer: n.clientServer,
		Audit:        config.Audit,
		CheckBootstrapNode: func() error {
			return errors.Join(checkBootstrapNode(config.SetAsideStates), sources.scanner.CheckUnused())
		},
		FindDiskOwner: sources.scanner.FindOwner,
		CheckReassignedID: func(seed, successor string) error {
			return config.checkReassignedID(sources.scanner, seed, successor)
		},
		CheckRemoval: func(seed string, id clustermap.NodeID) (uint64, error) {
			current := status.Collect(context.Background(), config.Scheduler, config.Transport, []string{seed})
			return current.MapVersion, current.CheckRemoval(id)
		},
		CheckReplaceable: func(seed string) error {
			return status.CheckReplaceable(context.Background(), config.Scheduler, config.Transport, seed)
		},
	}
}
