package client

import (
	"testing"
	"time"

	"stripeseal/internal/testing/simnet"
)

func TestDeletePrefixRetriesAnOverloadOnlyWhileItProgresses(t *testing.T) {
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, makeTiles("lab/s%d/t", 40, 4)))
		cluster.overloadedShard = 1
		cluster.world.After(client.timeout*3/2, func() { cluster.overloadedShard = 0 })
		if count, err := client.DeletePrefix(t.Context(), testBucket, "", time.Time{}); count != 40 || err != nil {
			t.Errorf("DeletePrefix returned %d and %v", count, err)
		}
		expectSuccess(t, client.PutBatch(t.Context(), testBucket, makeTiles("lab/s%d/t", 40, 4)))
		cluster.overloadedShard = 1
		_, err := client.DeletePrefix(t.Context(), testBucket, "", time.Time{})
		expectError(t, err, ErrUnknownOutcome)
		_, err = client.DeletePrefix(t.Context(), testBucket, "", time.Time{})
		expectError(t, err, ErrOverloaded)
	})
}
