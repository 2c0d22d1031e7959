package clock

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

type level3Maps struct{ clustermap.Source }

func (level3Maps) GetMap() *clustermap.Map {
	return &clustermap.Map{Settings: clustermap.Settings{Level: clustermap.Level3}}
}

// Random messages carry queries, whose readings return up to 100 ms later, and so after those of later calls.
func TestEveryEventIsDatedWithinTheCarryTimeout(t *testing.T) {
	const peerCount, maxError = 8, carryTimeout*5/4 + 2*time.Millisecond
	for seed := range uint64(16) {
		world := sim.NewWorld(seed)
		err := world.Run(time.Hour, func(process *sim.Process) {
			network := simnet.New(world)
			c := &Clock{config: Config{Scheduler: process, Transport: network.Attach(process, "self", ""), Maps: level3Maps{}}, sampleSignal: process.NewSignal()}
			process.Go(c.runSampler)
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(world.Rand.Int64N(int64(limit))) }
			readWallTime := func() time.Duration { return time.Duration(process.WallTime().UnixNano()) }
			for index := range peerCount {
				address := fmt.Sprint("peer", index)
				serveSamples(network.Attach(process, address, ""), process)
				c.AddSample(address, readWallTime(), process.Now())
				process.Go(func() {
					for {
						sched.Sleep(process, drawDuration(20*time.Millisecond<<(seed%8)))
						sentAt, wallTime := process.Now(), readWallTime()
						c.NoteQuery(address, sentAt)
						world.After(drawDuration(100*time.Millisecond), func() { c.AddSample(address, wallTime, sentAt) })
					}
				})
			}
			var eventTimes []time.Duration
			for range 300 {
				sched.Sleep(process, drawDuration(10*time.Millisecond<<world.Rand.IntN(5)))
				eventTimes = append(eventTimes, process.Now())
				c.RequestSamples()
			}
			sched.Sleep(process, time.Second)
			for _, eventAt := range eventTimes {
				if confirmed := c.ConfirmTime(eventAt, eventAt+maxError); confirmed < eventAt || confirmed > eventAt+maxError {
					t.Fatalf("seed %d: the event at %v is dated %v later, expected at most %v", seed, eventAt, confirmed-eventAt, maxError)
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
