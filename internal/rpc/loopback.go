package rpc

import (
	"bytes"
	"context"
	"sync"
	"time"
)

// loopback carries an endpoint's traffic to itself. It copies bodies, as a socket does.
type loopback struct {
	dispatcher *dispatcher

	mutex      sync.Mutex
	messages   []loopbackMessage
	queuedSize int
	isDraining bool
}

type loopbackMessage struct {
	handler MessageHandler
	body    []byte
}

type loopbackCall struct {
	pendingCall
}

func (c *loopbackCall) queueReply(header frameHeader, body [][]byte) {
	c.finish(convertReply(header.kind, bytes.Join(body, nil)))
}

func (c *loopbackCall) flushReplies(bool) {}

// startJob answers caller with the refusal, if there is one.
func (l *loopback) startJob(header frameHeader, body [][]byte, caller replier) {
	request := Request{Body: appendParts(allocateBody(header)[:0], body)}
	admitted, refusal := l.dispatcher.admitRequest(header.method, header.size)
	if refusal != 0 {
		caller.queueReply(frameHeader{kind: refusal}, nil)
		return
	}
	if starter := l.dispatcher.startJob(job{admission: admitted, request: request, caller: caller}); starter != nil {
		starter.Start()
	}
}

func appendParts(buffer []byte, parts [][]byte) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// startedLoopbackCall ends with its reply or its timer, whichever is first.
type startedLoopbackCall struct {
	handler   ResponseHandler
	timer     *time.Timer
	isGrouped bool
}

func (c *startedLoopbackCall) queueReply(header frameHeader, body [][]byte) {
	switch {
	case !c.timer.Stop():
	case c.isGrouped:
		c.handler(convertReply(header.kind, bytes.Join(body, nil)))
	default:
		response := appendParts(getPooledBuffer(header.size)[:0], body)
		c.handler(convertReply(header.kind, response))
		putPooledBuffer(response)
	}
}

func (c *startedLoopbackCall) flushReplies(bool) {}

func (l *loopback) startCall(group *CallGroup, header frameHeader, timeout time.Duration, handler ResponseHandler, body [][]byte) {
	l.startJob(header, body, &startedLoopbackCall{handler, time.AfterFunc(timeout, func() { handler(nil, ErrTimeout) }), group != nil})
}

func (l *loopback) call(ctx context.Context, header frameHeader, timeout time.Duration, body [][]byte) ([]byte, error) {
	call := &loopbackCall{pendingCall{done: make(chan struct{}, 1)}}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	l.startJob(header, body, call)
	select {
	case <-call.done:
		return call.response, call.err
	case <-timer.C:
		return nil, ErrTimeout
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// send delivers in another goroutine, because the sender may hold a lock that the handler takes.
func (l *loopback) send(method Method, body [][]byte) bool {
	message := loopbackMessage{l.dispatcher.getMessageHandler(method), bytes.Join(body, nil)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if message.handler == nil || l.queuedSize > maxQueuedMessageBytes {
		return false
	}
	l.messages, l.queuedSize = append(l.messages, message), l.queuedSize+frameHeaderSize+len(message.body)
	if !l.isDraining {
		l.isDraining = true
		go l.drainMessages()
	}
	return true
}

func (l *loopback) drainMessages() {
	for {
		l.mutex.Lock()
		messages := l.messages
		l.messages, l.queuedSize, l.isDraining = nil, 0, len(messages) > 0
		l.mutex.Unlock()
		if len(messages) == 0 {
			return
		}
		for _, message := range messages {
			message.handler(Request{Body: message.body})
		}
	}
}
