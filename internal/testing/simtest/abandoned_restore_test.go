package simtest

import (
	"context"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/transport/rpc"
)

// The caller gives a restore up, and its requests take any time to arrive. The next restore undoes it, or repeats it.
func TestAbandonedRestoreDoesNotDisturbTheNextOne(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		var delay time.Duration
		transport := delayedRestores{h.Network.Attach(h.Main, "abandoning:1", ""), h.trial, &delay}
		abandoning, err := client.DialTransport(background, h.Main, transport, client.Config{Addresses: h.GetAddresses()})
		h.Require(err)
		selection, empty := client.Selection{Prefix: h.name}, h.getLastSnapshot()
		h.putIndexedSlide(100)
		intact := h.getLastSnapshot()
		for round := range 24 {
			abandoned, next := choose(h.random, empty, intact), choose(h.random, empty, intact)
			delay = choose(h.random, 0, h.drawDuration(20*time.Millisecond), 2*time.Second)
			ctx, cancel := context.WithCancel(background)
			h.Main.Go(func() { _, _ = abandoning.Restore(ctx, undeleteBucket, selection, abandoned.takenAt) }) // Its outcome is unknown.
			h.Sleep(h.drawDuration(10 * time.Millisecond))
			cancel()
			counts, err := h.sender.client.Restore(background, undeleteBucket, selection, next.takenAt)
			if h.Require(err); counts.HasFailures() {
				h.Fatalf("the restore of round %d has the counts %+v", round, counts)
			}
			h.Sleep(3 * time.Second)
			h.requireRestore(next, &client.RestoreCounts{})
		}
	})
}

// The first restore has read that the key is absent, and waits for a listing table. The second then moves the key's content out of its version.
func TestConcurrentRestoreMakesNoTileSeemLost(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSmallTiles("_deleted", 1)
		intact, key := h.getLastSnapshot(), h.name+"_files/0/0_deleted"
		h.deleteKeys(background, []string{key})
		h.putIndexedSlide(200)
		h.restartWithClockOffset(0) // That empties the caches.
		for _, machine := range h.Machines {
			for _, disk := range machine.CapacityDisks {
				disk.InjectDelay(300 * time.Millisecond)
			}
		}
		h.Main.Go(func() {
			h.Sleep(50 * time.Millisecond)
			h.Require(getError(h.sender.client.Restore(background, undeleteBucket, client.Selection{Prefix: key}, intact.takenAt)))
		})
		counts, err := h.sender.client.PlanRestore(background, undeleteBucket, client.Selection{Prefix: h.name}, intact.takenAt, func(client.RestoreChange) {})
		if expected := (client.RestoreCounts{DeletedCount: 201}); err != nil || counts != expected {
			h.Fatalf("the plan has the counts %+v and the error %v, expected %+v", counts, err, expected)
		}
	})
}

// delayedRestores delivers each request of a restore after delay, even if its context has ended.
type delayedRestores struct {
	rpc.Transport
	trial *trial
	delay *time.Duration
}

func (d delayedRestores) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if method == rpc.MethodRestore {
		d.trial.Sleep(*d.delay)
		ctx = background
	}
	return d.Transport.Call(ctx, address, method, timeout, body...)
}
