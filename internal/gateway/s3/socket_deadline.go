package s3

import (
	"errors"
	"sync"
	"time"
)

// A read deadline that is more than minCoarseTimeout away expires up to deadlineResolution late. The idle
// timeout of a busy connection then changes the runtime's timer once a second instead of once a request.
const (
	minCoarseTimeout   = time.Minute
	deadlineResolution = time.Second
)

// socketDeadlines is what a callerSocket has last set. See journal/decisions/one-read-path.md.
type socketDeadlines struct {
	mutex       sync.Mutex
	read, write time.Time
}

func (s *callerSocket) SetReadDeadline(deadline time.Time) error {
	s.deadlines.mutex.Lock()
	defer s.deadlines.mutex.Unlock()
	if time.Until(deadline) > minCoarseTimeout {
		if delay := s.deadlines.read.Sub(deadline); delay >= 0 && delay <= deadlineResolution {
			return nil
		}
		deadline = deadline.Add(deadlineResolution)
	}
	s.deadlines.read = deadline
	return s.Conn.SetReadDeadline(deadline)
}

func (s *callerSocket) SetWriteDeadline(deadline time.Time) error {
	s.deadlines.mutex.Lock()
	defer s.deadlines.mutex.Unlock()
	if deadline.IsZero() && s.deadlines.write.IsZero() {
		return nil
	}
	s.deadlines.write = deadline
	return s.Conn.SetWriteDeadline(deadline)
}

func (s *callerSocket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}
