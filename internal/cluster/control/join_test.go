package control

import (
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

func TestDisksOfARunningNodeDoNotDisplaceIt(t *testing.T) {
	current := newTestState(t, 6, 1, 1)
	request := &joinRequest{
		Location: Location{Address: current.GetNode(4).Address}, Incarnation: 7,
		Predecessor: clustermap.NodeIncarnation{Node: 3, Incarnation: current.GetNode(3).Incarnation},
	}
	if _, err := planJoin(current, request); err == nil {
		t.Error("a node with the disks of node 3 is admitted while node 3 is up at another address")
	}
	current = setNodeState(t, current, 3, clustermap.NodeDown)
	if record := mustApply(t, current)(planJoin(current, request)).findNodeByIncarnation(7); record == nil || record.ID != 3 {
		t.Errorf("the admitted record is %+v, expected node 3", record)
	}
}
