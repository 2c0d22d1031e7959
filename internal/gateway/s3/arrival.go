package s3

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
)

// minCallerTimeout is how long a caller counts as waiting after the head of its request has arrived, unless its
// connection is seen to be closed. Behind a proxy, an open connection shows nothing. Nor does a body that still
// arrives, because buffers outlive the caller.
const minCallerTimeout = 100 * time.Millisecond

// arrival is when some input reached this machine: between earliest and readAt.
type arrival struct {
	earliest, readAt time.Duration
	// signatureAge, signatureHash and signedAt, in Unix seconds, are set for the head of a write.
	signatureAge  time.Duration
	signatureHash uint32
	signedAt      int64
	// isSignatureUnique is protocol.Signature.IsUnique.
	isSignatureUnique bool
	invocationID      protocol.InvocationID
	fallbackID        protocol.InvocationID
	digest            protocol.RequestDigest
	isRetry           bool
	isUnnumbered      bool
	// connectionIdleTime is router.CallerTiming.ConnectionIdleTime.
	connectionIdleTime time.Duration
}

// getEarliestArrival bounds the arrival of input that a waiting reader was offered at receivedAt.
func getEarliestArrival(receivedAt time.Duration, latest pause) time.Duration {
	if receivedAt <= latest.backlogEnd {
		return min(receivedAt-maxTickGap, latest.start)
	}
	return receivedAt - maxTickGap
}

// checkInput advances inputAfter if the kernel has no unread input. A busy connection needs no system call for that.
func (s *callerSocket) checkInput(now time.Duration) {
	if now-time.Duration(s.inputAfter.Load()) <= pauseTickInterval {
		return
	}
	_ = s.Control(func(descriptor uintptr) { // Fails only after Close.
		if _, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK); errors.Is(err, unix.EAGAIN) {
			s.inputAfter.Store(int64(now))
		}
	})
}

// Read sets lastArrival.
func (s *callerSocket) Read(buffer []byte) (int, error) {
	s.firstUse.Do(s.register)
	startedAt := sched.Real{}.Now()
	s.checkInput(startedAt)
	earliest := time.Duration(s.inputAfter.Load())
	size, err := s.Conn.Read(buffer)
	readAt := sched.Real{}.Now()
	// Otherwise the input was there before the read, as a pipelined request is.
	if startedAt-earliest <= pauseTickInterval {
		receivedAt := readAt
		// The ticker does not see a delay of this goroutine alone.
		if readAt-startedAt > maxTickGap {
			_ = s.Control(func(descriptor uintptr) { receivedAt -= getTimeSinceReceive(int(descriptor)) }) // Fails only after Close.
		}
		earliest = max(earliest, getEarliestArrival(receivedAt, processPauses.getLatestPause(readAt)))
		s.inputAfter.Store(int64(earliest))
	}
	if s.records != nil && size > 0 {
		earliest = s.records.addInput(buffer[:size], earliest)
	}
	s.lastArrival = arrival{earliest: earliest, readAt: readAt}
	return size, err
}

// noteArrival follows the read of a request's first byte. The HTTP server also waits for a byte of the body before it calls a handler.
func (r *request) noteArrival() {
	socket, current := &r.connection.socket, r.connection.socket.lastArrival
	// The first request waits at its sender while a pause delays the TLS handshake.
	if isFirst := r.connection.arrival == (arrival{}); isFirst {
		sentAfter := getEarliestArrival(current.readAt, processPauses.getLatestPause(current.readAt))
		current.earliest = min(current.earliest, max(sentAfter, socket.establishedAt))
	} else {
		current.connectionIdleTime = current.readAt - time.Duration(socket.lastWriteStart.Load())
	}
	r.connection.arrival = current
}

// noteSignatureAge follows authenticate.
func (r *request) noteSignatureAge() error {
	if signedAt, current := r.authorization.SignedAt, &r.connection.arrival; !r.isRead() && !signedAt.IsZero() {
		current.signatureAge = convertToWallTime(sched.Real{}, current.readAt).Sub(signedAt)
		current.signedAt, current.signatureHash = signedAt.Unix(), r.authorization.HashSignature()
	}
	return nil
}

// reportWriteArrival lets the node sample its peers' clocks, which then confirm the wait for the request's body.
func (r *request) reportWriteArrival() error {
	if onWriteArrival := r.server.config.OnWriteArrival; onWriteArrival != nil && !r.isRead() {
		onWriteArrival()
	}
	return nil
}

// convertToWallTime converts a time of scheduler.Now. It reads both clocks again after a pause between them.
func convertToWallTime(scheduler sched.Scheduler, monotonicTime time.Duration) time.Time {
	for {
		before, wallTime, after := scheduler.Now(), scheduler.WallTime(), scheduler.Now()
		if after-before <= time.Millisecond {
			return wallTime.Add(monotonicTime - after)
		}
	}
}

// GetTiming implements router.Caller.
func (c *callerStream) GetTiming() router.CallerTiming {
	return router.CallerTiming{
		StartedAt: c.arrival.readAt, Deadline: c.arrival.earliest + minCallerTimeout,
		SignatureAge: c.arrival.signatureAge, SignedAt: c.arrival.signedAt, SignatureHash: c.arrival.signatureHash, IsSignatureUnique: c.arrival.isSignatureUnique,
		ConnectionID: c.socket.connectionID, InvocationID: c.arrival.invocationID, FallbackID: c.arrival.fallbackID, Digest: c.arrival.digest, IsRetry: c.arrival.isRetry,
		IsUnnumbered: c.arrival.isUnnumbered,
		ClientHash:   c.socket.clientHash, ConnectionIdleTime: c.arrival.connectionIdleTime,
	}
}
