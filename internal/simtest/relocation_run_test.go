package simtest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/rpc"
	"stripeseal/internal/simcluster"
	"stripeseal/internal/status"
)

// largePartRefuser is a partRefuser that passes the chunks of small runs.
type largePartRefuser struct{ partRefuser }

func (r largePartRefuser) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if len(slices.Concat(body...)) < 16<<10 {
		return r.Transport.Call(ctx, address, method, timeout, body...)
	}
	return r.partRefuser.Call(ctx, address, method, timeout, body...)
}

// newRefusingOptions returns those of one shard whose large runs are refused while isFailing is set.
func newRefusingOptions(isFailing *bool, splitTileCount int64) simcluster.Options {
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport, config.SplitTileCount = largePartRefuser{partRefuser{partRejector{config.Transport, isFailing}}}, splitTileCount
	}}
	options.Settings.ReclaimTime = 4 * time.Second
	return options
}

// newTilesWithLongKeys returns enough for a run that largePartRefuser refuses.
func newTilesWithLongKeys() (tiles []client.Tile) {
	for index := range 300 {
		tiles = append(tiles, client.Tile{Key: fmt.Sprint("later/", getRandomName(index, 900)), Data: make([]byte, 4000)})
	}
	return tiles
}

func TestKnownBugSegmentsOfOverwrittenTilesWaitForARefusedRun(t *testing.T) {
	knownbug.ExpectFailure(t, "expected half of the deleted bytes reclaimed", func(t *testing.T) { checkReclaimWithRefusedRuns(t, true, 0) })
}

func TestKnownBugSegmentsFromBeforeASplitWaitForARefusedRun(t *testing.T) {
	knownbug.ExpectFailure(t, "expected half of the deleted bytes reclaimed", func(t *testing.T) { checkReclaimWithRefusedRuns(t, false, 800) })
}

func TestSegmentsDoNotWaitForARefusedRun(t *testing.T) { checkReclaimWithRefusedRuns(t, false, 0) }

// checkReclaimWithRefusedRuns deletes three quarters of the checkpointed tiles, and with hasOverwrites overwrites some of each segment.
func checkReclaimWithRefusedRuns(t *testing.T, hasOverwrites bool, splitTileCount int64) {
	isFailing := false
	runRecoveryScenario(t, newRefusingOptions(&isFailing, splitTileCount), func(s *recoveryScenario) {
		checkpointed, keys := s.waitForCheckpoints(), slices.Sorted(maps.Keys(s.allowed))
		isFailing = true
		s.putTiles(newTilesWithLongKeys())
		s.WaitForStatus("the split", time.Minute, func(current *status.Status) bool { return splitTileCount == 0 || current.ShardCount > 1 })
		for index, key := range keys {
			if index%4 != 0 {
				s.deleteTile(key)
			} else if hasOverwrites && index%8 == 0 {
				s.putTiles([]client.Tile{{Key: key, Data: []byte("overwritten")}})
			}
		}
		s.Sleep(time.Minute)
		// A child's dead bytes vanish with its compaction, but the parent keeps the segments.
		if storedBytes := s.GetStatus().StoredBytes; storedBytes > checkpointed.StoredBytes {
			s.Fatalf("%d bytes are stored and %d were before, expected half of the deleted bytes reclaimed", storedBytes, checkpointed.StoredBytes)
		}
	})
}

func TestRecoveryFromRelocationRuns(t *testing.T) { checkRecoveryAfterRelocationRuns(t, false) }

func TestRecoveryFromTheRunAfterRelocationRuns(t *testing.T) {
	checkRecoveryAfterRelocationRuns(t, true)
}

// Long keys keep the next ordinary run from fitting, until the loss of the SSDs or, with hasOrdinaryRun, until before it.
func checkRecoveryAfterRelocationRuns(t *testing.T, hasOrdinaryRun bool) {
	isFailing := false
	runRecoveryScenario(t, newRefusingOptions(&isFailing, 0), func(s *recoveryScenario) {
		checkpointed, undo := s.waitForCheckpoints(), s.allowUndo()
		keys := slices.Sorted(maps.Keys(s.allowed))
		isFailing = true
		s.putTiles(append([]client.Tile{{Key: keys[0], Data: []byte("overwritten")}}, newTilesWithLongKeys()...))
		// The second wave empties the segments that the first relocation run names.
		for _, keptStride := range []int{4, 16} {
			for index, key := range keys {
				if index%keptStride != 0 {
					s.deleteTile(key)
				}
			}
			s.Sleep(30 * time.Second)
		}
		// Only the segment of the overwritten tile has to stay.
		if current := s.GetStatus(); current.DeadBytes > checkpointed.LiveBytes/4 || current.CheckpointLagSeconds < 50 {
			s.Fatalf("%d of %d bytes are dead with a lag of %.0f s, expected a reclaim without an ordinary run", current.DeadBytes, checkpointed.LiveBytes, current.CheckpointLagSeconds)
		}
		if hasOrdinaryRun {
			isFailing = false
			s.Sleep(5 * time.Minute)
			checkpointed = s.waitForCheckpoints()
		} else {
			undo()
		}
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		for index, key := range keys {
			if index%16 != 0 {
				s.deleteTile(key)
				continue
			}
			// The last slides, and the overwrite in an ordinary run, may have been staged.
			isSealed := key < "old-4" && (index > 0 || !hasOrdinaryRun)
			if _, _, err := s.client.Get(background, simcluster.Bucket, key); isSealed && err != nil && s.allowed[key][0] != nil {
				s.Fatalf("the kept tile %s is lost: %v", key, err)
			}
		}
		s.verifyAfterUndo(checkpointed.StagedBytes)
	})
}
