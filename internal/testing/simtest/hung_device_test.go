package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestReadsSucceedWhileTheLeadersSSDHangs(t *testing.T) {
	t.Parallel()
	disableCaches := func(config *node.Config) { config.PayloadCacheSize, config.CacheSize = -1, 1 }
	runTrial(t, simcluster.Options{ShardCount: 1, Configure: disableCaches}, func(r *trial) {
		r.putSlide("slide", 1)
		r.Sleep(time.Second)
		r.findShard()[0].SSD.InjectHang(true)
		if _, _, err := r.observer.client.Get(background, simcluster.Bucket, r.keys[0]); err != nil {
			r.Fatalf("a read failed while one SSD hangs: %v", err)
		}
	})
}
