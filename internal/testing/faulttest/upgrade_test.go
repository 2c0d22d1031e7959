package faulttest

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

var (
	previousRelease = flag.String("previous-release", "", "directory with the stripeseal and faulttest binaries of an earlier release")
	previousLevel   = flag.Uint("previous-level", 0, "highest feature level of -previous-release")
)

func getPreviousExecutable(t *testing.T, name string) string {
	if *previousRelease == "" {
		t.Skip("needs -previous-release; run test/upgrade")
	}
	return filepath.Join(*previousRelease, name)
}

func TestUpgradeUnderLoad(t *testing.T) {
	options := GetClusterOptions(t.TempDir(), 8)
	options.Executable = getPreviousExecutable(t, "stripeseal")
	t.Parallel()
	report, err := RunUpgrade(t.Context(), clustertest.Start(t, options), clustertest.GetExecutable(t), []string{"kill_two", "destroy_both", "kill_all"},
		Options{RecordDirectory: t.TempDir(), Seed: 1, Progress: t.Output()})
	checkReport(t, report, err)
	for _, name := range []string{upgradeFaultName, rollbackFaultName, finalizeFaultName} {
		if summary := report.summariesByName[name]; summary == nil || summary.operationCount == 0 || summary.errorCount > 0 {
			t.Errorf("%s has summary %+v, expected requests and no error", name, summary)
		}
	}
}

// runUpgradeScenario is runScenario on a cluster of the previous release.
func runUpgradeScenario(t *testing.T, steps func(s *scenario, u *upgrader)) {
	previous := getPreviousExecutable(t, "stripeseal")
	runScenario(t, func(options *localcluster.Options) { options.Executable = previous }, func(s *scenario) {
		steps(s, newUpgrader(s.injector, clustertest.GetExecutable(t)))
	})
}

// expectFinalizeOutput runs `stripeseal upgrade finalize`.
func (s *scenario) expectFinalizeOutput(isExpectedToSucceed bool, expected string) {
	s.t.Helper()
	s.checkError(nil)
	output, err := exec.Command(clustertest.GetExecutable(s.t), "upgrade", "finalize", "--dir", s.cluster.Options.Directory).CombinedOutput()
	if (err == nil) != isExpectedToSucceed || !strings.Contains(string(output), expected) {
		s.t.Fatalf("finalize has error %v and output %q, expected %q", err, output, expected)
	}
}

func (s *scenario) waitForLog(index int, expected string) {
	s.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(statusPollInterval) {
		log, err := os.ReadFile(s.cluster.Nodes[index].LogFile)
		s.checkError(err)
		if strings.Contains(string(log), expected) {
			return
		}
		if time.Now().After(deadline) {
			s.t.Fatalf("the log of the node with index %d lacks %q", index, expected)
		}
	}
}

// hashStoredFiles covers a stopped node's files but for its index, which Pebble rewrites when it
// opens, and the byte counters that count those writes.
func (s *scenario) hashStoredFiles(index int) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	for _, root := range getDiskPaths(s.cluster.Nodes[index], allDisks) {
		s.checkError(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Base(filepath.Dir(path)) == "index" || entry.Name() == "recent-counters" {
				return err
			}
			content, err := os.ReadFile(path)
			hashes[path] = sha256.Sum256(content)
			return err
		}))
	}
	return hashes
}

func TestUpgradeIsFinalizedOnlyIfAllNodesConfirm(t *testing.T) {
	runUpgradeScenario(t, func(s *scenario, u *upgrader) {
		s.putKeys([]string{"slide/before"})
		u.upgradeNodes(allNodes[:4])
		s.expectFinalizeOutput(false, "node 5 ("+s.cluster.Nodes[4].Address+") runs version")

		// The control leader knows the last node as upgraded and up, while it is stopped and may be rolled back.
		u.upgradeNodes(allNodes[4:])
		stopped := int(s.getStatus(t.Context()).ControlLeader) % len(allNodes)
		s.killNodes([]int{stopped})
		if err := u.requestFinalization(); err == nil || !strings.Contains(err.Error(), s.cluster.Nodes[stopped].Address) {
			t.Fatalf("finalization without a node has error %v", err)
		}
		s.expectFinalizeOutput(false, s.cluster.Nodes[stopped].Address+") does not answer")
		s.executables[stopped] = u.previousExecutable
		s.startNodes([]int{stopped})
		s.waitUntil("health ok", isHealthy)
		u.finalize(false)

		u.rollBackNodes(u.listNodes(u.nextExecutable))
		u.upgradeNodes(allNodes)
		s.expectFinalizeOutput(true, fmt.Sprint("is now ", clustermap.LatestLevel))
		s.expectFinalizeOutput(true, fmt.Sprint("is already ", clustermap.LatestLevel))
	})
}

func TestUpgradeLocksOutThePreviousRelease(t *testing.T) {
	runUpgradeScenario(t, func(s *scenario, u *upgrader) {
		u.upgradeNodes(allNodes)
		u.finalize(true)
		s.putKeys([]string{"slide/after"})

		s.killNodes([]int{0})
		hashes := s.hashStoredFiles(0)
		s.cluster.Options.Executable = u.previousExecutable
		// The node may listen for a moment, so the result of its start is open.
		_ = s.cluster.StartNode(0)
		s.waitForLog(0, fmt.Sprintf("feature level is not supported: level %d is required", clustermap.LatestLevel))
		s.killNodes([]int{0})
		laterHashes := s.hashStoredFiles(0)
		for path, hash := range hashes {
			if laterHashes[path] != hash {
				t.Fatalf("the previous release has changed %s on a finalized node", path)
			}
		}
		s.startNodes([]int{0})
		s.waitUntil("health ok", isHealthy)

		s.killNodes([]int{1})
		s.changeDisks([]int{1}, ssd, destroyDisks)
		s.executables[1] = u.previousExecutable
		s.startNodes([]int{1})
		s.waitForLog(1, "cannot join through a seed\" error=\"feature level is not supported")
		u.upgradeNodes([]int{1})
	})
}

func TestUpgradeOfAClusterWithMixedBootstrapNodes(t *testing.T) {
	previous, next := getPreviousExecutable(t, "stripeseal"), clustertest.GetExecutable(t)
	launcher := filepath.Join(t.TempDir(), "stripeseal")
	script := "#!/bin/sh\ncase $3 in *node-0.toml) exec '" + previous + "' \"$@\";; esac\nexec '" + next + "' \"$@\"\n"
	if err := os.WriteFile(launcher, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	runScenario(t, func(options *localcluster.Options) { options.Executable = launcher }, func(s *scenario) {
		s.putKeys([]string{"slide/before"})
		if level := s.getStatus(t.Context()).FeatureLevel; level != clustermap.Level(*previousLevel) {
			t.Fatalf("feature_level is %d, expected %d", level, *previousLevel)
		}
		u := newUpgrader(s.injector, next)
		u.upgradeNodes([]int{0})
		u.finalize(true)
	})
}

// The previous faulttest binary has the released Go client, and checks its own record.
func TestUpgradeKeepsTheReleasedClientWorking(t *testing.T) {
	options := GetClusterOptions(t.TempDir(), 5)
	options.Executable = getPreviousExecutable(t, "stripeseal")
	t.Parallel()
	cluster := clustertest.Start(t, options)
	if err := cluster.Down(); err != nil {
		t.Fatal(err)
	}
	options.Executable = clustertest.GetExecutable(t)
	cluster = clustertest.Start(t, options)
	clustertest.WaitForHealth(t, cluster, status.HealthOK, recoveryTimeout)
	if output, err := exec.Command(options.Executable, "upgrade", "finalize", "--dir", options.Directory).CombinedOutput(); err != nil {
		t.Fatalf("finalize: %v: %s", err, output)
	}
	target, record := getTarget(cluster), t.TempDir()
	load := exec.Command(getPreviousExecutable(t, "faulttest"), "load", "--dir", record, "--duration", "12s",
		"--addresses", strings.Join(target.Client.Addresses, ","), "--s3-addresses", strings.Join(target.S3Addresses, ","))
	load.Env = append(os.Environ(), "STRIPESEAL_ACCESS_KEY="+cluster.AccessKey, "STRIPESEAL_SECRET_KEY="+cluster.SecretKey)
	if output, err := load.CombinedOutput(); err != nil {
		t.Fatalf("faulttest load: %v\n%s", err, output)
	}
	report, err := CheckRecord(record)
	checkReport(t, report, err)
	if summary := report.summariesByName[noFaultName]; summary.operationCount == 0 || summary.errorCount > 0 {
		t.Errorf("%d of %d requests failed", summary.errorCount, summary.operationCount)
	}
}

// A copy of an SSD from before the finalization has no pinned level, so the previous release starts on it.
func TestUpgradeIgnoresThePreviousReleaseOnAnOldSSD(t *testing.T) {
	runUpgradeScenario(t, func(s *scenario, u *upgrader) {
		restored := []int{0}
		u.upgradeNodes(allNodes)
		s.backUpNodes(restored, ssd)
		u.finalize(true)
		s.putKeys(listSpreadKeys("before", 20))
		s.killNodes(restored)
		s.changeDisks(restored, ssd, restoreDisks)
		s.cluster.Options.Executable = u.previousExecutable
		// The node may exit with a version error, so it still counts as stopped.
		_ = s.cluster.StartNode(0)
		s.waitUntil("a lost node", func(current *status.Status) bool {
			return len(current.Nodes) > 0 && current.Nodes[0].State == clustermap.NodeLost
		})
		s.putKeys(listSpreadKeys("after", 20))
		s.killNodes(restored)
		s.startNodes(restored)
	})
}
