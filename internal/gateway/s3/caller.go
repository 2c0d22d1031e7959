package s3

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// Every response starts with statusLinePrefix, so a probe can send it before the status is known.
	statusLinePrefix = "HTTP/1.1 "
	// Linux acknowledges two small segments as soon as they are read, but one only after 40 ms.
	probeSegmentCount = 2

	minAcknowledgementPollInterval = 100 * time.Microsecond
	maxAcknowledgementPollInterval = 20 * time.Millisecond
)

// socketState is what a TCP socket knows about its peer.
type socketState int

const (
	// socketClosed means that a FIN or a reset has arrived.
	socketClosed socketState = iota
	socketUnacknowledged
	socketAcknowledged
)

// callerStream is a connection that implements router.Caller.
//
// The absence of a FIN does not show that the connection is open, because the FIN may be lost. The
// acknowledgement of data does, because a closed socket answers data with a reset. The previous
// response usually serves; otherwise a probe sends the first bytes of the next response early. That
// stops the write of a caller that gives up within minCallerTimeout. See journal/decisions/abandoned-writes.md.
type callerStream struct {
	// Conn is socket, or TLS on top of it.
	net.Conn
	socket  callerSocket
	arrival arrival

	probeMutex sync.Mutex
	// probeOffset is the length of the prefix of statusLinePrefix that the stream ends with.
	probeOffset int
}

// GetLastContact implements router.Caller.
func (c *callerStream) GetLastContact() time.Duration {
	return time.Duration(c.socket.lastWriteStart.Load())
}

// Confirm implements router.Caller. No part of a final response may have been written.
func (c *callerStream) Confirm(since, timeout time.Duration) (time.Duration, error) {
	start := time.Now()
	openAt, err := c.sendProbe(since, start.Add(timeout))
	if err != nil {
		return 0, fmt.Errorf("probe the caller: %w", err)
	}
	for {
		state, elapsed := c.socket.getState(), time.Since(start)
		switch {
		case state == socketAcknowledged:
			return openAt, nil
		case state == socketClosed:
			return 0, errors.New("the caller has closed its connection")
		case elapsed >= timeout:
			return 0, fmt.Errorf("the caller has not acknowledged data within %v", timeout)
		}
		time.Sleep(min(max(elapsed/4, minAcknowledgementPollInterval), maxAcknowledgementPollInterval))
	}
}

func (s *callerSocket) getState() socketState {
	state := socketClosed
	_ = s.Control(func(descriptor uintptr) { state = getSocketState(int(descriptor)) }) // Fails only after Close.
	return state
}

// sendProbe returns a time after since at which the socket sent data. Once statusLinePrefix is used up, it
// returns the last time at which the socket sent data.
func (c *callerStream) sendProbe(since time.Duration, deadline time.Time) (time.Duration, error) {
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	for c.GetLastContact() <= since && c.probeOffset+probeSegmentCount <= len(statusLinePrefix) {
		if err := c.SetWriteDeadline(deadline); err != nil {
			return 0, err
		}
		for range probeSegmentCount {
			if _, err := c.Conn.Write([]byte{statusLinePrefix[c.probeOffset]}); err != nil {
				return 0, err
			}
			c.probeOffset++
		}
	}
	return c.GetLastContact(), nil
}

// Write sends response bytes, and omits those that probes have sent.
func (c *callerStream) Write(buffer []byte) (int, error) {
	offset := c.probeOffset
	c.probeOffset = 0
	size, err := c.writeRecords(buffer[offset:])
	return offset + size, err
}
