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
	}{
		"one link of five nodes":  {"abcde", []int{3}, []int{4}},
		"a node and a small rack": {"aaabbcc", []int{3}, []int{5, 6}},
		"both of the small racks": {"aaabbcc", []int{3, 4}, []int{5, 6}},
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
					r.Network.Partition(listAddresses(test.left), listAddresses(test.right))
					r.Sleep(5 * time.Second)
					for index := range 1000 {
						r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprint("slide-", index%50, "/", index), 32<<10)))
						r.Sleep(20 * time.Millisecond)
					}
					r.readAll()
					r.Network.Heal()
					r.checkHistory()
				})
			})
		})
	}
}
