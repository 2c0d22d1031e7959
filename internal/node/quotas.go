package node

import (
	"context"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard"
	"stripeseal/internal/transport/rpc"
)

const (
	quotaCheckInterval = 2 * time.Second
	quotaUsageTimeout  = time.Second
)

// quotaUsage is the usage of some buckets in the given shards.
type quotaUsage struct {
	Shards  map[clustermap.ShardID]tile.Range `json:"shards"`
	Buckets shard.UsageByBucket               `json:"buckets"`
}

// handleGetQuotaUsage covers the shards that this node leads.
func (n *Node) handleGetQuotaUsage(_ string, buckets []string) (quotaUsage, error) {
	usage := quotaUsage{Shards: map[clustermap.ShardID]tile.Range{}, Buckets: shard.UsageByBucket{}}
	all := shard.UsageByBucket{}
	for _, group := range n.Agent.GetMap().Shards {
		if n.Shards.AddUsage(all, group.ID, group.Range) {
			usage.Shards[group.ID] = group.Range
		}
	}
	for _, bucket := range buckets {
		for _, name := range [...]string{bucket, bucket + tile.PiecesSuffix} {
			if found, hasTiles := all[name]; hasTiles {
				usage.Buckets[name] = found
			}
		}
	}
	return usage, nil
}

// runQuotaChecks maintains clustermap.Bucket.IsQuotaReached while this node leads the control group.
func (n *Node) runQuotaChecks() {
	for {
		sched.Sleep(n.config.Scheduler, quotaCheckInterval)
		if n.Agent.GetControlReport() == nil {
			continue
		}
		if changed := n.findChangedQuotaStates(n.Agent.GetMap()); len(changed) > 0 {
			if err := n.Agent.CommitQuotaStates(changed); err != nil {
				n.config.Logger.Warn("updating the quota states failed", "error", err)
			}
		}
	}
}

// findChangedQuotaStates returns the buckets whose IsQuotaReached must change, with its new value.
func (n *Node) findChangedQuotaStates(current *clustermap.Map) map[string]clustermap.Bucket {
	var names []string
	for name, bucket := range current.Buckets {
		if bucket.Quota.IsSet() {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	usage, isComplete := sumQuotaUsage(current.Shards, n.fetchQuotaUsage(current.Nodes, names))
	changed := map[string]clustermap.Bucket{}
	for _, name := range names {
		bucket := current.Buckets[name]
		// An incomplete sum is a lower bound. It can show that a quota is reached, but not the opposite.
		isReached := bucket.Quota.GetUsedRatio(usage.GetQuotaBytes(name), usage[name].GetQuotaTileCount()) >= 1
		if isReached != bucket.IsQuotaReached && (isReached || isComplete) {
			bucket.IsQuotaReached = isReached
			changed[name] = bucket
		}
	}
	return changed
}

// fetchQuotaUsage leaves the part of a node empty if that does not answer.
func (n *Node) fetchQuotaUsage(nodes []clustermap.Node, buckets []string) []quotaUsage {
	parts := make([]quotaUsage, len(nodes))
	sched.RunParallel(n.config.Scheduler, len(nodes), func(index int) {
		if nodes[index].State == clustermap.NodeRemoved {
			return
		}
		part, err := rpc.CallJSON[quotaUsage](context.Background(), n.config.Transport, nodes[index].Address, rpc.MethodGetQuotaUsage, quotaUsageTimeout, buckets)
		if err == nil {
			parts[index] = part
		}
	})
	return parts
}

// sumQuotaUsage counts no key twice: it skips a part with a shard that another part has, or whose range has changed.
func sumQuotaUsage(shards []clustermap.Shard, parts []quotaUsage) (sum shard.UsageByBucket, isComplete bool) {
	sum, uncounted := shard.UsageByBucket{}, map[clustermap.ShardID]tile.Range{}
	for _, group := range shards {
		uncounted[group.ID] = group.Range
	}
	for _, part := range parts {
		if !part.isWithin(uncounted) {
			continue
		}
		for id := range part.Shards {
			delete(uncounted, id)
		}
		for bucket, usage := range part.Buckets {
			sum.Add(bucket, usage)
		}
	}
	return sum, len(uncounted) == 0
}

func (u quotaUsage) isWithin(shards map[clustermap.ShardID]tile.Range) bool {
	for id, keys := range u.Shards {
		if expected, exists := shards[id]; !exists || keys != expected {
			return false
		}
	}
	return true
}
