package control

import (
	"log/slog"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

type reportSource struct{ report NodeReport }

func (s *reportSource) GetNodeReport() NodeReport          { return s.report }
func (s *reportSource) ChangeStorageEpoch()                { s.report.StorageEpoch++ }
func (*reportSource) GetDeviceCounters() []device.Counters { return nil }
func (*reportSource) NotifyMapChanged()                    {}

func TestFullFileSystemIsClearedUnderAnEarlierRelease(t *testing.T) {
	world := sim.NewWorld(1)
	err := world.Run(time.Hour, func(main *sim.Process) {
		initial := newTestState(t, 5, 1, 1)
		changes := initial.newDelta()
		changes.setNode(initial.nodeRecords[0])
		// The leader has dropped the field from the delta that the node has applied.
		leaderState := mustApply(t, initial)(changes, nil)
		changes.Nodes[0].IsFileSystemFull = true
		cached := mustApply(t, initial)(changes, nil)

		network := simnet.New(world)
		rpc.HandleJSON(network.Attach(world.NewProcess(), "leader", ""), rpc.MethodCallControlLeader, func(_ string, request leaderRequest) (leaderResponse, error) {
			if record := leaderState.nodeRecords[0]; record.StorageEpoch != request.Heartbeat.StorageEpoch {
				changes := leaderState.newDelta()
				record.StorageEpoch = request.Heartbeat.StorageEpoch
				changes.setNode(record)
				leaderState = mustApply(t, leaderState)(changes, nil)
			}
			return leaderResponse{Delta: leaderState.getDelta(request.KnownVersion)}, nil
		})
		own := cached.GetNode(1)
		agent := &Agent{
			config: AgentConfig{Scheduler: main, Logger: slog.New(slog.DiscardHandler)}, identity: Identity{NodeID: 1, Incarnation: own.Incarnation},
			client:          leaderClient{scheduler: main, transport: network.Attach(main, "node", "")},
			heartbeatSignal: main.NewSignal(), saveSignal: main.NewSignal(), exchangeSignal: main.NewSignal(), installLock: sched.NewSemaphore(main, 1),
		}
		agent.state.Store(cached)
		agent.client.leaderAddress.Store(new("leader"))
		source := &reportSource{NodeReport{StorageEpoch: own.StorageEpoch, IsFileSystemFull: true}}
		main.Go(func() { agent.runHeartbeats(source) })
		for changeCount, isFull := range []bool{true, false} {
			source.report.IsFileSystemFull = isFull
			sched.Sleep(main, 4*staleRecordTimeout)
			if node := agent.state.Load().GetNode(1); node.IsFileSystemFull != isFull || node.StorageEpoch != own.StorageEpoch+uint64(changeCount) {
				t.Errorf("the record is %+v, expected IsFileSystemFull %v after %d changes of StorageEpoch", node, isFull, changeCount)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
