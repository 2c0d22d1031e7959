package faulttest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/testing/faulttest/history"
)

// checkAvailability fails the test for an error of a live gateway or of the Go client while at most two machines are down.
func checkAvailability(t *testing.T, report *Report) {
	t.Helper()
	if err := findAvailabilityProblem(report.errorsWithinTolerance); err != nil {
		t.Error(err)
	}
}

// findAvailabilityProblem admits the refusal of an overtaken S3 write. Saturated processors cause timeouts and
// refusals for overload, so it admits those too, unless they continue for maxTimeToError.
func findAvailabilityProblem(failures []*history.Operation) error {
	var outageStart, outageEnd time.Duration
	for _, failed := range slices.SortedFunc(slices.Values(failures), func(a, b *history.Operation) int { return cmp.Compare(a.Call, b.Call) }) {
		isRefusedWith := func(text string) bool {
			return failed.Outcome == history.Refused && strings.Contains(failed.Error, text)
		}
		if failed.Gateway != 0 && isRefusedWith(sequencer.ErrDelayed.Error()) {
			continue
		}
		if failed.Return-failed.Call < router.DefaultTimeout && !isRefusedWith(client.ErrOverloaded.Error()) && !isRefusedWith("503 SlowDown") {
			return fmt.Errorf("a request failed with at most two machines down: %v", failed)
		}
		if outageEnd == 0 || failed.Call > outageEnd+time.Second {
			outageStart = failed.Call
		}
		if outageEnd = max(outageEnd, failed.Return); failed.Call-outageStart > maxTimeToError {
			return fmt.Errorf("requests have failed since %v with at most two machines down: %v", outageStart, failed)
		}
	}
	return nil
}

func TestFindAvailabilityProblem(t *testing.T) {
	repeatFailure := func(count int, latency time.Duration, outcome history.Outcome, text string) (failures []*history.Operation) {
		for index := range time.Duration(count) {
			failures = append(failures, &history.Operation{Outcome: outcome, Error: text, Gateway: 1, Call: index * latency, Return: (index + 1) * latency})
		}
		return failures
	}
	for name, test := range map[string]struct {
		failures   []*history.Operation
		isAdmitted bool
	}{
		"overtaken writes": {repeatFailure(20, time.Second, history.Refused, "HTTP 503 SlowDown "+sequencer.ErrDelayed.Error()), true},
		"one refusal":      {repeatFailure(1, time.Second, history.Refused, "HTTP 503 ServiceUnavailable"), false},
		"unknown outcome":  {repeatFailure(1, time.Second, history.Unknown, "HTTP 500 InternalError"), false},
		"one timeout":      {repeatFailure(1, router.DefaultTimeout, history.Unknown, "HTTP 500 InternalError"), true},
		"lasting timeouts": {repeatFailure(4, router.DefaultTimeout, history.Unknown, "HTTP 500 InternalError"), false},
		"brief overload":   {repeatFailure(3, time.Second, history.Refused, "HTTP 503 SlowDown"), true},
		"lasting overload": {repeatFailure(20, time.Second, history.Refused, "HTTP 503 SlowDown"), false},
	} {
		if err := findAvailabilityProblem(test.failures); (err == nil) != test.isAdmitted {
			t.Errorf("%s: got error %v, expected isAdmitted %v", name, err, test.isAdmitted)
		}
	}
}
