package simtest

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestLargePutIsRefusedAfterItsRetryPeriod(t *testing.T) {
	t.Parallel()
	// The limit is the retry period, one timeout of 8.4 s, and the elections after the kills.
	const retryPeriod, limit = 20 * time.Second, 31 * time.Second
	options := simcluster.Options{NodeCount: 5, ShardCount: 5, CapacitySize: 1 << 30, Configure: func(config *node.Config) { config.JournalCapacity = 32 << 20 }}
	runTrial(t, options, func(r *trial) {
		r.Machines[3].Kill()
		r.Machines[4].Kill()
		startedAt := r.World.Now()
		_, err := r.observer.client.PutObject(background, simcluster.Bucket, client.Object{Key: "large", Content: bytes.NewReader(make([]byte, 64<<20))})
		if elapsed := r.World.Now() - startedAt; !errors.Is(err, client.ErrUnavailable) || elapsed < retryPeriod || elapsed > limit {
			r.Fatalf("the put returned %v after %v, expected a refusal after %v to %v", err, elapsed, retryPeriod, limit)
		}
		t.Logf("refused after %v", r.World.Now()-startedAt)
	})
}
