package simtest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

// Without an outage, a refusal of a repeated request must be true of the whole call.
func TestS3CallsTakeEffectOnceWithoutFaults(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		load := &workload{trial: r}
		load.startS3Callers()
		r.Sleep(5 * time.Minute)
		load.stopCallers()
	})
}

// delayedSenders each send request so that the gateway has all of it after delay. The caller waits for the response.
var delayedSenders = map[string]func(gateway *caller, request s3Request, delay time.Duration) error{
	"queued after signing": func(gateway *caller, request s3Request, delay time.Duration) error {
		gateway.Sleep(delay)
		return gateway.serveRequest(request)
	},
	"slow body": func(gateway *caller, request s3Request, delay time.Duration) error {
		request.bodyDelay = delay
		return gateway.serveRequest(request)
	},
	"old ticket": func(gateway *caller, request s3Request, delay time.Duration) error {
		ticket, err := gateway.serveTicketRequest(gateway.drawCallID(), request.tile.Key)
		gateway.Require(err)
		request.ticket, request.invocationID, request.bodyDelay = ticket, "", delay
		return gateway.serveRequest(request)
	},
}

// checkDelayedWritesOfUnchangedKeys requires that delayed writes succeed while other keys of their slide change.
func checkDelayedWritesOfUnchangedKeys(t *testing.T, sender string, maxDelay time.Duration) {
	runScenario(t, simcluster.Options{NodeCount: 5}, func(r *trial) {
		tiles, gateway := r.newSlide("slide", 120), r.newCaller(gatewayAddress)
		r.Require(r.observer.putTiles(background, tiles[:len(tiles)/2]...))
		r.Sleep(3 * time.Second)
		load := &workload{trial: r}
		load.startLoop(r.observer, time.Second, func(context.Context, *caller) {
			key := fmt.Sprintf("slide/12/other_%d.jpeg", r.random.IntN(1000))
			r.Require(r.observer.putTiles(background, r.newTile(key, 100)))
			r.Require(r.observer.deleteTiles(background, key))
		})
		sched.RunParallel(r.Main, len(tiles), func(index int) {
			request := s3Request{kind: history.Put, tile: r.newTile(tiles[index].Key, 100)}
			if r.drawBool(0.2) {
				request = s3Request{kind: history.Delete, tile: client.Tile{Key: tiles[index].Key}}
			} else {
				r.notePuts(request.tile)
			}
			request.invocationID = choose(r.random, "", r.drawCallID())
			calledAt, delay := r.observer.beginCall(), r.drawDuration(maxDelay)
			if err := delayedSenders[sender](gateway, r.signRequest(request), delay); err != nil {
				r.Fatalf("the %s of the unchanged key %q failed after a delay of %v: %v", request.kind, request.tile.Key, delay, err)
			}
			r.recordOperation(describeWrite(request.kind, sender, request.tile), calledAt, nil)
			_ = r.observer.headTile(background, request.tile.Key)
		})
		load.stopCallers()
	})
}

func TestChangesOfOtherKeysRefuseNoDelayedWrite(t *testing.T) {
	t.Parallel()
	for sender := range delayedSenders {
		t.Run(sender, func(t *testing.T) { checkDelayedWritesOfUnchangedKeys(t, sender, 50*time.Second) })
	}
}

// A signature is valid for 15 minutes.
func TestChangesOfOtherKeysDoNotRefuseLongDelayedWrite(t *testing.T) {
	t.Parallel()
	for sender := range delayedSenders {
		t.Run(sender, func(t *testing.T) {
			checkDelayedWritesOfUnchangedKeys(t, sender, 14*time.Minute)
		})
	}
}
