package status

import (
	"testing"
	"time"
)

func TestFullSSDAddsToAFailedCapacityDisk(t *testing.T) {
	for name, test := range map[string]struct {
		shardMargin, chunkMargin int
		storageEpoch             uint64
		expected                 int
	}{
		"missing chunks":                     {1, 1, 1, 0},
		"failure that the map does not have": {2, 2, 2, 0},
		"shard that counts the full SSD":     {1, 2, 1, 1},
	} {
		current, reports := buildHealthyCluster()
		reports[2].SSDFill, reports[4].StorageEpoch = SSDFull, test.storageEpoch
		reports[1].Shards[0].SurvivableFailures, reports[1].Shards[0].VerifiedChunkMargin = test.shardMargin, &test.chunkMargin
		if count := newView(current, testMapVersion, reports).summarize(nil, time.Time{}).SurvivableFailures; count != test.expected {
			t.Errorf("%s: SurvivableFailures is %d, expected %d", name, count, test.expected)
		}
	}
}
