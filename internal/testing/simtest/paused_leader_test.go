package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// The leader has only followed the later delete, so it asks the other replicas for its age. Its clock stops
// between the gateway's reading and that query.
func TestLeaderClockThatStopsBeforeAHistoryQueryDoesNotHideDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		gateway := r.newCaller("gateway:1")
		r.Require(r.observer.putTiles(background, r.newTile(key, 100), r.newTile("slide/1", 100)))
		abandoned := newRemoteCaller(gateway.process, time.Millisecond)
		r.Sleep(2 * minCallerTimeout)
		r.Require(r.observer.deleteTiles(background, key))
		// The two followers that remain cannot replace the paused leader.
		for _, voter := range r.findShard()[:2] {
			voter.Kill()
		}
		r.Sleep(5 * failoverTime)
		r.onStep = func(step simcluster.Step) {
			if step.Method == rpc.MethodReadHistory {
				r.onStep = nil
				step.Machine.Process.PauseWithClock()
				r.World.After(400*time.Millisecond, step.Machine.Process.Resume)
				r.Sleep(time.Microsecond)
			}
		}
		if r.requireRefusedPut(gateway.client, abandoned, key); r.onStep != nil {
			r.Fatalf("the leader has sent no history query")
		}
	})
}

// The leader asks the catalog for the age of the later prefix delete. Its clock stops between the gateway's reading
// and that query. Some of the directories have another leader than their catalog records.
func TestLeaderClockThatStopsBeforeACatalogQueryDoesNotHidePrefixDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 5}, func(r *trial) {
		gateway := r.newCaller("gateway:1")
		for index := range 5 {
			r.Sleep(2 * time.Second)
			directory, abandoned := fmt.Sprintf("slide-%d/", index), newRemoteCaller(gateway.process, time.Millisecond)
			r.Sleep(minCallerTimeout + 20*time.Millisecond)
			r.Require(r.observer.deletePrefix(background, directory))
			// The first put of a directory needs a second fence, with which the gateway would read the clock again.
			r.Require(r.observer.putTiles(background, r.newTile(directory+"1", 100)))
			r.onStep = func(step simcluster.Step) {
				if step.Method == rpc.MethodFindPrefixDelete {
					r.onStep = nil
					step.Machine.Process.PauseWithClock()
					r.World.After(100*time.Millisecond, step.Machine.Process.Resume)
					r.Sleep(time.Microsecond)
				}
			}
			if r.requireRefusedPut(gateway.client, abandoned, directory+"0"); r.onStep != nil {
				r.Fatalf("the leader has sent no catalog query")
			}
		}
	})
}

// Without two of its followers, no other leader is elected during the pause.
func TestLongStopOfALeaderClockDoesNotHidePrefixDelete(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 8, ShardCount: 8}, func(r *trial) {
		gateway := r.newCaller("gateway:1")
		r.Sleep(6 * time.Second)
		directory, abandoned := "slide-0/", newRemoteCaller(gateway.process, time.Millisecond)
		r.Sleep(time.Second)
		r.Require(r.observer.deletePrefix(background, directory))
		r.checkPutAcrossLongStop(gateway.client, abandoned, directory)
	})
}

// checkPutAcrossLongStop stops the leader's clock while it asks the catalog about an abandoned put to a deleted directory.
func (r *trial) checkPutAcrossLongStop(gateway *client.Client, abandoned router.Caller, directory string) {
	r.Require(r.observer.putTiles(background, r.newTile(directory+"1", 100)))
	r.onStep = func(step simcluster.Step) {
		if step.Method != rpc.MethodFindPrefixDelete {
			return
		}
		r.onStep = nil
		current, paused := step.Machine.Node.Agent.GetMap(), []*simcluster.Machine{step.Machine}
		for _, id := range current.FindShard(tile.NewRoutingKey(simcluster.Bucket, directory+"0")).Nodes[3:] {
			paused = append(paused, r.Machines[slices.Index(r.GetAddresses(), current.GetNode(id).Address)])
		}
		step.Machine.Process.PauseWithClock()
		for _, machine := range paused {
			machine.Process.Pause()
			r.World.After(70*time.Second, machine.Process.Resume)
		}
		r.Sleep(time.Microsecond)
	}
	_, putError := gateway.Put(router.WithCaller(background, abandoned), simcluster.Bucket, r.newTile(directory+"0", 100))
	r.Sleep(80 * time.Second)
	if err := r.observer.headTile(background, directory+"0"); !errors.Is(err, client.ErrNotFound) || r.onStep != nil {
		r.Fatalf("the abandoned put returned %v and Head returned %v, expected ErrNotFound after a catalog query", putError, err)
	}
}
