package scale

import (
	"os"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/status"
)

// restartNode applies a change of the node's configuration or disks, as the runbook describes.
func (d *deployment) restartNode(index int, change func()) {
	d.runCommand("node", "check-stop", "--wait", "2m", "1")
	d.killNode(index)
	change()
	d.startNode(index)
}

// findDisk returns the status of a capacity disk of the first node, or the zero value.
func (d *deployment) findDisk(current *status.Status, name string) (found status.Device) {
	for _, drive := range current.Nodes[0].Devices {
		if drive.Path == d.getPath(0, name+"/chunks") {
			found = drive
		}
	}
	return found
}

// waitForDrain returns the number of chunks on the draining disk a once it is below limit.
func (d *deployment) waitForDrain(limit int) int {
	return *d.findDisk(d.waitForStatus("the drain's progress", func(current *status.Status) bool {
		count := d.findDisk(current, "a").DrainingChunkCount
		return count != nil && *count < limit
	}), "a").DrainingChunkCount
}

func TestDisksAreChangedUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5, 1)
	config := &d.configs[0]
	d.putBatches(800, 10, d.client.Upload)
	stopLoad := d.startLoad()

	// Add c and drain a, with a crash in mid-drain.
	d.restartNode(0, func() {
		config.CapacityDisks = append(config.CapacityDisks, d.newDisk(0, "c"))
		config.CapacityDisks[0].IsDraining = true
	})
	interruptedCount := d.waitForDrain(d.waitForDrain(1000) - 20)
	d.killNode(0)
	d.startNode(0)
	if resumedCount := d.waitForDrain(1000); resumedCount > interruptedCount+1 || resumedCount == 0 {
		t.Fatalf("the drain was interrupted at %d chunks and resumed at %d", interruptedCount, resumedCount)
	}
	d.waitForDrain(1)
	if output := d.runCommand("status"); !strings.Contains(output, "a/chunks draining: 0 chunks left") {
		t.Errorf("status does not show the drained disk:\n%s", output)
	}

	// Remove a. The other disks keep their counters.
	before := d.waitUntilHealthy()
	d.restartNode(0, func() { config.CapacityDisks = slices.Delete(config.CapacityDisks, 0, 1) })
	after := d.waitUntilHealthy()
	if repaired := after.CapacityBytesWritten["repair"]; repaired > 0 {
		t.Errorf("the removal of a drained disk caused %d bytes of repair", repaired)
	}
	for _, name := range []string{"b", "c"} {
		if expected, actual := d.findDisk(before, name).BytesWritten["rebalance"], d.findDisk(after, name).BytesWritten["rebalance"]; actual != expected || actual == 0 {
			t.Errorf("disk %s has written %d bytes for the drain, and had %d before the removal", name, actual, expected)
		}
	}

	// Replace b, with a crash in mid-repair.
	d.restartNode(0, func() { d.require(os.Remove(config.CapacityDisks[0].Path)) })
	d.waitForStatus("the repair's progress", func(current *status.Status) bool { return current.CapacityBytesWritten["repair"] > 0 })
	d.killNode(0)
	d.startNode(0)
	d.waitUntilHealthy()

	// Replace the SSD of another node, and then a whole machine. No stripe can be sealed while the
	// slot tables are rebuilt, so staging must take the puts.
	d.restartNode(1, func() { d.require(os.RemoveAll(d.configs[1].Directory)) })
	d.restartNode(2, func() { d.require(os.RemoveAll(d.getPath(2, ""))) })
	d.waitUntilHealthy()

	// Every stripe now needs all its chunks on the three changed nodes.
	stopLoad()
	d.killNode(3)
	d.killNode(4)
	d.verifyAllTiles()
}

// A rack has more nodes than a stripe has parity chunks, or a shard has spare voters.
func TestLossOfARackIsSurvived(t *testing.T) {
	t.Parallel()
	const rackSize = 4
	d := startDeployment(t, 7*rackSize, rackSize)
	d.putBatches(100, 100, d.client.Upload)
	stopLoad := d.startLoad()
	d.waitUntilHealthy()
	for index := range rackSize {
		d.killNode(index)
	}
	d.waitForStatus("health degraded", func(current *status.Status) bool {
		return current.Health == status.HealthDegraded && current.ControlLeader != 0
	})
	d.verifyAllTiles()
	stopLoad()
}

func TestDrainOfANodeResumesAfterCrashes(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 7, 1)
	d.putBatches(400, 10, d.client.Upload)
	stopLoad := d.startLoad()
	d.runCommand("node", "drain", "1")
	initialCount := d.waitForStatus("the drain", func(current *status.Status) bool { return current.Nodes[0].DrainingChunkCount > 0 }).Nodes[0].DrainingChunkCount
	interrupted := d.waitForStatus("the drain's progress", func(current *status.Status) bool { return current.Nodes[0].DrainingChunkCount < initialCount })
	for _, index := range []int{0, int(max(interrupted.ControlLeader, 2)) - 1} {
		d.killNode(index)
		d.startNode(index)
	}
	d.waitForStatus("the end of the drain", func(current *status.Status) bool { return current.Nodes[0].IsDrained })
	d.runCommand("node", "check-stop", "--wait", "1m", "1", "2", "3")
	stopLoad()
	for index := range 3 {
		d.killNode(index)
	}
	d.verifyAllTiles()
}
