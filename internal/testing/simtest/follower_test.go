package simtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

const (
	followerSeedCount = 4
	followedBucket    = "followed"
	followedTileCount = 300
)

// followerModel is the processes that follow into one partition, one after the other.
type followerModel struct {
	*workload
	request    protocol.FollowerRequest
	isClaimed  bool
	ownerCount int
	// earlier is a save that the model sends again later, as a proxy may.
	earlier protocol.FollowerRequest
	// The cursors count up. The stored one is at least savedCursor, and at most sentCursor.
	savedCursor, sentCursor int
}

func newFollowerRequest(bucket string, partition, partitionCount int) protocol.FollowerRequest {
	name := clustermap.FollowerName{Bucket: bucket, Partition: partition, PartitionCount: partitionCount}
	return protocol.FollowerRequest{IsClaim: true, Follower: clustermap.Follower{FollowerName: name, Source: "source/", Owner: "first"}}
}

func (m *followerModel) updateRecord(ctx context.Context, sender *caller) {
	sent := &m.request.Follower
	if !m.request.IsClaim && m.drawBool(0.2) {
		if m.earlier.Follower.Owner != "" {
			_, _ = sender.client.UpdateFollower(ctx, m.earlier) // The next response shows any effect.
		}
		m.earlier, m.isClaimed = m.request, false
	}
	if m.request.IsClaim = !m.isClaimed || m.drawBool(0.1); m.request.IsClaim {
		m.ownerCount++
		sent.Owner, sent.Sequence, m.isClaimed = fmt.Sprint("owner-", m.ownerCount), 0, false
	} else {
		m.sentCursor++
		sent.Sequence, sent.Progress.Cursor = sent.Sequence+1, strconv.Itoa(m.sentCursor)
	}
	if m.request.Standby = nil; !m.request.IsClaim && sent.Partition == 1 {
		m.request.Standby = &protocol.Standby{Credentials: map[string]clustermap.Credential{
			getStandbyKey(m.sentCursor): {SecretKey: strings.Repeat("s", 16), Verbs: []clustermap.Verb{clustermap.VerbRead}, Bucket: followedBucket},
		}}
	}
	stored, err := sender.client.UpdateFollower(ctx, m.request)
	if err != nil {
		return
	} else if stored == nil {
		m.Fatalf("the record of %v is gone", sent.FollowerName)
	}
	cursor, _ := strconv.Atoi(stored.Progress.Cursor)
	// The delayed claim of an earlier process can replace the owner.
	m.isClaimed = stored.Owner == sent.Owner
	if cursor < m.savedCursor || cursor > m.sentCursor || m.isClaimed && !m.request.IsClaim && cursor != m.sentCursor {
		m.Fatalf("the cursor of %v is %d, expected %d to %d", sent.FollowerName, cursor, m.savedCursor, m.sentCursor)
	}
	m.savedCursor = cursor
}

// getStandbyKey changes seldom, because each change is one of the map.
func getStandbyKey(cursor int) string { return fmt.Sprint("standby-", cursor/20) }

func getFollowedKey(index int) string { return fmt.Sprintf("flat/%04d", index) }

// listFollowedRange compares a listing of ranges with the tiles, which never change.
func (w *workload) listFollowedRange(ctx context.Context, sender *caller) {
	start := w.random.IntN(followedTileCount)
	end := start + w.random.IntN(followedTileCount-start+1)
	ranges := []tile.SlideRange{{Prefix: "flat/", Start: getFollowedKey(start), End: getFollowedKey(end)}, {Prefix: "flat/0007x/"}}
	var listed, expected []string
	for len(ranges) > 0 {
		page, err := sender.client.ListSlideRanges(ctx, followedBucket, ranges)
		if err != nil {
			return
		}
		for _, found := range page.Tiles {
			listed = append(listed, found.Key)
		}
		ranges = page.Remaining
	}
	for index := start; index < end; index++ {
		expected = append(expected, getFollowedKey(index))
	}
	if expected = append(expected, "flat/0007x/other"); !slices.Equal(listed, expected) {
		w.Fatalf("the ranges have the keys %q, expected %q", listed, expected)
	}
}

func TestFollowerStateUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runLatestLevelSeeds(t, followerSeedCount, 39, func(r *trial, faults []fault) {
		owner, tiles := r.observer.client, []client.Tile{{Key: "flat/0007x/other"}}
		for index := range followedTileCount {
			tiles = append(tiles, client.Tile{Key: getFollowedKey(index), Data: []byte("tile")})
		}
		r.Require(owner.CreateBucket(background, followedBucket))
		r.waitUntil(func() (err error) {
			for _, result := range owner.PutBatch(background, followedBucket, tiles) {
				err = errors.Join(err, result.Err)
			}
			return err
		})
		r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
		w := r.startWorkload()
		var models []*followerModel
		for index, sender := range w.callers {
			models = append(models, &followerModel{workload: w, request: newFollowerRequest(followedBucket, index+1, len(w.callers))})
			w.startLoop(sender, 300*time.Millisecond, models[index].updateRecord)
			w.startLoop(sender, time.Second, w.listFollowedRange)
		}
		r.Sleep(time.Second)
		r.runRound(faults, w.callers)
		w.stop()
		r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
		r.WaitUntilHealthy()
		for _, machine := range r.Machines {
			machine.Kill()
		}
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		for _, model := range models {
			for sentCursor := model.sentCursor; model.savedCursor <= sentCursor; r.Sleep(time.Second) {
				model.updateRecord(background, r.observer)
			}
		}
		for _, action := range []control.AdminAction{control.ListCredentials, control.FailOver} {
			var response control.AdminResponse
			r.waitUntil(func() (err error) {
				response, err = control.Administer(background, r.Main, r.Admin, r.GetAddresses(), control.AdminRequest{Action: action, Bucket: followedBucket})
				return err
			})
			var expected []string
			if action == control.FailOver {
				expected = []string{getStandbyKey(models[0].savedCursor)}
			}
			enabled := slices.DeleteFunc(slices.Sorted(maps.Keys(response.Credentials)), func(key string) bool { return !strings.HasPrefix(key, "standby-") })
			if !slices.Equal(enabled, expected) {
				r.Fatalf("after %s, the copied credentials %q are enabled, expected %q", action, enabled, expected)
			}
		}
	})
}

// loseQuorumOfBackup recovers the groups of three machines, and returns the follower's request from before that.
func (s *recoveryScenario) loseQuorumOfBackup(chooseMachines func() []*simcluster.Machine) protocol.FollowerRequest {
	request := newFollowerRequest(simcluster.Bucket, 1, 1)
	s.Require(getError(s.client.UpdateFollower(background, request)))
	request.IsClaim, request.Follower.Sequence = false, 1
	request.Follower.Progress = clustermap.FollowerProgress{Cursor: "cursor", CompleteUntil: s.Main.WallTime()}
	s.Require(getError(s.client.UpdateFollower(background, request)))
	if current := s.WaitUntilHealthy(); current.ReplicationLagSeconds == nil {
		s.Fatalf("the status has no lag: %+v", current.Backups)
	}
	s.failUnderLoad(chooseMachines(), (*simcluster.Machine).WipeSSD)
	startIfStopped(s.Machines...)
	s.Sleep(10 * time.Second)
	s.runRecovery(true)
	s.Sleep(10 * time.Second)
	if current := s.GetStatus(); len(current.Backups) != 1 || current.ReplicationLagSeconds != nil {
		s.Fatalf("after the recovery, the backups are %+v, expected one without a lag", current.Backups)
	}
	return request
}

// A forced recovery can lose tiles that the follower has copied.
func TestRecoveryOfABackupDiscardsItsProgress(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 12, ShardCount: 12}, func(s *recoveryScenario) {
		request := s.loseQuorumOfBackup(func() []*simcluster.Machine {
			controlMembers := s.chooseMembers(clustermap.ControlShard, clustermap.VoterCount)
			for _, shard := range s.findNewestMap().Shards {
				isControlMember := func(machine *simcluster.Machine) bool { return slices.Contains(controlMembers, machine) }
				if others := slices.DeleteFunc(s.chooseMembers(shard.ID, clustermap.VoterCount), isControlMember); len(others) >= 3 {
					return others[:3]
				}
			}
			s.Fatalf("every shard shares three machines with the control group")
			return nil
		})
		request.Follower.Sequence++
		if stored, err := s.client.UpdateFollower(background, request); err != nil || stored == nil || stored.Owner != "" || stored.Progress.Cursor != "" || stored.Progress.DiscardedCursor != "cursor" {
			s.Fatalf("a save after the recovery returned %+v and %v, expected no owner, and the cursor only as the discarded one", stored, err)
		}
	})
}

func TestRecoveryOfABackupsControlGroupSuspendsItsDeletes(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		request := s.loseQuorumOfBackup(func() []*simcluster.Machine { return s.chooseMembers(clustermap.ControlShard, 3) })
		request.IsClaim = true
		if stored, err := s.client.UpdateFollower(background, request); err != nil || stored.Progress.Suspension == "" || stored.Progress.Cursor != "" {
			s.Fatalf("a claim after the recovery returned %+v and %v, expected a suspension and no cursor", stored, err)
		}
	})
}
