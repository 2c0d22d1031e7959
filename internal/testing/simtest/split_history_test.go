package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// A prefix delete starts at each step of some splits. One of those steps is between the last copy of the write history
// and the handoff of the catalog's range.
func TestAbandonedPutDoesNotUndoPrefixDeleteDuringHandoff(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		var buckets, prefixes []string
		for index := range 8 {
			buckets = append(buckets, fmt.Sprint("bucket-", index))
			r.Require(gateway.CreateBucket(background, buckets[index]))
		}
		release := r.abandonBehindProxy(false)
		r.Sleep(2 * minCallerTimeout)
		r.onStep = func(step simcluster.Step) {
			if step.Method != rpc.MethodSplitStep {
				return
			}
			prefix := fmt.Sprintf("deleted-%d/", len(prefixes))
			prefixes = append(prefixes, prefix)
			for _, bucket := range buckets {
				r.Main.Go(func() { r.Require(getError(gateway.DeletePrefix(background, bucket, prefix, time.Time{}))) })
			}
			r.Sleep(50 * time.Millisecond)
		}
		r.putUntilShardCount(2)
		r.onStep = nil
		r.Sleep(2 * time.Second)
		for _, bucket := range buckets {
			for _, prefix := range prefixes {
				abandoned := release()
				abandoned.timing.SignatureAge = 0
				_, err := gateway.Put(router.WithCaller(background, abandoned), bucket, r.newTile(prefix+"0", 100))
				r.requireErrorIs("the abandoned put to "+bucket+"/"+prefix, err, client.ErrRefused)
			}
		}
	})
}
