package stripe

import (
	"errors"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/transport/rpc"
)

// delayedProbes gives a probe the delay of its node.
type delayedProbes struct{ *fakeCluster }

func (c delayedProbes) FindMissing(address string, _ []chunkstore.ChunkID) ([]int, uint64, error) {
	err := c.handleRequest(address, func(*fakeNode) error { return nil })
	if errors.Is(err, chunkstore.ErrFull) {
		err = nil
	}
	return nil, 7, err
}

// Too few chunks are stored for a median, both in the first write and in those that try the full nodes again.
func TestWriteToFullNodesDoesNotWaitForUnresponsiveOnes(t *testing.T) {
	for fullWriteCount := range 2 {
		runSimulation(t, 1, 5, func(c *fakeCluster, _ Store) {
			store := New(Config{Scheduler: c.scheduler, Maps: c, Chunks: delayedProbes{c}})
			write := func() {
				startedAt := c.scheduler.Now()
				_, err := store.Write(chunkstore.SegmentID{Shard: 1}, segment.Geometry{DataCount: 3, ParityCount: 2}, newTiles(1, 40, 12_000), device.CauseSeal, Immediate)
				if elapsed := c.scheduler.Now() - startedAt; !errors.Is(err, ErrTooFewNodes) || elapsed >= rpc.SilenceTimeout {
					t.Errorf("the write returned %v after %v, expected a failure without a timeout", err, elapsed)
				}
			}
			for index := range c.nodes {
				c.nodes[index].err = chunkstore.ErrFull
			}
			for range fullWriteCount {
				write()
				sched.Sleep(c.scheduler, avoidanceTime)
			}
			for index := range 2 {
				c.nodes[index].delay, c.nodes[index].err = rpc.SilenceTimeout, rpc.ErrConnectionLost
			}
			write()
		})
	}
}
