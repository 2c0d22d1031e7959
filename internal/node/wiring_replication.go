package node

import (
	"fmt"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// openReplicas sets Host.
func (n *Node) openReplicas() (err error) {
	config, id := &n.config, n.Identity.NodeID
	n.application = &application{agent: n.Agent, shards: n.Shards, leaders: map[clustermap.ShardID]leadership{}}
	n.Host, err = replication.Open(replication.Config{
		Scheduler:           config.Scheduler,
		Logger:              config.Logger,
		NodeID:              id,
		Incarnation:         n.Identity.Incarnation,
		Disk:                config.SSD,
		JournalCapacity:     config.JournalCapacity,
		JournalExtentSize:   config.JournalExtentSize,
		Store:               config.Store,
		Server:              config.Server,
		Transport:           config.Transport,
		Application:         n.application,
		Maps:                n.Agent,
		PeerClocks:          n.Clock,
		OnFailure:           config.OnFailure,
		TruncationLogSize:   config.TruncationLogSize,
		SnapshotChunkSize:   config.SnapshotChunkSize,
		ScrubInterval:       config.ScrubPeriod,
		CanServe:            n.canLead,
		RollbackMarkerStore: n.Chunks,
		StagingCode:         config.StagingCode,
		Governor:            config.governor,
		Avoidance:           config.avoidance,
	})
	if err != nil {
		return fmt.Errorf("open the replicas: %w", err)
	}
	return nil
}
