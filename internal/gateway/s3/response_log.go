package s3

import (
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const (
	// retryTransitTime bounds the backoff and the transit of a retry, beyond its retryProfile.retryDelay.
	retryTransitTime = 5 * time.Second
	// maxEndedResponseCount bounds the memory of a responseLog, which drops the oldest.
	maxEndedResponseCount = 1 << 16
	// maxDeliveryWait covers a commit and a delayed acknowledgement, and is below the timeout of a leader's query.
	maxDeliveryWait, deliveryPollInterval = 200 * time.Millisecond, time.Millisecond
	// deliveredAge is the protocol.ResponseState.SettledAge of a response that has reached its caller.
	deliveredAge = 24 * time.Hour
	unknownAge   = protocol.UnknownResponseAge
)

// responseLog has the responses to the writes with a protocol.RequestDigest that may not have reached their callers. A further
// request on the same connection shows that a response has.
type responseLog struct {
	mutex sync.Mutex
	// This process has given out the numberCount numbers from firstNumber.
	firstNumber, numberCount uint32
	unconfirmed              map[uint32]*loggedResponse
	// ended has the numbers of the responses that have no connection, oldest first.
	ended []uint32
	// stopped describes an earlier process.
	stopped stoppedResponses
	// changedAt is when a response was last removed or ended. copiedAt precedes the last copy that its holders have received.
	changedAt, copiedAt time.Duration
}

// loggedResponse is guarded by the mutex of its responseLog.
type loggedResponse struct {
	number uint32
	// These are from the caller's retryProfile. resetRetryDelay replaces retryDelay if a reset follows the response.
	retryDelay, resetRetryDelay time.Duration
	needsFailure, ignoresReset  bool
	// endsAtUnknownOutcome selects statusUnknownOutcomeFinal.
	endsAtUnknownOutcome bool
	// socket is nil once the response has ended. answeredAt is 0 while its handler runs.
	socket     *callerSocket
	answeredAt time.Duration
	// isFinal means that the gateway closes the connection after the response.
	isFinal bool
	// hasProxy means that an HTTP proxy shows itself. isReset is protocol.ResponseState.IsReset.
	hasProxy, isReset bool
	// mayBeHeld means that a load balancer acknowledges the response, and keeps the connection while it cannot pass that on.
	mayBeHeld bool
	// closedAt is when the connection has ended after the response, or 0.
	closedAt time.Duration
	// peerEndedAt is when the gateway has seen a FIN or a reset, or 0.
	peerEndedAt time.Duration
	// The caller counts as waiting until settledAt, and its retry arrives before expiresAt.
	settledAt, expiresAt time.Duration
}

func (l *responseLog) add(added *loggedResponse) *loggedResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unconfirmed == nil {
		l.unconfirmed, l.firstNumber = map[uint32]*loggedResponse{}, uint32(sched.Real{}.Random())
	}
	added.number = l.firstNumber + l.numberCount
	l.unconfirmed[added.number] = added
	l.numberCount++
	return added
}

// removeResponse requires the mutex.
func (l *responseLog) removeResponse(response *loggedResponse) {
	response.socket, l.changedAt = nil, sched.Real{}.Now()
	delete(l.unconfirmed, response.number)
}

// endResponse requires the mutex.
func (l *responseLog) endResponse(response *loggedResponse, retryDelay time.Duration) {
	now := sched.Real{}.Now()
	response.socket, response.settledAt, response.expiresAt = nil, now+retryDelay, now+retryDelay+retryTransitTime
	l.ended, l.changedAt = append(l.ended, response.number), now
	for len(l.ended) > maxEndedResponseCount || l.unconfirmed[l.ended[0]].expiresAt < now {
		delete(l.unconfirmed, l.ended[0])
		l.ended = l.ended[1:]
	}
}

// updateResponse passes the connection's last response to update, unless that has ended. It forgets one that does.
func (c *connection) updateResponse(update func(*responseLog, *loggedResponse)) {
	log := &c.request.server.responses
	if response := c.lastResponse.Load(); response != nil {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		if response.socket != nil {
			update(log, response)
		}
		if response.socket == nil {
			c.lastResponse.CompareAndSwap(response, nil)
		}
	}
}

// noteAnswer follows the handler of a request. The caller retries after an unknown outcome, as after a lost response.
func (c *connection) noteAnswer(exchange *fasthttp.RequestCtx) {
	c.updateResponse(func(log *responseLog, response *loggedResponse) {
		response.answeredAt, response.isFinal = sched.Real{}.Now(), exchange.Request.ConnectionClose() || exchange.Response.ConnectionClose()
		isUnknown := exchange.Response.StatusCode() == http.StatusInternalServerError
		if isUnknown && response.endsAtUnknownOutcome {
			exchange.SetStatusCode(statusUnknownOutcomeFinal)
		}
		if isEnded := response.notePeerEnd(); isUnknown || isEnded {
			log.endResponse(response, protocol.MaxUnmarkedRetryDelay)
		}
	})
}

// confirmResponse follows the arrival of the connection's next request.
func (c *connection) confirmResponse() {
	c.updateResponse(func(log *responseLog, response *loggedResponse) {
		log.removeResponse(response)
	})
}

// noteClose precedes the close of the socket.
func (c *connection) noteClose() {
	isFinal := false
	c.updateResponse(func(_ *responseLog, response *loggedResponse) { isFinal = response.isFinal })
	// The close follows a final response at once, so its acknowledgement is still on the way.
	for deadline := time.Now().Add(maxDeliveryWait); isFinal && c.socket.getState() == socketUnacknowledged && time.Now().Before(deadline); {
		time.Sleep(deliveryPollInterval)
	}
	c.updateResponse(func(log *responseLog, response *loggedResponse) {
		response.notePeerEnd()
		switch isReset, isAcknowledged := response.getOutputState(); {
		case !response.isSent(), !isReset && !isAcknowledged:
			log.endResponse(response, protocol.MaxUnmarkedRetryDelay)
		case isReset && response.ignoresReset, !isReset && response.needsFailure:
			log.removeResponse(response)
		case isReset:
			response.closedAt, response.isReset = sched.Real{}.Now(), !response.hasProxy
			log.endResponse(response, response.resetRetryDelay)
		default:
			response.closedAt = sched.Real{}.Now()
			isIdle := !response.isFinal && c.socket.getState() != socketClosed
			if isIdle && response.mayBeHeld {
				response.retryDelay = protocol.MaxUnmarkedRetryDelay
			}
			log.endResponse(response, response.retryDelay)
			// Whatever holds the response may also hold this close.
			if isIdle {
				response.keepForRetries()
			}
		}
	})
}

// notePeerEnd reports whether the connection has ended.
func (r *loggedResponse) notePeerEnd() bool {
	isEnded := false
	// After Close, as in an eviction, nothing is known about the other side.
	isClosed := r.socket.Control(func(descriptor uintptr) { isEnded = getSocketState(int(descriptor)) == socketClosed }) != nil
	if isEnded {
		r.peerEndedAt = sched.Real{}.Now()
	}
	return isEnded || isClosed
}

// keepForRetries keeps an ended response for as long as a leader may ask for it.
func (r *loggedResponse) keepForRetries() {
	r.expiresAt = r.settledAt + protocol.MaxUnmarkedRetryDelay + retryTransitTime
}

// getOutputState describes a connection that either side is closing.
func (r *loggedResponse) getOutputState() (isReset, isAcknowledged bool) {
	isReset = true
	_ = r.socket.Control(func(descriptor uintptr) { isReset, isAcknowledged = getOutputState(int(descriptor)) }) // Fails only after Close.
	return isReset, isAcknowledged
}

func (r *loggedResponse) isSent() bool {
	return r.answeredAt != 0 && time.Duration(r.socket.lastWriteStart.Load()) >= r.answeredAt
}

// GetResponseState serves rpc.MethodQueryResponse.
func (s *Server) GetResponseState(id protocol.ResponseID) protocol.ResponseState {
	if clustermap.NodeID(id.Node) != s.config.GetNodeID() {
		return s.responseCopies.getState(id)
	}
	number := id.Number
	for deadline := time.Now().Add(maxDeliveryWait); ; time.Sleep(deliveryPollInterval) {
		if age, isInFlight := s.responses.getSettledAge(number); !isInFlight || time.Now().After(deadline) {
			state := s.responses.describeConnection(number)
			state.SettledAge = age
			return state
		}
	}
}

// describeConnection returns a state whose SettledAge the caller sets.
func (l *responseLog) describeConnection(number uint32) (state protocol.ResponseState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch response := l.unconfirmed[number]; {
	case number-l.firstNumber >= l.numberCount:
		state = l.stopped.getState(number)
	case response == nil:
		state.ClosedAge = deliveredAge
	case response.socket != nil:
		state.IsIdle = response.isIdle()
	default:
		state.ClosedAge, state.PeerEndAge, state.IsReset = getAge(response.closedAt), getAge(response.peerEndedAt), response.isReset
	}
	return state
}

// getAge returns 0 only for the time 0.
func getAge(at time.Duration) time.Duration {
	if at == 0 {
		return 0
	}
	return max(sched.Real{}.Now()-at, 1)
}

// isIdle describes a response that has not ended.
func (r *loggedResponse) isIdle() bool {
	return r.socket.getState() == socketAcknowledged && r.isSent()
}

// getSettledAge also reports whether the connection's next event may settle the response.
func (l *responseLog) getSettledAge(number uint32) (age time.Duration, isInFlight bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response, now := l.unconfirmed[number], sched.Real{}.Now()
	switch {
	case number-l.firstNumber >= l.numberCount:
		return l.stopped.getState(number).SettledAge, false
	case response == nil, response.socket == nil && now > response.expiresAt:
		return deliveredAge, false
	case response.socket == nil:
		// The leader may refuse attempts for a while, and its successor must get the same answer.
		response.keepForRetries()
		return max(now-response.settledAt, 0), false
	case response.retryDelay > 0, response.mayBeHeld:
		return 0, !response.isIdle()
	}
	if response.isIdle() {
		return deliveredAge, false
	}
	return 0, true
}
