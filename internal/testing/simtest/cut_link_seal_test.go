package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// The puts are four times what the journals hold.
func TestSealsContinueAcrossCutLinks(t *testing.T) {
	for name, test := range map[string]struct {
		racks       string
		left, right []int
		// maxBodySize, unless 0, lets small bodies pass.
		maxBodySize int
	}{
		"one link of five nodes":          {"abcde", []int{3}, []int{4}, 0},
		"a node and a small rack":         {"aaabbcc", []int{3}, []int{5, 6}, 0},
		"both of the small racks":         {"aaabbcc", []int{3, 4}, []int{5, 6}, 0},
		"large bodies of one link":        {"abcde", []int{3}, []int{4}, 1400},
		"large bodies of the small racks": {"aaabbcc", []int{3, 4}, []int{5, 6}, 1400},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, 1, 1, func(t *testing.T, seed uint64) {
				options := simcluster.Options{Seed: seed, NodeCount: len(test.racks), ShardCount: len(test.racks), Configure: func(config *node.Config) {
					index := getMachineIndex(config)
					config.Location.Rack, config.JournalCapacity, config.JournalExtentSize = test.racks[index:index+1], 4<<20, 32<<10
				}}
				runTrial(t, options, func(r *trial) {
					listAddresses := func(indexes []int) (addresses []string) {
						for _, index := range indexes {
							addresses = append(addresses, r.Machines[index].Address)
						}
						return addresses
					}
					if left, right := listAddresses(test.left), listAddresses(test.right); test.maxBodySize == 0 {
						r.Network.Partition(left, right)
					} else {
						r.Network.LimitBodySize(left, right, test.maxBodySize)
					}
					r.Sleep(5 * time.Second)
					for index := range 1000 {
						r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprint("slide-", index%50, "/", index), 32<<10)))
						r.Sleep(20 * time.Millisecond)
					}
					r.Network.LimitBodySize(listAddresses(test.left), listAddresses(test.right), 0)
					r.readAll()
					r.Network.Heal()
					r.checkHistory()
				})
			})
		})
	}
}
