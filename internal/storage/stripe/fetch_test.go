package stripe

import (
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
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

type stoppableCaller struct{ sched.Event }

func (c *stoppableCaller) IsStopped() bool { return c.IsSet() }

// writeDegradedSegments returns segments of one tile of 100 KB in each chunk, whose first chunk is on a node that is down.
func writeDegradedSegments(t *testing.T, c *fakeCluster, writer Store, count int) (segments []testSegment) {
	const tileSize = 100_000
	written := c.writeSegment(t, writer, slices.Repeat([]segment.Tile{{Size: tileSize, Data: zeroBytes[:tileSize]}}, 16))
	for sequence := range uint64(count) {
		layout := new(*written.layout)
		layout.ID.Sequence += sequence
		for position := range layout.Chunks {
			c.getHolder(layout, position).chunks[layout.GetChunkID(position)] = c.getChunk(written.layout, position)
		}
		segments = append(segments, testSegment{layout: layout, tiles: written.tiles})
	}
	c.injectFault(written.layout, 0, faultDown)
	return segments
}

func TestQueuedDecodesOfAStoppedCallerAreDropped(t *testing.T) {
	const readCount = 40
	runSimulation(t, 1, 22, func(c *fakeCluster, writer Store) {
		segments, store, caller := writeDegradedSegments(t, c, writer, readCount), c.newStore(1), &stoppableCaller{}
		c.scheduler.Go(func() {
			sched.Sleep(c.scheduler, 5*time.Millisecond)
			caller.Set()
		})
		sched.RunParallel(c.scheduler, readCount, func(index int) {
			reads := segments[index].newReads(0, 1)
			if readForClient(store, Reader{}.BindCaller(caller), reads); reads[0].Data == nil && !errors.Is(reads[0].Err, chunkstore.ErrBusy) {
				t.Errorf("read %d has error %v, expected its data or ErrBusy", index, reads[0].Err)
			}
		})
		if count := store.GetStats().DecodeCount; count == 0 || count > readCount/4 {
			t.Errorf("%d ranges were decoded, expected only those that had memory before the stop", count)
		}
		segments[readCount-1].checkTiles(t, bindReader(store, Reader{}), 0, 1)
	})
}

// Three slow inputs are more than the spare chunks can replace. Five such decodes fit into the memory.
func TestSlowInputsDoNotHoldUpOtherDecodes(t *testing.T) {
	const readCount, delay = 15, time.Second
	runSimulation(t, 1, 22, func(c *fakeCluster, writer Store) {
		segments, store := writeDegradedSegments(t, c, writer, readCount), c.newStore(1)
		for position := range 3 {
			c.getHolder(segments[0].layout, 1+position).delay = delay
		}
		startedAt := c.scheduler.Now()
		sched.RunParallel(c.scheduler, readCount, func(index int) { segments[index].checkTiles(t, bindReader(store, Reader{}), 0, 1) })
		if elapsed := c.scheduler.Now() - startedAt; elapsed >= 2*delay {
			t.Errorf("the reads took %v, expected one round of %v", elapsed, delay)
		}
	})
}
