package simtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

const (
	// detectionTime covers three periods of each flapping link in nodeFaultCases.
	detectionTime       = 30 * time.Second
	demotionRepairDelay = 40 * time.Second
)

var wrongMTU = simnet.NodeFaults{MaxBodySize: 1400}

var nodeFaultCases = []struct {
	name     string
	faults   simnet.NodeFaults
	expected clustermap.Fault
}{
	{"wrong MTU", wrongMTU, clustermap.FaultUnreachable},
	{"no jumbo frames", simnet.NodeFaults{MaxBodySize: 8000}, clustermap.FaultUnreachable},
	{"firewall", simnet.NodeFaults{RefusesInbound: true}, clustermap.FaultUnreachable},
	{"long outages", simnet.NodeFaults{DownTime: 9 * time.Second, UpTime: 2 * time.Second}, clustermap.FaultFlapping},
	{"short outages", simnet.NodeFaults{DownTime: 1800 * time.Millisecond, UpTime: 3 * time.Second}, clustermap.FaultFlapping},
}

// runDemotionTrial calls scenario with an idle cluster of ten nodes that has sealed and staged tiles.
func runDemotionTrial(t *testing.T, scenario func(r *trial)) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 10, ShardCount: 5, Settings: clustermap.Settings{RepairDelay: demotionRepairDelay}}
	runTrial(t, options, func(r *trial) {
		for index := range 5 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 200)...))
		}
		r.WaitUntilHealthy()
		scenario(r)
		r.checkHistory()
	})
}

// requireThroughout fails the test if findProblem returns an error at any time during duration.
func (r *trial) requireThroughout(duration time.Duration, findProblem func() error) {
	r.T.Helper()
	for end := r.World.Now() + duration; r.World.Now() < end; r.Sleep(300 * time.Millisecond) {
		r.Require(findProblem())
	}
}

func (r *trial) findDemotion() error {
	for _, member := range r.findNewestMap().Nodes {
		if member.IsDemoted() {
			return fmt.Errorf("node %d is %v", member.ID, member.Demotion)
		}
	}
	return nil
}

// Node 1 is the preferred leader of the control group, and both nodes are that of a shard.
func TestFaultyNodeIsNamedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, id := range []clustermap.NodeID{1, 7} {
		for _, testCase := range nodeFaultCases {
			t.Run(fmt.Sprint(testCase.name, " of node ", id), func(t *testing.T) {
				runDemotionTrial(t, func(r *trial) { r.checkFaultyNode(id, testCase.faults, testCase.expected) })
			})
		}
	}
}

func (r *trial) checkFaultyNode(id clustermap.NodeID, faults simnet.NodeFaults, expected clustermap.Fault) {
	victim := r.Machines[id-1]
	r.Network.SetNodeFaults(victim.Address, faults)
	r.Sleep(detectionTime)
	r.requireThroughout(5*time.Second, func() error {
		current, text := r.GetStatus(), fmt.Sprintf("node %d (%s) is %s: ", id, victim.Address, expected)
		if current.Health == status.HealthOK || !strings.Contains(strings.Join(current.Problems, "\n"), text) {
			return fmt.Errorf("the health is %s with the problems %q, expected %q", current.Health, current.Problems, text)
		}
		return nil
	})
	if state := r.findNewestMap().GetNode(id).State; state == clustermap.NodeLost {
		r.Fatalf("node %d is lost before the repair delay", id)
	}
	if _, err := status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), []clustermap.NodeID{3, 4}, nil); err == nil {
		r.Fatalf("check-stop approves two other nodes")
	}
	r.WaitForStatus("the repair", 2*demotionRepairDelay, func(current *status.Status) bool { return current.Health == status.HealthOK })
	r.requireThroughout(demotionRepairDelay, func() error {
		if state := r.findNewestMap().GetNode(id).State; state != clustermap.NodeLost {
			return fmt.Errorf("node %d is %s after its repair, expected lost", id, state)
		}
		return nil
	})
	_, err := r.checkStop([]clustermap.NodeID{3, 4})
	r.Require(err)
	for _, machine := range []*simcluster.Machine{victim, r.Machines[2], r.Machines[3]} {
		machine.Kill()
	}
	r.Sleep(failoverTime)
	r.readAll()
	r.Network.SetNodeFaults(victim.Address, simnet.NodeFaults{})
	startIfStopped(r.Machines...)
	r.WaitForStatus("the return of the node", 2*demotionRepairDelay, func(current *status.Status) bool {
		return current.Health == status.HealthOK && current.Nodes[id-1].IsInNormalService() && current.Nodes[id-1].LeaderCount > 0
	})
}

func TestCheckStopNeedsNewProbes(t *testing.T) {
	runDemotionTrial(t, func(r *trial) {
		// The node's status report is below this size.
		r.Network.SetNodeFaults(r.Machines[7].Address, simnet.NodeFaults{MaxBodySize: 8000})
		_, err := status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), []clustermap.NodeID{1, 2}, nil)
		if !errors.Is(err, status.ErrNotHealthy) || !strings.Contains(err.Error(), "0 of 8 peers can fetch from node 8") {
			r.Fatalf("check-stop returned %v at the start of the fault, expected a refusal that names node 8", err)
		}
	})
}

func TestDemotedNodeLeadsNothingAndGetsNoChunk(t *testing.T) {
	t.Parallel()
	for _, testCase := range nodeFaultCases {
		t.Run(testCase.name, func(t *testing.T) {
			runDemotionTrial(t, func(r *trial) {
				victim := r.Machines[6]
				r.Network.SetNodeFaults(victim.Address, testCase.faults)
				r.Sleep(detectionTime + 5*time.Second)
				r.onStep = func(step simcluster.Step) {
					if step.Machine == victim && step.Kind == simcluster.StepCapacityWrite {
						r.T.Errorf("the demoted node has written to a capacity disk at %v", r.World.Now())
					}
				}
				r.requireThroughout(11*time.Second, func() error {
					if count := len(victim.Node.Shards.GetReports()); count > 0 || !victim.Node.Prober.IsDemoted() {
						return fmt.Errorf("the node leads %d shards, and knows of its demotion: %v", count, victim.Node.Prober.IsDemoted())
					}
					return r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("later-", len(r.keys)), 100)...)
				})
			})
		})
	}
}

func TestDowntimeOfAnUnreachableNodeOutlastsControlLeaders(t *testing.T) {
	runDemotionTrial(t, func(r *trial) {
		r.Network.SetNodeFaults(r.Machines[7].Address, simnet.NodeFaults{RefusesInbound: true})
		for deadline := r.World.Now() + 3*demotionRepairDelay; r.findNewestMap().GetNode(8).State != clustermap.NodeLost; {
			if r.World.Now() > deadline {
				r.Fatalf("node 8 is not lost after three repair delays")
			}
			r.Sleep(demotionRepairDelay * 2 / 5)
			if leader := r.findControlLeader(); leader != nil {
				leader.Kill()
				leader.Start()
			}
		}
	})
}

func TestFaultsOfTheWholeNetworkDemoteNoNode(t *testing.T) {
	t.Parallel()
	for _, probability := range []float64{0.03, 0.1, 0.3, 0.5, 0.8} {
		t.Run(fmt.Sprint("loss ", probability), func(t *testing.T) {
			runDemotionTrial(t, func(r *trial) {
				r.Network.SetFaults(simnet.Faults{LossProbability: probability, DelayProbability: probability, MaxDelay: 3 * time.Second})
				r.requireThroughout(3*time.Minute, r.findDemotion)
			})
		})
	}
}

// Node 10 reaches only the control leader, and reports all its other peers as failed.
func TestNodeThatBlamesItsPeersDemotesOnlyItself(t *testing.T) {
	runDemotionTrial(t, func(r *trial) {
		r.Network.Partition(listAddresses(r.Machines[9:]), listAddresses(r.Machines[1:9]))
		r.requireThroughout(time.Minute, func() error {
			nodes := r.findNewestMap().Nodes[:9]
			if index := slices.IndexFunc(nodes, func(member clustermap.Node) bool { return !member.IsInNormalService() }); index >= 0 {
				return fmt.Errorf("a healthy node has the record %+v", nodes[index])
			}
			return nil
		})
		if !r.findNewestMap().IsDemoted(10) {
			r.Fatalf("node 10 is not demoted")
		}
	})
}

func TestFailingLinksAreReportedWithoutADemotion(t *testing.T) {
	t.Parallel()
	var groups [2][]string
	configure := func(config *node.Config) {
		config.Transport = probeFilter{config.Transport, func(address string) error {
			for side, group := range groups {
				if slices.Contains(group, config.Location.Address) && slices.Contains(groups[1-side], address) {
					return rpc.ErrConnectionLost
				}
			}
			return nil
		}}
	}
	runTrial(t, simcluster.Options{NodeCount: 10, Configure: configure}, func(r *trial) {
		for _, step := range []struct {
			groupSize int
			expected  status.Health
		}{{1, status.HealthOK}, {5, status.HealthDegraded}} {
			groups = [2][]string{r.GetAddresses()[:step.groupSize], r.GetAddresses()[10-step.groupSize:]}
			r.requireThroughout(detectionTime, r.findDemotion)
			current := r.GetStatus()
			text := strings.Join(slices.Concat(current.Problems, current.Warnings), "; ")
			if current.Health != step.expected || !strings.Contains(text, "cannot be reached by") {
				r.Fatalf("with a cut between %v, the health is %s with %q, expected %s", groups, current.Health, text, step.expected)
			}
		}
	})
}

// statefulFirewall refuses the calls to address that open a connection.
type statefulFirewall struct {
	rpc.Transport
	address *string
}

func (f statefulFirewall) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if address == *f.address && method&rpc.NewConnection != 0 {
		return nil, rpc.ErrNotSent
	}
	return f.Transport.Call(ctx, address, method, timeout, body...)
}

func TestNodeThatAcceptsNoNewConnectionIsUnreachable(t *testing.T) {
	t.Parallel()
	var address string
	configure := func(config *node.Config) { config.Transport = statefulFirewall{config.Transport, &address} }
	runTrial(t, simcluster.Options{Configure: configure}, func(r *trial) {
		address = r.Machines[6].Address
		if _, err := r.checkStop([]clustermap.NodeID{1}); !errors.Is(err, status.ErrNotHealthy) {
			r.Fatalf("check-stop returned %v, expected %v", err, status.ErrNotHealthy)
		}
		r.WaitForStatus("node 7 down", 2*detectionTime, func(current *status.Status) bool {
			return current.Nodes[6].State == clustermap.NodeDown
		})
		address = ""
		r.WaitUntilHealthy()
	})
}

// probeFilter fails the probes for whose address getError returns an error.
type probeFilter struct {
	rpc.Transport
	getError func(address string) error
}

func (f probeFilter) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if err := f.getError(address); err != nil && (method == rpc.MethodProbePeer || method == rpc.MethodProbeListener) {
		return nil, err
	}
	return f.Transport.Call(ctx, address, method, timeout, body...)
}

// disableProbes leaves the node without observations, so that a partial partition lasts without a demotion.
func disableProbes(config *node.Config) {
	config.Transport = probeFilter{config.Transport, func(string) error { return rpc.ErrOverloaded }}
}

// The three nodes have more chunks of a stripe than it has parity, and the shard's leader reaches them only through a relay.
func TestChunksOfDemotedNodesAreReadIfNeeded(t *testing.T) {
	t.Parallel()
	var accused []string
	configure := func(config *node.Config) {
		config.CacheSize, config.Transport = 1, probeFilter{config.Transport, func(address string) error {
			if slices.Contains(accused, address) {
				return rpc.ErrConnectionLost
			}
			return nil
		}}
	}
	runTrial(t, simcluster.Options{NodeCount: 10, ShardCount: 1, Configure: configure}, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 1500)...))
		accused = listAddresses(r.Machines[7:])
		r.WaitForStatus("a stripe that needs the demoted nodes", detectionTime, func(current *status.Status) bool {
			return current.SurvivableFailures < 0
		})
		r.Network.Partition(listAddresses(r.findShard()[:1]), accused)
		for keys := range slices.Chunk(r.keys, 40) {
			_, err := r.observer.getTiles(background, keys...)
			r.Require(err)
		}
		r.checkHistory()
	})
}
