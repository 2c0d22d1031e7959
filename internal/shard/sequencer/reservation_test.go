package sequencer

import (
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/sim"
)

func TestPrefixDeletesOfOneSlideDoNotWaitForEachOther(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		p := New(Config{Scheduler: process, Term: 1})
		deletes := []*WritePrecondition{
			{ID: router.NewRequestID(process), DeletedPrefix: "slide/1/"},
			{ID: router.NewRequestID(process), DeletedPrefix: "slide/2/"},
		}
		for _, refused := range deletes {
			p.Reservations.Reserve(process, refused, refusalsBeforeReservation)
			p.Reservations.BeginAttempt(process, refused)
		}
		checkFenceTime := func(expected time.Duration) {
			startedAt := process.Now()
			p.FenceLocalities("slide/")
			if elapsed := process.Now() - startedAt; elapsed.Round(minReservationDuration) != expected {
				t.Errorf("fenceLocality took %v, expected %v", elapsed, expected)
			}
		}
		checkFenceTime(0)
		p.Reservations.Reserve(process, &WritePrecondition{ID: router.NewRequestID(process), Keys: []tile.RoutingKey{"slide/3/a"}}, refusalsBeforeReservation)
		checkFenceTime(minReservationDuration)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// This test needs the race detector.
func TestReservationIsExtendedWhileAnotherWriteWaits(*testing.T) {
	var table Reservations
	scheduler, keys := sched.Real{}, []tile.RoutingKey{"key"}
	holder := &WritePrecondition{ID: router.NewRequestID(scheduler), Keys: keys}
	table.Reserve(scheduler, holder, refusalsBeforeReservation)
	var waiter sync.WaitGroup
	waiter.Go(func() { table.BeginAttempt(scheduler, &WritePrecondition{Keys: keys}) })
	time.Sleep(minReservationDuration / 10)
	table.BeginAttempt(scheduler, holder)
	table.Release(holder)
	waiter.Wait()
}
