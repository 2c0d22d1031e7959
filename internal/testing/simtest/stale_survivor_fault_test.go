package simtest

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// interceptedCall is a call or a one-way message of a node that is about to be sent.
type interceptedCall struct {
	scheduler      sched.Scheduler
	source, target string
	method         rpc.Method
	body           [][]byte
}

func (c interceptedCall) getSegmentID() chunkstore.SegmentID {
	return chunkstore.ReadChunkID(wire.NewReader(c.body[0])).Segment
}

func (c interceptedCall) isOrphanRead() bool {
	return c.method == rpc.MethodReadUnlocatedChunk && !checkpoint.IsPart(c.getSegmentID())
}

// callInterceptor passes the calls of all nodes to intercept, if that is not nil. Its error replaces the call.
type callInterceptor struct {
	intercept func(call interceptedCall) error
}

type interceptedTransport struct {
	rpc.Transport
	interceptor *callInterceptor
	config      *node.Config
}

func (i *callInterceptor) configureNode(config *node.Config) {
	config.Transport = interceptedTransport{config.Transport, i, config}
}

func (t interceptedTransport) interceptCall(address string, method rpc.Method, body [][]byte) error {
	if t.interceptor.intercept == nil {
		return nil
	}
	return t.interceptor.intercept(interceptedCall{t.config.Scheduler, t.config.Location.Address, address, method, body})
}

func (t interceptedTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if err := t.interceptCall(address, method, body); err != nil {
		return nil, err
	}
	return t.Transport.Call(ctx, address, method, timeout, body...)
}

func (t interceptedTransport) Send(address string, method rpc.Method, body ...[]byte) bool {
	return t.interceptCall(address, method, body) == nil && t.Transport.Send(address, method, body...)
}

// recoverWithFault runs the recovery, and delays the search until all new voters have the log, so that the shard survives a
// failure. It then calls intercept for each call until that has injected its fault and returns true.
func (s *recoveryScenario) recoverWithFault(interceptor *callInterceptor, intercept func(call interceptedCall) bool) {
	s.T.Helper()
	var resumeAt time.Duration
	interceptor.intercept = func(call interceptedCall) error {
		if call.isOrphanRead() && resumeAt == 0 {
			resumeAt = s.World.Now() + 3*time.Second
		}
		if call.isOrphanRead() && s.World.Now() < resumeAt {
			sched.Sleep(call.scheduler, resumeAt-s.World.Now())
		} else if intercept(call) {
			interceptor.intercept = nil
		}
		return nil
	}
	// The fault can interrupt the report of the command, which is then run again.
	_, _ = s.recoverAsNode(true, simcluster.NodeSecret)
	s.Sleep(30 * time.Second)
	s.requireRecovery(true)
	if interceptor.intercept != nil {
		s.Fatalf("the fault was not injected")
	}
}

// requireNoneLost checks the list of unreadable tiles first, because each failed read takes its whole timeout.
func (s *recoveryScenario) requireNoneLost() {
	s.T.Helper()
	lostCount := 0
	s.Require(s.newCommand(nil).VisitUnreadable(background, func(_, key string) {
		if s.allowed[key] != nil {
			lostCount++
		}
	}))
	if lostCount > 0 {
		s.Fatalf("%d of %d kept tiles are listed as unreadable", lostCount, len(s.allowed))
	}
	s.requireAllReadable()
}

func TestAdoptionContinuesAfterANodeStops(t *testing.T) {
	var interceptor callInterceptor
	runWithStaleSurvivor(t, simcluster.Options{Seed: 1, Configure: interceptor.configureNode}, func(s *recoveryScenario, _ []*simcluster.Machine) {
		s.recoverWithFault(&interceptor, func(call interceptedCall) bool {
			if !call.isOrphanRead() || call.target == call.source {
				return false
			}
			interceptor.intercept = nil // The reads of one orphan are concurrent.
			s.Main.Go(s.Machines[slices.Index(s.GetAddresses(), call.target)].KillProcess)
			sched.Sleep(call.scheduler, 10*time.Millisecond) // The call must be refused, since a timeout outlasts the detection of the failure.
			return true
		})
		s.requireNoneLost()
	})
}

// A stripe has more tiles than one log entry of a compaction moves. The leader is isolated before its second entry for
// one stripe, or before its entry number maxEntryCount if no stripe has two.
func TestAdoptionContinuesAfterALeaderChange(t *testing.T) {
	const minEntrySize, maxEntryCount = 8 << 10, 8
	var interceptor callInterceptor
	options := simcluster.Options{Seed: 1, Configure: interceptor.configureNode, CapacitySize: 12 << 20, Settings: clustermap.Settings{ChunkSize: 256 << 10}}
	runWithStaleSurvivor(t, options, func(s *recoveryScenario, _ []*simcluster.Machine) {
		var leader string
		var encodedID []byte
		targetsByFollower := map[string][]string{}
		s.recoverWithFault(&interceptor, func(call interceptedCall) bool {
			if call.isOrphanRead() {
				leader, encodedID = call.source, call.getSegmentID().Append(nil)
			} else if body := slices.Concat(call.body...); call.source == leader && len(body) >= minEntrySize && bytes.Contains(body, encodedID) {
				targets := targetsByFollower[call.target]
				if slices.Contains(targets, string(encodedID)) || len(targets)+1 == maxEntryCount {
					s.Network.Isolate(leader)
					return true
				}
				targetsByFollower[call.target] = append(targets, string(encodedID))
			}
			return false
		})
		s.requireNoneLost()
	})
}

func TestSplitWaitsForAdoption(t *testing.T) {
	var interceptor callInterceptor
	var splitTileCount int64
	options := simcluster.Options{Seed: 1, Configure: func(config *node.Config) {
		interceptor.configureNode(config)
		config.SplitTileCount = splitTileCount
	}}
	runWithStaleSurvivor(t, options, func(s *recoveryScenario, _ []*simcluster.Machine) {
		defer func() { splitTileCount, interceptor.intercept = 0, nil }()
		splitTileCount = 6000
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		interceptor.intercept = func(call interceptedCall) error {
			if call.isOrphanRead() {
				sched.Sleep(call.scheduler, 100*time.Millisecond)
			}
			return nil
		}
		s.requireRecovery(true, "it continues from node")
		s.Sleep(time.Minute)
		if count := len(s.findNewestMap().Shards); count < 2 {
			s.Fatalf("the shard count is %d, expected a split", count)
		}
		s.requireNoneLost()
	})
}

// Five of the seven nodes, so at least three of every stripe, fail the reads of a search for orphans.
func TestRecoveryBesideAStaleSurvivorKeepsTilesOfUnreadableStripes(t *testing.T) {
	var interceptor callInterceptor
	options := simcluster.Options{Seed: 1, Configure: interceptor.configureNode}
	runStaleSurvivorCase(t, options, staleSurvivorCase{}, func(s *recoveryScenario, _ []*simcluster.Machine) {
		interceptor.intercept = func(call interceptedCall) error {
			if call.isOrphanRead() && slices.Contains(s.GetAddresses()[:5], call.target) {
				return rpc.RemoteError("input/output error")
			}
			return nil
		}
		s.requireRecovery(true)
		s.Sleep(10 * time.Second)
		interceptor.intercept = nil
		s.Sleep(time.Minute)
		s.requireNoneLost()
	})
}
