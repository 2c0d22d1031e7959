package replication

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

var oneCodedGroup = clusterOptions{nodeCount: 5, groupCount: 1, isCoded: true}

func TestCommitLimit(t *testing.T) {
	newEntry := func(index uint64, dataCount int, copyIndex uint64) codedEntry {
		return codedEntry{reference: PayloadRef{Index: index}, dataCount: dataCount, copyIndex: copyIndex}
	}
	for name, test := range map[string]struct {
		pending  []codedEntry
		matches  voterMatches
		expected uint64
	}{
		"four of five fragments":       {[]codedEntry{newEntry(5, 3, 0)}, voterMatches{6, 6, 6, 6, 4}, 4},
		"five fragments":               {[]codedEntry{newEntry(5, 3, 0)}, voterMatches{6, 6, 6, 5, 5}, 6},
		"three of four fragments":      {[]codedEntry{newEntry(5, 2, 0)}, voterMatches{5, 5, 5, 4, 0}, 4},
		"four fragments of 2+2":        {[]codedEntry{newEntry(5, 2, 0)}, voterMatches{5, 5, 5, 5, 0}, 5},
		"two whole copies":             {[]codedEntry{newEntry(5, 3, 6)}, voterMatches{6, 6, 5, 5, 4}, 4},
		"three whole copies":           {[]codedEntry{newEntry(5, 3, 6)}, voterMatches{6, 6, 6, 0, 0}, 6},
		"a copy after a blocked entry": {[]codedEntry{newEntry(5, 3, 7), newEntry(6, 3, 8)}, voterMatches{8, 8, 7, 6, 4}, 4},
	} {
		if limit := findCommitLimit(test.pending, &test.matches); limit != test.expected {
			t.Errorf("%s: the limit is %d, expected %d", name, limit, test.expected)
		}
	}
}

func (c *testCluster) sumStagingCounts() (sum StagingCounts) {
	for _, n := range c.nodes {
		if n.host != nil {
			counts := n.host.GetStagingCounts()
			for code, size := range counts.BytesByCode {
				sum.BytesByCode[code] += size
			}
			sum.CopiedCount += counts.CopiedCount
			sum.TruncationCount += counts.TruncationCount
		}
	}
	return sum
}

// TestTwoMachinesFailAtAnyStepOfCodedPuts destroys two machines at a random time among overlapping
// puts, while random links and disks are slow. The group's history detects a lost entry.
func TestTwoMachinesFailAtAnyStepOfCodedPuts(t *testing.T) {
	var total StagingCounts
	for seed := *firstSeed; seed < *firstSeed+40**seedCount; seed++ {
		options := oneCodedGroup
		options.config.StagingCode = maxDataCount - StagingCode(seed%3/2)
		runCluster(t, seed, options, func(c *testCluster) {
			random := c.world.Rand
			c.commitPuts(0, 3, 3000)
			for range random.IntN(4) {
				if n, delay := c.getRandomNode(), c.getRandomDuration(40*time.Millisecond); random.IntN(2) == 0 {
					n.disk.InjectDelay(delay)
				} else {
					c.network.SetExtraLatency(n.address, delay)
				}
			}
			for range 1 + random.IntN(12) {
				c.main.Go(func() { _ = c.commitProposal(0, newPut(random.Uint64(), 2+random.IntN(9000))) })
				c.sleepFor(c.getRandomDuration(time.Millisecond << random.IntN(5)))
			}
			total.CopiedCount += c.sumStagingCounts().CopiedCount
			order := random.Perm(len(c.nodes))
			for _, index := range order[:2+3*random.IntN(2)] {
				c.crashNode(c.nodes[index])
			}
			for _, index := range order[2:] {
				c.nodes[index].disk.ClearFaults()
				c.network.SetExtraLatency(c.nodes[index].address, 0)
				c.startNode(c.nodes[index])
			}
			c.waitForWrites(1500 * time.Millisecond)
			c.readAllPayloads()
			total.TruncationCount += c.sumStagingCounts().TruncationCount
		})
	}
	if total.CopiedCount == 0 || total.TruncationCount == 0 {
		t.Errorf("the seeds reached %+v; expected copy entries and truncations", total)
	}
}

func TestCodedPayloadBytesFollowTheLiveVoters(t *testing.T) {
	const payloadSize, putCount = 60_000, 50
	for downCount, expected := range []int64{5 * payloadSize / 3, 2 * payloadSize, 3 * payloadSize} {
		runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
			for _, n := range c.nodes[1 : 1+downCount] {
				c.crashNode(n)
			}
			c.sleepFor(time.Second)
			c.commitPuts(0, putCount, payloadSize)
			var stored int64
			for _, n := range c.nodes {
				if n.host != nil {
					stored += n.host.GetJournalUsage().LivePayloads
				}
			}
			if copies := c.getAverageCopies(); stored != expected*putCount || copies != 3 {
				t.Errorf("%d voters down: %d bytes for each payload and %.2f copies; expected %d and 3", downCount, stored/putCount, copies, expected)
			}
		})
	}
}

func TestSlowVoterCostsOneHedge(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 2 * time.Second, time.Hour} {
		runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
			c.commitPuts(0, 20, 1000)
			c.nodes[4].disk.InjectDelay(delay)
			var worst time.Duration
			for range 1000 {
				startTime := c.world.Now()
				c.commitPuts(0, 1, 1000)
				worst = max(worst, c.world.Now()-startTime)
			}
			if copiedCount := c.sumStagingCounts().CopiedCount; worst > 15*time.Millisecond || copiedCount == 0 || copiedCount > 3 {
				t.Errorf("delay %v: worst latency %v and %d copy entries; expected at most 15 ms and 1 to 3", delay, worst, copiedCount)
			}
		})
	}
}

// listFragmentPatterns returns the start of each voter's fragment of newPut(77, 3000).
func listFragmentPatterns() (patterns [][]byte) {
	for _, fragment := range encodeFragments([][]byte{generatePayload(77, 3000)}, 3) {
		patterns = append(patterns, fragment.getContent()[:32])
	}
	return patterns
}

func (c *testCluster) commitKnownPut() PayloadRef {
	c.sleepFor(3 * time.Second) // A follower that started late counts as slow at first.
	if err := c.commitProposal(0, newPut(77, 3000)); err != nil {
		c.Fatal(err)
	}
	return c.nodes[0].getMachine(0).retained[0]
}

func (c *testCluster) corruptKnownFragment(index int) {
	disk := c.nodes[index].disk
	location := disk.FindBytes(listFragmentPatterns()[index])[0]
	disk.CorruptBytes(location.Name, location.Offset, 1)
}

func TestTwoCorruptFragmentsAreDecodedAndReplaced(t *testing.T) {
	for first := range clustermap.VoterCount {
		for second := range first {
			options := oneCodedGroup
			options.config.ScrubInterval = 5 * time.Second
			runCluster(t, 1, options, func(c *testCluster) {
				reference := c.commitKnownPut()
				c.corruptKnownFragment(first)
				c.corruptKnownFragment(second)
				c.readAllPayloads()
				c.waitUntil(8*time.Second, func() error {
					for position, pattern := range listFragmentPatterns() {
						if count := c.countNodesWithBytes(pattern); count != 1 || c.countCopies(0, reference) != 3 {
							return fmt.Errorf("fragment %d is intact on %d nodes", position, count)
						}
					}
					return nil
				})
			})
		}
	}
}

// TestUndecodableCommittedEntryIsKept has three voters that do not know the commit, and of which one
// has lost its fragment. They must wait for the other two.
func TestUndecodableCommittedEntryIsKept(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, oneCodedGroup, func(c *testCluster) {
			c.commitKnownPut()
			c.crashNode(c.nodes[0])
			c.crashNode(c.nodes[1])
			c.corruptKnownFragment(2)
			c.sleepFor(5 * time.Second)
			if leader := c.findLeader(0); leader != nil || c.sumStagingCounts().TruncationCount > 0 {
				c.Fatalf("the voters went on without an acknowledged put\n%s", c.describeReplicas())
			}
			c.startNode(c.nodes[1])
			c.waitForWrites(5 * time.Second)
			c.readAllPayloads()
		})
	})
}

func TestUndetectedRollbackRemovesNoCodedEntry(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		runCluster(t, seed, oneCodedGroup, func(c *testCluster) {
			image := c.nodes[1].clone()
			c.commitKnownPut()
			for _, n := range c.nodes {
				c.crashNode(n)
			}
			c.rollBackNode(c.nodes[1], image)
			for _, n := range c.nodes[1:] {
				c.startNode(n)
			}
			c.waitForWrites(2 * time.Second)
			c.readAllPayloads()
		})
	})
}

func TestFragmentsFollowAChangeOfAllVoters(t *testing.T) {
	options := oneCodedGroup
	options.nodeCount = 10
	runCluster(t, 1, options, func(c *testCluster) {
		reference := c.commitKnownPut()
		c.changePlacement(0, []clustermap.NodeID{6, 7, 8, 9, 10})
		c.publishMap(c.nodes...)
		c.waitForConvergence()
		c.crashNode(c.nodes[6])
		c.crashNode(c.nodes[7])
		c.runOn(c.nodes[5], func(sched.Scheduler) {
			content := c.nodes[5].getMachine(0).replica.ReadPayloads([]PayloadRef{reference}, device.CauseRead)[0]
			if !bytes.Equal(content, generatePayload(77, 3000)) {
				t.Error("the new voters cannot decode the payload")
			}
		})
	})
}

func TestEraseRemovesReleasedFragments(t *testing.T) {
	runCluster(t, 1, oneCodedGroup, func(c *testCluster) {
		reference := c.commitKnownPut()
		checkNodeCount := func(expected int) {
			for position, pattern := range listFragmentPatterns() {
				if count := c.countNodesWithBytes(pattern); count != expected {
					t.Errorf("fragment %d is on %d nodes, expected %d", position, count, expected)
				}
			}
		}
		checkNodeCount(1)
		if err := c.commitProposal(0, newSeal(reference.Index)); err != nil {
			t.Fatal(err)
		}
		c.runOn(c.nodes[0], func(sched.Scheduler) {
			if pending := c.nodes[0].getMachine(0).replica.Erase(reference.Index+1, kv.Span{Start: []byte{'t'}, End: []byte{'u'}}, nil); len(pending) > 0 {
				t.Errorf("nodes %v have not erased", pending)
			}
		})
		checkNodeCount(0)
	})
}

// TestLateVoteAllowsTheRemovalOfAnUndecodableEntry has two failures: the leader, and one fragment of
// its uncommitted entry. The only voter that lacks the entry is the last to vote.
func TestLateVoteAllowsTheRemovalOfAnUndecodableEntry(t *testing.T) {
	for _, syncDelay := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		runSeeds(t, func(t *testing.T, seed uint64) {
			runCluster(t, seed, oneCodedGroup, func(c *testCluster) {
				c.sleepFor(3 * time.Second)
				c.commitPuts(0, 3, 100)
				c.sleepFor(time.Second)
				c.network.Partition([]string{"node1"}, []string{"node5"})
				c.main.Go(func() { _ = c.commitProposal(0, newPut(77, 3000)) })
				c.sleepFor(3 * time.Millisecond)
				c.crashNode(c.nodes[0])
				c.nodes[4].disk.InjectDelay(syncDelay)
				c.sleepFor(30 * time.Millisecond)
				c.corruptKnownFragment(2)
				c.waitForWrites(5 * time.Second)
				if count := c.sumStagingCounts().TruncationCount; count == 0 {
					t.Error("the truncation count is 0, expected the removal of the entry")
				}
			})
		})
	}
}

func TestStalledSSDOfTheLeaderCostsOneHedge(t *testing.T) {
	for code := StagingCode(1); code <= maxDataCount; code++ {
		options := oneCodedGroup
		options.config.StagingCode = code
		runCluster(t, 1, options, func(c *testCluster) {
			c.sleepFor(3 * time.Second)
			c.commitPuts(0, 20, 1000)
			c.nodes[0].disk.InjectDelay(80 * time.Millisecond)
			var worst time.Duration
			stallTime := c.world.Now()
			for range 30 {
				startTime := c.world.Now()
				c.commitPuts(0, 1, 1000)
				worst = max(worst, c.world.Now()-startTime)
			}
			if total := c.world.Now() - stallTime; worst > 10*time.Millisecond || total > 50*time.Millisecond {
				t.Errorf("%v: 30 puts took %v, and the slowest %v; expected at most 50 ms and 10 ms", code, total, worst)
			}
			// The leader has applied entries that its journal loses.
			retained := c.nodes[0].getMachine(0).retained
			c.crashNode(c.nodes[0])
			for _, reference := range retained[20:] {
				if count := c.countCopies(0, reference); count < clustermap.PayloadCopyCount {
					t.Errorf("%v: payload %+v has %d copies without the leader, expected 3", code, reference, count)
				}
			}
			c.nodes[0].disk.InjectDelay(0)
			c.startStoppedNodes()
			c.waitForConvergence()
			c.readAllPayloads()
		})
	}
}

func TestCodeFollowsThePayloadSizeOnlyWhileFramesAreNotShared(t *testing.T) {
	options := oneCodedGroup
	options.choosesCode = true
	runCluster(t, 1, options, func(c *testCluster) {
		c.sleepFor(3 * time.Second)
		requireCode := func(size int, expected StagingCode) {
			before := c.sumStagingCounts().BytesByCode[expected]
			c.commitPuts(0, 1, size)
			if c.sumStagingCounts().BytesByCode[expected] == before {
				t.Errorf("a payload of %d bytes has another code than %v", size, expected)
			}
		}
		c.commitPuts(0, 200, 1000)
		requireCode(3000, 1)
		requireCode(6000, 2)
		requireCode(10_000, 3)
		requireCode(100_000, 3)
		sched.RunParallel(c.main, 50, func(int) { c.commitPuts(0, 10, 1000) })
		requireCode(3000, 3)
		requireCode(6000, 3)
	})
}
