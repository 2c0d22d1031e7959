package stripe

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/sim"
)

// The times of these tests are simulated, so they do not depend on the machine.

// newStalls makes percent of the nodes, drawn again every 2 s, answer only once in each period.
func newStalls(percent uint64, period time.Duration) func(int, time.Duration) time.Duration {
	return func(index int, now time.Duration) time.Duration {
		if hashPair(uint64(index), uint64(now/(2*time.Second)))%100 >= percent {
			return 0
		}
		return period - (now+time.Duration(index)*37*time.Millisecond)%period
	}
}

func delayFirstNode(index int, _ time.Duration) time.Duration {
	if index == 0 {
		return time.Second
	}
	return 0
}

func delayFirstTwoNodes(index int, now time.Duration) time.Duration {
	return delayFirstNode(index/2, now)
}

// Without a fault, the figures are 0.03 messages per tile and 1.0x bytes.
func TestSlownessOfAllNodesCausesBoundedWork(t *testing.T) {
	const maxMessagesPerTile, maxAmplification = 0.12, 2.2
	for name, conditions := range map[string]fleetConditions{
		"constant delay": {nodeCount: 24, getDelay: func(int, time.Duration) time.Duration { return 300 * time.Millisecond }},
		"jitter":         {nodeCount: 100, meanJitter: 50 * time.Millisecond},
		"stalls":         {nodeCount: 24, meanJitter: 4 * time.Millisecond, getDelay: newStalls(100, 600*time.Millisecond)},
		"disks":          {nodeCount: 24, meanJitter: 4 * time.Millisecond, isEveryDiskSlow: true, slowSeekTime: 60 * time.Millisecond},
	} {
		for _, conditions.demotedCount = range []int{0, conditions.nodeCount / 10} {
			conditions := conditions
			t.Run(fmt.Sprintf("%s, %d demoted", name, conditions.demotedCount), func(t *testing.T) {
				t.Parallel()
				result := runFleetModel(t, 1, conditions)
				if t.Log(result); result.messagesPerTile > maxMessagesPerTile || result.amplification > maxAmplification || result.failedCount > 0 {
					t.Errorf("expected at most %v messages per tile and %vx bytes, and no failure", maxMessagesPerTile, maxAmplification)
				}
			})
		}
	}
}

func TestViewportsAvoidFewFaultyNodes(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		fleetConditions
		maxP99, maxReadTime time.Duration
	}{
		"demoted node of 10":  {fleetConditions{nodeCount: 10, demotedCount: 1, getDelay: delayFirstNode}, 60 * millisecond, 500 * millisecond},
		"demoted node of 22":  {fleetConditions{nodeCount: 22, demotedCount: 1, getDelay: delayFirstNode}, 60 * millisecond, 500 * millisecond},
		"two demoted of 12":   {fleetConditions{nodeCount: 12, demotedCount: 2, getDelay: delayFirstTwoNodes}, 120 * millisecond, 500 * millisecond},
		"two demoted of 22":   {fleetConditions{nodeCount: 22, demotedCount: 2, getDelay: delayFirstTwoNodes}, 120 * millisecond, 500 * millisecond},
		"unnoticed slow node": {fleetConditions{nodeCount: 22, getDelay: delayFirstNode}, 300 * millisecond, 1500 * millisecond},
		"unnoticed slow disk": {fleetConditions{nodeCount: 10, slowDiskCount: 1, slowSeekTime: 300 * time.Millisecond}, 300 * millisecond, 1500 * millisecond},
		"two stopped of 12":   {fleetConditions{nodeCount: 12, stoppedCount: 2}, 400 * millisecond, 600 * millisecond},
		"two stopped of 22":   {fleetConditions{nodeCount: 22, stoppedCount: 2}, 400 * millisecond, 600 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.meanJitter = time.Millisecond
			result := runFleetModel(t, 1, test.fleetConditions)
			if t.Log(result); result.viewportP99 > test.maxP99 || result.longestRead > test.maxReadTime || result.failedCount > 0 {
				t.Errorf("expected a viewport p99 of at most %v, no read above %v, and no failure", test.maxP99, test.maxReadTime)
			}
		})
	}
}

// The first tiles of such a viewport look like samples, but no disk has a queue that a promotion could overtake.
func TestViewportsThatArriveSlowlyAreReadOnce(t *testing.T) {
	const maxAmplification = 1.4
	result := runFleetModel(t, 1, fleetConditions{nodeCount: 100, meanJitter: 10 * time.Millisecond})
	if t.Log(result); result.amplification > maxAmplification {
		t.Errorf("expected at most %vx bytes", maxAmplification)
	}
}

type cancelRecorder struct {
	chunkstore.Client
	addresses []string
}

func (r *cancelRecorder) CancelRead(address string, _ chunkstore.Extent) {
	r.addresses = append(r.addresses, address)
}

func TestHedgedReadIsCanceledAndNotRepeated(t *testing.T) {
	for level, expectedCount := range map[clustermap.Level]int{clustermap.Level3: 0, clustermap.Level4: 1} {
		runSimulation(t, 1, 12, func(cluster *fakeCluster, writer Store) {
			written, recorder := cluster.writeSegment(t, writer, newTiles(1, 200, 9000)), &cancelRecorder{Client: cluster}
			cluster.clusterMap.Settings.Level = level
			holder := cluster.getHolder(written.layout, 0)
			holder.delay, holder.err = time.Second, chunkstore.ErrBusy
			cluster.requestCount.Store(0)
			written.checkTiles(t, bindReader(New(Config{Scheduler: cluster.scheduler, Maps: cluster, Chunks: recorder}), Reader{}), 0, 1)
			sched.Sleep(cluster.scheduler, time.Minute)
			if count := cluster.requestCount.Load(); len(recorder.addresses) != expectedCount || count != int64(1+written.layout.DataCount) {
				t.Errorf("level %d: %d reads and cancellations at %v, expected one decode and %d cancellations", level, count, recorder.addresses, expectedCount)
			}
		})
	}
}

// The timer of the hedge and the response are both due when the reader resumes.
func TestPauseOfTheReaderCausesNoHedge(t *testing.T) {
	world := sim.NewWorld(1)
	err := world.Run(time.Minute, func(main *sim.Process) {
		reader := world.NewProcess()
		var done sched.Event
		reader.Go(func() {
			defer done.Set()
			cluster := newFakeCluster(reader, 12, 0)
			written, store := cluster.writeSegment(t, cluster.newStore(0), newTiles(1, 200, 9000)), cluster.newStore(0)
			cluster.getHolder(written.layout, 0).delay = 70 * time.Millisecond
			main.Go(func() {
				sched.Sleep(main, 10*time.Millisecond)
				reader.Pause()
				sched.Sleep(main, 200*time.Millisecond)
				reader.Resume()
			})
			if written.checkTiles(t, bindReader(store, Reader{}), 0, 1); store.GetStats().HedgeCount != 0 {
				t.Error("the read was hedged")
			}
		})
		done.Wait(t.Context(), main, sched.Forever)
	})
	if err != nil {
		t.Fatal(err)
	}
}
