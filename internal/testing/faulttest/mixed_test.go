package faulttest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// TestUpgradeKeepsBackgroundJobsWorking runs the jobs that the workload does not cause, with each release in the majority.
func TestUpgradeKeepsBackgroundJobsWorking(t *testing.T) {
	const splitTileCount = 1000
	previous := getPreviousExecutable(t, "stripeseal")
	t.Parallel()
	for _, upgradedCount := range []int{2, 4} {
		t.Run(fmt.Sprint(upgradedCount, "_upgraded"), func(t *testing.T) {
			runScenario(t, func(options *localcluster.Options) {
				options.Executable, options.SplitTileCount = previous, splitTileCount
				options.CapacitySize = 1 << 30
			}, func(s *scenario) {
				u := newUpgrader(s.injector, clustertest.GetExecutable(t))
				u.upgradeNodes(allNodes[:upgradedCount])
				for slide := range 8 {
					keys := make([]string, splitTileCount*3/4)
					for index := range keys {
						keys[index] = fmt.Sprintf("slide-%d_files/12/%d_0.jpeg", slide, index)
					}
					s.putKeys(keys)
				}
				s.waitUntil("a split", func(current *status.Status) bool {
					return isHealthy(current) && current.ShardCount > s.cluster.Options.ShardCount
				})
				s.expireBucket()
				s.addNode(u.previousExecutable)
				s.addNode(u.nextExecutable)
				s.drainNode(1)
				s.drainNode(5)
				u.rollBackNodes(u.listNodes(u.nextExecutable))
			})
		})
	}
}

// expireBucket requires that a lifecycle rule empties a new bucket, and deletes that bucket.
func (s *scenario) expireBucket() {
	const bucket = "expiring"
	ctx := s.t.Context()
	s.checkError(s.client.CreateBucket(ctx, bucket))
	for _, key := range listSpreadKeys("expiring", 20) {
		_, err := s.client.Put(ctx, bucket, client.Tile{Key: key, Data: []byte(key)})
		s.checkError(err)
	}
	s.checkError(s.client.SetBucketLifecycle(ctx, bucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Second}}))
	var err error
	s.waitUntil("an empty bucket", func(*status.Status) bool {
		err = s.client.DeleteBucket(ctx, bucket)
		return !errors.Is(err, client.ErrBucketNotEmpty)
	})
	s.checkError(err)
}

func (s *scenario) addNode(executable string) {
	s.cluster.Options.Executable = executable
	_, err := s.cluster.AddNode(s.t.Context())
	s.checkError(err)
	s.executables, s.isDown = append(s.executables, executable), append(s.isDown, false)
}

func (s *scenario) drainNode(id clustermap.NodeID) {
	_, err := control.Administer(s.t.Context(), sched.Real{}, s.endpoint, s.target.Client.Addresses, control.AdminRequest{Action: control.DrainNode, Node: id})
	s.checkError(err)
	s.waitUntil("a drained node", func(current *status.Status) bool { return isHealthy(current) && current.Nodes[id-1].IsDrained })
}
