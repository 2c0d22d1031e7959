package node

import (
	"cmp"
	"fmt"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/chunkstore"
)

// openChunkStore sets Chunks.
func (n *Node) openChunkStore(sources *chunkSources, membership *control.Membership) (err error) {
	config, id := &n.config, n.Identity.NodeID
	chunkstore.ServeRelay(config.Server, config.Transport)
	sources.scanner.Stop()
	n.Chunks, err = chunkstore.Open(chunkstore.Config{
		Scheduler:          config.Scheduler,
		Logger:             config.Logger,
		ClusterID:          n.Identity.ClusterID,
		NodeID:             id,
		MetadataDisk:       config.SSD,
		Disks:              listDiskConfigs(config.CapacityDisks),
		MaxChunkSize:       n.Agent.GetMap().Settings.ChunkSize,
		Server:             config.Server,
		IsPacingDisabled:   config.IsPacingDisabled,
		CheckErasable:      n.setAside.checkErasable,
		IsClusterRedundant: n.setAside.isClusterRedundant,
		FormerNodeID:       n.Identity.FormerNodeID,
		Generation:         n.Agent.GetMap().Control.Recovery.Generation,
		IsBootstrapping:    func() bool { return membership.GetIdentity().NeedsBootstrap },
		GetScrubPeriod: func() time.Duration {
			return cmp.Or(n.Agent.GetMap().Settings.ScrubPeriod, config.ScrubPeriod)
		},
		GetReferencedDigest:  n.Shards.GetReferencedDigest,
		MinTableCopyDiskSize: config.MinTableCopyDiskSize,
		HasLevel3:            func() bool { return n.Agent.GetMap().HasLevel(clustermap.Level3) },
		ReserveTableMemory:   memoryLimit.reserveTableMemory,
		FindOrphans:          n.Shards.FindOrphans,
		IsRevoked:            n.Agent.IsRevoked,
		OnEpochChange:        n.Agent.SendHeartbeat,
		OnFillChange:         n.Agent.SendHeartbeat,
		GetCheckpointShare:   n.Shards.GetCheckpointQuota().GetCapacityShare,
		OnFailure:            config.OnFailure,
	})
	if err != nil {
		return fmt.Errorf("open the chunk store: %w", err)
	}
	sources.store.Store(n.Chunks)
	return nil
}
