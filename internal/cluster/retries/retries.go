// Package retries tells the retry of an applied request from a second call, for clients that send no unique ID.
//
// Both have the same protocol.RequestDigest. If they need different answers, the request counts as a retry until there is
// evidence of a second call:
//
//   - The gateway of the applied request knows that its caller has stopped waiting for the response.
//   - All attempts that the caller had left have been refused. A second call has one more, so it succeeds with its last.
//
// Only refusals on one connection are known to be those of one caller. They are required while the caller of a probably
// lost response can still be retrying. Otherwise, and where a connection identifies no caller, the refusals of all equal requests count together.
//
// See journal/bugs/write-ordering/retry-without-an-id.md.
package retries

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// maxRaisedAttemptCount is the most attempts of a command that is set to more than its default.
const maxRaisedAttemptCount = 30

// A command's backoffs take at most backoffPerAttempt on average, and maxTotalBackoff together. Those of s5cmd take up to 61 s.
const backoffPerAttempt, maxTotalBackoff = 7 * time.Second, 70 * time.Second

// maxOvertakenAge replaces protocol.MaxUnmarkedRetryDelay for a response of a failed gateway, once a later call has been applied.
const maxOvertakenAge = 5 * time.Minute

// Detector is the state of one term of a leader. It is safe for concurrent use.
type Detector struct {
	Scheduler sched.Scheduler
	Maps      clustermap.Source
	// QueryGateway calls rpc.MethodQueryResponse.
	QueryGateway func(address string, request []byte) ([]byte, error)

	refusals recentMap[refusalKey, refusalRecord]
	// connections has keys without a connectionID.
	connections recentMap[refusalKey, refusedConnections]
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

// refusalKey is one subject of an applied request. connectionID is 0 for the refusals of all connections.
type refusalKey struct {
	response     protocol.ResponseID
	subject      string
	connectionID uint64
}

// refusalRecord describes a series of refusals. refusedAt is the time of the last.
type refusalRecord struct {
	// attempts has each refused request once, although its gateway may have sent it several times.
	attempts  []protocol.ResponseID
	refusedAt time.Duration
}

func (r refusalRecord) isRecent(now time.Duration) bool {
	return len(r.attempts) > 0 && now-r.refusedAt <= protocol.MaxUnmarkedRetryDelay
}

// refusedConnections describes the connections that were refused for one subject of an applied request.
type refusedConnections struct {
	firstID   uint64
	hasOthers bool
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
	case isRepeatable:
	case s.call.Digest.HasUnknownClient:
		// Such a client may never retry, so each response in doubt causes only one series of refusals.
		for index, request := range applied {
			if key := (refusalKey{request.Response, subject, 0}); s.mayRetry(applied[index:index+1], key) {
				s.counted, s.isPossibleRetry = append(s.counted, key), true
			}
		}
	default:
		// Each applied call starts a new count, since it may have used up the attempts that an earlier one had left.
		sharedKey := refusalKey{applied[0].Response, subject, 0}
		needsSharedCount := s.mayRetry(applied, sharedKey)
		s.isPossibleRetry = s.isPossibleRetry || needsSharedCount
		for _, request := range applied {
			if key := (refusalKey{request.Response, subject, s.call.ConnectionID}); s.isInDoubtForConnection(request, key) {
				s.counted, s.isPossibleRetry = append(s.counted, key), s.isPossibleRetry || s.mayRetryOnConnection(request, key)
				// The shared count takes over once the caller's backoffs have passed.
				needsSharedCount = needsSharedCount || s.getTimes(request.Response).peerEndedAt != sched.Forever
			}
		}
		if needsSharedCount {
			s.counted = append(s.counted, sharedKey)
		}
	}
}

// Finish reports whether the request must be refused as a possible retry, and counts the refusal of a further attempt.
func (s *Search) Finish() bool {
	if s.isPossibleRetry && !s.isApplied && s.call.Digest.MaxAttemptCount > 0 {
		for _, key := range s.counted {
			s.detector.refusals.update(key, s.startedAt, func(record refusalRecord) refusalRecord {
				if own := s.call.Digest.Response; !slices.Contains(record.attempts, own) {
					record.attempts = append(slices.Clip(record.attempts), own)
				}
				return refusalRecord{record.attempts, s.startedAt}
			})
			if key.connectionID != 0 {
				s.detector.connections.update(key.removeConnection(), s.startedAt, func(refused refusedConnections) refusedConnections {
					firstID := cmp.Or(refused.firstID, key.connectionID)
					return refusedConnections{firstID, refused.hasOthers || firstID != key.connectionID}
				})
			}
		}
	}
	return s.isPossibleRetry
}

func (k refusalKey) removeConnection() refusalKey { return refusalKey{k.response, k.subject, 0} }

// isProbablyLost reports whether the request is from a command, and the gateway cannot vouch for the response to applied.
//
// Only a proxy can have lost the response of a connection that is idle, or has ended in order before the change. That describes
// the last response of every connection, and the attempts of a command with many connections would never pass.
func (s *Search) isProbablyLost(applied AppliedRequest) bool {
	if !s.call.Digest.IsFromCommand {
		return false
	}
	times := s.getTimes(applied.Response)
	return times.settledAt == unknownTime || times.isReset || s.hasObservedWait(applied)
}

// isCountedByConnection reports whether only refusals on the request's own connection show that it is no retry of applied.
// A caller that has ended its connection retries within its backoffs, unless it was interrupted, which is ordinary.
func (s *Search) isCountedByConnection(applied AppliedRequest) bool {
	totalBackoff := min(time.Duration(s.call.Digest.MaxAttemptCount-1)*backoffPerAttempt, maxTotalBackoff)
	return s.isProbablyLost(applied) && s.getTimes(applied.Response).peerEndedAt >= s.startedAt-totalBackoff
}

// hasObservedWait reports whether the gateway has seen that the response was lost, or that its connection ended after the change.
func (s *Search) hasObservedWait(applied AppliedRequest) bool {
	times := s.getTimes(applied.Response)
	return times.closedAt >= s.startedAt-applied.ReplacedAge && !times.isQuiet
}

// isInDoubtForConnection reports whether the refusals of the request's connection, under key, matter for applied.
func (s *Search) isInDoubtForConnection(applied AppliedRequest, key refusalKey) bool {
	return s.call.Digest.IsFromCommand && (applied.Age <= protocol.MaxUnmarkedRetryDelay || s.detector.refusals.get(key).isRecent(s.startedAt)) &&
		!s.isSettled(applied) && s.isProbablyLost(applied)
}

// mayRetryOnConnection reports whether the request may be the retry of applied, by the refusals of its connection under key.
func (s *Search) mayRetryOnConnection(applied AppliedRequest, key refusalKey) bool {
	digest, refusals, refused := s.call.Digest, s.detector.refusals.get(key), s.detector.connections.get(key.removeConnection())
	isCounted, maxAttemptCount := s.isCountedByConnection(applied), 0
	if isCounted {
		maxAttemptCount = digest.MaxAttemptCount
	}
	// A caller with more attempts than its default keeps its connection, and a command that is repeated does not.
	if s.hasObservedWait(applied) && refused.firstID == key.connectionID && (isCounted || !refused.hasOthers) {
		maxAttemptCount = max(maxAttemptCount, maxRaisedAttemptCount)
	}
	return len(refusals.attempts) < maxAttemptCount-1 || slices.Contains(refusals.attempts, digest.Response)
}

// mayRetry reports whether the request may be the retry of one of applied, whose refusals are counted together under key.
func (s *Search) mayRetry(applied []AppliedRequest, key refusalKey) bool {
	digest, refusals := s.call.Digest, s.detector.refusals.get(key)
	isRefusalRecent := refusals.isRecent(s.startedAt)
	// After a refusal, the caller's further attempts are late for that reason.
	if isRefusalRecent && len(refusals.attempts) < digest.MaxAttemptCount-1 || slices.Contains(refusals.attempts, digest.Response) {
		return true
	}
	hasUnsettled := false
	// Only the attempts of calls that have repeated each other add up. Any other call has followed a full series of refusals.
	waitingCount, runCount, isNewestRun := 0, 0, true
	for index, request := range applied {
		if index > 0 && request.ReplacedAge != applied[index-1].Age {
			runCount, isNewestRun = 0, false
		}
		if request.Age > protocol.MaxUnmarkedRetryDelay && !isRefusalRecent || s.isSettled(request) || s.isCountedByConnection(request) {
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
		waitingCount = max(waitingCount, runCount)
	}
	return hasUnsettled && (digest.MaxAttemptCount == 0 || len(refusals.attempts) < max(waitingCount, 1)*(digest.MaxAttemptCount-1))
}

// isSettled reports whether the caller of applied had stopped waiting when its subject changed.
func (s *Search) isSettled(applied AppliedRequest) bool {
	if s.detector.delivered.get(applied.Response) {
		return true
	}
	times := s.getTimes(applied.Response)
	isConfirmed := applied.HasNextRequest || s.call.Digest.HasUnknownClient && applied.HasGatewayContinued
	// An idle connection can still fail, if a proxy holds its response.
	if times.settledAt == unknownTime && isConfirmed || times.settledAt < s.startedAt-applied.Age && !times.isQuiet {
		s.detector.delivered.update(applied.Response, s.startedAt, func(bool) bool { return true })
		return true
	}
	return times.settledAt < s.startedAt-applied.ReplacedAge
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
