package shard

import (
	"sync"
	"testing"
	"time"

	"stripeseal/internal/router"
	"stripeseal/internal/sched"
	"stripeseal/internal/sim"
	"stripeseal/internal/tile"
)

func TestPrefixDeletesOfOneSlideDoNotWaitForEachOther(t *testing.T) {
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		service := &Service{}
		service.Scheduler = process
		p := newProposer(&stateMachine{service: service}, 1, nil)
		deletes := []*guard{
			{id: router.NewRequestID(process), deletedPrefix: "slide/1/"},
			{id: router.NewRequestID(process), deletedPrefix: "slide/2/"},
		}
		for _, refused := range deletes {
			p.reservations.reserve(process, refused, refusalsBeforeReservation)
			p.reservations.beginAttempt(process, refused)
		}
		checkFenceTime := func(expected time.Duration) {
			startedAt := process.Now()
			p.fenceLocalities("slide/")
			if elapsed := process.Now() - startedAt; elapsed.Round(minReservationDuration) != expected {
				t.Errorf("fenceLocality took %v, expected %v", elapsed, expected)
			}
		}
		checkFenceTime(0)
		p.reservations.reserve(process, &guard{id: router.NewRequestID(process), keys: []tile.RoutingKey{"slide/3/a"}}, refusalsBeforeReservation)
		checkFenceTime(minReservationDuration)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// This test needs the race detector.
func TestReservationIsExtendedWhileAnotherWriteWaits(*testing.T) {
	var table reservations
	scheduler, keys := sched.Real{}, []tile.RoutingKey{"key"}
	holder := &guard{id: router.NewRequestID(scheduler), keys: keys}
	table.reserve(scheduler, holder, refusalsBeforeReservation)
	var waiter sync.WaitGroup
	waiter.Go(func() { table.beginAttempt(scheduler, &guard{keys: keys}) })
	time.Sleep(minReservationDuration / 10)
	table.beginAttempt(scheduler, holder)
	table.release(holder)
	waiter.Wait()
}
