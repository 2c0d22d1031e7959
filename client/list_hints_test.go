package client

import (
	"fmt"
	"slices"
	"testing"

	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

// The listing passes from one directory for each tile to slides, where the hint is wrong, and back.
func TestLaterPagesOfSmallDirectoriesTakeOneRoundOfScans(t *testing.T) {
	const shardCount, partSize = 8, 5 * defaultListLimit
	runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
		cluster.setShardCount(shardCount)
		var keys []string
		for index := range partSize {
			keys = append(keys, fmt.Sprintf("a%05d/t", index), fmt.Sprintf("b%d/9/%05d", index/2500, index), fmt.Sprintf("c%05d/t", index))
		}
		slices.Sort(keys)
		for _, key := range keys {
			cluster.indexKey(key)
		}
		var options ListOptions
		for offset := 0; offset < len(keys); offset += defaultListLimit {
			clear(cluster.callCounts)
			cluster.scannedCount = 0
			page, err := client.List(t.Context(), testBucket, options)
			if err != nil || !slices.Equal(describePage(page), listModel(keys[offset:offset+defaultListLimit], ListOptions{})) {
				t.Fatalf("the page at key %d has wrong items, or error %v", offset, err)
			}
			options.StartAfter = page.NextStartAfter
			catalogCount, scanCount := cluster.callCounts[rpc.MethodScanCatalog], cluster.callCounts[rpc.MethodScan]
			isSteady := offset%partSize == 3*defaultListLimit
			if isSteady && (catalogCount != 1 || scanCount > shardCount || cluster.scannedCount > 3200) {
				t.Errorf("the page at key %d took %d catalog reads, %d scans and %d records", offset, catalogCount, scanCount, cluster.scannedCount)
			}
			if isSteady && offset/partSize == 1 && scanCount != 1 {
				t.Errorf("a page within one slide took %d scans, expected 1", scanCount)
			}
		}
	})
}
