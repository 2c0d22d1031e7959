package rpc

import (
	"slices"
	"sync"
	"time"
)

const sweepInterval = 20 * time.Millisecond

// sweeper replaces a timer for each call. It runs only while some connection has a waiting call.
type sweeper struct {
	mutex     sync.Mutex
	added     []*outgoingConnection
	isRunning bool
}

func (s *sweeper) addConnection(connection *outgoingConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.added = append(s.added, connection)
	if !s.isRunning {
		s.isRunning = true
		time.AfterFunc(sweepInterval, s.run)
	}
}

func (s *sweeper) run() {
	s.mutex.Lock()
	connections := s.added
	s.added = nil
	s.mutex.Unlock()
	connections = slices.DeleteFunc(connections, func(connection *outgoingConnection) bool {
		hasCalls, needsPing := connection.sweepCalls(getMonotonicTime())
		if needsPing {
			connection.sendPing()
		}
		return !hasCalls
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.added = append(s.added, connections...)
	if s.isRunning = len(s.added) > 0; s.isRunning {
		time.AfterFunc(sweepInterval, s.run)
	}
}
