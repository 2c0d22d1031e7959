package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// testCluster is one shard on nodes 1 to 5, and a spare node 6.
type testCluster struct {
	process   *sim.Process
	world     *sim.World
	network   *simnet.Network
	router    *Router
	processes map[clustermap.NodeID]*sim.Process

	cachedMap, currentMap *clustermap.Map
	leader                clustermap.NodeID
	hasHints              bool
	fence                 protocol.Fence
	// script has the statuses for the leader's next writes, and its last one repeats.
	script         []protocol.Status
	message        string
	writes         []protocol.WriteRequest
	misroutedCount int
	onWrite        func()
}

func (c *testCluster) GetMap() *clustermap.Map { return c.cachedMap }

func (c *testCluster) RefreshMap(context.Context) (*clustermap.Map, error) {
	c.cachedMap = c.currentMap
	return c.cachedMap, nil
}

func formatAddress(node clustermap.NodeID) string { return fmt.Sprint("node", node) }

func (c *testCluster) serveWrite(node clustermap.NodeID, body []byte) protocol.Header {
	reader := wire.NewReader(body)
	reader.Uvarint()
	var request protocol.WriteRequest
	request.Decode(reader)
	if node != c.leader {
		c.misroutedCount += len(request.Mutations)
		if c.hasHints {
			return protocol.Header{Status: protocol.StatusNotLeader, Leader: c.leader}
		}
		return protocol.Header{Status: protocol.StatusNotLeader}
	}
	c.fence.Index++
	header := protocol.Header{Status: protocol.StatusStaleFence, Fence: c.fence}
	if len(request.Mutations) > 0 {
		header.Status, c.script = c.script[0], c.script[min(1, len(c.script)-1):]
		header.Message = c.message
		c.writes = append(c.writes, request)
		c.onWrite()
	}
	return header
}

func runCluster(t *testing.T, seed uint64, test func(c *testCluster)) {
	t.Helper()
	world := sim.NewWorld(seed)
	c := &testCluster{
		world: world, network: simnet.New(world), processes: map[clustermap.NodeID]*sim.Process{},
		currentMap: &clustermap.Map{Shards: []clustermap.Shard{{ID: 1, Nodes: []clustermap.NodeID{1, 2, 3, 4, 5}}}},
		leader:     1, hasHints: true, fence: protocol.Fence{Term: 2}, script: []protocol.Status{protocol.StatusOK}, onWrite: func() {},
	}
	c.cachedMap = c.currentMap
	for node := clustermap.NodeID(1); node <= 6; node++ {
		c.currentMap.Nodes = append(c.currentMap.Nodes, clustermap.Node{ID: node, Address: formatAddress(node), State: clustermap.NodeUp})
		c.processes[node] = world.NewProcess()
		endpoint := c.network.Attach(c.processes[node], formatAddress(node), "")
		for _, method := range []rpc.Method{rpc.MethodWrite, rpc.MethodWriteDirect} {
			endpoint.Handle(method, func(request rpc.Request) ([][]byte, error) {
				header := c.serveWrite(node, request.Body)
				return [][]byte{header.Append(nil)}, nil
			})
		}
		// A follower never reaches the leader, and answers at once.
		endpoint.Handle(rpc.MethodRelay, func(request rpc.Request) ([][]byte, error) {
			reader := wire.NewReader(request.Body)
			reader.Uvarint() // serveWrite skips the method in place of the shard.
			header := c.serveWrite(node, reader.Raw(reader.Len()))
			return [][]byte{header.Append(nil)}, nil
		})
	}
	err := world.Run(time.Minute, func(process *sim.Process) {
		c.process, c.router = process, New(process, c.network.Attach(process, "client", "key"), c)
		test(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func encodeDelete(id protocol.RequestID, fence protocol.Fence) [][]byte {
	request := protocol.WriteRequest{ID: id, Fence: fence, Mutations: []protocol.Mutation{{Kind: protocol.MutationDelete, Key: "key"}}}
	return request.Encode()
}

func (c *testCluster) sendWrite(ctx context.Context, size int) error {
	_, err := c.router.Write(ctx, Write{Shard: 1, Method: rpc.MethodWrite, Timeout: DefaultTimeout, Size: size, Encode: encodeDelete})
	return err
}

// describeOutcome fails to match any expectation if err is both unknown and a refusal.
func describeOutcome(err error) string {
	var description string
	if errors.Is(err, ErrUnknownOutcome) {
		description = "unknown"
	}
	if errors.Is(err, context.Canceled) {
		description += "canceled"
	}
	if failure, ok := errors.AsType[*protocol.Error](err); ok {
		description += describeStatus(failure.Status)
	}
	return description
}

func describeStatus(status protocol.Status) string { return fmt.Sprint("status ", status) }

func TestWriteFollowsScript(t *testing.T) {
	const (
		ok, stale, expired      = protocol.StatusOK, protocol.StatusStaleFence, protocol.StatusFenceExpired
		interrupted, full       = protocol.StatusInterrupted, protocol.StatusFull
		overloaded, unavailable = protocol.StatusOverloaded, protocol.StatusUnavailable
		notLeader               = protocol.StatusNotLeader
	)
	for _, test := range []struct {
		script     []protocol.Status
		expected   string
		fenceCount int // 0 if the write repeats until the timeout
	}{
		{[]protocol.Status{ok}, "", 1},
		{[]protocol.Status{stale, expired, ok}, "", 3},
		{[]protocol.Status{interrupted, notLeader, interrupted, ok}, "", 1},
		{[]protocol.Status{interrupted, overloaded, unavailable, interrupted, ok}, "", 3},
		{[]protocol.Status{interrupted, stale, ok}, "", 2},
		{[]protocol.Status{interrupted, stale, full}, describeStatus(full), 2},
		{[]protocol.Status{interrupted, expired}, "unknown", 1},
		{[]protocol.Status{interrupted, full}, describeStatus(full), 1},
		{[]protocol.Status{interrupted, protocol.StatusWrongShard}, describeStatus(protocol.StatusWrongShard), 1},
		{[]protocol.Status{interrupted, overloaded}, describeStatus(overloaded), 0},
		{[]protocol.Status{interrupted, notLeader}, "unknown", 1},
		{[]protocol.Status{full}, describeStatus(full), 1},
		{[]protocol.Status{overloaded}, describeStatus(overloaded), 0},
		{[]protocol.Status{unavailable}, describeStatus(unavailable), 0},
		{[]protocol.Status{stale}, describeStatus(overloaded), 0},
	} {
		runCluster(t, 1, func(c *testCluster) {
			c.script = test.script
			checkCount := 0
			err := c.sendWrite(withCallerCheck(t.Context(), func() bool { checkCount++; return true }), 0)
			if actual := describeOutcome(err); actual != test.expected || (err == nil) != (test.expected == "") {
				t.Errorf("script %v: outcome is %q (%v), expected %q", test.script, actual, err, test.expected)
			}
			if slices.ContainsFunc(c.writes, func(write protocol.WriteRequest) bool { return write.ID != c.writes[0].ID }) {
				t.Errorf("script %v: the request ID changed", test.script)
			}
			fenceCount := len(slices.CompactFunc(c.writes, func(a, b protocol.WriteRequest) bool { return a.Fence == b.Fence }))
			if checkCount != fenceCount || (test.fenceCount != 0 && fenceCount != test.fenceCount) {
				t.Errorf("script %v: %d fences and %d caller checks, expected %d", test.script, fenceCount, checkCount, test.fenceCount)
			}
		})
	}
}

func TestRefusalOfDeposedLeaderIsNotFinal(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.script = []protocol.Status{protocol.StatusInterrupted, protocol.StatusFull}
		c.onWrite = func() { c.fence.Term = 1 }
		if err := c.sendWrite(t.Context(), 0); describeOutcome(err) != "unknown" {
			t.Errorf("error is %v, expected an unknown outcome", err)
		}
	})
}

func TestFenceIsChosenBeforeCallerCheck(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		// The process is paused just after the check, and another write advances the cached fence.
		err := c.sendWrite(withCallerCheck(t.Context(), func() bool { return c.sendWrite(t.Context(), 0) == nil }), 0)
		if err != nil || c.writes[1].Fence != c.writes[0].Fence {
			t.Errorf("writes are %v, with error %v; expected equal fences", c.writes, err)
		}
	})
}

func TestOldFenceIsReplacedBeforeFirstAttempt(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		firstErr := c.sendWrite(t.Context(), 0)
		sched.Sleep(c.process, 5*time.Second)
		c.fence.Index += 100
		current := c.fence
		if err := errors.Join(firstErr, c.sendWrite(t.Context(), 0)); err != nil || c.writes[1].Fence.IsBefore(current) {
			t.Errorf("writes are %v, with error %v; expected a second fence after %v", c.writes, err, current)
		}
	})
}

func TestDepartedCallerGetsNoNewFence(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.script = []protocol.Status{protocol.StatusStaleFence, protocol.StatusOK}
		err := c.sendWrite(withCallerCheck(t.Context(), func() bool { return len(c.writes) == 0 }), 0)
		if describeOutcome(err) != describeStatus(protocol.StatusOverloaded) || len(c.writes) != 1 {
			t.Errorf("error is %v after %d attempts", err, len(c.writes))
		}
	})
}

func TestCancellationAfterAmbiguousAttemptIsUnknown(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c.script, c.onWrite = []protocol.Status{protocol.StatusInterrupted}, cancel
		if err := c.sendWrite(ctx, 0); describeOutcome(err) != "unknowncanceled" {
			t.Errorf("error is %v", err)
		}
	})
}

func TestDeposedLeaderDoesNotClearAmbiguity(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.script = []protocol.Status{protocol.StatusInterrupted, protocol.StatusStaleFence, protocol.StatusFull}
		c.onWrite = func() { c.fence.Term = 1 }
		if err := c.sendWrite(t.Context(), 0); describeOutcome(err) != "unknown" || c.writes[2].Fence != c.writes[0].Fence {
			t.Errorf("writes are %v, with error %v", c.writes, err)
		}
	})
}

func TestLosingTwoNodesCostsOneSilenceTimeout(t *testing.T) {
	for seed := range uint64(60) {
		runCluster(t, seed, func(c *testCluster) {
			if c.hasHints = seed%2 == 0; seed%4 < 2 {
				if err := c.sendWrite(t.Context(), largeWriteSize); err != nil {
					t.Fatal(err)
				}
			}
			for _, node := range []clustermap.NodeID{1, 2} {
				[]func(){c.processes[node].Kill, c.processes[node].Pause, func() { c.network.Isolate(formatAddress(node)) }}[c.world.Rand.IntN(3)]()
			}
			startTime := c.world.Now()
			c.world.After(600*time.Millisecond, func() { c.leader, c.fence.Term = clustermap.NodeID(3+seed%3), 3 })
			err := c.sendWrite(t.Context(), largeWriteSize)
			if stall := c.world.Now() - startTime; err != nil || stall > rpc.SilenceTimeout+2*maxBackoff || c.misroutedCount > 0 {
				t.Errorf("seed %d: write took %v, with error %v and %d bodies sent to followers", seed, stall, err, c.misroutedCount)
			}
		})
	}
}

func TestCallRefreshesMapWhenLeaderMoved(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		moved := *c.currentMap
		moved.Shards = []clustermap.Shard{{ID: 1, Nodes: []clustermap.NodeID{6, 2, 3, 4, 5}}}
		c.currentMap, c.leader, c.hasHints = &moved, 6, false
		if _, err := c.router.Call(t.Context(), 1, rpc.MethodWrite, time.Second, encodeDelete(protocol.RequestID{}, c.fence)...); err != nil {
			t.Error(err)
		}
	})
}

func TestUnreachableShardIsRefusalAndRecovers(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.network.Isolate("client")
		if err := c.sendWrite(t.Context(), 0); describeOutcome(err) != describeStatus(protocol.StatusUnavailable) {
			t.Errorf("error is %v", err)
		}
		c.network.Heal()
		if err := c.sendWrite(t.Context(), 0); err != nil || len(c.writes) != 1 {
			t.Errorf("error is %v after %d attempts", err, len(c.writes))
		}
	})
}

func TestSlowLeaderIsReportedAsOverloaded(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.onWrite = func() { sched.Sleep(c.processes[c.leader], 2*DefaultTimeout) }
		_, err := c.router.Call(t.Context(), 1, rpc.MethodWrite, DefaultTimeout, encodeDelete(protocol.RequestID{}, c.fence)...)
		if describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
			t.Errorf("outcome is %q (%v), expected overload", describeOutcome(err), err)
		}
	})
}

func TestTimeoutNamesTheLeadersRefusalAfterARedirect(t *testing.T) {
	for seed := range uint64(30) {
		runCluster(t, seed, func(c *testCluster) {
			c.network.SetExtraLatency("client", 10*time.Millisecond)
			c.script, c.message = []protocol.Status{protocol.StatusUnavailable}, "the leader's reason"
			if err := c.sendWrite(context.Background(), 1); err == nil || !strings.Contains(err.Error(), c.message) {
				t.Errorf("seed %d: the error is %v, expected one with %q", seed, err, c.message)
			}
		})
	}
}
