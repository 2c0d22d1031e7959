package simtest

import (
	"bytes"
	"context"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

// earlierLeaderTransport removes from the control leader's responses what version 2.1 lacks, while isActive is set.
type earlierLeaderTransport struct {
	rpc.Transport
	isActive *bool
}

func (e earlierLeaderTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := e.Transport.Call(ctx, address, method, timeout, body...)
	if *e.isActive && method == rpc.MethodCallControlLeader {
		response = bytes.ReplaceAll(response, []byte(`"judges_nodes":`), []byte(`"unknown":`))
	}
	return response, err
}

func TestDemotionEndsUnderALeaderThatJudgesNoNode(t *testing.T) {
	t.Parallel()
	const flappingID = 7
	isEarlierLeader := false
	options := simcluster.Options{NodeCount: 7, ShardCount: 1, Settings: clustermap.Settings{Level: clustermap.Level2, RepairDelay: 10 * time.Minute}}
	options.Configure = func(config *node.Config) {
		config.Transport = earlierLeaderTransport{config.Transport, &isEarlierLeader}
	}
	runTrial(t, options, func(r *trial) {
		flapping := r.Machines[flappingID-1]
		r.Network.SetNodeFaults(flapping.Address, simnet.NodeFaults{DownTime: 9 * time.Second, UpTime: 2 * time.Second})
		r.Sleep(2 * detectionTime)
		r.Network.SetNodeFaults(flapping.Address, simnet.NodeFaults{})
		for _, expected := range []bool{true, false} {
			r.Sleep(3 * time.Second)
			if isDemoted := flapping.Node.Agent.GetMap().GetNode(flappingID).IsDemoted(); isDemoted != expected {
				r.Fatalf("IsDemoted is %v in the node's map, expected %v", isDemoted, expected)
			}
			isEarlierLeader = true
		}
	})
}
