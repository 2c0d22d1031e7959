package chunkstore

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestCanceledReadsLeaveTheDiskQueue(t *testing.T) {
	const readCount, length, stride = 20, 6000, 100_000
	runSimulation(t, 1, 1, func(n *testNode) {
		startThrottled(n)
		n.capacityDisks[0].InjectDelay(100 * time.Millisecond)
		n.main.Go(func() {
			n.sleep(20 * time.Millisecond)
			for index := range readCount {
				// The odd reads differ from their cancellations in the flow.
				n.client.CancelRead(testAddress, Extent{Chunk: makeID(0), Offset: index * stride, Length: length, Flow: Flow(index % 2)})
			}
			n.client.CancelRead(testAddress, Extent{Chunk: makeID(99), Length: length})
			n.client.CancelRead(testAddress, Extent{Chunk: makeID(0), Offset: largeLength, Length: length})
		})
		canceledCount := 0
		sched.RunParallel(n.main, readCount, func(index int) {
			if err := n.readTile(0, index*stride); index%2 == 0 && errors.Is(err, ErrBusy) {
				canceledCount++
			} else {
				n.requireError(err, nil)
			}
		})
		// One read had started, and each covers at most three blocks.
		readBytes := n.capacityDisks[0].GetCounters().Read[device.CauseRead]
		if canceledCount < readCount/2-1 || readBytes > int64(readCount-canceledCount)*3*device.BlockSize {
			t.Errorf("%d reads were canceled and %d bytes were read, expected at least %d and no byte of those", canceledCount, readBytes, readCount/2-1)
		}
		n.requireError(n.readTile(0, 0), nil)
	})
}
