package catalog

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

func TestNodeWithoutCapacityDiskIsNotTakenForVersion1(t *testing.T) {
	for fillPercent, expected := range map[int]bool{40: true, 100: false} {
		clusterMap := &clustermap.Map{Nodes: []clustermap.Node{{ID: 1, State: clustermap.NodeUp, FillPercent: fillPercent}}}
		clusterMap.Settings.Level = clustermap.Level1
		if actual := mayHaveVersion1Node(clusterMap); actual != expected {
			t.Errorf("mayHaveVersion1Node is %t with FillPercent %d and no CapacityBytes, expected %t", actual, fillPercent, expected)
		}
	}
}
