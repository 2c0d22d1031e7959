package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

// listMachinesWithText searches the disks of the running machines.
func (r *trial) listMachinesWithText(text string) (addresses []string) {
	for _, machine := range r.Machines {
		for _, disk := range machine.GetDisks() {
			for _, block := range disk.IterateBlocks() {
				if machine.IsRunning() && bytes.Contains(block, []byte(text)) {
					addresses = append(addresses, machine.Address)
				}
			}
		}
	}
	return slices.Compact(addresses)
}

// compactionCounter counts the compactions of the control group's state, because kv.Memory keeps no earlier value that a search could find.
type compactionCounter struct {
	kv.Store
	count *int
}

func (c compactionCounter) Compact(span kv.Span, pattern *kv.KeyPattern) error {
	if bytes.Equal(span.Start, control.StateSpan.Start) {
		*c.count++
	}
	return c.Store.Compact(span, pattern)
}

// The follower has forgotten one slide by itself, and has stopped before the delete of another. A third still has a tile.
func TestPurgeErasesTheNamesThatAFollowerHasStored(t *testing.T) {
	t.Parallel()
	const forgotten, stored, live = "study/patient-one/", "study/patient-two/", "study/other/"
	compactionCount := 0
	configure := func(config *node.Config) { config.Store = compactionCounter{config.Store, &compactionCount} }
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 3, Configure: configure}, func(r *trial) {
		owner, request := r.observer.client, newFollowerRequest(followedBucket, 1, 1)
		r.Require(errors.Join(owner.CreateBucket(background, followedBucket), getError(owner.Put(background, followedBucket, r.newTile(live+"0", 100)))))
		r.Require(getError(owner.UpdateFollower(background, request)))
		request.IsClaim, request.Follower.Progress.Error = false, "copy "+stored+"0: timeout"
		for _, slide := range []string{forgotten, stored} {
			request.Follower.Sequence++
			request.Follower.Progress.IncompleteSlides = []clustermap.IncompleteSlide{{Slide: slide}, {Slide: live}}
			request.Follower.Progress.ProtectedDirectories = []string{live, slide + "protected/"}
			request.Follower.Progress.DeleteScans = []clustermap.DeleteScan{{Prefix: slide + "scanned/"}, {Prefix: live}}
			r.Require(getError(owner.UpdateFollower(background, request)))
		}
		if r.Sleep(5 * time.Second); len(r.listMachinesWithText(forgotten)) == 0 {
			r.Fatalf("no disk has %q before the purge", forgotten)
		}
		result, err := owner.Purge(background, followedBucket, "study/")
		if addresses := r.listMachinesWithText("patient-"); err != nil || len(result.PendingNodes)+len(addresses) > 0 {
			r.Fatalf("the purge returned the pending nodes %v and the error %v, and %v have a name", result.PendingNodes, err, addresses)
		}
		if compactionCount < clustermap.VoterCount {
			r.Fatalf("the control group's state had %d compactions, expected one on each replica", compactionCount)
		}
		request.IsClaim = true
		record, err := owner.UpdateFollower(background, request)
		r.Require(err)
		if text := fmt.Sprintf("%+v", record.Progress); strings.Contains(text, "patient-") || strings.Count(text, live) != 3 {
			r.Fatalf("the follower's progress is %s, expected only %q in each of its three lists", text, live)
		}
	})
}
