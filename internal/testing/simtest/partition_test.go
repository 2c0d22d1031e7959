package simtest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The leader keeps a quorum, and reaches no other node. Every stripe has more chunks on those than it has parity.
func TestLeaderReadsChunksThroughARelay(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 12}, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 600)...))
		voters := r.findShard()
		r.Network.Partition(listAddresses(voters[:1]), listAddresses(r.listOthers(voters...)))
		for range 8 {
			r.Require(r.requirePrompt("GetBatch", func() error {
				_, err := r.observer.getTiles(background, r.chooseKeys("slide", 0.05)...)
				return err
			}))
			r.Sleep(500 * time.Millisecond)
		}
		if r.findShard()[0] != voters[0] {
			r.Fatalf("the leader has changed, so the test needs no relay")
		}
		r.Network.Heal()
	})
}

// The batch needs more degraded reads than may run at once, and each of them waits for a timeout.
func TestCutOffLeaderDoesNotHoldALargeRead(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 12}, func(r *trial) {
		for index := range 4 {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 200)...))
		}
		victims := r.findShard()[:2]
		for _, victim := range victims {
			r.isolateMachines(victim)
		}
		r.Require(r.requirePrompt("GetBatch", func() error {
			_, err := r.observer.getTiles(background, r.keys...)
			return err
		}))
		r.Network.Heal()
	})
}

// The node is cut off between a client's probe and its change. The client can then try another node.
func TestCutOffNodeReturnsABucketChangePromptly(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		victim := r.Machines[6]
		_, err := victim.Node.Agent.RefreshMap(background)
		r.Require(err)
		r.isolateMachines(victim)
		isRefused := false
		r.Require(r.requirePrompt("the change", func() error {
			request := protocol.BucketRequest{Action: protocol.BucketCreate, Name: scratchBucket}
			response, err := rpc.CallJSON[protocol.MapResponse](background, r.Admin, victim.Address, rpc.MethodChangeBucket, 5*time.Second, request)
			// The node sends nothing if its ping of the leader fails first.
			isRefused = response.Status == protocol.StatusUnavailable
			if err == nil && response.Status != protocol.StatusInterrupted && !isRefused {
				return fmt.Errorf("status %d, expected an interruption or a refusal", response.Status)
			}
			return err
		}))
		r.Network.Heal()
		r.Sleep(5 * time.Second)
		current, err := victim.Node.Agent.RefreshMap(background)
		r.Require(err)
		if _, exists := current.Buckets[scratchBucket]; exists && isRefused {
			r.Fatalf("a refused change has created its bucket")
		}
	})
}

// bucketObserver calls onSend before each request that names scratchBucket.
type bucketObserver struct {
	rpc.Transport
	onSend func()
}

func (o bucketObserver) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if bytes.Contains(slices.Concat(body...), []byte(scratchBucket)) {
		o.onSend()
	}
	return o.Transport.Call(ctx, address, method, timeout, body...)
}

func TestNodeThatIsCutOffAfterItsPingInterruptsABucketChangePromptly(t *testing.T) {
	isolate := func() {}
	configure := func(config *node.Config) { config.Transport = bucketObserver{config.Transport, func() { isolate() }} }
	runScenario(t, simcluster.Options{Configure: configure}, func(r *trial) {
		victim := r.Machines[6]
		_, err := victim.Node.Agent.RefreshMap(background)
		r.Require(err)
		isolate = func() { r.isolateMachines(victim) }
		r.Require(r.requirePrompt("the change", func() error {
			request := protocol.BucketRequest{Action: protocol.BucketCreate, Name: scratchBucket}
			response, err := rpc.CallJSON[protocol.MapResponse](background, r.Admin, victim.Address, rpc.MethodChangeBucket, 5*time.Second, request)
			if err == nil && response.Status != protocol.StatusInterrupted {
				return fmt.Errorf("status %d, expected an interruption", response.Status)
			}
			return err
		}))
		isolate = func() {}
		r.Network.Heal()
	})
}
