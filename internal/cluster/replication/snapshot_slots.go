package replication

import (
	"maps"
	"sync"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	// maxIncomingSnapshots is enough to reach the governor's rate. More would finish no sooner together, and
	// each would take longer, during which its leader has to keep its log.
	maxIncomingSnapshots = 3
	// snapshotSlotTimeout without a chunk frees the slot of a snapshot, whose sender may be dead.
	snapshotSlotTimeout = 2 * time.Second
)

// snapshotSlots limits the data shards that receive a snapshot on one node. The zero value is ready.
type snapshotSlots struct {
	mutex  sync.Mutex
	usedAt map[clustermap.ShardID]time.Duration
}

// use takes or renews the slot of shard, and reports whether it has one.
func (s *snapshotSlots) use(shard clustermap.ShardID, now time.Duration) bool {
	if shard == clustermap.ControlShard {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.usedAt, func(other clustermap.ShardID, usedAt time.Duration) bool {
		return other == shard || now-usedAt >= snapshotSlotTimeout
	})
	if len(s.usedAt) >= maxIncomingSnapshots {
		return false
	}
	if s.usedAt == nil {
		s.usedAt = map[clustermap.ShardID]time.Duration{}
	}
	s.usedAt[shard] = now
	return true
}

func (s *snapshotSlots) release(shard clustermap.ShardID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.usedAt, shard)
}
