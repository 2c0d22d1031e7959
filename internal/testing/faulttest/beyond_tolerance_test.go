package faulttest

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/testing/faulttest/history"
)

// Every node is a voter of every shard, so three failures stop all requests.
func TestRequestsFailInTimeBeyondTolerance(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, GetClusterOptions(t.TempDir(), 5))
	faultNames := []string{"kill_three_or_more", "pause_three"}
	directory := t.TempDir()
	report, err := RunFaults(t.Context(), cluster, faultNames, Options{RecordDirectory: directory, Seed: 1, Progress: t.Output()})
	checkReport(t, report, err)
	checkAvailability(t, report)
	checkTimesToError(t, directory)
	if report.summariesByName["kill_three_or_more"].errorCount == 0 {
		t.Error("no request failed during kill_three_or_more")
	}
}

// checkTimesToError requires that each request during a fault ended within twice its timeout. The Go client
// adds timeoutPerByte to that of a write, so the timeout of a large batch alone exceeds maxTimeToError.
func checkTimesToError(t *testing.T, directory string) {
	const timeoutPerByte = time.Microsecond
	operations, err := readLines[history.Operation](filepath.Join(directory, operationsFileName))
	if err != nil {
		t.Fatal(err)
	}
	faults, err := readLines[history.Fault](filepath.Join(directory, faultsFileName))
	if err != nil {
		t.Fatal(err)
	}
	// The puts of one batch have the same Call.
	extensionsByCall := map[time.Duration]time.Duration{}
	for _, operation := range operations {
		if operation.API == "put_batch" || operation.API == "upload" {
			extensionsByCall[operation.Call] += time.Duration(operation.Size) * timeoutPerByte
		}
	}
	overdue := slices.DeleteFunc(operations, func(operation history.Operation) bool {
		return operation.Return-operation.Call <= maxTimeToError+2*extensionsByCall[operation.Call]
	})
	for index, availability := range history.CheckAvailability(overdue, faults)[:len(faults)] {
		if availability.Slowest != nil {
			t.Errorf("a request took over twice its timeout during %s: %v", faults[index].Name, availability.Slowest)
		}
	}
}
