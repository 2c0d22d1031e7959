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
	// Further probes, where they are allowed, continue with interim responses.
	interimResponse = statusLinePrefix + "100 Continue\r\n\r\n"
	// Linux acknowledges two small segments as soon as they are read, but one only after 40 ms.
	// The probes from slowProbeOffset on have one segment, which leaves more of them and backs off.
	probeSegmentCount = 2
	slowProbeOffset   = 6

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
// The absence of a FIN does not show that the caller waits, because the FIN may be lost. The
// acknowledgement of data does, because a closed socket answers data with a reset. The previous
// response usually serves; otherwise a probe sends the first bytes of the next response early.
// See journal/abandoned-writes.md.
type callerStream struct {
	// Conn is socket, or TLS on top of it.
	net.Conn
	socket callerSocket

	probeMutex sync.Mutex
	// probeOffset is the length of the prefix of interimResponse that the stream ends with.
	probeOffset int
	// allowsInterimResponses lasts until the next response. It is for requests of many tiles, because
	// minimal HTTP clients take an interim response for the final one.
	allowsInterimResponses bool
}

// GetLastContact implements router.Caller.
func (c *callerStream) GetLastContact() time.Duration {
	return time.Duration(c.socket.lastWriteStart.Load())
}

// Confirm implements router.Caller. No part of a final response may have been written.
func (c *callerStream) Confirm(since, timeout time.Duration) error {
	start := time.Now()
	if err := c.sendProbe(since, start.Add(timeout)); err != nil {
		return fmt.Errorf("probe the caller: %w", err)
	}
	for {
		state := socketClosed
		_ = c.socket.Control(func(descriptor uintptr) { state = getSocketState(int(descriptor)) }) // Fails only after Close.
		elapsed := time.Since(start)
		switch {
		case state == socketAcknowledged:
			return nil
		case state == socketClosed:
			return errors.New("the caller has closed its connection")
		case elapsed >= timeout:
			return fmt.Errorf("the caller has not acknowledged data within %v", timeout)
		}
		time.Sleep(min(max(elapsed/4, minAcknowledgementPollInterval), maxAcknowledgementPollInterval))
	}
}

// HasFewRoundTripsLeft implements router.Caller.
func (c *callerStream) HasFewRoundTripsLeft() bool {
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	return c.areProbesSlow()
}

// areProbesSlow requires probeMutex.
func (c *callerStream) areProbesSlow() bool {
	return !c.allowsInterimResponses && c.probeOffset >= slowProbeOffset
}

// sendProbe returns once the socket has sent data after since.
func (c *callerStream) sendProbe(since time.Duration, deadline time.Time) error {
	c.probeMutex.Lock()
	defer c.probeMutex.Unlock()
	for c.GetLastContact() <= since {
		if !c.allowsInterimResponses && c.probeOffset == len(statusLinePrefix) {
			return errors.New("too many attempts were refused")
		}
		if err := c.SetWriteDeadline(deadline); err != nil {
			return err
		}
		segmentCount := probeSegmentCount
		if c.areProbesSlow() {
			segmentCount = 1
		}
		for range segmentCount {
			if _, err := c.Conn.Write([]byte{interimResponse[c.probeOffset]}); err != nil {
				return err
			}
			c.probeOffset = (c.probeOffset + 1) % len(interimResponse)
		}
	}
	return nil
}

// Write sends response bytes, and first completes or omits what probes have sent.
func (c *callerStream) Write(buffer []byte) (int, error) {
	offset := c.probeOffset
	c.probeOffset, c.allowsInterimResponses = 0, false
	if offset > len(statusLinePrefix) {
		if _, err := c.Conn.Write([]byte(interimResponse[offset:])); err != nil {
			return 0, err
		}
		offset = 0
	}
	size, err := c.Conn.Write(buffer[offset:])
	return offset + size, err
}
