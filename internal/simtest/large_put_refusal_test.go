package simtest

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/knownbug"
	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
)

func TestLargePutIsRefusedAfterItsRetryPeriod(t *testing.T) {
	t.Parallel()
	// Pieces are retried for 20 s after a first timeout, and the last retry has a timeout too.
	requireLargePutRefusal(t, 20*time.Second+2*10*time.Second)
}

// The limit is the retry period of 20 s and one timeout.
func TestKnownBugLargePutIsRefusedLate(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "expected a refusal within 28s", func(t *testing.T) { requireLargePutRefusal(t, 28*time.Second) })
}

func requireLargePutRefusal(t *testing.T, limit time.Duration) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 5, CapacitySize: 1 << 30, Configure: func(config *node.Config) { config.JournalCapacity = 32 << 20 }}
	runTrial(t, options, func(r *trial) {
		r.Machines[3].Kill()
		r.Machines[4].Kill()
		startedAt := r.World.Now()
		_, err := r.observer.client.PutObject(background, simcluster.Bucket, client.Object{Key: "large", Content: bytes.NewReader(make([]byte, 64<<20))})
		if elapsed := r.World.Now() - startedAt; !errors.Is(err, client.ErrUnavailable) || elapsed > limit {
			r.Fatalf("the put returned %v after %v, expected a refusal within %v", err, elapsed, limit)
		}
		t.Logf("refused after %v", r.World.Now()-startedAt)
	})
}
