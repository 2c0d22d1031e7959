package s3

import (
	"io"
	"net/http"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
)

var errTooManyRequests = newError(http.StatusServiceUnavailable, "SlowDown", "the cluster is overloaded, and the gateway has too many requests in flight")

// checkOverload precedes authentication, which would be a fifth of the cost of a refusal.
func (r *request) checkOverload() error {
	limiter := &r.server.puts
	if r.isRead() {
		limiter = &r.server.reads
	} else if r.Method != http.MethodPut {
		return nil
	}
	// The oldest requests of a backlog are those whose callers have left.
	if r.key == "" || !limiter.HasLimit() || !limiter.IsFull() && r.connection.socket.getState() != socketClosed {
		return nil
	}
	if size := r.exchange.Request.Header.ContentLength(); size > 0 && size <= maxDiscardedSize && !r.Headers.Has("expect") {
		_, err := io.Copy(io.Discard, r.exchange.RequestBodyStream())
		r.connection.hasUnreadBody.Store(err != nil)
	}
	return errTooManyRequests
}

// A refused body of up to maxDiscardedSize costs less to read than a new connection.
const maxDiscardedSize = 256 << 10

// enterLimiter returns the argument for limiter.FinishRequest.
func (c *connection) enterLimiter(limiter *admission.Limiter) (startedAt time.Duration) {
	startedAt = sched.Real{}.Now()
	limiter.StartRequest(startedAt, c.arrival.readAt-c.arrival.earliest)
	return startedAt
}
