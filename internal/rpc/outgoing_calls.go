package rpc

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"
)

// This file matches a connection's calls with their responses.

const (
	maxQueuedRequestBytes = 256 << 20
	// responseSizeSmoothing is about the number of responses in meanResponseSize.
	responseSizeSmoothing = 16
)

var pendingCalls = sync.Pool{New: func() any { return &pendingCall{done: make(chan struct{}, 1)} }}

// pendingCall is finished by whoever removes it from its connection.
type pendingCall struct {
	startedAt, timeout time.Duration
	// buffers is nil unless the response's memory will be reused.
	buffers *ResponseBuffers
	// handler is nil if a task waits for done.
	handler ResponseHandler
	// isBorrowed means that the response is valid only until handler returns.
	isBorrowed bool
	done       chan struct{}
	response   []byte
	err        error
}

// finish calls the handler, if there is one, so it must not be called with a mutex held.
func (c *pendingCall) finish(response []byte, err error) {
	if handler, buffers := c.handler, c.buffers; handler != nil {
		c.release()
		handler(response, err)
		// Not earlier: the group's caller may have given up, and release its buffers at any time.
		buffers.add(response)
		return
	}
	c.response, c.err = response, err
	c.done <- struct{}{}
}

func (c *pendingCall) release() {
	*c = pendingCall{done: c.done}
	pendingCalls.Put(c)
}

func (c *outgoingConnection) call(ctx context.Context, header frameHeader, timeout time.Duration, body [][]byte) ([]byte, error) {
	call := pendingCalls.Get().(*pendingCall)
	defer call.release()
	call.timeout, call.buffers = timeout, findResponseBuffers(ctx, header.method)
	if err := c.sendRequest(nil, call, &header, body); err != nil {
		return nil, err
	}
	if cancelled := ctx.Done(); cancelled == nil {
		<-call.done
	} else {
		select {
		case <-call.done:
		case <-cancelled:
			if c.removeCall(header.callID) != nil {
				return nil, ctx.Err()
			}
			<-call.done
		}
	}
	call.buffers.add(call.response)
	return call.response, call.err
}

// startCall calls handler unless it returns an error.
func (c *outgoingConnection) startCall(group *CallGroup, header frameHeader, timeout time.Duration, handler ResponseHandler, body [][]byte) error {
	call := pendingCalls.Get().(*pendingCall)
	if call.timeout, call.handler, call.isBorrowed = timeout, handler, group == nil; group != nil {
		call.buffers = group.buffers
	}
	err := c.sendRequest(group, call, &header, body)
	if err != nil {
		call.release()
	}
	return err
}

func (c *outgoingConnection) sendRequest(group *CallGroup, call *pendingCall, header *frameHeader, body [][]byte) error {
	call.startedAt = getMonotonicTime()
	callCount, err := c.addCall(call, header)
	switch {
	case err != nil:
	case group != nil:
		group.queueFrame(&c.writer, *header, body)
	default:
		c.writer.writeFrame(*header, body, callCount)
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
	if !c.writer.hasRoom(header.size, maxQueuedRequestBytes) {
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
	isPooled := call != nil && (call.buffers != nil || call.isBorrowed)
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
	call := c.takeAnsweredCall(header)
	switch {
	case call == nil:
		return
	case call.buffers != nil:
		body = append(getPooledBuffer(len(body))[:0], body...)
	case !call.isBorrowed:
		body = bytes.Clone(body)
	}
	call.finish(convertReply(header.kind, body))
}

func (c *outgoingConnection) receiveFrame(header frameHeader, body []byte) {
	switch call := c.takeAnsweredCall(header); {
	case call == nil:
	case !call.isBorrowed:
		call.finish(convertReply(header.kind, body))
	case len(body) > readBufferSize:
		// The handler takes time in proportion to the body, and other responses wait behind it.
		go call.finishAndRecycle(header.kind, body)
	default:
		call.finishAndRecycle(header.kind, body)
	}
}

// finishAndRecycle requires a handler, and takes body from getPooledBuffer.
func (c *pendingCall) finishAndRecycle(kind frameKind, body []byte) {
	c.finish(convertReply(kind, body))
	putPooledBuffer(body)
}
