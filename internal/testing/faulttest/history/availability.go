package history

import (
	"slices"
	"time"
)

// ToleratedFailureCount is how many machines may fail at once without a failed request.
const ToleratedFailureCount = 2

// Fault is one injected failure.
type Fault struct {
	Name string `json:"name"`
	// Nodes is the IDs of the failed nodes. Their gateways may fail requests until Recovered.
	Nodes []int `json:"nodes"`
	// FailureCount is the most nodes that had failed at the same time.
	FailureCount int `json:"failure_count"`
	// Start precedes the injection, End is when the nodes were started or resumed, and Recovered
	// is when health was ok again.
	Start     time.Duration `json:"start"`
	End       time.Duration `json:"end"`
	Recovered time.Duration `json:"recovered"`
}

// Availability is what the clients of live gateways and the Go client saw during one Fault.
type Availability struct {
	OperationCount int
	// Errors is the operations that were refused or had an unknown outcome.
	Errors []*Operation
	// Slowest is the operation with the longest latency, or nil. Purges and prefix deletes are
	// excluded, because their duration depends on their size.
	Slowest *Operation
}

// GetLongestStall returns the latency of Slowest.
func (a Availability) GetLongestStall() time.Duration {
	if a.Slowest == nil {
		return 0
	}
	return a.Slowest.Return - a.Slowest.Call
}

// CheckAvailability assigns each operation to the fault that it overlaps, preferring the one with
// the highest FailureCount. The result is indexed like faults, and has one more element for the
// operations that overlap no fault. Canceled operations, and requests to the gateway of a failed
// node, are left out.
func CheckAvailability(operations []Operation, faults []Fault) []Availability {
	results := make([]Availability, len(faults)+1)
	for index := range operations {
		operation := &operations[index]
		faultIndex, isExcluded := len(faults), operation.IsCanceled
		for candidate, fault := range faults {
			if operation.Call > fault.Recovered || operation.Return < fault.Start {
				continue
			}
			isExcluded = isExcluded || slices.Contains(fault.Nodes, operation.Gateway)
			if faultIndex == len(faults) || fault.FailureCount >= faults[faultIndex].FailureCount {
				faultIndex = candidate
			}
		}
		if isExcluded {
			continue
		}
		result := &results[faultIndex]
		result.OperationCount++
		if operation.Outcome == Refused || operation.Outcome == Unknown {
			result.Errors = append(result.Errors, operation)
		}
		if operation.Kind != Purge && operation.Kind != DeletePrefix && operation.Return-operation.Call > result.GetLongestStall() {
			result.Slowest = operation
		}
	}
	return results
}
