package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// access is the part of an operation that concerns one key. For a read or a listing, value and
// size are what it returned for that key.
type access struct {
	operation *Operation
	value     Value
	size      int
}

func (a access) isRead() bool {
	return a.operation.Kind == Get || a.operation.Kind == Head || a.operation.Kind == List
}

// Check returns the violations in operations, which may be in any order. Each key must be
// linearizable. A listing counts as a read of every key in its range, and a prefix delete as a
// delete of every key under its prefix; neither has to be atomic across keys.
func Check(operations []Operation) []Violation {
	var violations []Violation
	accessesByKey := map[string][]access{}
	var rangeOperations []*Operation
	for index := range operations {
		operation := &operations[index]
		if !isOutcomePermitted(operation) {
			violations = append(violations, Violation{UnexpectedReply, operation.Key, operation.String()})
		}
		switch operation.Kind {
		case Put, Delete:
			accessesByKey[operation.Key] = append(accessesByKey[operation.Key], access{operation, operation.Value, operation.Size})
		case Get, Head:
			if operation.Outcome == OK || operation.Outcome == NotFound {
				accessesByKey[operation.Key] = append(accessesByKey[operation.Key], access{operation, operation.Value, operation.Size})
			}
		case DeletePrefix:
			rangeOperations = append(rangeOperations, operation)
		case List:
			if operation.Page != nil {
				rangeOperations = append(rangeOperations, operation)
			}
		}
	}

	keys := slices.Sorted(maps.Keys(accessesByKey))
	// Prefix deletes come first, because the check of a common prefix depends on them.
	slices.SortStableFunc(rangeOperations, func(a, b *Operation) int { return cmp.Compare(a.Kind, b.Kind) })
	for _, operation := range rangeOperations {
		covered := selectPrefix(keys, operation.Key)
		if operation.Kind == List {
			violations = append(violations, expandListing(operation, covered, accessesByKey)...)
			continue
		}
		for _, key := range covered {
			accessesByKey[key] = append(accessesByKey[key], access{operation: operation})
		}
	}

	for _, key := range keys {
		violation := checkContents(key, accessesByKey[key])
		if violation == nil {
			violation = checkLinearizability(key, accessesByKey[key])
		}
		if violation != nil {
			violations = append(violations, *violation)
		}
	}
	return violations
}

func isOutcomePermitted(operation *Operation) bool {
	switch operation.Outcome {
	case OK, Refused, Unknown:
		return true
	case NotFound:
		return operation.Kind == Get || operation.Kind == Head || operation.IfValue != Absent
	case ConditionFailed:
		return operation.IfAbsent || operation.IfValue != Absent
	default:
		return false
	}
}

// selectPrefix returns the range of sortedKeys that starts with prefix.
func selectPrefix(sortedKeys []string, prefix string) []string {
	rest := sortedKeys[sort.SearchStrings(sortedKeys, prefix):]
	return rest[:sort.Search(len(rest), func(index int) bool { return !strings.HasPrefix(rest[index], prefix) })]
}

// checkContents verifies that every value read was sent by a put of key that may have been applied.
func checkContents(key string, accesses []access) *Violation {
	puts := map[Value]*Operation{}
	for _, candidate := range accesses {
		if put := candidate.operation; put.Kind == Put && (puts[put.Value] == nil || !isRejected(put)) {
			puts[put.Value] = put
		}
	}
	for _, read := range accesses {
		if !read.isRead() || read.value == Absent {
			continue
		}
		put := puts[read.value]
		if put == nil || put.Size != read.size {
			return &Violation{WrongContent, key, fmt.Sprintf("no put sent value %016x with size %d: %v", read.value, read.size, read.operation)}
		}
		if isRejected(put) {
			return &Violation{RejectedWriteApplied, key, fmt.Sprintf("%v\nreturned the value of %v", read.operation, put)}
		}
	}
	return nil
}

func isRejected(write *Operation) bool {
	return write.Outcome == Refused || write.Outcome == ConditionFailed || write.Outcome == NotFound
}

// CheckFinalState verifies that every key that was put has a successful Get that was called after
// all writes had returned, and that liveBytes is the total size of those reads.
func CheckFinalState(operations []Operation, liveBytes int64) []Violation {
	var lastWriteReturn time.Duration
	finalReads := map[string]*Operation{}
	for _, operation := range operations {
		if operation.Kind == Put || operation.Kind == Delete || operation.Kind == DeletePrefix {
			lastWriteReturn = max(lastWriteReturn, operation.Return)
		}
		if operation.Kind == Put {
			finalReads[operation.Key] = nil
		}
	}
	for index, operation := range operations {
		if operation.Kind == Get && operation.Call >= lastWriteReturn && (operation.Outcome == OK || operation.Outcome == NotFound) {
			finalReads[operation.Key] = &operations[index]
		}
	}
	var violations []Violation
	var expectedBytes int64
	for _, key := range slices.Sorted(maps.Keys(finalReads)) {
		if read := finalReads[key]; read != nil {
			expectedBytes += int64(read.Size)
		} else {
			violations = append(violations, Violation{MissingFinalRead, key, fmt.Sprintf("no get succeeded after %v", lastWriteReturn)})
		}
	}
	if len(violations) == 0 && liveBytes != expectedBytes {
		violations = append(violations, Violation{WrongLiveBytes, "", fmt.Sprintf("live_bytes is %d, expected %d", liveBytes, expectedBytes)})
	}
	return violations
}
