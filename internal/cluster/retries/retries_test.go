package retries

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

type fixedMaps struct{ current *clustermap.Map }

func (m fixedMaps) GetMap() *clustermap.Map { return m.current }

func (m fixedMaps) RefreshMap(context.Context) (*clustermap.Map, error) { return m.current, nil }

var (
	deliveredState = protocol.ResponseState{SettledAge: time.Hour, ClosedAge: time.Hour}
	lostState      = protocol.ResponseState{}
	// The AWS CLI counts as waiting for minutes after its connection has closed.
	closedState  = protocol.ResponseState{ClosedAge: 30 * time.Second}
	crashedState = protocol.ResponseState{SettledAge: protocol.UnknownResponseAge}

	commandDigest = protocol.RequestDigest{MaxAttemptCount: 3, IsFromCommand: true}
	unknownDigest = protocol.RequestDigest{MaxAttemptCount: 11, HasUnknownClient: true}
)

// newDetector returns one whose gateway gives the responses with the numbers 0, 1, ... those states.
func newDetector(states ...protocol.ResponseState) *Detector {
	return &Detector{
		Scheduler: sched.Real{}, Maps: fixedMaps{&clustermap.Map{Nodes: []clustermap.Node{{ID: 1}}}},
		QueryGateway: func(_ string, request []byte) ([]byte, error) {
			return states[wire.NewReader(request).Uvarint()].Encode(), nil
		},
	}
}

func newApplied(number uint32) AppliedRequest {
	return AppliedRequest{Response: protocol.ResponseID{Node: 1, Number: number}, Age: time.Minute, ReplacedAge: time.Second}
}

var lastAttemptNumber atomic.Uint32

// newAttempt returns a request of its own.
func newAttempt(digest protocol.RequestDigest, connectionID uint64) *protocol.Call {
	digest.Response = protocol.ResponseID{Node: 2, Number: lastAttemptNumber.Add(1)}
	return &protocol.Call{Digest: digest, ConnectionID: connectionID}
}

func isRefused(detector *Detector, call *protocol.Call, applied ...AppliedRequest) bool {
	search := detector.NewSearch(call)
	search.AddSubject("key", applied, false)
	return search.Finish()
}

func TestResentAttemptCountsOnce(t *testing.T) {
	detector := newDetector(crashedState)
	for attempt, expected := range []bool{true, true, false} {
		call := newAttempt(commandDigest, 1)
		for range 3 {
			if isRefused(detector, call, newApplied(0)) != expected {
				t.Fatalf("attempt %d: Finish did not return %v", attempt, expected)
			}
		}
	}
}

func TestResentFirstAttemptUsesUpNoRefusal(t *testing.T) {
	detector, applied := newDetector(crashedState), newApplied(0)
	resent := newAttempt(commandDigest, 1)
	resent.Digest.Response = applied.Response
	isRefused(detector, resent, applied)
	if count := countRefusals(detector, commandDigest, 0, applied); count != 2 {
		t.Errorf("%d retries are refused, expected 2", count)
	}
}

// countRefusals repeats a request until it is accepted. Unless connectionID is set, each attempt has its own connection.
func countRefusals(detector *Detector, digest protocol.RequestDigest, connectionID uint64, applied ...AppliedRequest) (count int) {
	for ; count < 1000; count++ {
		if !isRefused(detector, newAttempt(digest, cmp.Or(connectionID, uint64(count+1000))), applied...) {
			break
		}
	}
	return count
}

func TestRefusalsCoverTheAttemptsThatTheWaitingCallersHaveLeft(t *testing.T) {
	for name, test := range map[string]struct {
		states []protocol.ResponseState
		// The counts are those of a command, a command that keeps its connection, and an unknown client.
		expected [3]int
	}{
		"delivered":                 {[]protocol.ResponseState{deliveredState}, [3]int{0, 0, 0}},
		"settled before a change":   {[]protocol.ResponseState{{SettledAge: 30 * time.Second, ClosedAge: 30 * time.Second}}, [3]int{0, 0, 0}},
		"closed before a change":    {[]protocol.ResponseState{closedState, {ClosedAge: 90 * time.Second}, {ClosedAge: 150 * time.Second}}, [3]int{2, 2, 10}},
		"idle":                      {[]protocol.ResponseState{{IsIdle: true}}, [3]int{2, 2, 10}},
		"crashed":                   {[]protocol.ResponseState{crashedState}, [3]int{2, 2, 10}},
		"lost":                      {[]protocol.ResponseState{lostState}, [3]int{2, 29, 10}},
		"lost before a later call":  {[]protocol.ResponseState{deliveredState, lostState}, [3]int{2, 29, 10}},
		"two reset before a change": {[]protocol.ResponseState{{ClosedAge: 30 * time.Second, IsReset: true}, {ClosedAge: 90 * time.Second, IsReset: true}}, [3]int{4, 4, 10}},
		"two lost":                  {[]protocol.ResponseState{lostState, lostState}, [3]int{4, 58, 10}},
	} {
		var applied []AppliedRequest
		for number := range test.states {
			// Each call is replaced by the one before it in the list, which repeats it.
			request := newApplied(uint32(number))
			if number > 0 {
				request.ReplacedAge, request.Age = applied[number-1].Age, applied[number-1].Age+time.Minute
			}
			applied = append(applied, request)
		}
		counts := [3]int{
			countRefusals(newDetector(test.states...), commandDigest, 0, applied...),
			countRefusals(newDetector(test.states...), commandDigest, 1, applied...),
			countRefusals(newDetector(test.states...), unknownDigest, 1, applied...),
		}
		if counts != test.expected {
			t.Errorf("%s: the refusal counts are %v, expected %v", name, counts, test.expected)
		}
	}
}

func TestRepeatedCommandSucceedsAfterItsRetriesWereRefused(t *testing.T) {
	detector := newDetector(lostState)
	for connectionID, expected := range []bool{true, true, false} {
		if isRefused(detector, newAttempt(commandDigest, uint64(connectionID/2)), newApplied(0)) != expected {
			t.Fatalf("request %d: Finish did not return %v", connectionID, expected)
		}
	}
}

func TestSeriesOfRefusalsOutlastsTheRetryDelay(t *testing.T) {
	detector, applied := newDetector(lostState), newApplied(0)
	applied.Age = protocol.MaxUnmarkedRetryDelay
	isRefused(detector, newAttempt(unknownDigest, 1), applied)
	applied.Age += time.Minute
	if count := countRefusals(detector, unknownDigest, 0, applied); count != 9 {
		t.Errorf("%d further refusals, expected 9", count)
	}
}

func TestLostResponseOfAnUnknownClientCausesOneSeriesOfRefusals(t *testing.T) {
	detector := newDetector(lostState, deliveredState)
	countRefusals(detector, unknownDigest, 0, newApplied(0))
	if count := countRefusals(detector, unknownDigest, 0, newApplied(1), newApplied(0)); count != 0 {
		t.Errorf("the call after an applied one has %d refusals, expected 0", count)
	}
}

func TestCrashOfAGatewayDoesNotAddUpEarlierCalls(t *testing.T) {
	var alternating, repeated []AppliedRequest
	for number := range 10 {
		request := newApplied(0)
		request.Age = time.Duration(number+1) * 10 * time.Second
		request.ReplacedAge = request.Age - 5*time.Second
		alternating = append(alternating, request)
		request.ReplacedAge, request.HasGatewayContinued = request.Age-10*time.Second, number > 0
		repeated = append(repeated, request)
	}
	for _, applied := range [][]AppliedRequest{alternating, repeated} {
		if count := countRefusals(newDetector(crashedState), commandDigest, 1, applied...); count != 2 {
			t.Errorf("%d refusals, expected 2", count)
		}
	}
}

func TestSettledResponseStaysSettledAfterACrashOfItsGateway(t *testing.T) {
	states := []protocol.ResponseState{{SettledAge: 30 * time.Second, ClosedAge: 30 * time.Second}}
	detector := newDetector(states...)
	for range 2 {
		if count := countRefusals(detector, commandDigest, 1, newApplied(0)); count != 0 {
			t.Errorf("%d refusals in the state %+v, expected 0", count, states[0])
		}
		states[0] = crashedState
	}
}
