package replication

import (
	"testing"
	"time"

	"stripeseal/internal/base/admission"
)

// With two voters gone, no other leader can be elected while a third is silent.
func TestLeaderWithoutASpareVoterOutlastsAStall(t *testing.T) {
	runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
		c.crashNode(c.nodes[3])
		c.crashNode(c.nodes[4])
		c.sleepFor(3 * time.Second)
		c.commitPuts(0, 1, 1000)
		leader := c.nodes[0].host.replicas.get(0)
		term := leader.leadingTerm.Load()
		c.nodes[1].process.Pause()
		c.sleepFor(1500 * time.Millisecond)
		c.nodes[1].process.Resume()
		if c.waitForWrites(time.Second); leader.leadingTerm.Load() != term {
			t.Errorf("the leader has term %d after the stall, expected %d", leader.leadingTerm.Load(), term)
		}
		c.nodes[1].process.Pause()
		if c.sleepFor(3 * time.Second); leader.leadingTerm.Load() != 0 {
			t.Error("the leader has not stepped down 3 s after the third failure")
		}
	})
}

func TestEntryCommitsWithoutCreditWhileALiveFollowerHangs(t *testing.T) {
	options := oneCodedGroup
	options.config.Avoidance = &admission.AvoidanceBudget{}
	runCluster(t, 1, options, func(c *testCluster) {
		c.commitPuts(0, 10, 6000)
		options.config.Avoidance.TakeCredit(admission.AvoidByCopy, 1<<40, 0)
		c.nodes[1].disk.InjectDelay(time.Minute)
		startedAt := c.world.Now()
		c.commitPuts(0, 10, 6000)
		if elapsed := c.world.Now() - startedAt; elapsed < maxUnpaidWait || elapsed > maxUnpaidWait+100*time.Millisecond {
			t.Errorf("10 puts took %v, expected one wait of %v", elapsed, maxUnpaidWait)
		}
	})
}

func TestGroupsOfALeaderShareTheEvidenceOfAStall(t *testing.T) {
	options := oneCodedGroup
	options.groupCount = 6
	runCluster(t, 1, options, func(c *testCluster) {
		// Node 1 leads groups 0 and 5.
		c.commitPuts(0, 10, 6000)
		c.commitPuts(5, 10, 6000)
		c.nodes[1].process.Pause()
		c.commitPuts(0, 1, 6000)
		c.commitPuts(5, 1, 6000)
		if count := c.nodes[0].host.GetStagingCounts().CopiedCount; count != 1 {
			t.Errorf("the two groups needed %d copy entries, expected 1", count)
		}
	})
}
