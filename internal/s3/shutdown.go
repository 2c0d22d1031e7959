package s3

import (
	"context"
	"time"
)

// keepAliveGrace is how long a connection may stay unused during a shutdown before it is closed.
const keepAliveGrace = time.Second

// Shutdown makes Serve return, and waits for the requests in flight for at most Config.Timeout.
//
// Closing an idle connection fails a request that is already on its way. Busy connections therefore
// end with a response that says "Connection: close", and only then are the others closed.
func (s *Server) Shutdown() error {
	const pollInterval = 10 * time.Millisecond
	s.isShuttingDown.Store(true)
	for deadline := time.Now().Add(keepAliveGrace); s.http.GetOpenConnectionsCount() > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout)
	defer cancel()
	return s.http.ShutdownWithContext(ctx)
}
