package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/simcluster"
)

// A borrower that was cut off never sees the outage for which the lender has replaced a chunk.
func TestBorrowerLearnsOfAReplacedChunkThatReturns(t *testing.T) {
	options := simcluster.Options{NodeCount: 15, Configure: func(config *node.Config) { config.SplitTileCount = 200 }}
	runScenario(t, options, func(r *trial) {
		r.Require(r.observer.uploadTiles(background, r.newSlide("slide", 260)...))
		r.waitForEvent("shard has split")
		r.WaitUntilHealthy()
		// The parent and the control group are on the first five machines, and the child on the last five.
		others := r.Machines[5:10]
		absent := others[slices.IndexFunc(others, func(machine *simcluster.Machine) bool { return len(r.listChunks(machine)) > 0 })]
		child := r.Machines[10:]
		for _, machine := range child {
			// Heartbeats arrive, so the machine counts as up, but it gets no new map.
			for _, member := range r.Machines[:5] {
				r.Network.BlockLink(member.Address, machine.Address)
			}
		}
		absent.Process.Pause()
		r.waitForEvent("finished a job: repair")
		absent.Process.Resume()
		r.Sleep(2 * time.Second)
		r.Network.Heal()
		r.waitForEvent("freed orphan chunks")
		r.waitForEvent("finished a job: layout refresh")
	})
}
