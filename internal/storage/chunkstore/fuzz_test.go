package chunkstore

import (
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

func FuzzStoredFormats(f *testing.F) {
	label := &Label{Version: blockVersion, ClusterID: "cluster", NodeID: 1, DiskID: 2, UnitSize: testChunkSize / unitsPerChunk, UnitCount: 1000}
	seed := newTable(label, blockVersion, testChunkSize)
	seed.resetAllocator()
	seed.beginWrite(makeID(1), 100, false)
	seed.free(seed.index.find(makeID(1)))
	seed.beginDiscard(1)
	seed.completeDiscard()
	f.Add(seed.pending)
	f.Add(encodeLabel(*label))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeLabel(input); err == nil && decoded.UnitSize == 0 {
			t.Fatal("a label with unit size 0 was accepted")
		}
		label.decodeHeader(input, 0)
		_, _, _ = decodeFrames(input, 1)
		if replayed := newTable(label, blockVersion, testChunkSize); replayed.replay([][]byte{input}) == nil {
			state := replayed.takeSnapshot()
			if err := newTable(label, blockVersion, testChunkSize).replay([][]byte{state.appendRecords(nil)}); err != nil && len(replayed.freed) == 0 {
				t.Fatalf("replaying a snapshot: %v", err)
			}
		}
	})
}

func FuzzRequests(f *testing.F) {
	f.Add(append(makeID(0).Append(nil), 0, byte(device.CauseRead), 10, 10))
	f.Add(appendIDs([]byte{1}, makeIDs(1, 3)))
	f.Fuzz(func(t *testing.T, body []byte) {
		runSimulation(t, 1, 1, func(n *testNode) {
			n.start()
			n.writeRange(0, 1)
			store := n.store
			for _, handle := range []func(*wire.Reader) ([]byte, error){store.handleRead, store.handleReadVerified, store.handleFindMissing} {
				_, _ = handle(wire.NewReader(body))
			}
			_, _ = store.handleWrite(wire.NewReader(body), device.File.WriteAt, false)
			n.requireChunk(0, fullLength)
			_, _ = new(Store).newFreeHandler(store.revokeChunks)(rpc.Request{Body: append(newRequest(), body...)})
		})
	})
}
