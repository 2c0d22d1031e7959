package jobs

import (
	"math"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// Frees wait for checkpoints, so a checkpoint must fit however full the cluster is. Each node reports the quota that
// the checkpoints of its leaders can reach. Each capacity disk reserves its share of the sum of all quotas.

const (
	// A node reports no quota while its checkpoints can grow by less than a hundredth of the mean node's capacity,
	// and by less than maxUnreportedBytes. The fixed reserves of the disks and their file systems hold that.
	unreportedDivisor  = 100
	maxUnreportedBytes = 16 << 20
	// quotaStepDivisor gives the least relative change of a quota that is reported, since each changes the map.
	quotaStepDivisor = 32
)

// CheckpointQuota is one node's part in the reservation of capacity for checkpoints.
type CheckpointQuota struct {
	nodeBytes atomic.Int64
	// capacityShare has the bits of a float64.
	capacityShare atomic.Uint64
	// baseLock is held while a base is written under a quota, which has space for one at a time.
	baseLock *sched.Semaphore
}

// GetNodeBytes returns the clustermap.Node.CheckpointQuotaBytes of this node.
func (q *CheckpointQuota) GetNodeBytes() int64 { return q.nodeBytes.Load() }

// GetCapacityShare returns the share of each capacity disk that the checkpoints of all shards can take.
func (q *CheckpointQuota) GetCapacityShare() float64 {
	return math.Float64frombits(q.capacityShare.Load())
}

// Update takes the jobs of all leaders of the node. usableShare is stripe.Groups.GetUsableShare.
func (q *CheckpointQuota) Update(clusterMap *clustermap.Map, usableShare float64, leaders []*Set) {
	var clusterBytes, capacityBytes int64
	for index := range clusterMap.Nodes {
		node := &clusterMap.Nodes[index]
		if node.State == clustermap.NodeUp {
			clusterBytes += node.CheckpointQuotaBytes
		}
		if isChunkDestination(node) {
			capacityBytes += node.CapacityBytes
		}
	}
	q.capacityShare.Store(math.Float64bits(min(float64(clusterBytes)/max(float64(capacityBytes)*usableShare, 1), 1)))

	sizes := make([]checkpointSize, len(leaders))
	for index, leader := range leaders {
		leader.runner.lockShared()
		sizes[index] = leader.Checkpointer.sizer.estimateReservedSize(clusterMap)
		leader.runner.unlockShared()
	}
	quotaBytes, storedBytes := sumQuota(sizes)
	unreportedBytes := min(int64(clustermap.GetMeanCapacity(clusterMap.Nodes))/unreportedDivisor, maxUnreportedBytes)
	if quotaBytes-storedBytes <= unreportedBytes || capacityBytes == 0 || !clusterMap.HasLevel(clustermap.Level3) {
		quotaBytes = 0
	}
	if reported := q.GetNodeBytes(); max(quotaBytes-reported, reported-quotaBytes) > reported/quotaStepDivisor {
		q.nodeBytes.Store(quotaBytes)
	}
}

// sumQuota returns the bytes that the checkpoints take once each is current, and the largest is being replaced by a
// base. storedBytes is what they take now.
func sumQuota(sizes []checkpointSize) (quotaBytes, storedBytes int64) {
	var largestBaseBytes int64
	for _, size := range sizes {
		storedBytes += size.chainBytes
		quotaBytes += max(size.chainBytes, size.getMaxBaseBytes())
		largestBaseBytes = max(largestBaseBytes, size.getMaxBaseBytes())
	}
	return quotaBytes + largestBaseBytes, storedBytes
}
