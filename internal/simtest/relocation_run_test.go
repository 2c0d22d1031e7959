package simtest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/rpc"
	"stripeseal/internal/simcluster"
)

// largePartRefuser is a partRefuser that passes the chunks of small runs.
type largePartRefuser struct{ partRefuser }

func (r largePartRefuser) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if len(slices.Concat(body...)) < 16<<10 {
		return r.Transport.Call(ctx, address, method, timeout, body...)
	}
	return r.partRefuser.Call(ctx, address, method, timeout, body...)
}

func TestRecoveryFromRelocationRuns(t *testing.T) { checkRecoveryAfterRelocationRuns(t, false) }

func TestRecoveryFromTheRunAfterRelocationRuns(t *testing.T) {
	checkRecoveryAfterRelocationRuns(t, true)
}

// Long keys keep the next ordinary run from fitting, until the loss of the SSDs or, with hasOrdinaryRun, until before it.
func checkRecoveryAfterRelocationRuns(t *testing.T, hasOrdinaryRun bool) {
	isFailing := false
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport = largePartRefuser{partRefuser{partRejector{config.Transport, &isFailing}}}
	}}
	options.Settings.ReclaimTime = 4 * time.Second
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		checkpointed, undo := s.waitForCheckpoints(), s.allowUndo()
		keys := slices.Sorted(maps.Keys(s.allowed))
		isFailing = true
		later := []client.Tile{{Key: keys[0], Data: []byte("overwritten")}}
		for index := range 300 {
			later = append(later, client.Tile{Key: fmt.Sprint("later/", getRandomName(index, 900)), Data: make([]byte, 4000)})
		}
		s.putTiles(later)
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
