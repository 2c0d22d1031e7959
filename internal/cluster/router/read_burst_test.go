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

const testMaxDelay = 3 * time.Millisecond

// instantTransport answers each StartCall at once, and counts a group's calls as one packet.
type instantTransport struct {
	rpc.Transport
	packetCount int
	lastGroup   *rpc.CallGroup
}

func (t *instantTransport) StartCall(group *rpc.CallGroup, _ string, _ rpc.Method, _ time.Duration, handler rpc.ResponseHandler, _ ...[]byte) {
	if group == nil || group != t.lastGroup {
		t.packetCount++
	}
	t.lastGroup = group
	handler((&protocol.Header{}).Append(nil), nil)
}

// sendReads starts a read after each pause, and returns the number of packets and the delay of each read.
func (c *testCluster) sendReads(t *testing.T, maxDelay time.Duration, pauses ...time.Duration) (packetCount int, delays []time.Duration) {
	transport := &instantTransport{}
	c.router.transport = transport
	for _, pause := range pauses {
		sched.Sleep(c.process, pause)
		startedAt := c.process.Now()
		c.router.StartRead(context.Background(), nil, &Read{Shard: 1, Method: rpc.MethodRead, KeyCount: 1, MaxDelay: maxDelay, Handler: func(_ *wire.Reader, err error) {
			if delays = append(delays, c.process.Now()-startedAt); err != nil {
				t.Error(err)
			}
		}}, DefaultTimeout)
	}
	sched.Sleep(c.process, time.Second)
	// The simulation's timers are slightly late.
	if len(delays) != len(pauses) || slices.Max(delays) > maxDelay+maxDelay/2 {
		t.Errorf("%d reads ended after the delays %v, expected at most %v", len(pauses), delays, maxDelay)
	}
	return transport.packetCount, delays
}

func TestReadsOfAViewportShareAPacketAndThoseOfAScanDoNotWait(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const gap = testMaxDelay / 10
		viewports := slices.Repeat([]time.Duration{time.Second, gap, gap, gap}, 10)
		if packetCount, _ := c.sendReads(t, testMaxDelay, viewports...); packetCount != 10 {
			t.Errorf("10 viewports took %d packets, expected 10", packetCount)
		}
		if _, delays := c.sendReads(t, testMaxDelay, slices.Repeat([]time.Duration{5 * testMaxDelay}, 20)...); slices.Max(delays[2:]) > 0 {
			t.Errorf("a scan had the delays %v, expected none after two reads", delays)
		}
		if packetCount, _ := c.sendReads(t, testMaxDelay, viewports...); packetCount > 2*4+8 {
			t.Errorf("10 viewports after a scan took %d packets, expected one each after the first two", packetCount)
		}
		if packetCount, _ := c.sendReads(t, 0, viewports...); packetCount != len(viewports) {
			t.Errorf("%d reads without a MaxDelay took %d packets", len(viewports), packetCount)
		}
	})
}

func TestRandomReadsEndOnceWithinTheirMaxDelay(t *testing.T) {
	for seed := range uint64(20) {
		runCluster(t, seed, func(c *testCluster) {
			pauses := make([]time.Duration, 200)
			for index := range pauses {
				pauses[index] = time.Duration(c.process.Random() % (uint64(testMaxDelay) * (1 + seed%4)))
			}
			c.sendReads(t, testMaxDelay, pauses...)
		})
	}
}
