package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/testing/simcluster"
)

// findKeyLedBy returns a key of a shard whose preferred leader is machine.
func (r *trial) findKeyLedBy(machine *simcluster.Machine) string {
	current := machine.Node.Agent.GetMap()
	for index := range 1000 {
		key := fmt.Sprintf("slide-%d/0", index)
		if current.GetNode(current.FindShard(tile.NewRoutingKey(simcluster.Bucket, key)).Nodes[0]).Address == machine.Address {
			return key
		}
	}
	r.Fatalf("%s leads no shard", machine.Address)
	return ""
}

func TestLeaderBehindABucketFenceFetchesTheMapFromAPeer(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 15, ShardCount: 3}, func(r *trial) {
		writer := r.dialWriter("writer:1")
		// The control group is on the first five machines, and the last shard on the last five.
		source := r.newTile(r.findKeyLedBy(r.Machines[10]), 100)
		r.Require(getError(writer.Put(background, simcluster.Bucket, source)))
		r.Network.Partition(listAddresses(r.Machines[:5]), listAddresses(r.Machines[11:]))
		r.Require(r.observer.client.DeleteBucket(background, scratchBucket))
		for _, index := range []int{0, 1, 2, 10} {
			r.Machines[index].Kill()
		}
		r.Sleep(2 * time.Second)
		r.Require(getError(writer.Head(background, simcluster.Bucket, source.Key)))
		if _, err := writer.Put(background, simcluster.Bucket, source); err != nil {
			r.Fatalf("a put to another bucket failed: %v", err)
		}
	})
}

func TestLeaderWithAProvisionalMapHandsOver(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 12}, func(r *trial) {
		// The control group is on the first five machines. The shard of key is on the fifth and the next four.
		damaged := r.Machines[4]
		key := r.findKeyLedBy(damaged)
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
		r.Sleep(5 * time.Second)
		for _, machine := range []*simcluster.Machine{r.Machines[0], r.Machines[1], r.Machines[2], damaged} {
			machine.Kill()
		}
		damageFiles(r.Cluster, damaged, flipByte, "map-base")
		damaged.Start()
		r.Sleep(time.Minute)
		if _, err := r.observer.client.Head(background, simcluster.Bucket, key); err != nil {
			r.Fatalf("a shard with all of its members does not serve: %v", err)
		}
	})
}
