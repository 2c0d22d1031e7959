package retries

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/transport/protocol"
)

// modelClient has the defaults of a command.
type modelClient struct {
	name                        string
	attemptCount                int
	maxBackoff, responseTimeout time.Duration
	// retryDelay is how long its gateway counts it as waiting after an orderly close.
	retryDelay time.Duration
}

var modelClients = []modelClient{
	{"AWS CLI", 3, 2 * time.Second, time.Minute, 5 * time.Minute},
	{"CRT", 6, 4 * time.Second, time.Minute, 2 * time.Second},
	{"s5cmd", 11, 6 * time.Second, time.Minute, 0},
	{"rclone", 30, 2 * time.Second, 5 * time.Minute, 0},
}

// modelFaults has probabilities for each attempt.
type modelFaults struct {
	loss, crash, leaderChange, interruption, reconnection float64
	// hasHTTPProxy means that a connection to a gateway identifies no caller.
	hasHTTPProxy bool
}

// modelResponse is a write of the key. It has no ID if it is not one of the equal calls.
type modelResponse struct {
	id                  protocol.ResponseID
	appliedAt, closedAt time.Duration
	// isLost means that the response was not acknowledged, and isUnknown that its gateway has crashed.
	isLost, isReset, isUnknown bool
}

// modelCall is one run of a command.
type modelCall struct {
	nextAttemptAt time.Duration
	attemptCount  int
	connectionID  uint64
	isApplied     bool
}

// callerModel has one key, its leader and its gateways.
type callerModel struct {
	sched.Real
	random   *rand.Rand
	client   modelClient
	faults   modelFaults
	now      time.Duration
	detector *Detector
	// writes is oldest first.
	writes                               []*modelResponse
	callCount, failureCount, undoneCount int
}

func (m *callerModel) Now() time.Duration { return m.now }

func (m *callerModel) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(m.random.Int64N(int64(limit))) + time.Millisecond
}

func (m *callerModel) drawEvent(probability float64) bool { return m.random.Float64() < probability }

func (m *callerModel) electLeader() {
	m.detector = &Detector{Scheduler: m, Maps: fixedMaps{&clustermap.Map{Nodes: []clustermap.Node{{ID: 1}}}}, QueryGateway: m.queryGateway}
}

func (m *callerModel) queryGateway(_ string, request []byte) ([]byte, error) {
	id := protocol.DecodeResponseID(request)
	response := m.writes[slices.IndexFunc(m.writes, func(write *modelResponse) bool { return write.id == id })]
	switch closedAge := m.now - response.closedAt; {
	case response.isUnknown:
		return nil, errors.New("the gateway is down")
	case response.isLost:
		return lostState.Encode(), nil
	case response.isReset:
		return protocol.ResponseState{ClosedAge: max(closedAge, 1), IsReset: true, PeerEndAge: max(closedAge, 1)}.Encode(), nil
	default:
		return protocol.ResponseState{SettledAge: max(closedAge-m.client.retryDelay, 0), ClosedAge: max(closedAge, 1)}.Encode(), nil
	}
}

func (m *callerModel) isRepeatable() bool {
	return len(m.writes) > 0 && m.writes[len(m.writes)-1].id != protocol.ResponseID{}
}

func (m *callerModel) isRefused(call *protocol.Call) bool {
	var applied []AppliedRequest
	replacedAt := m.now
	for _, write := range slices.Backward(m.writes) {
		if write.id != (protocol.ResponseID{}) {
			applied = append(applied, AppliedRequest{Response: write.id, Age: m.now - write.appliedAt, ReplacedAge: m.now - replacedAt})
		}
		replacedAt = write.appliedAt
	}
	search := m.detector.NewSearch(call)
	search.AddSubject("key", applied, m.isRepeatable())
	return search.Finish()
}

// runAttempt reports whether the call makes a further one.
func (m *callerModel) runAttempt(call *modelCall) bool {
	if call.attemptCount++; call.connectionID == 0 || m.drawEvent(m.faults.reconnection) {
		call.connectionID = m.random.Uint64() | 1
	}
	if m.drawEvent(m.faults.leaderChange) {
		m.electLeader()
	}
	if m.drawEvent(m.faults.crash) {
		for _, write := range m.writes {
			write.isUnknown = write.isUnknown || m.drawEvent(0.5)
		}
	}
	call.nextAttemptAt = m.now + m.drawDuration(m.client.maxBackoff)
	attempt := newAttempt(protocol.RequestDigest{MaxAttemptCount: m.client.attemptCount, IsFromCommand: !m.faults.hasHTTPProxy}, call.connectionID)
	attempt.Digest.Response.Node = 1
	// A gateway repeats an RPC whose answer is lost.
	if !m.isRefused(attempt) || m.drawEvent(m.faults.loss) && !m.isRefused(attempt) {
		if call.isApplied && !m.isRepeatable() {
			m.undoneCount++
		}
		response := &modelResponse{id: attempt.Digest.Response, appliedAt: m.now, closedAt: m.now + time.Microsecond}
		m.writes, call.isApplied = append(m.writes, response), true
		if !m.drawEvent(m.faults.loss) {
			return false
		}
		*[]*bool{&response.isLost, &response.isReset, &response.isUnknown}[m.random.IntN(3)] = true
		if call.connectionID = 0; !response.isReset && m.drawEvent(0.3) {
			call.nextAttemptAt += m.client.responseTimeout
		}
	}
	if call.attemptCount == m.client.attemptCount {
		m.failureCount++
		return false
	}
	return !m.drawEvent(m.faults.interruption)
}

// runCallerModel lets callerCount callers make equal calls, while another one changes the key.
func runCallerModel(seed uint64, client modelClient, callerCount int, faults modelFaults) *callerModel {
	m := &callerModel{random: rand.New(rand.NewPCG(seed, 0)), client: client, faults: faults, now: time.Hour}
	m.electLeader()
	callTime := time.Duration(client.attemptCount) * client.maxBackoff
	calls := make([]*modelCall, callerCount)
	for index := range calls {
		calls[index] = &modelCall{nextAttemptAt: m.now + m.drawDuration(callTime)}
	}
	for nextChangeAt := m.now; m.callCount < 12; {
		call := slices.MinFunc(calls, func(a, b *modelCall) int { return cmp.Compare(a.nextAttemptAt, b.nextAttemptAt) })
		if nextChangeAt < call.nextAttemptAt {
			m.writes = append(m.writes, &modelResponse{appliedAt: nextChangeAt})
			nextChangeAt += m.drawDuration(callTime)
		} else if m.now = call.nextAttemptAt; !m.runAttempt(call) {
			m.callCount++
			*call = modelCall{nextAttemptAt: m.now + m.drawDuration(callTime)}
		}
	}
	return m
}

func TestRetriesOfEqualCallsUndoNoLaterWrite(t *testing.T) {
	const seedCount = 100
	for _, test := range []struct {
		name        string
		callerCount int
		faults      modelFaults
		// maxFailurePercent bounds the calls that use up their attempts.
		maxFailurePercent int
	}{
		{"one caller", 1, modelFaults{}, 0},
		{"one caller with many connections", 1, modelFaults{reconnection: 1}, 0},
		{"one caller and crashes", 1, modelFaults{crash: 0.1}, 0},
		{"three callers", 3, modelFaults{}, 3},
		{"three callers and rare losses", 3, modelFaults{loss: 0.02}, 3},
		{"three callers and crashes", 3, modelFaults{crash: 0.1}, 3},
		{"two callers and losses", 2, modelFaults{loss: 0.3}, 30},
		{"all faults", 4, modelFaults{loss: 0.3, crash: 0.05, leaderChange: 0.02, interruption: 0.05, reconnection: 0.1}, 30},
	} {
		for _, client := range modelClients {
			var callCount, failureCount, undoneCount int
			for seed := range uint64(seedCount) {
				m := runCallerModel(seed, client, test.callerCount, test.faults)
				callCount, failureCount, undoneCount = callCount+m.callCount, failureCount+m.failureCount, undoneCount+m.undoneCount
			}
			report := t.Logf
			if undoneCount > 0 || failureCount*100 > test.maxFailurePercent*callCount {
				report = t.Errorf
			}
			report("%s, %s: of %d calls, %d have undone a later write, and %d have failed", test.name, client.name, callCount, undoneCount, failureCount)
		}
	}
}

// The input equals that of one call that must succeed; see journal/bugs/write-ordering/equal-call-uses-up-refusals.md.
func TestKnownBugEqualCallBehindAnHTTPProxyUsesUpTheRefusals(t *testing.T) {
	knownbug.ExpectFailure(t, "a retry has undone a later write", func(t *testing.T) {
		for seed := range uint64(100) {
			if runCallerModel(seed, modelClients[0], 2, modelFaults{loss: 0.3, reconnection: 1, hasHTTPProxy: true}).undoneCount > 0 {
				t.Fatalf("seed %d: a retry has undone a later write", seed)
			}
		}
	})
}
