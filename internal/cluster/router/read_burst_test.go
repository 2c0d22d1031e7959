package router

import (
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const testBurstDuration = 3 * time.Millisecond

// countingTransport answers each StartCall after latency, and counts a group's calls as one packet.
type countingTransport struct {
	rpc.Transport
	scheduler   sched.Scheduler
	latency     time.Duration
	packetCount int
	lastGroup   *rpc.CallGroup
}

func (t *countingTransport) StartCall(group *rpc.CallGroup, _ string, _ rpc.Method, _ time.Duration, handler rpc.ResponseHandler, _ ...[]byte) {
	if group == nil || group != t.lastGroup {
		t.packetCount++
	}
	t.lastGroup = group
	if t.latency == 0 {
		handler((&protocol.Header{}).Append(nil), nil)
		return
	}
	t.scheduler.Go(func() {
		sched.Sleep(t.scheduler, t.latency)
		handler((&protocol.Header{}).Append(nil), nil)
	})
}

// sendReads starts a read after each pause, and returns the number of packets and the delay of each read.
func (c *testCluster) sendReads(t *testing.T, latency, burstDuration time.Duration, pauses ...time.Duration) (packetCount int, delays []time.Duration) {
	transport := &countingTransport{scheduler: c.process, latency: latency}
	c.router.transport = transport
	for _, pause := range pauses {
		sched.Sleep(c.process, pause)
		startedAt := c.process.Now()
		c.router.StartRead(context.Background(), nil, &Read{Shard: 1, Method: rpc.MethodRead, KeyCount: 1, BurstDuration: burstDuration, Handler: func(_ *wire.Reader, err error) {
			if delays = append(delays, c.process.Now()-startedAt-latency); err != nil {
				t.Error(err)
			}
		}}, DefaultTimeout)
	}
	sched.Sleep(c.process, time.Second)
	maxDelay := max(burstDuration, min(max(latency/2, latency-idleLatency), maxBurstDuration)) + time.Millisecond // The simulation's timers are late.
	if len(delays) != len(pauses) || slices.Max(delays) > maxDelay || c.router.getShardState(1).burst.inFlightCount != 0 {
		t.Errorf("%d reads ended after the delays %v, expected at most %v", len(pauses), delays, maxDelay)
	}
	return transport.packetCount, delays
}

func TestReadsOfAViewportShareAPacketAndThoseOfAScanDoNotWait(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const gap = testBurstDuration / 10
		viewports := slices.Repeat([]time.Duration{time.Second, gap, gap, gap}, 10)
		if packetCount, _ := c.sendReads(t, 0, testBurstDuration, viewports...); packetCount != 10 {
			t.Errorf("10 viewports took %d packets, expected 10", packetCount)
		}
		if _, delays := c.sendReads(t, 0, testBurstDuration, slices.Repeat([]time.Duration{5 * testBurstDuration}, 20)...); slices.Max(delays[3:]) > 0 {
			t.Errorf("a scan had the delays %v, expected none after three reads", delays)
		}
		if packetCount, _ := c.sendReads(t, 0, testBurstDuration, viewports...); packetCount > 2*4+8 {
			t.Errorf("10 viewports after a scan took %d packets, expected one each after the first two", packetCount)
		}
		if packetCount, _ := c.sendReads(t, 0, 0, viewports...); packetCount != len(viewports) {
			t.Errorf("%d reads without a BurstDuration took %d packets", len(viewports), packetCount)
		}
	})
}

func TestRandomReadsEndOnceWithinTheirBurstDuration(t *testing.T) {
	for seed := range uint64(20) {
		runCluster(t, seed, func(c *testCluster) {
			pauses := make([]time.Duration, 200)
			for index := range pauses {
				pauses[index] = time.Duration(c.process.Random() % (uint64(testBurstDuration) * (1 + seed%4)))
			}
			c.sendReads(t, 0, testBurstDuration, pauses...)
		})
	}
}

func TestSlowerLeaderGetsFewerPackets(t *testing.T) {
	pauses := slices.Repeat([]time.Duration{2 * time.Millisecond}, 1000)
	for _, test := range []struct {
		latency, burstDuration         time.Duration
		minPacketCount, maxPacketCount int
	}{
		{5 * time.Millisecond, testBurstDuration, 450, 550},
		{20 * time.Millisecond, testBurstDuration, 130, 200},
		{200 * time.Millisecond, testBurstDuration, 50, 130},
		{10 * time.Millisecond, 0, 1000, 1000},
		{200 * time.Millisecond, 0, 50, 200},
	} {
		runCluster(t, 1, func(c *testCluster) {
			if count, _ := c.sendReads(t, test.latency, test.burstDuration, pauses...); count < test.minPacketCount || count > test.maxPacketCount {
				t.Errorf("%+v: %d reads took %d packets", test, len(pauses), count)
			}
		})
	}
}

func TestDeposedLeadersRejectionKeepsHeldReads(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.process.Go(func() {
			sched.Sleep(c.process, testBurstDuration/2)
			write := writeState{request: c.router.newRequest(context.Background(), 1, DefaultTimeout)}
			write.fence.Term = 2
			if err := write.handleFenceRejection(protocol.Header{Fence: protocol.Fence{Term: 1}}); err != nil {
				t.Error(err)
			}
		})
		c.sendReads(t, 0, testBurstDuration, 0, 0)
	})
}
