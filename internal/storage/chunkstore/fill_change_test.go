package chunkstore

import "testing"

func TestFillChangesAreReported(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		callCount := 0
		n.diskSize, n.config.OnFillChange = 100*testChunkSize+labelSize, func() { callCount++ }
		n.start()
		if n.writeRange(0, 10); callCount != 10/minFillChange {
			t.Fatalf("writes of 10%% caused %d calls of OnFillChange, expected %d", callCount, 10/minFillChange)
		}
		callCount = 0
		if n.requireError(n.client.Free(testAddress, makeIDs(0, 10)), nil); callCount != 1 {
			t.Fatalf("the free caused %d calls of OnFillChange, expected 1", callCount)
		}
	})
}
