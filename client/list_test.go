package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/testing/simnet"
	"stripeseal/internal/transport/rpc"
)

func drawKey(random *rand.Rand, maxPartCount int) string {
	parts := []string{"a", "a/", "a/", "b/", "0/", "17/", "c/", "/", "-", "0", "\x00", "\xff"}
	var key string
	for range random.IntN(maxPartCount + 1) {
		key += parts[random.IntN(len(parts))]
	}
	return key
}

// listModel returns the whole listing, with a mark after each common prefix.
func listModel(sortedKeys []string, options ListOptions) []string {
	var items []string
	for _, key := range sortedKeys {
		if strings.HasPrefix(key, options.Prefix) {
			if item, isFolded := foldModelKey(key, options.Prefix, options.Delimiter); item > options.StartAfter {
				items = append(items, fmt.Sprintf("%q %t", item, isFolded))
			}
		}
	}
	return slices.Compact(items)
}

// describePage merges the two lists of page, and keeps the order within each.
func describePage(page ListPage) []string {
	var items []string
	for tiles, prefixes := page.Tiles, page.CommonPrefixes; len(tiles)+len(prefixes) > 0; {
		if len(prefixes) == 0 || (len(tiles) > 0 && tiles[0].Key < prefixes[0]) {
			items, tiles = append(items, fmt.Sprintf("%q false", tiles[0].Key)), tiles[1:]
		} else {
			items, prefixes = append(items, fmt.Sprintf("%q true", prefixes[0])), prefixes[1:]
		}
	}
	return items
}

func TestListMatchesModel(t *testing.T) {
	for seed := range uint64(120) {
		runSimulation(t, seed, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
			random := cluster.world.Rand
			if seed%2 == 0 {
				cluster.limitPage = func(limit int) int { return min(limit, random.IntN(5)) }
			}
			var keys []string
			for range 1 << random.IntN(10) {
				keys = append(keys, drawKey(random, 5)+drawKey(random, 1)+"a"[:random.IntN(2)])
			}
			slices.Sort(keys)
			deletedShare := random.Float64()
			keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
				cluster.indexKey(key)
				isDeleted := key == "" || random.Float64() < deletedShare
				if isDeleted {
					cluster.deleteKey(key)
				}
				return isDeleted
			})
			for round := range 20 {
				cluster.setShardCount(8 + round/10)
				options := ListOptions{Prefix: drawKey(random, 2), Limit: 1 + random.IntN(1<<random.IntN(8))}
				options.Delimiter = []string{"", "/", "/", "-", "a/", "//", "\xff", "\x00"}[random.IntN(8)]
				options.StartAfter = []string{"", drawKey(random, 3), options.Prefix + drawKey(random, 3)}[random.IntN(3)]
				for expected := listModel(keys, options); ; {
					page, err := client.List(t.Context(), testBucket, options)
					count := min(options.Limit, len(expected))
					if actual := describePage(page); err != nil || !slices.Equal(actual, expected[:count]) || (page.NextStartAfter == "") != (count == len(expected)) {
						t.Fatalf("seed %d: %#v gave %v, next %q and error %v; expected %v", seed, options, actual, page.NextStartAfter, err, expected)
					}
					if expected, options.StartAfter = expected[count:], page.NextStartAfter; len(expected) == 0 {
						break
					}
				}
			}
		})
	}
}

func TestListPageCostIsBounded(t *testing.T) {
	for _, test := range []struct {
		name                          string
		formatKey                     func(index int) string
		options                       ListOptions
		itemCount                     int
		maxCallCount, maxScannedCount int
	}{
		{"one prefix", func(i int) string { return fmt.Sprintf("tiles/%07d", i) }, ListOptions{StartAfter: "tiles/0050000"}, 1000, 2, 1100},
		{"one tile in each prefix", func(i int) string { return fmt.Sprintf("s%07d/t", i) }, ListOptions{}, 1000, 12, 3200},
		{"slides", func(i int) string { return fmt.Sprintf("s%03d/9/%04d", i/2000, i%2000) }, ListOptions{}, 1000, 2, 1100},
		{"slide boundary", func(i int) string { return fmt.Sprintf("s%03d/9/%04d", i/2000, i%2000) }, ListOptions{StartAfter: "s007/9/1500"}, 1000, 3, 1200},
		{"folded slides", func(i int) string { return fmt.Sprintf("s%05d/9/%04d", i/100, i%100) }, ListOptions{Delimiter: "/"}, 1000, 10, 3200},
		{"few common prefixes", func(i int) string { return fmt.Sprintf("lab%d/s%07d/t", i/20000, i) }, ListOptions{Delimiter: "/"}, 10, 19, 700},
		{"missing chunk", func(i int) string { return fmt.Sprintf("s%03d.zarr/0/c/%d/0", i/2000, i%2000) }, ListOptions{Prefix: "s007.zarr/0/c/5/1/", Delimiter: "/"}, 0, 2, 1},
	} {
		runSimulation(t, 1, func(cluster *fakeCluster, client *Client, _ *simnet.Network) {
			for index := range 200_000 {
				cluster.indexKey(test.formatKey(index))
			}
			page, err := client.List(t.Context(), testBucket, test.options)
			itemCount, callCount := len(page.Tiles)+len(page.CommonPrefixes), cluster.callCounts[rpc.MethodScan]+cluster.callCounts[rpc.MethodScanCatalog]
			t.Logf("%s: %d items, %d calls, %d records", test.name, itemCount, callCount, cluster.scannedCount)
			if err != nil || itemCount != test.itemCount || callCount > test.maxCallCount || cluster.scannedCount > test.maxScannedCount {
				t.Errorf("%s: error %v; expected %d items, at most %d calls and %d records", test.name, err, test.itemCount, test.maxCallCount, test.maxScannedCount)
			}
		})
	}
}
