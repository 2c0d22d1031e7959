package simtest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// recordPurgeRequests purges the name, and returns its distinct requests.
func (h *slideHistory) recordPurgeRequests() (bodies []string) {
	h.dialWithVerbs("PURGER", clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbDelete)
	purger := h.dialWithStub("PURGER", func(method rpc.Method, body []byte) []byte {
		if method == rpc.MethodPurge && !slices.Contains(bodies, string(body)) {
			bodies = append(bodies, string(body))
		}
		return nil
	})
	h.Require(getError(purger.PurgeName(background, undeleteBucket, h.name)))
	return bodies
}

func TestDelayedPurgeRequestErasesNoLaterRetainedTile(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSlide(20)
		h.deleteAll()
		bodies := h.recordPurgeRequests()
		if count := h.GetStatus().RetainedTileCount; count != 0 {
			h.Fatalf("%d tiles are retained after the purge, expected 0", count)
		}
		h.putSlide(20)
		intact := h.getLastSnapshot()
		h.deleteAll()
		h.killAll()
		startIfStopped(h.Machines...)
		h.WaitUntilHealthy()
		network, acceptedCount := h.Network.Attach(h.Main, "delayed:1", "PURGER"), 0
		for _, body := range bodies {
			for _, address := range h.GetAddresses() {
				response, err := network.Call(background, address, rpc.MethodPurge, time.Second, []byte(body))
				if h.Require(err); protocol.ReadHeader(wire.NewReader(response)).Status == protocol.StatusOK {
					acceptedCount++
				}
			}
		}
		if acceptedCount < len(bodies) {
			h.Fatalf("the leaders have accepted %d of %d delayed requests", acceptedCount, len(bodies))
		}
		h.Sleep(20 * time.Second)
		h.requireRestore(intact, &client.RestoreCounts{RestoredCount: 21})
	})
}

// A client of version 2.1 cannot return the bound of a purge.
func TestPurgeWithoutABoundIsRefusedOnlyForRetainedTiles(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		h.putSlide(20)
		h.deleteAll()
		for prefix, isRefused := range map[string]bool{h.name: true, "other": false} {
			shard := h.findNewestMap().FindShard(h.getSlideKey()).ID
			request := protocol.PurgeRequest{Bucket: undeleteBucket, Prefixes: []string{prefix}}
			_, err := h.Machines[0].Node.Shards.Router.Call(background, shard, rpc.MethodPurge, time.Second, request.Encode()...)
			if err != nil != isRefused || isRefused && !strings.Contains(err.Error(), "later client") {
				h.Fatalf("the purge of %q returned %v, with isRefused %v", prefix, err, isRefused)
			}
		}
	})
}

func (h *slideHistory) getSlideKey() tile.RoutingKey {
	return tile.NewRoutingKey(undeleteBucket, h.name+"_files/12/0_0")
}

// listPlannedKeys returns the sorted keys that a restore of the whole bucket as of asOf would report with action.
func listPlannedKeys(sender *client.Client, bucket string, asOf time.Time, action protocol.RestoreAction) (keys []string, err error) {
	_, err = sender.PlanRestore(background, bucket, client.Selection{}, asOf, func(change client.RestoreChange) {
		if change.Action == action {
			keys = append(keys, change.Key)
		}
	})
	slices.Sort(keys)
	return keys, err
}

func TestUnreadableListsRetainedTiles(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 0, func(h *slideHistory) {
		settings := clustermap.Settings{SlideIndexDelay: time.Hour, RepairDelay: time.Second}
		h.Require(getError(h.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: settings})))
		h.putSlide(100)
		intact := h.getLastSnapshot()
		h.deleteAll()
		h.Sleep(10 * time.Second)
		for _, machine := range h.Machines[:3] {
			machine.Kill()
			machine.WipeCapacityDisks()
		}
		startIfStopped(h.Machines...)
		h.Sleep(30 * time.Second)
		lostKeys, err := listPlannedKeys(h.sender.client, undeleteBucket, intact.takenAt, protocol.RestoreLost)
		if h.Require(err); len(lostKeys) == 0 {
			h.Fatalf("none of the keys %q is lost", slices.Sorted(maps.Keys(intact.tiles)))
		}
		scenario := &recoveryScenario{Cluster: h.Cluster}
		var summary, tiles strings.Builder
		h.Require(errors.Join(scenario.newCommand(&summary).PrintUnreadable(background, false), scenario.newCommand(&tiles).PrintUnreadable(background, true)))
		if !strings.Contains(summary.String(), "UNREADABLE RETAINED TILES") || strings.Contains(summary.String(), "No tile") {
			h.Fatalf("%d retained tiles are lost, but the output is:\n%s", len(lostKeys), &summary)
		}
		var expected []string
		for _, key := range append(lostKeys, h.name+"/scan.tiff") {
			expected = append(expected, fmt.Sprintf("%s\t%q\tretained\n", undeleteBucket, key))
		}
		slices.Sort(expected)
		if listed := slices.Sorted(strings.Lines(tiles.String())); !slices.Equal(listed, slices.Compact(expected)) {
			h.Fatalf("the listed tiles are %q, expected %q", listed, expected)
		}
		// An import must not copy a deleted tile again.
		h.Require(scenario.newCommand(nil).VisitUnreadable(background, func(_, key string) { h.Fatalf("%q is listed as a live tile", key) }))
	})
}

func TestRestoreCompletesNoSlideWithADeniedKey(t *testing.T) {
	runWithUndeletePeriod(t, 1, time.Hour, 150, func(h *slideHistory) {
		owner, other := h.sender.client, h.newSlideHistory(h.sender, "case-2", h.period)
		h.putSlide(400)
		other.putSlide(20)
		markers := []string{h.name + "_files/_SUCCESS", other.name + "_files/_SUCCESS"}
		for _, marker := range markers {
			h.Require(getError(owner.Put(background, undeleteBucket, client.Tile{Key: marker})))
		}
		h.Sleep(10 * time.Second)
		asOf := h.Main.WallTime()
		h.Sleep(time.Second)
		h.Require(getError(owner.DeletePrefix(background, undeleteBucket, "", time.Time{})))
		h.Require(findResultError(owner.PutBatch(background, undeleteBucket, h.newSlide(h.name+"_files", 1))))
		hold := newLegalHold(h.name + "_files/12/0_0")
		hold.IsPartial = true
		h.Require(owner.SetLegalHolds(background, undeleteBucket, hold))
		for _, deniedCount := range []int{1, 0} {
			counts, err := owner.Restore(background, undeleteBucket, client.Selection{}, asOf)
			h.Require(err)
			records, current := h.verifySlideRecords(), h.findNewestMap()
			first, second := records.findSlide(current, undeleteBucket, markers[0]), records.findSlide(current, undeleteBucket, markers[1])
			if counts.DeniedCount != deniedCount || first.IsComplete() != (deniedCount == 0) || !second.IsComplete() {
				h.Fatalf("the restore has the counts %+v, expected %d denied; the slides are %+v and %+v", counts, deniedCount, first, second)
			}
			if deniedCount > 0 {
				h.Require(owner.ReleaseLegalHolds(background, undeleteBucket, hold))
			}
		}
	})
}

// A recovery can take the shards of an object and of its pieces back to different times.
func TestUnreadableListsARetainedObjectWithoutAPiece(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3, Settings: clustermap.Settings{ChunkSize: 16 << 10}}, func(r *trial) {
		owner := r.observer.client
		r.Require(owner.CreateBucket(background, scratchBucket))
		r.Require(getError(owner.PutObject(background, scratchBucket, newObject(uploadKey, r.newObjectContent(600_000)))))
		r.deleteMiddlePiece()
		r.Require(getError(owner.PutObject(background, scratchBucket, newObject("intact", r.newObjectContent(600_000)))))
		r.Require(owner.SetBucketSettings(background, scratchBucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
		r.Require(findResultError(owner.DeleteBatch(background, scratchBucket, []string{uploadKey, "intact"})))
		// Later tiles fill the stripes of the pieces that are still staged.
		for index := range 12 {
			r.Require(r.observer.putTiles(background, r.newSlide(fmt.Sprint("filler-", index), 40)...))
		}
		r.Sleep(checkpointTime)
		loseSSDs(r.Machines[:3])
		scenario, output := &recoveryScenario{Cluster: r.Cluster}, &strings.Builder{}
		scenario.runRecovery(true, "Recovered groups")
		r.Sleep(20 * time.Second)
		r.Require(scenario.newCommand(output).PrintUnreadable(background, true))
		listed := slices.DeleteFunc(slices.Collect(strings.Lines(output.String())), func(line string) bool { return !strings.HasPrefix(line, scratchBucket) })
		if expected := fmt.Sprintf("%s\t%q\tretained\n", scratchBucket, uploadKey); !slices.Equal(listed, []string{expected}) {
			r.Fatalf("the listed tiles are %q, expected %q", listed, expected)
		}
	})
}
