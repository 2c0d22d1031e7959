package faulttest

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/tools/localcluster"
)

// listSpreadKeys returns keys in distinct directories, so that every shard has some.
func listSpreadKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s-%d/tile", prefix, index)
	}
	return keys
}

// putSlides writes slides of 500 tiles, alternately staged and by direct seal.
func (s *scenario) putSlides(prefix string, count int) (keys []string) {
	for index := range count {
		created := newSlide(fmt.Sprintf("%s-%d", prefix, index), 500)
		s.expectNoFailedKeys("put of a slide", s.caller.putBatch(s.caller.generateTiles(created.keys), index%2 == 0))
		keys = append(keys, created.keys...)
	}
	return keys
}

func getUsedCapacityBytes(current *status.Status) (usedBytes int64) {
	for _, node := range current.Nodes {
		for _, device := range node.Devices {
			if device.Kind == status.DeviceCapacity {
				usedBytes += device.UsedBytes
			}
		}
	}
	return usedBytes
}

func shortenReclaimTime(options *localcluster.Options) { options.ReclaimTime = 3 * time.Second }

// The reclaim bound covers a wave of 70% from 8+2 stripes up, which need 12 nodes.
func TestDeletedTilesStayDeletedAfterCompactionAndRestart(t *testing.T) {
	runReclaimScenario(t, 12, 50)
}

// At 3+2, sealing leaves a budget of 0.22 for each logical byte, and compacting a wave of 70% costs
// 0.50. The budget therefore frees about 30% of the space.
func TestNarrowStripesAreCompactedAsFarAsTheBudgetAllows(t *testing.T) {
	runReclaimScenario(t, 5, 20)
}

// runReclaimScenario deletes 70% of the tiles at random, and waits until freedPercent of the used
// capacity is free, both before and after a restart of all nodes.
func runReclaimScenario(t *testing.T, nodeCount int, freedPercent int64) {
	runScenario(t, func(options *localcluster.Options) {
		shortenReclaimTime(options)
		options.NodeCount = nodeCount
	}, func(s *scenario) {
		keys := s.putSlides("slide", 20)
		fullBytes := getUsedCapacityBytes(s.getStatus(t.Context()))
		s.deleteKeys(s.caller.sampleKeys(keys, 0.7))
		isReclaimed := func(current *status.Status) bool {
			return isHealthy(current) && current.CapacityBytesWritten["compaction"] > 0 && getUsedCapacityBytes(current) < fullBytes*(100-freedPercent)/100
		}
		s.waitUntil("the space to be freed", isReclaimed)
		s.restartNodes(s.chooseNodes(len(s.cluster.Nodes)), 0)
		s.waitUntil("the space to be free after the restart", isReclaimed)
	})
}

// fillUntilRefused writes slides until S3 refuses a put, and returns the keys that were sent.
func (s *scenario) fillUntilRefused() (keys []string) {
	const maxSlideCount = 200
	gateway := s.newCaller(1001)
	gateway.selectGateway(1)
	defer gateway.selectGateway(0)
	for index := range maxSlideCount {
		created := newSlide(fmt.Sprintf("slide-%d", index), 500)
		keys = append(keys, created.keys...)
		if failedKeys := s.caller.putBatch(s.caller.generateTiles(created.keys), false); len(failedKeys) > 0 {
			if outcome := gateway.putTile(gateway.generateTile(failedKeys[0])); outcome != history.OK {
				s.expectOutcome("a put to the full cluster", outcome, history.Refused)
				return keys
			}
		}
	}
	s.t.Fatalf("no put was refused after %d slides", maxSlideCount)
	return nil
}

// waitUntilWritable retries puts to all shards until they succeed.
func (s *scenario) waitUntilWritable() {
	keys := listSpreadKeys("resumed", 200)
	s.waitUntil("writes to resume", func(*status.Status) bool {
		keys = s.caller.putBatch(s.caller.generateTiles(keys), false)
		return len(keys) == 0
	})
}

func (s *scenario) recoverFromFullCluster(keys []string) {
	s.checkError(s.caller.readEverything())
	s.deleteKeys(s.caller.sampleKeys(keys, 0.01))
	s.isFull = true
	s.restartNodes(allNodes, 0)
	s.isFull = false
	s.deleteKeys(s.caller.sampleKeys(keys, 0.7))
	s.waitUntilWritable()
}

func TestFullCapacityDisksRefuseWritesAndRecover(t *testing.T) {
	runScenario(t, func(options *localcluster.Options) {
		shortenReclaimTime(options)
		options.CapacitySize, options.JournalSize = 64<<20, 64<<20
	}, func(s *scenario) {
		s.recoverFromFullCluster(s.fillUntilRefused())
	})
}

// With two of five nodes down nothing can seal, so only the journals fill.
func TestFullJournalsRefuseWritesAndRecover(t *testing.T) {
	runScenario(t, func(options *localcluster.Options) { options.JournalSize = 64 << 20 }, func(s *scenario) {
		s.killNodes([]int{3, 4})
		s.recoverFromFullCluster(s.fillUntilRefused())
	})
}

func TestPowerLossUnderLoadWithTruncatedIndex(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		defer s.startCheckedWorkload()()
		s.putSlides("slide", 4)
		// A restart writes the index to tables.
		s.beginFault([]int{2})
		s.terminateNode(2)
		s.startNodes([]int{2})
		s.endFault()

		s.beginFault(allNodes)
		s.killNodes(allNodes)
		paths, err := listFiles(s.cluster.Nodes[2].Directory, "index/")
		s.checkError(err)
		for _, path := range paths {
			info, err := os.Stat(path)
			s.checkError(err)
			s.checkError(os.Truncate(path, info.Size()/2))
		}
		if !slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") }) {
			t.Errorf("the index has no table: %v", paths)
		}
		s.startNodes(allNodes)
		s.endFault()
	})
}

// The reads start after the writes were acknowledged, and wait in the sockets of the former leader.
func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		keys := listSpreadKeys("key", 40)
		for _, index := range allNodes {
			s.putKeys(keys)
			s.beginFault([]int{index})
			s.signalNodes([]int{index}, syscall.SIGSTOP)
			s.putKeys(keys[:20])
			s.deleteKeys(keys[20:])
			var readers sync.WaitGroup
			for position, key := range keys {
				readers.Go(func() {
					reader := s.newCaller(position)
					reader.selectGateway(index + 1)
					defer reader.selectGateway(0)
					if outcome := reader.getTile(key); isFailure(outcome) {
						t.Errorf("the read of %q has outcome %s", key, outcome)
					}
				})
			}
			s.wait(300*time.Millisecond, 300*time.Millisecond)
			s.signalNodes([]int{index}, syscall.SIGCONT)
			readers.Wait()
			s.endFault()
		}
	})
}

func TestDelayedPutDoesNotUndoLaterDelete(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		keys := listSpreadKeys("key", 40)
		s.putKeys(keys)
		// Each writer puts in a loop, so that the pause finds puts at every stage in the gateway.
		var writers, started sync.WaitGroup
		started.Add(len(keys))
		for position, key := range keys {
			writers.Go(func() {
				writer := s.newCaller(position)
				writer.selectGateway(1)
				writer.putTile(writer.generateTile(key))
				started.Done()
				writer.timeout = 500 * time.Millisecond
				for outcome := history.OK; outcome == history.OK; {
					outcome = writer.putTile(writer.generateTile(key))
				}
				writer.selectGateway(2 + position%4)
				defer writer.selectGateway(0)
				writer.timeout = requestTimeout
				if put, deletion := writer.putTile(writer.generateTile(key)), writer.deleteTile(key, client.Condition{}); put != history.OK || deletion != history.OK {
					t.Errorf("the retry of %q has outcome %s and its delete %s, expected ok", key, put, deletion)
				}
			})
		}
		started.Wait()
		s.beginFault([]int{0})
		s.signalNodes([]int{0}, syscall.SIGSTOP)
		s.checkError(nil)
		writers.Wait()
		s.signalNodes([]int{0}, syscall.SIGCONT)
		s.endFault()
		s.wait(time.Second, time.Second)
	})
}

func TestOldDisksGiveNoStaleAnswer(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		keys := listSpreadKeys("key", 40)
		s.putKeys(keys)
		s.backUpNodes([]int{0}, allDisks)
		s.waitUntil("health ok", isHealthy)
		s.putSlides("slide", 2)
		s.putKeys(keys[:20])
		s.deleteKeys(keys[20:])

		readThroughRestoredNode := func() {
			var readers sync.WaitGroup
			for position, key := range keys {
				readers.Go(func() {
					reader := s.newCaller(position)
					reader.timeout = 3 * time.Second
					reader.selectGateway(position % 2)
					defer reader.selectGateway(0)
					for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
						reader.getTile(key)
					}
				})
			}
			readers.Wait()
		}
		// The shard that node 0 leads has its payloads on nodes 0, 1 and 2.
		s.beginFault([]int{0, 1, 2})
		for pausedCount := 1; pausedCount <= 2; pausedCount++ {
			s.killNodes([]int{0})
			s.changeDisks([]int{0}, allDisks, restoreDisks)
			s.changeDisks([]int{0}, allDisks, backUpDisks)
			s.signalNodes([]int{pausedCount}, syscall.SIGSTOP)
			s.startNodes([]int{0})
			readThroughRestoredNode()
		}
		s.signalNodes([]int{1, 2}, syscall.SIGCONT)
		s.endFault()
	})
}

func TestColdStartWithoutTwoMachines(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		for round, destroyed := range [][]int{{0, 1}, {2, 4}} {
			s.putSlides(fmt.Sprintf("slide-%d", round), 4)
			s.putKeys(listSpreadKeys("staged", 40))
			s.beginFault(allNodes)
			s.killNodes(allNodes)
			s.changeDisks(destroyed, allDisks, destroyDisks)
			s.startNodes(slices.DeleteFunc(slices.Clone(allNodes), func(index int) bool { return slices.Contains(destroyed, index) }))
			s.waitUntil("service without two nodes", isServing)
			s.checkError(s.caller.readEverything())
			s.putKeys(listSpreadKeys("resumed", 40))
			s.startNodes(destroyed)
			s.endFault()
		}
	})
}
