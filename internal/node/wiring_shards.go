package node

import (
	"cmp"
	"context"

	"stripeseal/client"
	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/stripe"
)

// createShardService sets Shards.
func (n *Node) createShardService(sources *chunkSources) {
	config, id := &n.config, n.Identity.NodeID
	chunks := chunkstore.NewNodeClient(config.Transport, n.Identity.Incarnation)
	memory := admission.NewMemory(config.Scheduler, config.WorkMemorySize)
	n.Shards = shard.NewService(shard.Config{
		Scheduler: config.Scheduler,
		Logger:    config.Logger,
		NodeID:    id,
		Maps:      n.Agent,
		Store:     config.Store,
		Server:    n.clientServer,
		Router:    router.New(config.Scheduler, config.Transport, n.Agent),
		Transport: config.Transport,
		Clock:     n.Clock,
		Audit:     config.Audit,
		AuditLog:  n.prepareAuditLog(),
		Stripes: stripe.New(stripe.Config{
			Scheduler: config.Scheduler,
			Logger:    config.Logger,
			NodeID:    id,
			Maps:      n.Agent,
			Chunks:    chunks,
			CacheSize: config.CacheSize - config.CacheSize/hotTileDivisor,
			Governor:  config.governor,
			Avoidance: cmp.Or(config.DecodeBudget, config.avoidance),
			Memory:    memory,
		}),
		Governor:              config.governor,
		Memory:                memory,
		GetDiskTraffic:        func() compaction.DiskTraffic { return n.getDiskTraffic(sources.store.Load()) },
		ExportMap:             n.exportMap,
		GetSecretDigest:       n.getSecretDigest,
		Chunks:                chunks,
		Splits:                n.Agent,
		PayloadCacheSize:      config.PayloadCacheSize,
		EntryCacheSize:        config.EntryCacheSize,
		SegmentCacheCount:     config.SegmentCacheCount,
		HistoryLimits:         config.HistoryLimits,
		SlideIndex:            config.SlideIndex,
		SplitTileCount:        config.SplitTileCount,
		ChangeLogLimits:       config.ChangeLogLimits,
		SplitLoad:             config.SplitLoad,
		Objects:               n.collector,
		HasCurrentCredentials: n.Agent.HasCurrentCredentials,
		PurgeFollowers:        n.purgeFollowers,
	})
}

// purgeFollowers keeps the slides that still have tiles, which a failover must name.
func (n *Node) purgeFollowers(bucket string, prefixes []string) ([]clustermap.NodeID, error) {
	return n.Agent.PurgeFollowers(bucket, prefixes, func(slides []string) (empty []string, _ error) {
		for _, slide := range slides {
			page, err := n.Client.List(context.Background(), bucket, client.ListOptions{Prefix: slide, Limit: 1})
			if err != nil {
				return nil, err
			} else if len(page.Tiles) == 0 {
				empty = append(empty, slide)
			}
		}
		return empty, nil
	})
}

// getDiskTraffic returns zeros while store is nil.
func (n *Node) getDiskTraffic(store *chunkstore.Store) (traffic compaction.DiskTraffic) {
	if store == nil {
		return traffic
	}
	for _, counters := range n.GetDeviceCounters()[1:] {
		traffic.ClientReadBytes += counters.Read[device.CauseRead]
		traffic.SealBytes += counters.Written[device.CauseSeal]
		traffic.CompactionBytes += counters.Written[device.CauseCompaction] + counters.Written[device.CauseCheckpoint] +
			counters.Written[device.CauseIndex]
		traffic.ForcedBytes += counters.Written[device.CausePressure] + counters.Written[device.CausePurge] + counters.Written[device.CauseRebalance]
	}
	traffic.AbandonedBytes = store.GetAbandonedBytes()
	for _, disk := range store.GetStatus().Disks {
		traffic.StoredBytes += disk.StoredBytes
	}
	return traffic
}
