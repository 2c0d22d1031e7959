package scale

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
)

// restartNode applies a change while the node is stopped, as the runbook describes.
func (d *deployment) restartNode(index int, change func()) {
	d.runCommand("node", "check-stop", "--wait", "2m", fmt.Sprint(index+1))
	d.killNode(index)
	change()
	d.startNode(index)
}

// reloadFirstNode applies the first node's configuration, and returns the command's output.
func (d *deployment) reloadFirstNode() (string, error) {
	d.require(d.configs[0].Save(d.getPath(0, "node.toml")))
	output, err := exec.CommandContext(d.Context(), clustertest.GetExecutable(d), "node", "reload", "--config", d.getPath(0, "node.toml")).CombinedOutput()
	return string(output), err
}

// changeDisks requires that a reload with disks succeeds or fails as expected, and prints expectedText.
func (d *deployment) changeDisks(isAccepted bool, expectedText string, disks ...node.DiskFileConfig) {
	d.Helper()
	d.configs[0].CapacityDisks = disks
	if output, err := d.reloadFirstNode(); (err == nil) != isAccepted || !strings.Contains(output, expectedText) {
		d.Fatalf("the reload gave error %v and the output %q, expected one with %q", err, output, expectedText)
	}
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

// requireClosed checks, on Linux, that the first node keeps none of the files from being unmounted.
func (d *deployment) requireClosed(paths ...string) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", d.processes[0].Process.Pid))
	d.require(err)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); slices.Contains(paths, target) {
			d.Errorf("%s is still open", target)
		}
	}
}

func TestDisksAreChangedUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5, 1)
	a, b, c := d.newDisk(0, "a"), d.newDisk(0, "b"), d.newDisk(0, "c")
	d.putBatches(800, 10, d.client.Upload)
	stopLoad := d.startLoad()

	d.changeDisks(false, "a/chunks is in service", b, c)
	d.changeDisks(false, "formatting is not allowed", a, b, node.DiskFileConfig{Path: c.Path, Size: c.Size})
	d.changeDisks(false, "belongs to node 2", a, b, c, d.newDisk(1, "a"))
	if _, err := os.Stat(c.Path); err == nil {
		t.Error("a refused reload has created a disk")
	}

	// Add c and drain a, with a crash in mid-drain.
	a.IsDraining = true
	stopThrottle := d.throttleFirstDisk()
	d.changeDisks(true, "c/chunks: in service", a, b, c)
	d.changeDisks(false, "a/chunks is in service", b, c)
	d.changeDisks(true, "a/chunks: draining", a, b, c)
	interruptedCount := d.waitForDrain(d.waitForDrain(1000) - 20)
	d.killNode(0)
	stopThrottle()
	d.startNode(0)
	stopThrottle = d.throttleFirstDisk()
	if resumedCount := d.waitForDrain(1000); resumedCount > interruptedCount+1 || resumedCount == 0 {
		t.Fatalf("the drain was interrupted at %d chunks and resumed at %d", interruptedCount, resumedCount)
	}
	stopThrottle()
	d.waitForDrain(1)
	if output := d.runCommand("status"); !strings.Contains(output, "a/chunks draining: 0 chunks left") {
		t.Errorf("status does not show the drained disk:\n%s", output)
	}

	// Remove a. The other disks keep their counters.
	before := d.waitUntilHealthy()
	d.changeDisks(true, "b/chunks: in service", b, c)
	after := d.waitUntilHealthy()
	if repaired := after.CapacityBytesWritten["repair"]; repaired > 0 {
		t.Errorf("the removal of a drained disk caused %d bytes of repair", repaired)
	}
	// The drain prefers the emptier disk, so b may have only seals.
	for name, cause := range map[string]string{"b": "seal", "c": "rebalance"} {
		expected, actual := d.findDisk(before, name).BytesWritten, d.findDisk(after, name).BytesWritten
		if actual["rebalance"] != expected["rebalance"] || actual[cause] < expected[cause] || expected[cause] == 0 {
			t.Errorf("disk %s has written %v, and had %v before the removal", name, actual, expected)
		}
	}

	// Replace b, with a crash in mid-repair.
	b.IsOffline = true
	d.changeDisks(true, "b/chunks: out of service", b, c)
	d.requireClosed(a.Path, b.Path)
	d.require(os.RemoveAll(filepath.Dir(b.Path)))
	b.IsOffline = false
	d.changeDisks(true, "b/chunks: in service", b, c)
	d.waitForStatus("the repair's progress", func(current *status.Status) bool { return current.CapacityBytesWritten["repair"] > 0 })
	d.killNode(0)
	d.startNode(0)
	d.waitUntilHealthy()

	// Replace b, remove c and add a disk while the node is stopped.
	d.restartNode(0, func() {
		d.require(os.Remove(b.Path))
		d.configs[0].CapacityDisks = []node.DiskFileConfig{b, d.newDisk(0, "d")}
	})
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
	d.waitForStatus("the tolerance of a rack's loss", func(current *status.Status) bool { return current.SurvivesRackLoss })
	// The second rack is safe only if the stripes of the first one's outage were narrowed.
	for rack := range 2 {
		d.Log(d.runCommand("node", "check-stop", "--wait", "2m", "--rack", fmt.Sprint("rack-", rack)))
		for index := range rackSize {
			d.killNode(rack*rackSize + index)
		}
		d.waitForStatus("health degraded", func(current *status.Status) bool {
			return current.Health == status.HealthDegraded && current.ControlLeader != 0 && current.Nodes[rack*rackSize].State == clustermap.NodeDown
		})
		stopLoad() // putBatches allows one caller at a time.
		d.putBatches(20, 100, d.client.Upload)
		stopLoad = d.startLoad()
		d.verifyAllTiles()
		for index := range rackSize {
			d.startNode(rack*rackSize + index)
		}
	}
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
	// The other four nodes cannot seal.
	d.runCommand("node", "check-stop", "--wait", "1m", "--allow-staging-only", "1", "2", "3")
	stopLoad()
	for index := range 3 {
		d.killNode(index)
	}
	d.verifyAllTiles()
}
