package faulttest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	// maxStall is the target for any request while at most two machines are down.
	maxStall = 1500 * time.Millisecond
	// maxTimeToError is the target with more machines down: twice the Go client's default timeout.
	maxTimeToError  = 10 * time.Second
	maxPrintedCount = 20
	noFaultName     = "(none)"
)

// Report is the result of checking a record.
type Report struct {
	// Violations describes the broken promises.
	Violations []string
	// MissedTargets describes the errors and stalls that the availability targets exclude.
	MissedTargets []string

	// errorsWithinTolerance has the failed requests of live gateways and the Go client while at most two machines were down.
	errorsWithinTolerance []*history.Operation
	outcomeCounts         map[history.Outcome]int
	summariesByName       map[string]*faultSummary
	finalStatus           *status.Status
}

// faultSummary covers all faults with one name.
type faultSummary struct {
	operationCount, errorCount int
	stalls, recoveryTimes      []time.Duration
}

// CheckRecord checks the record in directory.
func CheckRecord(directory string) (*Report, error) {
	results, err := readLines[result](filepath.Join(directory, resultFileName))
	if err != nil {
		return nil, err
	}
	if len(results) != 1 || results[0].Version != recordVersion || results[0].FinalStatus == nil {
		return nil, fmt.Errorf("%s in %s is not one result of version %d", resultFileName, directory, recordVersion)
	}
	operations, err := readLines[history.Operation](filepath.Join(directory, operationsFileName))
	if err != nil {
		return nil, err
	}
	faults, err := readLines[history.Fault](filepath.Join(directory, faultsFileName))
	if err != nil {
		return nil, err
	}
	feedPages, err := readLines[history.FeedPage](filepath.Join(directory, feedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A record of version 2.1 has no feed.
		return nil, err
	}

	report := &Report{
		Violations: results[0].Failures, finalStatus: results[0].FinalStatus,
		outcomeCounts: map[history.Outcome]int{}, summariesByName: map[string]*faultSummary{},
	}
	for _, violation := range slices.Concat(
		history.Check(operations), history.CheckFinalState(operations, report.finalStatus.LiveBytes), history.CheckFeed(operations, feedPages),
	) {
		report.Violations = append(report.Violations, violation.String())
	}
	for _, operation := range operations {
		report.outcomeCounts[operation.Outcome]++
	}
	availabilities := history.CheckAvailability(operations, faults)
	for index, fault := range append(faults, history.Fault{Name: noFaultName}) {
		report.addFault(fault, availabilities[index])
	}
	return report, nil
}

func (r *Report) addFault(fault history.Fault, availability history.Availability) {
	if r.summariesByName[fault.Name] == nil {
		r.summariesByName[fault.Name] = &faultSummary{}
	}
	summary, stall := r.summariesByName[fault.Name], availability.GetLongestStall()
	summary.operationCount += availability.OperationCount
	summary.errorCount += len(availability.Errors)
	summary.stalls = append(summary.stalls, stall)
	summary.recoveryTimes = append(summary.recoveryTimes, fault.Recovered-fault.End)

	description := fmt.Sprintf("%s of nodes %v at %v", fault.Name, fault.Nodes, fault.Start.Round(time.Millisecond))
	limit := maxTimeToError
	if fault.FailureCount <= history.ToleratedFailureCount {
		limit = maxStall
		r.errorsWithinTolerance = append(r.errorsWithinTolerance, availability.Errors...)
		if len(availability.Errors) > 0 {
			r.MissedTargets = append(r.MissedTargets, fmt.Sprintf("%s: %d errors, first %v", description, len(availability.Errors), availability.Errors[0]))
		}
	}
	if stall > limit {
		r.MissedTargets = append(r.MissedTargets, fmt.Sprintf("%s: stall of %v exceeds %v: %v", description, stall.Round(time.Millisecond), limit, availability.Slowest))
	}
}

// Print writes the fault counts, stalls and recovery times, and the first violations and missed targets.
func (r *Report) Print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tCOUNT\tOPERATIONS\tERRORS\tLONGEST STALL (MEDIAN, MAX)\tRECOVERY (MEDIAN, MAX)")
	for _, name := range slices.Sorted(maps.Keys(r.summariesByName)) {
		summary := r.summariesByName[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\n", name, len(summary.stalls), summary.operationCount, summary.errorCount,
			formatMedianAndMax(summary.stalls), formatMedianAndMax(summary.recoveryTimes))
	}
	table.Flush()
	fmt.Fprintf(output, "Operations by outcome: %v\nLive bytes: %d\nCapacity bytes written: %v\n", r.outcomeCounts, r.finalStatus.LiveBytes, r.finalStatus.CapacityBytesWritten)
	printList(output, "Missed targets", r.MissedTargets)
	printList(output, "Violations", r.Violations)
}

func formatMedianAndMax(durations []time.Duration) string {
	sorted := slices.Sorted(slices.Values(durations))
	return fmt.Sprintf("%.2f s, %.2f s", sorted[len(sorted)/2].Seconds(), sorted[len(sorted)-1].Seconds())
}

func printList(output io.Writer, title string, lines []string) {
	fmt.Fprintf(output, "%s: %d\n", title, len(lines))
	for _, line := range lines[:min(len(lines), maxPrintedCount)] {
		fmt.Fprintf(output, "  %s\n", line)
	}
}
