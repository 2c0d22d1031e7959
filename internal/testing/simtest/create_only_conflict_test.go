package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
)

// A put that yields to a gateway's earlier call must not count as applied just before a concurrent overwrite.
func TestCreateOnlyPutToAContendedKeyIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		const key = "slide/0"
		r.Require(getError(r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: key})))
		creator := r.dialWithScope("creator", simcluster.Bucket, "", clustermap.VerbCreate)
		sched.RunParallel(r.Main, 48, func(task int) {
			for deadline := r.Main.Now() + time.Second; r.Main.Now() < deadline && !t.Failed(); {
				switch {
				case task < 4:
					if _, err := creator.Put(background, simcluster.Bucket, client.Tile{Key: key, Data: []byte("other")}); err == nil {
						t.Error("a create-only put over an existing key is acknowledged")
					}
				case task < 8:
					_, _ = r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: key}) // A contended put may be refused.
				default:
					ctx := router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond))
					r.Sleep(time.Duration(50+task) * time.Millisecond)
					_, _ = r.Machines[task%5].Node.Client.Put(ctx, simcluster.Bucket, client.Tile{Key: key})
				}
			}
		})
	})
}
