package s3

import (
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/protocol"
)

const (
	// retryTransitTime bounds the backoff and the transit of a retry, beyond its retryProfile.retryDelay.
	retryTransitTime = 5 * time.Second
	// maxEndedResponseCount bounds the memory of a responseLog, which drops the oldest.
	maxEndedResponseCount = 1 << 16
	// maxDeliveryWait covers a commit and a delayed acknowledgement, and is below the timeout of a leader's query.
	maxDeliveryWait, deliveryPollInterval = 200 * time.Millisecond, time.Millisecond
	// deliveredAge is the result of GetSettledAge for a response that has reached its caller.
	deliveredAge = 24 * time.Hour
	unknownAge   = -1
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
}

// loggedResponse is guarded by the mutex of its responseLog.
type loggedResponse struct {
	number uint32
	// These are from the caller's retryProfile.
	retryDelay   time.Duration
	needsFailure bool
	// socket is nil once the response has ended. answeredAt is 0 while its handler runs.
	socket     *callerSocket
	answeredAt time.Duration
	// isFinal means that the gateway closes the connection after the response.
	isFinal bool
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
	response.socket = nil
	delete(l.unconfirmed, response.number)
}

// endResponse requires the mutex.
func (l *responseLog) endResponse(response *loggedResponse, retryDelay time.Duration) {
	now := sched.Real{}.Now()
	response.socket, response.settledAt, response.expiresAt = nil, now+retryDelay, now+retryDelay+retryTransitTime
	l.ended = append(l.ended, response.number)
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
		if exchange.Response.StatusCode() == http.StatusInternalServerError || c.socket.getState() == socketClosed {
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
	c.updateResponse(func(log *responseLog, response *loggedResponse) {
		switch {
		case !response.hasOrderlyEnd():
			log.endResponse(response, protocol.MaxUnmarkedRetryDelay)
		case response.needsFailure:
			log.removeResponse(response)
		default:
			log.endResponse(response, response.retryDelay)
		}
	})
}

// hasOrderlyEnd describes a connection that either side is closing.
func (r *loggedResponse) hasOrderlyEnd() bool {
	isReset, isAcknowledged := true, false
	_ = r.socket.Control(func(descriptor uintptr) { isReset, isAcknowledged = getOutputState(int(descriptor)) }) // Fails only after Close.
	return r.isSent() && !isReset && (isAcknowledged || r.isFinal)
}

func (r *loggedResponse) isSent() bool {
	return r.answeredAt != 0 && time.Duration(r.socket.lastWriteStart.Load()) >= r.answeredAt
}

// GetSettledAge returns for how long the caller of the response with number is known not to have waited for it.
// It is 0 if the caller may still send a retry, and unknownAge if a crashed process of this node has sent the response.
func (s *Server) GetSettledAge(number uint32) time.Duration {
	for deadline := time.Now().Add(maxDeliveryWait); ; time.Sleep(deliveryPollInterval) {
		if age, isInFlight := s.responses.getSettledAge(number); !isInFlight || time.Now().After(deadline) {
			return age
		}
	}
}

// getSettledAge also reports whether the connection's next event may settle the response.
func (l *responseLog) getSettledAge(number uint32) (age time.Duration, isInFlight bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response, now := l.unconfirmed[number], sched.Real{}.Now()
	switch {
	case number-l.firstNumber >= l.numberCount:
		return l.stopped.getSettledAge(number), false
	case response == nil, response.socket == nil && now > response.expiresAt:
		return deliveredAge, false
	case response.socket == nil:
		// The leader may refuse attempts for a while, and its successor must get the same answer.
		response.expiresAt = response.settledAt + protocol.MaxUnmarkedRetryDelay + retryTransitTime
		return max(now-response.settledAt, 0), false
	case response.retryDelay > 0:
		return 0, false
	}
	state := response.socket.getState()
	if state == socketAcknowledged && response.isSent() || response.needsFailure && (state != socketClosed || response.hasOrderlyEnd()) {
		return deliveredAge, false
	}
	return 0, true
}
