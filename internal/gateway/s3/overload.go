package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rawsocket"
)

// readTargetTime is the admission.Limiter.TargetTime of reads. A read that waits costs less than a late
// put, so the backlog of a few slow seconds is served and not refused.
const readTargetTime = time.Second

var errTooManyRequests = newError(http.StatusServiceUnavailable, "SlowDown", "the cluster is overloaded, and the gateway has too many requests in flight")

// checkOverload precedes authentication, which would be a fifth of the cost of a refusal.
func (r *request) checkOverload() error {
	limiter := &r.server.puts
	if r.isRead() {
		limiter = &r.server.reads
	} else if r.Method != http.MethodPut {
		return nil
	}
	inspect := func() (time.Duration, bool) { return inspectInput(r.connection.socket.Conn) }
	backlog := &r.server.backlog
	if r.key == "" || backlog.AdmitRequest(&limiter.Limiter, r.parsedAt, r.parsedAt-r.connection.arrival.earliest, inspect) ||
		!backlog.IsShedding(r.parsedAt) && limiter.GetGroup(r.key).IsExempt(r.parsedAt) {
		return nil
	}
	if size := r.exchange.Request.Header.ContentLength(); size > 0 && size <= maxDiscardedSize && !r.Headers.Has("expect") {
		_, err := io.Copy(io.Discard, r.exchange.RequestBodyStream())
		r.connection.hasUnreadBody.Store(err != nil)
	}
	return errTooManyRequests
}

// inspectInput returns the age of the last input, and whether the caller has closed the connection.
func inspectInput(socket *rawsocket.Conn) (queuedTime time.Duration, isClosed bool) {
	_ = socket.Control(func(descriptor uintptr) { // Fails only after Close.
		queuedTime, isClosed = getTimeSinceReceive(int(descriptor)), getSocketState(int(descriptor)) == socketClosed
	})
	return queuedTime, isClosed
}

// isAbandoned reports whether the caller of a new connection has left before its TLS handshake, or while the
// gateway sheds a backlog. Otherwise the caller may only have ended its half of the stream.
func (s *Server) isAbandoned(socket *rawsocket.Conn) bool {
	now := sched.Real{}.Now()
	if !s.backlog.IsShedding(now) && s.config.TLS == nil {
		return false
	}
	queuedTime, isClosed := inspectInput(socket)
	if !isClosed || queuedTime < admission.MinAbandonedTime {
		return false
	}
	s.backlog.AddAbandoned(now)
	return true
}

// A refused body of up to maxDiscardedSize costs less to read than a new connection.
const maxDiscardedSize = 256 << 10

// limitedRequest is a request that counts in a limiter.
type limitedRequest struct {
	group     admission.SlideGroup
	startedAt time.Duration
}

func (r *request) enterLimiter(limiter *admission.SlideLimiter) limitedRequest {
	entered, arrival := limitedRequest{limiter.GetGroup(r.key), sched.Real{}.Now()}, &r.connection.arrival
	entered.group.StartRequest(entered.startedAt, arrival.readAt-arrival.earliest)
	return entered
}

func (l limitedRequest) leaveLimiter(now time.Duration, err error) {
	l.group.FinishRequest(l.startedAt, now, isServed(err))
}

// isServed reports whether a request has got its final answer, whose time shows the speed of the cluster.
func isServed(err error) bool {
	return err == nil || !client.IsTransient(err) && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
}
