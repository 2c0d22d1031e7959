package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestFullJournalsRestoreAReplacedSSD(t *testing.T) { checkRestoreIntoFullJournals(t, 1) }

// While one node is missing, whole payloads that add no copy must not take the space that the other fragments need.
func TestFullJournalsRestoreTwoReplacedSSDs(t *testing.T) {
	t.Parallel()
	checkRestoreIntoFullJournals(t, 2)
}

// checkRestoreIntoFullJournals replaces the SSDs of lostCount machines, which return 20 s apart.
func checkRestoreIntoFullJournals(t *testing.T, lostCount int) {
	options := simcluster.Options{NodeCount: 5, ShardCount: 4, Settings: clustermap.Settings{RepairDelay: time.Second}, Configure: func(config *node.Config) {
		config.JournalCapacity, config.JournalExtentSize = 4<<20, 256<<10
	}}
	runTrial(t, options, func(r *trial) {
		// With four capacity disks, all tiles stay staged.
		r.Machines[4].CapacityDisks[0].InjectHang(true)
		var err error
		for index := 0; err == nil; index++ {
			err = r.observer.putTiles(background, r.newSlide(fmt.Sprint("filler-", index), 20)...)
		}
		for _, machine := range r.Machines[:lostCount] {
			machine.Kill()
			machine.WipeSSD()
		}
		for _, machine := range r.Machines[:lostCount] {
			r.Sleep(20 * time.Second)
			machine.Start()
		}
		r.WaitForStatus("full redundancy", time.Minute, func(current *status.Status) bool { return current.IsFullyRedundant })
		r.Machines[4].CapacityDisks[0].InjectHang(false)
		r.readAll()
	})
}

// Without a fifth voter, only whole payloads add a copy, and the journals' reserve holds less than one batch of them.
func TestFullJournalsRestoreThePayloadsThatFit(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{RepairDelay: time.Second}}
	options.Configure = func(config *node.Config) { config.JournalCapacity, config.JournalExtentSize = 4<<20, 32<<10 }
	runTrial(t, options, func(r *trial) {
		r.Machines[4].CapacityDisks[0].InjectHang(true)
		var err error
		for index := 0; err == nil; index++ {
			err = r.observer.putTiles(background, r.newSlide(fmt.Sprint("filler-", index), 5)...)
		}
		restoredBytes := r.GetStatus().SSDBytesWritten["repair"]
		r.Machines[4].Destroy()
		r.WaitForStatus("restored payloads", time.Minute, func(current *status.Status) bool {
			return current.SSDBytesWritten["repair"] > restoredBytes+512<<10
		})
		r.readAll()
	})
}
