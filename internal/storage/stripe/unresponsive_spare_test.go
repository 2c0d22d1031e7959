package stripe

import (
	"log/slog"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// unresponsiveProbeClient makes a probe take as long as any other request.
type unresponsiveProbeClient struct{ *fakeCluster }

func (c unresponsiveProbeClient) BindNode(*clustermap.Node) chunkstore.Client { return c }

func (c unresponsiveProbeClient) FindMissing(address string, _ []chunkstore.ChunkID) ([]int, uint64, error) {
	return nil, 7, c.handleRequest(address, func(*fakeNode) error { return nil })
}

func TestUnresponsiveSpareNodeIsFoundTogetherWithTheOverdueNode(t *testing.T) {
	measureLongestWrite := func(unresponsiveCount int) (longest time.Duration) {
		// In some seeds, one unresponsive node has a chunk and the other is the best spare.
		for seed := range uint64(40) {
			runSimulation(t, seed, 12, func(cluster *fakeCluster, _ Store) {
				for index := range unresponsiveCount {
					cluster.nodes[index].delay, cluster.nodes[index].err = rpc.SilenceTimeout, rpc.ErrConnectionLost
				}
				store := New(Config{Scheduler: cluster.scheduler, Logger: slog.New(slog.DiscardHandler), Maps: cluster, Chunks: unresponsiveProbeClient{cluster}})
				startedAt := cluster.scheduler.Now()
				cluster.writeSegment(t, store, newTiles(1, 3, 100))
				longest = max(longest, cluster.scheduler.Now()-startedAt)
			})
		}
		return longest
	}
	if withOne, withTwo := measureLongestWrite(1), measureLongestWrite(2); withTwo >= withOne+probeHedgeDelay {
		t.Errorf("a write takes up to %v with two unresponsive nodes, and %v with one", withTwo, withOne)
	}
}
