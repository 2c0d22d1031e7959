package s3

import (
	"time"

	"stripeseal/internal/router"
	"stripeseal/internal/sched"
)

const (
	// minCallerTimeout is how long a caller counts as waiting after its request has arrived, unless
	// its connection is seen to be closed. Behind a proxy, an open connection shows nothing.
	minCallerTimeout = 100 * time.Millisecond
	// For bufferedBodyTime after a delay, body bytes may come from buffers that have outlived the caller.
	bufferedBodyTime = 10 * time.Second
)

// arrival is when a request reached this machine.
type arrival struct {
	// The request's first byte arrived between earliest and readAt.
	earliest, readAt time.Duration
	signatureAge     time.Duration
}

// newArrival describes a request that was read at readAt, and sent after its connection's idleSince.
func newArrival(idleSince, readAt time.Duration, latest pause) arrival {
	earliest := readAt - maxTickGap
	if readAt <= latest.backlogEnd {
		earliest = min(earliest, latest.start)
	}
	return arrival{earliest: max(earliest, idleSince), readAt: readAt}
}

// getDeadline returns the time until which the caller was waiting. It advances while the body
// arrives, of which the latest part was read at lastReadAt.
func (a arrival) getDeadline(lastReadAt time.Duration, latest pause) time.Duration {
	sentAt := lastReadAt - maxTickGap
	if latest.end > a.earliest && lastReadAt < latest.end+bufferedBodyTime {
		sentAt = min(sentAt, latest.start)
	}
	return max(a.earliest, sentAt) + minCallerTimeout
}

// noteArrival precedes everything that a request may wait for.
func (r *request) noteArrival() {
	if r.exchange.IsGet() {
		return
	}
	stream, now := &r.connection.callerStream, sched.Real{}.Now()
	idleSince := stream.socket.establishedAt
	if stream.hasResponded {
		idleSince = stream.GetLastContact()
	}
	stream.arrival = newArrival(idleSince, now, processPauses.getLatestPause(now))
}

// noteSignatureAge follows authenticate.
func (r *request) noteSignatureAge() error {
	if signedAt, current := r.authorization.SignedAt, &r.connection.arrival; !r.isRead() && !signedAt.IsZero() {
		current.signatureAge = time.Since(signedAt) - (sched.Real{}.Now() - current.readAt)
	}
	return nil
}

// GetTiming implements router.Caller.
func (c *callerStream) GetTiming() router.CallerTiming {
	// lastReadAt is loaded first, so that the latest pause is not older than it.
	lastReadAt := time.Duration(c.socket.lastReadAt.Load())
	deadline := c.arrival.getDeadline(lastReadAt, processPauses.getLatestPause(sched.Real{}.Now()))
	return router.CallerTiming{StartedAt: c.arrival.readAt, Deadline: deadline, SignatureAge: c.arrival.signatureAge, CallID: uint64(c.arrival.readAt) | 1}
}
