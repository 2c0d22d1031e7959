package simtest

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/rpc"
)

// activationRejector keeps a split between its handoff and its publication while isActive is set.
type activationRejector struct {
	rpc.Transport
	isActive *bool
	// isDelivered means that the child commits the activation, and only the response is lost.
	isDelivered bool
}

func (r activationRejector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if !*r.isActive || method != rpc.MethodSplitStep || body[len(body)-1][1] != byte(state.StepActivate) {
		return r.Transport.Call(ctx, address, method, timeout, body...)
	}
	if r.isDelivered {
		_, _ = r.Transport.Call(ctx, address, method, timeout, body...)
	}
	return nil, rpc.ErrTimeout
}

func TestSplitEndsAfterARecoveryBetweenHandoffAndPublication(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		isActivated bool
		// The parent is on the machines 0 to 4, and the child on 1 to 5.
		firstLostIndex, lostCount int
		// stoppedCount members of the parent miss the split.
		stoppedCount int
	}{
		{"every SSD of the child", false, 1, 5, 0},
		{"every SSD of the activated child", true, 1, 5, 0},
		{"every SSD of the parent", false, 0, 5, 0},
		{"every SSD of the parent of an activated child", true, 0, 5, 0},
		{"the handoff to an activated child", true, 2, 3, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			isRejecting, options := false, splittingOptions
			options.Settings = longRepairDelay
			options.Configure = func(config *node.Config) {
				splittingOptions.Configure(config)
				config.Transport = activationRejector{config.Transport, &isRejecting, test.isActivated}
			}
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				stagedBytes := s.waitForCheckpoints().StagedBytes
				for _, machine := range s.Machines[:test.stoppedCount] {
					machine.Kill()
				}
				s.Sleep(2 * failoverTime)
				isRejecting = true
				s.startSplit()
				s.Sleep(10 * time.Second)
				if current := s.findNewestMap(); len(current.Shards) != 1 || len(current.PendingShards) != 1 {
					s.Fatalf("the map has %d shards and %d pending ones, expected 1 and 1", len(current.Shards), len(current.PendingShards))
				}
				loseSSDs(s.Machines[test.firstLostIndex:][:test.lostCount])
				isRejecting = false
				startIfStopped(s.Machines...)
				s.requireRecovery(true, "Recovered groups")
				s.WaitForStatus("the end of the split", time.Minute, func(*status.Status) bool { return len(s.findNewestMap().PendingShards) == 0 })
				s.verifyAfterUndo(stagedBytes)
			})
		})
	}
}
