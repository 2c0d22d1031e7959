package s3

import (
	"errors"
	"time"
)

const (
	// keepAliveGrace is how long a connection may stay unused during a shutdown before it is closed.
	keepAliveGrace = time.Second
	// abortTimeout is how long a shutdown waits for the requests whose sockets it has closed.
	abortTimeout = time.Second
)

// Shutdown makes Serve return, waits for the requests in flight for at most Config.Timeout, and then closes
// their sockets. It returns an error if a request has still not ended, and so has no audit record.
//
// Closing an idle connection fails a request that is already on its way. Busy connections therefore
// end with a response that says "Connection: close", and only then are the others closed.
func (s *Server) Shutdown() error {
	s.isShuttingDown.Store(true)
	s.waitForConnections(keepAliveGrace)
	// The HTTP server takes a connection with a deferred response for idle or closed. So its Shutdown
	// either blocks in connection.Close without a timeout, or does not wait for that response.
	deadline, stopped := time.Now().Add(s.config.Timeout), make(chan struct{})
	go func() {
		_ = s.http.Shutdown() // It fails only if a listener is closed already.
		close(stopped)
	}()
	select {
	case <-stopped:
	case <-time.After(s.config.Timeout):
	}
	s.waitForConnections(time.Until(deadline))
	for open := range s.openConnections.Range {
		open.(*connection).evict()
	}
	if !s.waitForConnections(abortTimeout) {
		return errors.New("a request has outlasted its closed connection")
	}
	return nil
}

// waitForConnections reports whether all connections have ended within timeout.
func (s *Server) waitForConnections(timeout time.Duration) bool {
	const pollInterval = 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); s.hasOpenConnection(); time.Sleep(pollInterval) {
		if !time.Now().Before(deadline) {
			return false
		}
	}
	return true
}

func (s *Server) hasOpenConnection() bool {
	for range s.openConnections.Range {
		return true
	}
	return false
}
