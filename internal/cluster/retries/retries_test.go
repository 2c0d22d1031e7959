package retries

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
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
	proxiedDigest = protocol.RequestDigest{MaxAttemptCount: 3}
	unknownDigest = protocol.RequestDigest{MaxAttemptCount: 11, HasUnknownClient: true}
)

// newDetector returns one whose gateway gives the responses with the numbers 0, 1, ... those states.
func newDetector(states ...protocol.ResponseState) *Detector {
	return &Detector{
		Scheduler: sched.Real{}, Maps: fixedMaps{&clustermap.Map{Nodes: []clustermap.Node{{ID: 1}}}},
		QueryGateway: func(_ string, request []byte) ([]byte, error) {
			return states[protocol.DecodeResponseID(request).Number].Encode(), nil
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
	if count := countRefusals(detector, commandDigest, 1, applied); count != 2 {
		t.Errorf("%d retries are refused, expected 2", count)
	}
}

// unlimitedCount is the result of countRefusals if no attempt is accepted.
const unlimitedCount = 1000

// countRefusals repeats a request until it is accepted. Unless connectionID is set, each attempt has its own connection.
func countRefusals(detector *Detector, digest protocol.RequestDigest, connectionID uint64, applied ...AppliedRequest) (count int) {
	for ; count < unlimitedCount; count++ {
		if !isRefused(detector, newAttempt(digest, cmp.Or(connectionID, uint64(lastAttemptNumber.Load())+1000)), applied...) {
			break
		}
	}
	return count
}

func TestRefusalsCoverTheAttemptsThatTheWaitingCallersHaveLeft(t *testing.T) {
	for name, test := range map[string]struct {
		states []protocol.ResponseState
		// The counts are those of a command, a command that keeps its connection, one behind a proxy, and an unknown client.
		expected [4]int
	}{
		"delivered":                 {[]protocol.ResponseState{deliveredState}, [4]int{0, 0, 0, 0}},
		"settled before a change":   {[]protocol.ResponseState{{SettledAge: 30 * time.Second, ClosedAge: 30 * time.Second}}, [4]int{0, 0, 0, 0}},
		"closed before a change":    {[]protocol.ResponseState{closedState, {ClosedAge: 90 * time.Second}, {ClosedAge: 150 * time.Second}}, [4]int{2, 2, 2, 10}},
		"idle":                      {[]protocol.ResponseState{{IsIdle: true}}, [4]int{2, 2, 2, 10}},
		"crashed":                   {[]protocol.ResponseState{crashedState}, [4]int{unlimitedCount, 2, 2, 10}},
		"lost":                      {[]protocol.ResponseState{lostState}, [4]int{unlimitedCount, 29, 2, 10}},
		"lost before a later call":  {[]protocol.ResponseState{deliveredState, lostState}, [4]int{unlimitedCount, 29, 2, 10}},
		"two reset before a change": {[]protocol.ResponseState{{ClosedAge: 30 * time.Second, IsReset: true}, {ClosedAge: 90 * time.Second, IsReset: true}}, [4]int{unlimitedCount, 2, 4, 10}},
		"two lost":                  {[]protocol.ResponseState{lostState, lostState}, [4]int{unlimitedCount, 29, 4, 10}},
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
		counts := [4]int{
			countRefusals(newDetector(test.states...), commandDigest, 0, applied...),
			countRefusals(newDetector(test.states...), commandDigest, 1, applied...),
			countRefusals(newDetector(test.states...), proxiedDigest, 0, applied...),
			countRefusals(newDetector(test.states...), unknownDigest, 1, applied...),
		}
		if counts != test.expected {
			t.Errorf("%s: the refusal counts are %v, expected %v", name, counts, test.expected)
		}
	}
}

func TestRepeatedCommandSucceedsAfterItsRetriesWereRefused(t *testing.T) {
	detector := newDetector(lostState)
	for index, connectionID := range []uint64{1, 1, 2, 2, 2} {
		if expected := index < 4; isRefused(detector, newAttempt(commandDigest, connectionID), newApplied(0)) != expected {
			t.Fatalf("request %d: Finish did not return %v", index, expected)
		}
	}
}

func TestRefusalsOfOtherConnectionsDoNotExtendTheRetryDelay(t *testing.T) {
	detector, applied := newDetector(crashedState), newApplied(0)
	applied.Age = protocol.MaxUnmarkedRetryDelay
	isRefused(detector, newAttempt(commandDigest, 1), applied)
	applied.Age += time.Minute
	if counts := [2]int{countRefusals(detector, commandDigest, 1, applied), countRefusals(detector, commandDigest, 2, applied)}; counts != [2]int{1, 0} {
		t.Errorf("the refused connection and another one get %v refusals, expected 1 and 0", counts)
	}
}

// Ctrl-C resets a connection, or closes it before its response.
func TestCommandWithManyConnectionsPassesAfterTheBackoffsOfAnInterruptedOne(t *testing.T) {
	for _, state := range []protocol.ResponseState{{ClosedAge: 30 * time.Second, IsReset: true}, lostState} {
		state.PeerEndAge = time.Second
		states := []protocol.ResponseState{state}
		detector := newDetector(states...)
		counts := [3]int{countRefusals(detector, commandDigest, 0, newApplied(0))}
		states[0].PeerEndAge = 30 * time.Second
		counts[1], counts[2] = countRefusals(detector, commandDigest, 0, newApplied(0)), countRefusals(newDetector(states...), commandDigest, 0, newApplied(0))
		if expected := [3]int{unlimitedCount, 0, 2}; counts != expected {
			t.Errorf("%+v: an early command, its repetition and a late one get %v refusals, expected %v", state, counts, expected)
		}
	}
	if count := countRefusals(newDetector(protocol.ResponseState{PeerEndAge: time.Minute}), commandDigest, 1, newApplied(0)); count != maxRaisedAttemptCount-1 {
		t.Errorf("a late caller that keeps its connection gets %d refusals, expected %d", count, maxRaisedAttemptCount-1)
	}
}

func TestResponseOfAnIdleConnectionCanStillBeLost(t *testing.T) {
	states := []protocol.ResponseState{{SettledAge: time.Hour, IsIdle: true}}
	detector := newDetector(states...)
	for _, expected := range []bool{false, true} {
		if isRefused(detector, newAttempt(commandDigest, 1), newApplied(0)) != expected {
			t.Errorf("Finish did not return %v in the state %+v", expected, states[0])
		}
		states[0] = lostState
	}
}

func TestLogHolderAnswersForACrashedGateway(t *testing.T) {
	nodes := []clustermap.Node{{ID: 1, Address: "gateway"}, {ID: 2, State: clustermap.NodeLost}, {ID: 3, State: clustermap.NodeDown}, {ID: 4, Address: "holder", State: clustermap.NodeUp}}
	detector := &Detector{Scheduler: sched.Real{}, Maps: fixedMaps{&clustermap.Map{Nodes: nodes}}}
	detector.QueryGateway = func(address string, _ []byte) ([]byte, error) {
		if address == "holder" {
			return deliveredState.Encode(), nil
		}
		return crashedState.Encode(), nil
	}
	if isRefused(detector, newAttempt(commandDigest, 1), newApplied(0)) {
		t.Error("the request is refused, although the holder knows that the response was delivered")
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
		for _, digest := range []protocol.RequestDigest{commandDigest, proxiedDigest} {
			if count := countRefusals(newDetector(crashedState), digest, 1, applied...); count != 2 {
				t.Errorf("%d refusals of %+v, expected 2", count, digest)
			}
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

// The retry of a lost response has the same input; see journal/bugs/write-ordering/equal-call-uses-up-refusals.md.
func TestKnownBugCommandWithManyConnectionsFailsJustAfterAnInterruptedOne(t *testing.T) {
	knownbug.ExpectFailure(t, "all attempts are refused", func(t *testing.T) {
		if countRefusals(newDetector(protocol.ResponseState{PeerEndAge: time.Second}), commandDigest, 0, newApplied(0)) >= commandDigest.MaxAttemptCount {
			t.Error("all attempts are refused")
		}
	})
}

// No FIN or reset bounds the retries of the first call.
func TestKnownBugCommandWithManyConnectionsFailsAfterASilentLoss(t *testing.T) {
	knownbug.ExpectFailure(t, "all attempts are refused", func(t *testing.T) {
		applied := newApplied(0)
		applied.Age, applied.ReplacedAge = 15*time.Minute, 14*time.Minute
		if countRefusals(newDetector(lostState), commandDigest, 0, applied) >= commandDigest.MaxAttemptCount {
			t.Error("all attempts are refused")
		}
	})
}
