package sequencer

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/protocol"
)

// recordingReplica commits nothing. sentCounts has the number of entries in each send.
type recordingReplica struct {
	replication.Replica
	clustermap.Source
	lastIndex   uint64
	unsentCount int
	sentCounts  []int
}

func (*recordingReplica) GetMap() *clustermap.Map { return &clustermap.Map{} }

func (r *recordingReplica) Propose(uint64, replication.Proposal) (uint64, error) {
	r.lastIndex++
	r.unsentCount++
	return r.lastIndex, nil
}

func (r *recordingReplica) SendProposals() {
	r.sentCounts = append(r.sentCounts, r.unsentCount)
	r.unsentCount = 0
}

func TestShardsShareRounds(t *testing.T) {
	const step = maxRoundInterval / 100
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		replica, proposer := &recordingReplica{}, NewProposer(process)
		var shards [2]*Sequencer
		for index := range shards {
			machine := state.NewMachine(process, kv.NewMemory().Attach(process), clustermap.Shard{ID: 1})
			if _, err := machine.Load(1); err != nil {
				t.Error(err)
			}
			shards[index] = New(Config{
				Scheduler: process, Maps: replica, Proposer: proposer, Replica: replica, State: machine.GetView(), Term: 1, Cache: NewPayloadCache(&atomic.Int64{}),
			})
		}
		var results []error
		submitTo := func(indexes ...int) {
			for _, index := range indexes {
				process.Go(func() {
					err := shards[index].Commit(&state.MapVersionOperation{})
					results = append(results, err)
				})
				sched.Sleep(process, step)
			}
		}
		checkSends := func(condition string, expected ...int) {
			if !slices.Equal(replica.sentCounts, expected) {
				t.Errorf("%s: the sends had %v entries, expected %v", condition, replica.sentCounts, expected)
			}
		}

		submitTo(0, 1, 0, 1, 0, 1)
		checkSends("with two rounds in flight", 1, 1)
		shards[0].Complete(1, &state.Command{Position: protocol.Fence{Term: 1}, Operations: make([]state.Operation, 1)}, make([]state.WriteResult, 1))
		sched.Sleep(process, step)
		checkSends("after the first round", 1, 1, 2)
		submitTo(0)
		checkSends("at the start of a stall", 1, 1, 2)
		sched.Sleep(process, maxRoundInterval)
		checkSends("later in the stall", 1, 1, 2, 1)

		// Only the queued operation is known to have no effect.
		submitTo(1)
		results = nil
		shards[1].Stop()
		sched.Sleep(process, step)
		uninterrupted := slices.DeleteFunc(slices.Clone(results), func(err error) bool { return errors.Is(err, ErrInterrupted) })
		if len(results) != 4 || len(uninterrupted) != 1 || !errors.Is(uninterrupted[0], replication.ErrNotLeader) {
			t.Errorf("Stop gave %v, expected three interruptions and one refusal", results)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestSlowRoundsAreAlignedAtThePeakShare(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		proposer := NewProposer(process)
		for _, phase := range []struct {
			roundCount      int
			roundTime       time.Duration
			expectAlignment bool
		}{
			{200, 5 * time.Millisecond, false}, {2, time.Second, false}, {200, 12 * time.Millisecond, true}, {200, 5 * time.Millisecond, false},
		} {
			for range phase.roundCount {
				started := &round{startTime: process.Now()}
				started.entryCount.Add(1)
				sched.Sleep(process, phase.roundTime)
				proposer.finishEntry(started)
			}
			if isUseful := proposer.isAlignmentUseful(342, 1500); isUseful != phase.expectAlignment {
				t.Errorf("isAlignmentUseful is %v after %d rounds of %v", isUseful, phase.roundCount, phase.roundTime)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAlignmentDependsOnBothRates(t *testing.T) {
	for _, test := range []struct {
		name                       string
		operationRate, payloadRate int
		expected                   bool
	}{
		{"nearly idle", 2, 10, false},
		{"5% of the peak share", 17, 75, true},
		{"only deletes, beside busy leaders", 42, 1500, false},
		{"peak share", 342, 1500, false},
		{"peak share in one shard, beside idle leaders", 342, 300, false},
		{"four times the peak share", 1368, 3000, true},
	} {
		if isUseful := new(Proposer).isAlignmentUseful(test.operationRate, test.payloadRate); isUseful != test.expected {
			t.Errorf("%s: isAlignmentUseful is %v, expected %v", test.name, isUseful, test.expected)
		}
	}
}
