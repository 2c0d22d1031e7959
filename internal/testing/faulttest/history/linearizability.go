package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// searchTimeout limits the linearizability search of one key.
	searchTimeout = 2 * time.Minute
	// maxPrefixDeleteCount is how often one prefix delete, which retries internally, may delete a
	// key that is put again while it runs.
	maxPrefixDeleteCount = 3
	// likelyUnreadCount is the argument of buildSteps for the first search.
	likelyUnreadCount = 4
	// contextCount is how many earlier operations the description of a violation shows.
	contextCount = 12
)

// register is the state of one key.
type register struct {
	value Value
	// lastWriteCall is the latest Call among the applied writes. A write with an unknown outcome
	// that returned before it can no longer be applied.
	lastWriteCall time.Duration
}

var registerModel = porcupine.Model{
	Init: func() any { return register{lastWriteCall: math.MinInt64} },
	Step: func(state, input, _ any) (bool, any) { return stepRegister(state.(register), input.(access)) },
}

// stepRegister reports whether next is legal in state, and returns the following state.
func stepRegister(state register, next access) (bool, register) {
	operation := next.operation
	if next.isRead() {
		return next.value == state.value, state
	}
	conditionHolds := (!operation.IfAbsent || state.value == Absent) && (operation.IfValue == Absent || operation.IfValue == state.value)
	switch {
	case operation.Outcome == NotFound:
		return state.value == Absent, state
	case operation.Outcome == ConditionFailed:
		return !conditionHolds, state
	case isUncertain(operation) && (!conditionHolds || state.lastWriteCall > operation.Return):
		return true, state
	}
	return conditionHolds, register{next.value, max(state.lastWriteCall, operation.Call)}
}

// isUncertain reports whether write may or may not have been applied.
func isUncertain(write *Operation) bool {
	return write.Outcome == Unknown || write.Outcome == Unexpected || (write.Kind == DeletePrefix && write.Outcome != OK)
}

// buildSteps converts the accesses of a key to the input of Porcupine.
//
// An uncertain write stays open until the first return of an acknowledged write that was called
// after it returned. Ordering it after that write, or after everything if there is none, represents
// the case that it was never applied.
//
// An uncertain put that nothing read can only explain a failed condition, up to the next overwrite.
// Each failed condition gets the last maxUnreadCount of those as steps.
func buildSteps(accesses []access, maxUnreadCount int) []porcupine.Operation {
	var acknowledgedWrites, failedConditions, puts []*Operation
	isObserved := map[Value]bool{}
	for _, current := range accesses {
		operation := current.operation
		isObserved[operation.IfValue] = true
		switch {
		case current.isRead():
			isObserved[current.value] = true
		case operation.Outcome == OK:
			acknowledgedWrites = append(acknowledgedWrites, operation)
		case operation.Outcome == ConditionFailed:
			failedConditions = append(failedConditions, operation)
		}
		if operation.Kind == Put && !isRejected(operation) {
			puts = append(puts, operation)
		}
	}

	isUnread := func(put *Operation) bool { return put.Kind == Put && isUncertain(put) && !isObserved[put.Value] }
	unread := slices.DeleteFunc(slices.Clone(puts), func(put *Operation) bool { return !isUnread(put) })
	slices.SortStableFunc(unread, func(a, b *Operation) int { return cmp.Compare(b.Call, a.Call) })
	isExplanation, candidateCounts := map[*Operation]bool{}, map[*Operation]int{}
	for _, put := range unread {
		overwrittenAt := findFirstReturnAfter(acknowledgedWrites, findFirstReturnAfter(acknowledgedWrites, put.Return))
		for _, failed := range failedConditions {
			if failed.Call <= overwrittenAt && failed.Return >= put.Call && candidateCounts[failed] < maxUnreadCount {
				isExplanation[put] = true
				candidateCounts[failed]++
			}
		}
	}

	steps := make([]porcupine.Operation, 0, len(accesses))
	for _, current := range accesses {
		operation := current.operation
		end := operation.Return
		switch {
		case current.isRead():
		case isUnread(operation) && !isExplanation[operation]:
			continue
		case isUncertain(operation):
			end = findFirstReturnAfter(acknowledgedWrites, operation.Return)
		case operation.Outcome == Refused:
			continue
		}
		copyCount := 1
		if operation.Kind == DeletePrefix {
			copyCount = min(1+countOverlaps(puts, operation.Call, operation.Return), maxPrefixDeleteCount)
		}
		for range copyCount {
			steps = append(steps, porcupine.Operation{Input: current, Call: int64(operation.Call), Return: int64(end)})
		}
	}
	return steps
}

// findFirstReturnAfter returns the earliest Return of the operations that were called after start.
func findFirstReturnAfter(operations []*Operation, start time.Duration) time.Duration {
	first := time.Duration(math.MaxInt64)
	for _, operation := range operations {
		if operation.Call > start {
			first = min(first, operation.Return)
		}
	}
	return first
}

func countOverlaps(operations []*Operation, start, end time.Duration) int {
	count := 0
	for _, operation := range operations {
		if operation.Call <= end && operation.Return >= start {
			count++
		}
	}
	return count
}

func checkLinearizability(key string, accesses []access) *Violation {
	steps := buildSteps(accesses, math.MaxInt)
	if len(steps) == 0 {
		return nil
	}
	// The search doubles with each put that stays open, as all do during an outage. An order without
	// some unread puts is also one in which they were never applied.
	if fewer := buildSteps(accesses, likelyUnreadCount); len(fewer) < len(steps) && porcupine.CheckOperationsTimeout(registerModel, fewer, searchTimeout) == porcupine.Ok {
		return nil
	}
	switch porcupine.CheckOperationsTimeout(registerModel, steps, searchTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return &Violation{Inconclusive, key, fmt.Sprintf("the search of %d operations exceeded %v", len(steps), searchTimeout)}
	}

	illegalAccess := findFirstIllegalAccess(steps)
	rule := WrongCondition
	if illegalAccess.isRead() {
		rule = StaleValue
		if illegalAccess.value == Absent {
			rule = FalseNotFound
		}
	}
	return &Violation{rule, key, describeContext(illegalAccess, accesses)}
}

// findFirstIllegalAccess returns the earliest step that the longest partial linearization lacks.
func findFirstIllegalAccess(steps []porcupine.Operation) access {
	_, info := porcupine.CheckOperationsVerbose(registerModel, steps, searchTimeout)
	var longest []int
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	isLinearized := make([]bool, len(steps))
	for _, index := range longest {
		isLinearized[index] = true
	}
	var remaining []porcupine.Operation
	for index, step := range steps {
		if !isLinearized[index] {
			remaining = append(remaining, step)
		}
	}
	return slices.MinFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) }).Input.(access)
}

// describeContext prints illegalAccess, the put of its value, and the last operations called before it returned.
func describeContext(illegalAccess access, accesses []access) string {
	earlier := slices.DeleteFunc(slices.Clone(accesses), func(other access) bool { return other.operation.Call > illegalAccess.operation.Return })
	slices.SortFunc(earlier, func(a, b access) int { return cmp.Compare(a.operation.Call, b.operation.Call) })
	var text strings.Builder
	fmt.Fprintf(&text, "no legal order has value %016x in %v", illegalAccess.value, illegalAccess.operation)
	for index, other := range earlier {
		if index >= len(earlier)-contextCount || (other.operation.Kind == Put && other.value == illegalAccess.value) {
			fmt.Fprintf(&text, "\n    %016x %v", other.value, other.operation)
		}
	}
	return text.String()
}
