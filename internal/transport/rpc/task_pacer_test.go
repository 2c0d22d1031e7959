package rpc

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
)

type discardingReplier struct{}

func (discardingReplier) queueReply(frameHeader, [][]byte) {}
func (discardingReplier) flushReplies(bool)                {}

// newReadEndpoint returns an endpoint whose reads each call task in a task.
func newReadEndpoint(t *testing.T, task func()) *Endpoint {
	endpoint := startNode(t, Config{})
	endpoint.HandleInline(MethodRead, func(_ Request, responder Responder) Starter {
		responder.Go(func() {
			task()
			responder.QueueResponse(nil)
		})
		return nil
	})
	return endpoint
}

func admitRead(endpoint *Endpoint) bool {
	admitted, refusal := endpoint.admitRequest(MethodRead, 0)
	if refusal == 0 {
		endpoint.startJob(admitted, Request{}, 0, discardingReplier{})
	}
	return refusal == 0
}

func TestExcessReadsWaitOutsideTheRunQueue(t *testing.T) {
	const readCount, maxExpectedCount = 3000, 300
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var unfinished sync.WaitGroup
	var mutex sync.Mutex
	samples, maxRunnableCount := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}, uint64(0)
	endpoint := newReadEndpoint(t, func() {
		defer unfinished.Done()
		mutex.Lock()
		defer mutex.Unlock()
		metrics.Read(samples)
		maxRunnableCount = max(maxRunnableCount, samples[0].Value.Uint64())
	})
	for range readCount {
		if unfinished.Add(1); !admitRead(endpoint) {
			t.Fatal("a read is refused")
		}
	}
	if unfinished.Wait(); maxRunnableCount > maxExpectedCount || endpoint.HasReadBacklog() {
		t.Errorf("%d goroutines were runnable, expected at most %d; the backlog afterwards is %v", maxRunnableCount, maxExpectedCount, endpoint.HasReadBacklog())
	}
}

func TestBlockedReadsDelayNoOthers(t *testing.T) {
	const readCount = 1000
	var unstarted sync.WaitGroup
	unstarted.Add(readCount)
	endpoint := newReadEndpoint(t, func() {
		unstarted.Done()
		unstarted.Wait()
	})
	for range readCount {
		admitRead(endpoint)
	}
	unstarted.Wait()
}

func TestReadBacklogLeavesHandlersForWrites(t *testing.T) {
	endpoint := newReadEndpoint(t, func() {})
	endpoint.workers.reads.isPacing = true // No round starts.
	admittedCount := 0
	for admitRead(endpoint) {
		admittedCount++
	}
	if _, refusal := endpoint.admitRequest(MethodWrite, 0); refusal != 0 || admittedCount != maxReadHandlerCount || !endpoint.HasReadBacklog() {
		t.Errorf("after %d waiting reads, a write's refusal is %d and the backlog is %v", admittedCount, refusal, endpoint.HasReadBacklog())
	}
}
