package simtest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// TestSDKRetryWithAForgottenResultUndoesNothing has the same retry with a number.
func TestKnownBugCRTRetryAfterTheDetailedHistoryUndoesADelete(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the retry has undone the delete", func(t *testing.T) {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			newCRTAttempt := func() context.Context {
				attempt := r.newSDKAttempt("applied", 2)
				router.GetWriteOptions(attempt).Caller.(*remoteCaller).timing.IsUnnumbered = true
				return attempt
			}
			gateway, source := r.Dial(r.Main, "gateway:1"), r.newTile("slide/0", 100)
			r.Require(getError(gateway.Put(newCRTAttempt(), simcluster.Bucket, source)))
			r.Require(r.observer.deleteTiles(background, source.Key))
			others := make([]client.Tile, 256)
			for index := range others {
				others[index].Key = fmt.Sprint("slide/other-", index)
			}
			for range 7 {
				r.Require(gateway.PutBatch(background, simcluster.Bucket, others)[0].Err)
				r.Sleep(5 * time.Minute)
			}
			_, err := gateway.Put(newCRTAttempt(), simcluster.Bucket, source)
			if r.observer.headTile(background, source.Key) == nil {
				r.Fatalf("the retry has undone the delete after 35 minutes, and returned %v", err)
			}
		})
	})
}
