package simtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	failoverSeedCount = 4
	// maxFailoverStall is 200 ms below the target of 1.5 s, because the simulation has no queueing.
	maxFailoverStall = 1300 * time.Millisecond
	probeSlideCount  = 12
)

// runFailover runs scenario on clusters with two shards for each node, in which every read of a
// sealed tile reaches a capacity disk.
func runFailover(t *testing.T, nodeCount int, scenario func(r *trial)) {
	t.Parallel()
	for seed := range uint64(failoverSeedCount) {
		options := simcluster.Options{Seed: seed, NodeCount: nodeCount, ShardCount: 2 * nodeCount}
		options.Configure = func(config *node.Config) { config.PayloadCacheSize, config.CacheSize = -1, 1 }
		runTrial(t, options, func(r *trial) {
			scenario(r)
			r.verifyCluster()
		})
	}
}

func (r *trial) findPlacement(key tile.RoutingKey) (machines []*simcluster.Machine) {
	current := r.Machines[0].Node.Agent.GetMap()
	for _, id := range current.FindShard(key).Nodes {
		machines = append(machines, r.Machines[slices.Index(r.GetAddresses(), current.GetNode(id).Address)])
	}
	return machines
}

// chooseVictims returns the leader of the catalog and the leader of a slide, or else its follower.
func (r *trial) chooseVictims() []*simcluster.Machine {
	first := r.findPlacement(tile.NewCatalogKey(simcluster.Bucket, ""))[0]
	others := slices.DeleteFunc(r.findPlacement(tile.NewRoutingKey(simcluster.Bucket, "probe/s0/0")), func(m *simcluster.Machine) bool { return m == first })
	return []*simcluster.Machine{first, others[0]}
}

func (r *trial) listOthers(excluded ...*simcluster.Machine) []*simcluster.Machine {
	return slices.DeleteFunc(slices.Clone(r.Machines), func(m *simcluster.Machine) bool { return slices.Contains(excluded, m) })
}

// requirePrompt applies the checks of requireInvisible to a call that the record does not have.
func (r *trial) requirePrompt(api string, call func() error) error {
	startTime := r.World.Now()
	err := call()
	if elapsed := r.World.Now() - startTime; err != nil || elapsed > maxFailoverStall {
		r.T.Errorf("%s at %v took %v and returned %v, expected success within %v", api, startTime, elapsed, err, maxFailoverStall)
	}
	return err
}

// requireInvisible sends every kind of request through Go clients and through the client of each
// of gateways, and calls inject meanwhile. The load is light, so that most requests are the first
// of their sender to meet a fault. None may fail or exceed maxFailoverStall.
func (r *trial) requireInvisible(gateways []*simcluster.Machine, inject func()) {
	r.T.Helper()
	var slideKeys [probeSlideCount][]string
	for index := range slideKeys {
		name := fmt.Sprintf("probe/s%d", index)
		r.Require(r.observer.uploadTiles(background, r.newSlide(name, 40)...))
		slideKeys[index] = r.chooseKeys(name+"/", 1)
	}
	directoryCount := 0
	newDirectory := func() string { directoryCount++; return fmt.Sprintf("new/d%d", directoryCount) }
	requests := []func(sender *caller) error{
		func(sender *caller) error { return sender.putTiles(background, r.newTile(newDirectory()+"/0", 100)) },
		func(sender *caller) error { return sender.uploadTiles(background, r.newSlide(newDirectory(), 30)...) },
		func(sender *caller) error {
			return sender.uploadTiles(background, r.newSlide(fmt.Sprintf("probe/s%d", r.random.IntN(2)), 30)...)
		},
		func(sender *caller) error {
			_, err := sender.getTiles(background, slideKeys[r.random.IntN(probeSlideCount)]...)
			return err
		},
		func(sender *caller) error {
			return sender.listTiles(background, client.ListOptions{Prefix: "probe/", Limit: 20})
		},
		func(sender *caller) error {
			name := strings.ReplaceAll(newDirectory(), "/", "-")
			err := r.requirePrompt("CreateBucket", func() error { return sender.client.CreateBucket(background, name) })
			sched.Sleep(sender.process, r.drawDuration(time.Second))
			return errors.Join(err, r.requirePrompt("DeleteBucket", func() error { return sender.client.DeleteBucket(background, name) }))
		},
	}
	var senders []*caller
	for index, request := range requests {
		senders = append(senders, r.newCaller(fmt.Sprintf("probe-%d:1", index)))
		r.Require(request(senders[index]))
	}
	for _, gateway := range gateways {
		senders = append(senders, slices.Repeat([]*caller{{trial: r, process: gateway.Process, client: gateway.Node.Client}}, len(requests))...)
	}
	firstIndex, endTime, runningCount := len(r.operations), r.World.Now()+7*time.Second, len(senders)
	for index, sender := range senders {
		sender.process.Go(func() {
			for r.World.Now() < endTime {
				sched.Sleep(sender.process, time.Duration(r.random.Int64N(int64(700*time.Millisecond))))
				_ = requests[index%len(requests)](sender) // The record has the error.
			}
			runningCount--
		})
	}
	r.Sleep(time.Second + r.drawDuration(time.Second))
	inject()
	for runningCount > 0 {
		r.Sleep(100 * time.Millisecond)
	}
	observed := history.CheckAvailability(r.operations[firstIndex:], nil)[0]
	r.T.Logf("longest stall %v: %s", observed.GetLongestStall().Round(time.Millisecond), observed.Slowest.API)
	if len(observed.Errors) > 0 {
		r.T.Errorf("%d operations have failed, first %v", len(observed.Errors), observed.Errors[0])
	}
	if observed.GetLongestStall() > maxFailoverStall {
		r.T.Errorf("a stall exceeds %v: %v", maxFailoverStall, observed.Slowest)
	}
}

func TestTwoUnreachableNodesAreInvisible(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(r *trial, victim *simcluster.Machine){
		"unresponsive": func(r *trial, victim *simcluster.Machine) { r.Network.Isolate(victim.Address) },
		"clients_only": func(r *trial, victim *simcluster.Machine) { r.isolateMachines(victim) },
		"one_way": func(r *trial, victim *simcluster.Machine) {
			for _, address := range r.GetAddresses() {
				r.Network.BlockLink(victim.Address, address)
			}
		},
	} {
		for _, nodeCount := range []int{5, 12} {
			t.Run(fmt.Sprintf("%s_%d", name, nodeCount), func(t *testing.T) {
				runFailover(t, nodeCount, func(r *trial) {
					victims := r.chooseVictims()
					r.requireInvisible(r.listOthers(victims...)[:1], func() {
						cut(r, victims[0])
						cut(r, victims[1])
					})
					r.Network.Heal()
				})
			})
		}
	}
}

func TestPartialPartitionIsInvisible(t *testing.T) {
	runFailover(t, 12, func(r *trial) {
		// The leaders of a slide and of the control group cannot reach the leader of the catalog.
		machines := r.chooseVictims()
		if !slices.Contains(machines, r.Machines[0]) {
			machines = append(machines, r.Machines[0])
		}
		r.requireInvisible(machines, func() { r.Network.Partition(listAddresses(machines[:1]), listAddresses(machines[1:])) })
		for _, member := range r.GetStatus().Nodes {
			if member.State != clustermap.NodeUp {
				r.Fatalf("node %d is %s, expected up", member.ID, member.State)
			}
		}
		r.Network.Heal()
	})
}

func TestSlowDisksAreInvisible(t *testing.T) {
	t.Parallel()
	for name, delays := range map[string][2]time.Duration{"capacity": {0, 2 * time.Second}, "all": {200 * time.Millisecond, 200 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			runFailover(t, 12, func(r *trial) {
				victim := choose(r.random, r.chooseVictims()...)
				r.requireInvisible(nil, func() {
					victim.SSD.InjectDelay(delays[0])
					victim.CapacityDisks[0].InjectDelay(delays[1])
				})
				victim.SSD.InjectDelay(0)
				victim.CapacityDisks[0].InjectDelay(0)
			})
		})
	}
}

func TestSlowSSDHandsOverAllShardsAtOnce(t *testing.T) {
	runFailover(t, 5, func(r *trial) {
		// A put to a new directory needs the catalog's shard, and then another one on the same node.
		placement := r.findPlacement(tile.NewCatalogKey(simcluster.Bucket, ""))
		current := placement[0].Node.Agent.GetMap()
		var key string
		for index := 0; key == ""; index++ {
			candidate := fmt.Sprintf("d%d/0", index)
			if routingKey := tile.NewRoutingKey(simcluster.Bucket, candidate); r.findPlacement(routingKey)[0] == placement[0] &&
				current.FindShard(routingKey).ID != current.FindShard(tile.NewCatalogKey(simcluster.Bucket, "")).ID {
				key = candidate
			}
		}
		r.Sleep(2 * time.Second)
		placement[0].SSD.InjectDelay(time.Second)
		startTime := r.World.Now()
		r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
		if elapsed := r.World.Now() - startTime; elapsed > time.Second {
			r.Fatalf("the put took %v, expected one handover of under a second", elapsed)
		}
		placement[0].SSD.InjectDelay(0)
	})
}

func TestUploadDoesNotWaitForAPendingHandover(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		voters := r.findShard()
		r.Sleep(2 * time.Second)
		r.startSeal("slide")
		for _, machine := range r.Machines {
			machine.CapacityDisks[0].InjectDelay(2 * time.Second)
		}
		voters[0].Process.Go(func() { voters[0].Node.Host.HandOver(time.Second) })
		r.Sleep(300 * time.Millisecond)
		startTime := r.World.Now()
		r.Require(r.observer.uploadTiles(background, r.newTile("small/0", 100)))
		if elapsed := r.World.Now() - startTime; elapsed > 100*time.Millisecond {
			r.Fatalf("the upload took %v, while the handover waited for a seal", elapsed)
		}
		for _, machine := range r.Machines {
			machine.CapacityDisks[0].InjectDelay(0)
		}
		// A node counts as failed from its handover until its next start.
		r.Sleep(5 * time.Second)
		voters[0].KillProcess()
		voters[0].Start()
	})
}

func TestRelayKeepsTheSendersPermissions(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		const nodeOnlyMethod, unknownMethod = 128, 13 | rpc.Public
		read := protocol.ReadRequest{Bucket: simcluster.Bucket, Keys: []string{"key"}}
		unknownCaller := r.Network.Attach(r.Main, "unknown:1", "UNKNOWNKEY")
		for _, test := range []struct {
			sender   rpc.Transport
			method   rpc.Method
			expected protocol.Status
		}{
			{r.Admin, rpc.MethodRead, protocol.StatusOK},
			{unknownCaller, rpc.MethodRead, protocol.StatusDenied},
			{r.Admin, nodeOnlyMethod, protocol.StatusDenied},
			{r.Admin, unknownMethod, protocol.StatusInvalid},
		} {
			for _, voter := range r.findShard()[:2] {
				body := append([][]byte{wire.AppendUvarint([]byte{1}, test.method)}, read.Encode()...)
				response, err := test.sender.Call(background, voter.Address, rpc.MethodRelay, time.Second, body...)
				r.Require(err)
				if header := protocol.ReadHeader(wire.NewReader(response)); header.Status != test.expected {
					r.Fatalf("%s answered method %d with %+v, expected status %d", voter.Address, test.method, header, test.expected)
				}
			}
		}
	})
}

func TestUploadIsStagedWithoutFiveNodes(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		absent := r.findShard()[1]
		absent.Kill()
		// The slide exceeds the limit of one staged request.
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 800)...))
		r.readAll()
		absent.Start()
	})
}

func TestLeadersSpreadAfterLosingAdjacentNodes(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 12, ShardCount: 96}, func(r *trial) {
		for _, victim := range r.findPlacement("")[:2] {
			victim.Kill()
		}
		r.Sleep(1500 * time.Millisecond)
		current := r.GetStatus()
		busiest := slices.MaxFunc(current.Nodes, func(a, b status.Node) int { return a.LeaderCount - b.LeaderCount })
		if busiest.LeaderCount > 13 || current.ServingShardCount != 96 {
			r.Fatalf("node %d leads %d of %d serving shards, expected at most 13 of 96", busiest.ID, busiest.LeaderCount, current.ServingShardCount)
		}
	})
}

func TestOutageGivesPromptErrors(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.putSlide("slide", 5)
		victims := r.findShard()[:3]
		for _, victim := range victims {
			r.Network.Isolate(victim.Address)
		}
		// The first request waits for the nodes, in case they are restarting.
		for _, limit := range []time.Duration{6 * time.Second, time.Second, time.Second} {
			startTime := r.World.Now()
			_, err := r.observer.getTiles(background, r.keys...)
			if elapsed := r.World.Now() - startTime; !errors.Is(err, client.ErrUnavailable) || elapsed > limit ||
				!strings.Contains(err.Error(), "3 of its 5 nodes are unreachable") {
				r.Fatalf("a read returned %v after %v, expected a refusal within %v", err, elapsed, limit)
			}
		}
		r.Network.Heal()
		r.WaitUntilHealthy()
		r.readAll()
	})
}

func TestElectionFinishesOnSlowSSDs(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		voters := r.findShard()
		for _, voter := range voters {
			voter.SSD.InjectDelay(400 * time.Millisecond)
		}
		voters[0].Kill()
		voters[1].Kill()
		// An election takes three syncs in a row, each of two operations.
		for deadline := r.World.Now() + 5*time.Second; r.findShard() == nil; r.Sleep(50 * time.Millisecond) {
			if r.World.Now() > deadline {
				r.Fatalf("the shard has no leader after 5 s")
			}
		}
		for _, voter := range voters {
			voter.SSD.InjectDelay(0)
		}
		startIfStopped(voters...)
	})
}

func TestStatusFindsALeaderThatHasJustReturned(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		leader := r.findShard()[0]
		leader.Kill()
		r.World.After(20*time.Millisecond, leader.Start)
		if current := r.GetStatus(); current.Health == status.HealthUnavailable {
			r.Fatalf("health is unavailable: %v", current.Problems)
		}
	})
}

func TestBriefLagOfAStandbyLeavesHealthOK(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		standby := r.findPlacement("")[clustermap.VoterCount-1]
		standby.SSD.InjectDelay(500 * time.Millisecond)
		r.putSlide("slide", 1)
		r.Sleep(700 * time.Millisecond)
		standby.SSD.InjectDelay(0)
		if current := r.GetStatus(); current.Health != status.HealthOK {
			r.Fatalf("health is %s: %v", current.Health, current.Problems)
		}
	})
}

// The victims are any two machines, so they include members of the control group and holders of chunks.
func TestAnyTwoUnresponsiveNodesAreInvisible(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 7, 12} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runFailover(t, nodeCount, func(r *trial) {
				victims := r.chooseMachines(2)
				if r.drawBool(0.5) {
					victims = []*simcluster.Machine{r.Machines[0], r.Machines[1+r.random.IntN(4)]}
				}
				r.requireInvisible(r.listOthers(victims...)[:2], func() {
					r.logEvent("silence %v", listAddresses(victims))
					choose(r.random, victims[0].Process.Pause, victims[0].Process.Pause, victims[0].Kill)()
					choose(r.random, victims[1].Process.Pause, victims[1].Process.Pause, victims[1].Kill)()
				})
				for _, victim := range victims {
					victim.Process.Resume()
				}
				startIfStopped(victims...)
			})
		})
	}
}

// The writer's map lacks the bucket, so its put waits for the control group before it meets the shard's leader.
func TestPutAfterASlowRefreshAvoidsUnresponsiveNodes(t *testing.T) {
	runFailover(t, 12, func(r *trial) {
		key := "slide/0"
		for index := 0; r.findPlacement(tile.NewRoutingKey(scratchBucket, key))[0] != r.Machines[7]; index++ {
			key = fmt.Sprintf("slide-%d/0", index)
		}
		writer := r.Dial(r.Main, "writer:1")
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		victims := []*simcluster.Machine{r.Machines[0], r.Machines[7]}
		for _, victim := range victims {
			victim.Process.Pause()
		}
		r.Require(r.requirePrompt("Put", func() error {
			_, err := writer.Put(background, scratchBucket, r.newTile(key, 100))
			return err
		}))
		for _, victim := range victims {
			victim.Process.Resume()
		}
		r.Require(r.emptyScratchBucket())
	})
}
