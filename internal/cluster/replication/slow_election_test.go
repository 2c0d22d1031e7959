package replication

import (
	"testing"
	"time"
)

// A campaign that restarts within one round trip voids the votes that are on their way.
func TestElectionOnASlowNetworkNeedsOneTerm(t *testing.T) {
	options := oneCodedGroup
	options.hasLevel3 = true
	const seedCount = 24
	var termCount uint64
	var totalTime time.Duration
	for seed := range uint64(seedCount) {
		runCluster(t, seed, options, func(c *testCluster) {
			for _, n := range c.nodes {
				c.network.SetExtraLatency(n.address, 10*time.Millisecond+c.getRandomDuration(50*time.Millisecond))
			}
			c.commitPuts(0, 20, 1000)
			term, startedAt := c.histories[0].leadingTerm, c.world.Now()
			c.nodes[0].process.Pause()
			c.nodes[1+seed%4].process.Pause()
			c.waitUntil(20*time.Second, func() error {
				if c.histories[0].leadingTerm == term {
					return ErrNotLeader
				}
				return nil
			})
			termCount, totalTime = termCount+c.histories[0].leadingTerm-term, totalTime+c.world.Now()-startedAt
		})
	}
	if t.Logf("%d terms, and %v for each election", termCount, totalTime/seedCount); termCount > seedCount*5/4 {
		t.Errorf("%d elections took %d terms, expected at most %d", seedCount, termCount, seedCount*5/4)
	}
}
