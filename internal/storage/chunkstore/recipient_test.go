package chunkstore

import (
	"testing"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// callAsBound sends each request whose response is evidence, and returns the errors by method name.
func callAsBound(client Client, expected *clustermap.Node) map[string]error {
	bound, data := client.BindNode(expected), []byte("chunk")
	_, writeErr := bound.Write(testAddress, makeID(9), [][]byte{data}, wire.Checksum(data), device.CauseSeal)
	_, _, findErr := bound.FindMissing(testAddress, makeIDs(0, 1))
	return map[string]error{
		"Write": writeErr, "FindMissing": findErr, "Free": bound.Free(testAddress, makeIDs(0, 1)), "Erase": bound.Erase(testAddress, 1),
	}
}

func TestBoundClientRefusesAnotherNode(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 1)
		for freedCount, id := range []clustermap.NodeID{n.config.NodeID + 1, n.config.NodeID} {
			for name, err := range callAsBound(n.client, &clustermap.Node{ID: id}) {
				if (err == nil) != (id == n.config.NodeID) {
					t.Errorf("%s for node %d returned %v from node %d", name, id, err, n.config.NodeID)
				}
			}
			n.requireMissingCount(makeIDs(0, 1), freedCount)
		}
	})
}
