package rpc

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"
)

// This file matches a connection's calls with their responses.

const (
	maxQueuedRequestBytes = 256 << 20
	// responseSizeSmoothing is about the number of responses in meanResponseSize.
	responseSizeSmoothing = 16
)

// pendingCall is finished by whoever removes it from its connection.
type pendingCall struct {
	startedAt, timeout time.Duration
	// transferTime is the time that has been excluded from timeout.
	transferTime time.Duration
	// deliveredAt is a time by which the peer had the request, or 0.
	deliveredAt time.Duration
	// buffers is nil unless the response's memory will be reused.
	buffers *ResponseBuffers
	handler ResponseHandler
	// isBorrowed means that the response is valid only until handler returns.
	isBorrowed bool
}

func (c *pendingCall) getQueuedAt() time.Duration { return c.startedAt - c.transferTime }

// isPooled reports whether the response needs a buffer from getPooledBuffer.
func (c *pendingCall) isPooled() bool { return c.buffers != nil || c.isBorrowed }

// finish calls the handler, so it must not be called with a mutex held.
func (c *pendingCall) finish(response []byte, err error) { c.handler(response, err) }

// finishWithBody takes the ownership of body.
func (c *pendingCall) finishWithBody(kind frameKind, body []byte) {
	c.finish(convertReply(kind, body))
	if c.isBorrowed {
		putPooledBuffer(body)
	} else {
		// Not earlier: the group's caller may have given up, and release its buffers at any time.
		c.buffers.add(body)
	}
}

// sendRequest finishes call later, unless it returns an error.
func (c *outgoingConnection) sendRequest(group *CallGroup, call *pendingCall, header frameHeader, body [][]byte) error {
	call.startedAt = getMonotonicTime()
	callCount, err := c.addCall(call, &header)
	switch {
	case err != nil:
	case group != nil:
		group.queueFrame(c.writer, header, body, callCount)
	default:
		c.writer.writeFrame(header, body, callCount)
	}
	return err
}

// addCall sets the call ID of header, and returns the number of waiting calls.
func (c *outgoingConnection) addCall(call *pendingCall, header *frameHeader) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordUse(call.startedAt)
	if c.isClosed.Load() {
		return 0, errConnectionClosed
	}
	if !c.writer.hasCapacity(header.size, maxQueuedRequestBytes) {
		return 0, ErrOverloaded
	}
	if len(c.calls) == 0 {
		c.silence, c.silenceCheckedAt = 0, call.startedAt
	}
	c.nextCallID++
	c.calls[c.nextCallID], header.callID = call, c.nextCallID
	if !c.isSwept {
		c.isSwept = true
		c.endpoint.sweeper.addConnection(c)
	}
	return len(c.calls), nil
}

// estimateResponseBacklog returns the expected size of the responses to the waiting calls.
func (c *outgoingConnection) estimateResponseBacklog() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(len(c.calls)) * c.meanResponseSize.Load()
}

func (c *outgoingConnection) removeCall(callID uint32) *pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[callID]
	if call != nil {
		c.answeredQueuedAt = max(c.answeredQueuedAt, call.getQueuedAt())
	}
	delete(c.calls, callID)
	return call
}

func (c *outgoingConnection) admitFrame(header frameHeader) (bool, error) {
	if header.kind < framePong || header.kind > frameDenied {
		return false, fmt.Errorf("unexpected frame of kind %d from an acceptor", header.kind)
	}
	return header.kind != framePong, nil
}

func (c *outgoingConnection) getBodyBuffer(header frameHeader) []byte {
	c.mutex.Lock()
	call := c.calls[header.callID]
	isPooled := call != nil && call.isPooled()
	c.mutex.Unlock()
	if !isPooled {
		return nil
	}
	return getPooledBuffer(header.size)
}

// takeAnsweredCall returns nil if the call has ended already.
func (c *outgoingConnection) takeAnsweredCall(header frameHeader) *pendingCall {
	c.meanResponseSize.Add((int64(header.size) - c.meanResponseSize.Load()) / responseSizeSmoothing)
	return c.removeCall(header.callID)
}

func (c *outgoingConnection) inspectFrame(header frameHeader, body []byte) {
	switch call := c.takeAnsweredCall(header); {
	case call == nil:
	case call.isBorrowed:
		call.finish(convertReply(header.kind, body))
	case call.buffers != nil:
		call.finishWithBody(header.kind, append(getPooledBuffer(len(body))[:0], body...))
	default:
		call.finishWithBody(header.kind, bytes.Clone(body))
	}
}

// largeResponseBytes counts for the whole process.
var largeResponseBytes atomic.Int64

// GetLargeResponseBytes returns the bytes that the process has received in responses of over 64 KiB.
func GetLargeResponseBytes() int64 { return largeResponseBytes.Load() }

func (c *outgoingConnection) receiveFrame(header frameHeader, body []byte) {
	if len(body) > readBufferSize {
		largeResponseBytes.Add(int64(len(body)))
	}
	switch call := c.takeAnsweredCall(header); {
	case call == nil:
	case call.isBorrowed && len(body) > readBufferSize:
		// The handler takes time in proportion to the body, and other responses wait behind it.
		go call.finishWithBody(header.kind, body)
	default:
		call.finishWithBody(header.kind, body)
	}
}
