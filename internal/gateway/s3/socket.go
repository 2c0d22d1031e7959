package s3

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/rawsocket"
)

type writeMode int

const (
	writeBlocking writeMode = iota
	// writeTrying sends what the kernel takes at once. If that is not all, writeQueueing follows.
	writeTrying
	writeQueueing
)

// callerSocket records when it last sent and received data, and can be written without blocking.
type callerSocket struct {
	*rawsocket.Conn
	lastWriteStart atomic.Int64
	// All unread input has arrived after inputAfter. lastArrival describes the input of the last Read.
	inputAfter  atomic.Int64
	lastArrival arrival
	// records is nil without TLS.
	records *recordTracker
	// followingRecordCount and collected join the TLS records of one write. See Write.
	followingRecordCount atomic.Int32
	collected            *[]byte
	// connectionID is router.CallerTiming.ConnectionID of all requests of the connection, which are served in the order of their arrival.
	connectionID uint64
	// clientHash is router.CallerTiming.ClientHash.
	clientHash uint8
	// establishedAt is when the kernel completed the TCP handshake. The first Read sets it.
	establishedAt time.Duration
	// firstUse registers the socket with processPauses, unless Close comes first.
	firstUse     sync.Once
	isRegistered atomic.Bool
	deadlines    socketDeadlines
	sendProgress sendProgress

	// mutex is needed because the reader of a TLS session writes too.
	mutex  sync.Mutex
	mode   writeMode
	queued []byte
}

func (s *callerSocket) register() {
	now := sched.Real{}.Now()
	s.establishedAt = now
	_ = s.Control(func(descriptor uintptr) { s.establishedAt -= getTimeSinceSend(int(descriptor)) }) // Fails only after Close.
	processPauses.addSocket(s.establishedAt, now)
	s.inputAfter.Store(int64(s.establishedAt))
	s.connectionID = sched.Real{}.Random() | 1
	if address, isTCP := s.RemoteAddr().(*net.TCPAddr); isTCP {
		s.clientHash = uint8(wire.Checksum(address.IP))
	}
	s.isRegistered.Store(true)
}

func (s *callerSocket) Close() error {
	s.firstUse.Do(func() {})
	if s.isRegistered.Swap(false) {
		processPauses.removeSocket()
	}
	return s.Conn.Close()
}

func (s *callerSocket) writeOutput(buffer []byte) (size int, err error) {
	s.mutex.Lock()
	if s.mode == writeBlocking {
		s.mutex.Unlock()
		return s.send((*rawsocket.Conn).Write, buffer)
	}
	defer s.mutex.Unlock()
	if s.mode == writeTrying {
		if size, err = s.send((*rawsocket.Conn).TryWrite, buffer); err != nil || size == len(buffer) {
			return size, err
		}
	}
	s.mode, s.queued = writeQueueing, append(s.queued, buffer[size:]...)
	return len(buffer), nil
}

func (s *callerSocket) send(write func(*rawsocket.Conn, []byte) (int, error), buffer []byte) (int, error) {
	start := sched.Real{}.Now()
	s.checkInput(start) // A request that answers this response must not count as pipelined.
	size, err := write(s.Conn, buffer)
	if size > 0 {
		s.lastWriteStart.Store(int64(start))
	}
	return size, err
}

// stopBlocking makes Write queue what the kernel does not take, until takeQueued returns nil.
func (s *callerSocket) stopBlocking() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mode = writeTrying
}

// takeQueued returns the argument for sendQueued, or nil.
func (s *callerSocket) takeQueued() (queued []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued, s.queued = s.queued, nil; queued == nil {
		s.mode = writeBlocking
	}
	return queued
}

// sendQueued blocks until queued, and all that is queued meanwhile, has been sent.
func (s *callerSocket) sendQueued(queued []byte) (err error) {
	for ; queued != nil && err == nil; queued = s.takeQueued() {
		_, err = s.send((*rawsocket.Conn).Write, queued)
	}
	return err
}
