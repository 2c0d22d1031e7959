package stripe

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// meteredClient measures the bytes that are being read at once.
type meteredClient struct {
	chunkstore.Client
	pendingBytes, peakBytes int
}

func (m *meteredClient) Read(address string, extent chunkstore.Extent, priority chunkstore.Priority, cause device.Cause) ([]byte, error) {
	m.pendingBytes += extent.Length
	m.peakBytes = max(m.peakBytes, m.pendingBytes)
	defer func() { m.pendingBytes -= extent.Length }()
	return m.Client.Read(address, extent, priority, cause)
}

func TestDegradedReadsHaveLimitedInputs(t *testing.T) {
	const length, expectedPeakBytes = 64 << 10, 8 << 20
	runSimulation(t, 1, 22, func(c *fakeCluster, writer Store) {
		layout := c.writeSegment(t, writer, newTiles(1, 400, 12_000)).layout
		c.injectFault(layout, 0, faultDown)
		metered := &meteredClient{Client: c}
		reader := New(Config{Scheduler: c.scheduler, Maps: c, Chunks: metered}).(*store)
		countRefusals := func(readCount int) (count int) {
			sched.RunParallel(c.scheduler, readCount, func(int) {
				_, isDecoded, err := reader.fetchRanges(fetchRequest{layout: layout, targets: []int{0}, length: length})
				if errors.Is(err, chunkstore.ErrBusy) {
					count++
				} else if !isDecoded {
					t.Errorf("a read was not decoded: %v", err)
				}
			})
			return count
		}
		if count := countRefusals(100); count != 0 || metered.peakBytes != expectedPeakBytes {
			t.Errorf("%d reads were refused, and %d bytes were read at once; expected 0 and %d", count, metered.peakBytes, expectedPeakBytes)
		}
		// Eight reads of 16 inputs run at a time, so three rounds start within clientDecodeTimeout.
		for index := range c.nodes {
			c.nodes[index].delay = 2 * time.Second
		}
		if count := countRefusals(30); count != 6 {
			t.Errorf("%d of 30 slow reads were refused, expected 6", count)
		}
	})
}

func TestOnlyLongBulkFetchesReadFromAFlappingNode(t *testing.T) {
	runSimulation(t, 1, 22, func(c *fakeCluster, reader Store) {
		layout := c.writeSegment(t, reader, newTiles(1, 400, 12_000)).layout
		for _, fault := range []clustermap.Fault{clustermap.FaultFlapping, clustermap.FaultSlow} {
			c.clusterMap.GetNode(layout.Chunks[0].Node).Demotion.Fault = fault
			for priority := range chunkstore.PriorityBackground {
				for _, length := range []int{4096, minToleratingLength} {
					_, isDecoded, err := reader.(*store).fetchRanges(fetchRequest{layout: layout, targets: []int{0}, length: length, priority: priority})
					expected := fault != clustermap.FaultFlapping || priority != chunkstore.PriorityBulk || length < minToleratingLength
					if err != nil || isDecoded != expected {
						t.Errorf("fault %q, priority %d, length %d: isDecoded is %v with error %v, expected %v", fault, priority, length, isDecoded, err, expected)
					}
				}
			}
		}
	})
}

func TestSlowNodesAreReadIfAStripeHasTooManyToAvoid(t *testing.T) {
	for _, test := range []struct {
		slowCount, downCount int
		isDecoded            bool
	}{{1, 0, true}, {2, 0, true}, {1, 1, true}, {3, 0, false}, {1, 2, false}, {4, 2, false}} {
		// In a smaller cluster, isDemotionRare would decide.
		runSimulation(t, 1, 4*nodesPerFreeDemotion, func(c *fakeCluster, reader Store) {
			layout := c.writeSegment(t, reader, newTiles(1, 400, 12_000)).layout
			for position := range test.slowCount + test.downCount {
				if node := c.clusterMap.GetNode(layout.Chunks[position].Node); position < test.slowCount {
					node.Demotion.Fault = clustermap.FaultSlow
				} else {
					node.State = clustermap.NodeDown
				}
			}
			request := fetchRequest{layout: layout, targets: []int{0}, length: 4096}
			if _, isDecoded, err := reader.(*store).fetchRanges(request); err != nil || isDecoded != test.isDecoded {
				t.Errorf("%+v: isDecoded is %v with error %v", test, isDecoded, err)
			}
			// A slow node that stops answering is hedged like any other.
			c.getHolder(layout, 0).delay = time.Minute
			if _, isDecoded, err := reader.(*store).fetchRanges(request); err != nil || !isDecoded {
				t.Errorf("%+v: with a stalled target, isDecoded is %v with error %v, expected a decode", test, isDecoded, err)
			}
		})
	}
}
