package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func TestReplicaInAMinorityHoldsNoLeaderQuery(t *testing.T) {
	const maxAnswerTime = 20 * time.Millisecond
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.putSlide("slide", 1)
		isolated := r.findShard()[:2]
		r.isolateMachines(isolated...)
		r.Sleep(2 * time.Second)
		query := append([][]byte{wire.AppendUvarint(wire.AppendUvarint(nil, 1), rpc.MethodWrite)}, protocol.EncodeLeaderQuery()...)
		for _, machine := range isolated {
			sentAt := r.World.Now()
			response, err := r.Admin.Call(background, machine.Address, rpc.MethodRelay, time.Second, query...)
			r.Require(err)
			if status, elapsed := protocol.ReadHeader(wire.NewReader(response)).Status, r.World.Now()-sentAt; status != protocol.StatusNotLeader || elapsed > maxAnswerTime {
				r.Fatalf("%s answers with status %v after %v, expected StatusNotLeader within %v", machine.Address, status, elapsed, maxAnswerTime)
			}
		}
	})
}
