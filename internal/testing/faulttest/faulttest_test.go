package faulttest

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/tools/localcluster"
)

// checkReport fails the test for a violation. Short stalls depend on the machine's speed, and are only printed.
func checkReport(t *testing.T, report *Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if len(report.Violations) > 0 {
		t.Errorf("got %d violations, expected none", len(report.Violations))
	}
}

func TestRunFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, GetClusterOptions(t.TempDir(), 8))
	faultNames := []string{"kill_two", "pause_two", "kill_all", "destroy_both", "restore_both", "corrupt_chunks"}
	report, err := RunFaults(t.Context(), cluster, faultNames, Options{RecordDirectory: t.TempDir(), Seed: 1, Progress: t.Output()})
	checkReport(t, report, err)
	checkAvailability(t, report)
	for _, cause := range []string{"seal", "repair"} {
		if report.finalStatus.CapacityBytesWritten[cause] == 0 {
			t.Errorf("capacity_bytes_written has no bytes of cause %s", cause)
		}
	}
}

func TestCheckRecordFindsLostWrite(t *testing.T) {
	t.Parallel()
	target := getTarget(clustertest.Start(t, GetClusterOptions(t.TempDir(), 5)))
	options := Options{RecordDirectory: t.TempDir(), Seed: 1, Duration: 2 * time.Second, Progress: t.Output()}
	report, err := RunLoad(t.Context(), target, options)
	checkReport(t, report, err)
	checkAvailability(t, report)

	path := filepath.Join(options.RecordDirectory, operationsFileName)
	operations, err := readLines[history.Operation](path)
	if err != nil {
		t.Fatal(err)
	}
	// The final listing lacks this tile.
	operations = append(operations, history.Operation{Kind: history.Put, Key: "lost", Value: 1, Outcome: history.OK})
	if err := writeLines(path, operations); err != nil {
		t.Fatal(err)
	}
	report, err = CheckRecord(options.RecordDirectory)
	if err != nil || len(report.Violations) == 0 || !strings.HasPrefix(report.Violations[0], string(history.FalseNotFound)) {
		t.Errorf("got report %v and error %v, expected a violation %s", report, err, history.FalseNotFound)
	}
}

// scenario is a cluster of 5 nodes by default, so that every node is a voter of every shard and
// holds a chunk of every stripe.
type scenario struct {
	*injector
	t           *testing.T
	caller      *caller
	hasWorkload bool
}

// runScenario runs steps on a new cluster. It then reads and lists everything, and checks the record.
func runScenario(t *testing.T, adjustOptions func(*localcluster.Options), steps func(s *scenario)) {
	t.Parallel()
	options := GetClusterOptions(t.TempDir(), 5)
	options.ShardCount, options.CapacitySize = 5, 256<<20
	if adjustOptions != nil {
		adjustOptions(&options)
	}
	i, err := newInjector(t.Context(), clustertest.Start(t, options), Options{RecordDirectory: filepath.Join(t.TempDir(), "record"), Seed: 1, Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	i.name = "scenario"
	s := &scenario{injector: i, t: t, caller: i.newCaller(1000)}
	steps(s)
	s.checkError(nil)
	report, err := i.finish()
	checkReport(t, report, err)
	if s.hasWorkload {
		checkAvailability(t, report)
	}
}

// startCheckedWorkload is startWorkload for a scenario in which no request is meant to fail.
func (s *scenario) startCheckedWorkload() (stop func()) {
	s.hasWorkload = true
	return s.startWorkload()
}

// checkError ends the test if err is not nil or the injector has failed.
func (s *scenario) checkError(err error) {
	s.t.Helper()
	if s.err != nil || err != nil {
		s.t.Fatalf("got injector error %v and error %v", s.err, err)
	}
}

func (s *scenario) expectOutcome(description string, outcome, expected history.Outcome) {
	s.t.Helper()
	s.checkError(nil)
	if outcome != expected {
		s.t.Fatalf("%s has outcome %s, expected %s", description, outcome, expected)
	}
}

func (s *scenario) expectNoFailedKeys(description string, failedKeys []string) {
	s.t.Helper()
	s.checkError(nil)
	if len(failedKeys) > 0 {
		s.t.Fatalf("%s failed for %d keys, first %q", description, len(failedKeys), failedKeys[0])
	}
}

// putKeys writes new content to keys through staging.
func (s *scenario) putKeys(keys []string) {
	s.t.Helper()
	s.expectNoFailedKeys("put", s.caller.putBatch(s.caller.generateTiles(keys), false))
}

func (s *scenario) deleteKeys(keys []string) {
	s.t.Helper()
	s.expectNoFailedKeys("delete", s.caller.deleteBatch(keys))
}

var allNodes = []int{0, 1, 2, 3, 4}
