package simtest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/simcluster"
)

func TestNearlyFullSSDsRefusePutsAndServeDeletes(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		r.putSlide("slide", 20)
		// The leader's own SSD has space.
		for _, machine := range r.Machines {
			if machine != r.findShard()[0] {
				machine.SSD.SetCapacity(machine.SSD.GetAllocatedSize() + 4<<20)
			}
		}
		r.putSlide("last", 1)
		r.Sleep(3 * time.Second)
		for name, err := range map[string]error{
			"put":    r.observer.putTiles(background, r.newSlide("put", 1)...),
			"upload": r.observer.uploadTiles(background, r.newSlide("upload", 200)...),
		} {
			if !errors.Is(err, client.ErrFull) || !strings.Contains(err.Error(), "SSD") {
				r.Fatalf("the %s returned %v, expected a refusal that names the SSDs", name, err)
			}
		}
		r.Require(r.observer.deletePrefix(background, "slide/"))
		for _, machine := range r.Machines {
			machine.SSD.SetCapacity(0)
		}
		r.waitUntil(func() error { return r.observer.putTiles(background, r.newSlide("resumed", 1)...) })
	})
}

func TestLeaderWithAFullSSDHandsOver(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		leader := r.findShard()[0]
		leader.SSD.SetCapacity(leader.SSD.GetAllocatedSize() + 1<<20)
		r.putSlide("slide", 1)
		leader.Store.SetOverloaded(true) // Its flush waits for space.
		r.Sleep(5 * time.Second)
		r.Require(r.observer.deletePrefix(background, "slide/"))
		r.putSlide("later", 1)
		leader.Store.SetOverloaded(false)
		leader.SSD.SetCapacity(0)
	})
}
