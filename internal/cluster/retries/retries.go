// Package retries tells the retry of an applied request from a second call, for clients that send no unique ID.
//
// Both have the same protocol.RequestDigest. If they need different answers, the request counts as a retry until there is
// evidence of a second call:
//
//   - The gateway of the applied request knows that its caller has stopped waiting for the response.
//   - All attempts that the caller had left have been refused. A second call has one more, so it succeeds with its last.
//
// See journal/bugs/write-ordering/retry-without-an-id.md.
package retries

import (
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// maxRaisedAttemptCount is the most attempts of a command that is set to more than its default.
const maxRaisedAttemptCount = 30

// maxOvertakenAge replaces protocol.MaxUnmarkedRetryDelay for a response of a failed gateway, once a later call has been applied.
const maxOvertakenAge = 5 * time.Minute

// Detector is the state of one term of a leader. It is safe for concurrent use.
type Detector struct {
	Scheduler sched.Scheduler
	Maps      clustermap.Source
	// QueryGateway calls rpc.MethodQueryResponse.
	QueryGateway func(address string, request []byte) ([]byte, error)

	refusals recentMap[refusalKey, refusalRecord]
	// delivered saves queries. closed has the times of ended connections, which are final, and outlast a crash of their gateway.
	delivered recentMap[protocol.ResponseID, bool]
	closed    recentMap[protocol.ResponseID, responseTimes]
}

// AppliedRequest is an earlier request with the same digest.
type AppliedRequest struct {
	Response protocol.ResponseID
	// Age is the time since its change. ReplacedAge is at least the time since the first later change of its subject.
	Age, ReplacedAge time.Duration
	// These count if the gateway cannot tell: a later request of the same connection, and a much later one of the same process.
	HasNextRequest, HasGatewayContinued bool
}

// refusalKey is one subject of an applied request.
type refusalKey struct {
	response protocol.ResponseID
	subject  string
}

// refusalRecord describes a series of refusals. refusedAt and connectionID are those of the last.
type refusalRecord struct {
	// attempts has each refused request once, although its gateway may have sent it several times.
	attempts     []protocol.ResponseID
	refusedAt    time.Duration
	connectionID uint64
}

// Search examines one request: AddSubject for each of its keys or buckets, then Finish.
type Search struct {
	detector  *Detector
	call      *protocol.Call
	startedAt time.Duration
	// responses has the results of queryResponse.
	responses       map[protocol.ResponseID]responseTimes
	counted         []refusalKey
	isPossibleRetry bool
	// isApplied means that the request itself is among the applied ones, because its gateway has sent it again.
	isApplied bool
}

// NewSearch starts the Search for call. The ages of its applied requests are those at the time of this call.
func (d *Detector) NewSearch(call *protocol.Call) *Search {
	return &Search{detector: d, call: call, startedAt: d.Scheduler.Now(), responses: map[protocol.ResponseID]responseTimes{}}
}

// AddSubject takes the applied requests of subject, newest first. isRepeatable means that applying the request again undoes nothing.
func (s *Search) AddSubject(subject string, applied []AppliedRequest, isRepeatable bool) {
	s.isApplied = s.isApplied || slices.ContainsFunc(applied, func(request AppliedRequest) bool { return request.Response == s.call.Digest.Response })
	switch {
	case len(applied) == 0:
	case s.call.IsRetry:
		s.isPossibleRetry = s.isPossibleRetry || !isRepeatable
		// Such a client continues with unnumbered attempts, and the query makes the gateway keep the response for them.
		if !isRepeatable && s.call.Digest.MaxAttemptCount > 0 {
			s.isSettled(applied[0])
		}
	case s.call.Digest.HasUnknownClient:
		// Such a client may never retry, so each response in doubt causes only one series of refusals.
		for index, request := range applied {
			if key := (refusalKey{request.Response, subject}); !isRepeatable && s.mayRetry(applied[index:index+1], key) {
				s.counted, s.isPossibleRetry = append(s.counted, key), true
			}
		}
	default:
		// Each applied call starts a new count, since it may have used up the attempts that an earlier one had left.
		key := refusalKey{applied[0].Response, subject}
		s.counted = append(s.counted, key)
		s.isPossibleRetry = s.isPossibleRetry || !isRepeatable && s.mayRetry(applied, key)
	}
}

// Finish reports whether the request must be refused as a possible retry, and counts the refusal of a further attempt.
func (s *Search) Finish() bool {
	if s.isPossibleRetry && !s.isApplied {
		for _, key := range s.counted {
			s.detector.refusals.update(key, s.startedAt, func(record refusalRecord) refusalRecord {
				if own := s.call.Digest.Response; s.call.Digest.MaxAttemptCount > 0 && !slices.Contains(record.attempts, own) {
					record.attempts = append(slices.Clip(record.attempts), own)
				}
				return refusalRecord{record.attempts, s.startedAt, s.call.ConnectionID}
			})
		}
	}
	return s.isPossibleRetry
}

// mayRetry reports whether the request may be the retry of one of applied, whose refusals are counted under key.
func (s *Search) mayRetry(applied []AppliedRequest, key refusalKey) bool {
	digest, refusals := s.call.Digest, s.detector.refusals.get(key)
	isRefusalRecent := len(refusals.attempts) > 0 && s.startedAt-refusals.refusedAt <= protocol.MaxUnmarkedRetryDelay
	// After a refusal, the caller's further attempts are late for that reason.
	if isRefusalRecent && len(refusals.attempts) < digest.MaxAttemptCount-1 || slices.Contains(refusals.attempts, digest.Response) {
		return true
	}
	var hasUnsettled, hasObservedWait bool
	// Only the attempts of calls that have repeated each other add up. Any other call has followed a full series of refusals.
	waitingCount, runCount, isNewestRun := 0, 0, true
	for index, request := range applied {
		if index > 0 && request.ReplacedAge != applied[index-1].Age {
			runCount, isNewestRun = 0, false
		}
		if request.Age > protocol.MaxUnmarkedRetryDelay && !isRefusalRecent || s.isSettled(request) {
			continue
		}
		times := s.getTimes(request.Response)
		isUnknown := times.settledAt == unknownTime
		if isUnknown && !isNewestRun && request.Age > maxOvertakenAge {
			continue
		}
		hasUnsettled = true
		// Commands that have ended in order before the change count as one caller.
		wasOpen := times.closedAt >= s.startedAt-request.ReplacedAge && (!isUnknown || !request.HasGatewayContinued)
		if wasOpen || times.isReset {
			runCount++
		}
		waitingCount, hasObservedWait = max(waitingCount, runCount), hasObservedWait || wasOpen && !times.isQuiet
	}
	maxAttemptCount := digest.MaxAttemptCount
	// A caller with more attempts than its default keeps its connection, and a command that is repeated does not.
	if digest.IsFromCommand && hasObservedWait && refusals.connectionID == s.call.ConnectionID {
		maxAttemptCount = max(maxAttemptCount, maxRaisedAttemptCount)
	}
	return hasUnsettled && (maxAttemptCount == 0 || len(refusals.attempts) < max(waitingCount, 1)*(maxAttemptCount-1))
}

// isSettled reports whether the caller of applied had stopped waiting when its subject changed.
func (s *Search) isSettled(applied AppliedRequest) bool {
	if s.detector.delivered.get(applied.Response) {
		return true
	}
	settledAt := s.getTimes(applied.Response).settledAt
	isConfirmed := applied.HasNextRequest || s.call.Digest.HasUnknownClient && applied.HasGatewayContinued
	if settledAt == unknownTime && isConfirmed || settledAt < s.startedAt-applied.Age {
		s.detector.delivered.update(applied.Response, s.startedAt, func(bool) bool { return true })
		return true
	}
	return settledAt < s.startedAt-applied.ReplacedAge
}

func (s *Search) getTimes(response protocol.ResponseID) responseTimes {
	times, isQueried := s.responses[response]
	if !isQueried {
		times = s.detector.queryResponse(response)
		if known := s.detector.closed.get(response); times.settledAt == unknownTime && known.closedAt != 0 {
			times = known
		} else if times.closedAt < unknownTime {
			s.detector.closed.update(response, s.startedAt, func(responseTimes) responseTimes { return times })
		}
		s.responses[response] = times
	}
	return times
}

// responseTimes is a protocol.ResponseState in local times. An age of 0 is sched.Forever.
type responseTimes struct {
	settledAt, closedAt time.Duration
	// isQuiet means that the gateway has seen no sign of a loss: the connection is idle, or it cannot tell.
	isQuiet bool
	isReset bool
}

// unknownTime is the time of a response whose gateway does not answer, or has crashed.
const unknownTime = sched.Forever - 1

func (d *Detector) queryResponse(response protocol.ResponseID) responseTimes {
	gateway := d.Maps.GetMap().GetNode(clustermap.NodeID(response.Node))
	if gateway == nil {
		return responseTimes{unknownTime, unknownTime, true, false}
	}
	body, err := d.QueryGateway(gateway.Address, wire.AppendUvarint(nil, response.Number))
	state := protocol.DecodeResponseState(body)
	if err != nil || state.SettledAge == protocol.UnknownResponseAge {
		return responseTimes{unknownTime, unknownTime, true, false}
	}
	convertAge := func(age time.Duration) time.Duration {
		if age == 0 {
			return sched.Forever
		}
		return d.Scheduler.Now() - age
	}
	return responseTimes{convertAge(state.SettledAge), convertAge(state.ClosedAge), state.IsIdle, state.IsReset}
}

// recentMap remembers a value for at least protocol.MaxUnmarkedRetryDelay after its last update.
type recentMap[Key comparable, Value any] struct {
	mutex             sync.Mutex
	current, previous map[Key]Value
	rotatedAt         time.Duration
}

func (m *recentMap[Key, Value]) get(key Key) Value {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getLocked(key)
}

func (m *recentMap[Key, Value]) getLocked(key Key) Value {
	if value, isFound := m.current[key]; isFound {
		return value
	}
	return m.previous[key]
}

func (m *recentMap[Key, Value]) update(key Key, now time.Duration, change func(Value) Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value := change(m.getLocked(key))
	if m.current == nil || now-m.rotatedAt > protocol.MaxUnmarkedRetryDelay {
		m.current, m.previous, m.rotatedAt = map[Key]Value{}, m.current, now
	}
	m.current[key] = value
}
