package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// responseDelayer calls delay between the arrival of each response and its return.
type responseDelayer struct {
	rpc.Transport
	delay func(method rpc.Method)
}

func (d responseDelayer) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	defer d.delay(method)
	return d.Transport.Call(ctx, address, method, timeout, body...)
}

// Slow audits let the voters change faster than their payloads are copied.
func TestDrainedNodesHoldNoNeededPayload(t *testing.T) {
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.Transport = responseDelayer{config.Transport, func(method rpc.Method) {
			if method == rpc.MethodQueryHolder {
				sched.Sleep(config.Scheduler, 5*time.Second)
			}
		}}
	}}
	runScenario(t, options, func(r *trial) {
		for index := range 4 {
			r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprint("staged/", index), 8000)))
		}
		for _, id := range []clustermap.NodeID{2, 3, 4, 5} {
			r.AddMachine().Start()
			r.Sleep(100 * time.Millisecond)
			r.waitUntil(func() error {
				return getError(r.Administer(control.AdminRequest{Action: control.DrainNode, Node: id}))
			})
		}
		r.WaitForStatus("drained nodes", 5*time.Minute, func(current *status.Status) bool { return areDrained(current, 2, 3, 4, 5) })
		for _, machine := range r.Machines[1:5] {
			machine.Kill()
		}
		r.readAll()
		startIfStopped(r.Machines...)
		changeNodes(r.Cluster, control.UndrainNode, 2, 3, 4, 5)
	})
}

// runStalledSeal calls scenario while a seal has stored its chunks, and has not received the responses. All but
// two of the nodes have one of its chunks.
func runStalledSeal(t *testing.T, scenario func(r *trial)) {
	t.Parallel()
	isStalled := false
	runTrial(t, simcluster.Options{NodeCount: 10, ShardCount: 1, Configure: func(config *node.Config) {
		config.PayloadCacheSize, config.CacheSize = -1, 1
		config.Transport = responseDelayer{config.Transport, func(method rpc.Method) {
			for isStalled && (method == rpc.MethodWriteChunk || method == rpc.MethodWriteChunkThrough) {
				sched.Sleep(config.Scheduler, 100*time.Millisecond)
			}
		}}
	}}, func(r *trial) {
		r.Sleep(checkpointTime)
		// The drains leave nothing but the stalled seal on these nodes.
		drainNodes(r.Cluster, stalledSealNodes...)
		changeNodes(r.Cluster, control.UndrainNode, stalledSealNodes...)
		isStalled = true
		r.putSlide("slide", 200)
		r.Sleep(time.Second)
		scenario(r)
		isStalled = false
		r.Sleep(10 * time.Second)
		r.readAll()
		r.checkHistory()
	})
}

var stalledSealNodes = []clustermap.NodeID{6, 7, 8, 9, 10}

func TestNodeWithAnOpenStripeIsNotDrained(t *testing.T) {
	runStalledSeal(t, func(r *trial) {
		changeNodes(r.Cluster, control.DrainNode, stalledSealNodes...)
		r.Sleep(15 * time.Second)
		if areDrained(r.WaitUntilHealthy(), stalledSealNodes...) {
			r.Fatalf("the nodes are drained while a stripe can commit on them")
		}
	})
}

func TestOpenStripeDoesNotCommitOnRemovedNodes(t *testing.T) {
	runStalledSeal(t, func(r *trial) {
		for _, id := range stalledSealNodes {
			r.Machines[id-1].Destroy()
			changeNodes(r.Cluster, control.RemoveNode, id)
		}
	})
}

func TestStoppingNodeCountsAsAFailure(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 7}, func(r *trial) {
		stopping := r.Machines[0]
		stopping.Process.Go(func() { stopping.Node.Host.HandOver(time.Second) })
		r.Sleep(3 * time.Second)
		if _, err := status.CheckStop(background, r.Main, r.Admin, r.GetAddresses(), []clustermap.NodeID{2}, nil); !errors.Is(err, status.ErrNotHealthy) {
			r.Fatalf("check-stop returned %v while another node stops, expected ErrNotHealthy", err)
		}
		if count := r.GetStatus().SurvivableFailures; count != 1 {
			r.Fatalf("%d failures are survivable while a node stops, expected 1", count)
		}
	})
}
