package rpc

import (
	"bytes"
	"context"
	"sync"
	"time"

	"stripeseal/internal/wire"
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

func (c *loopbackCall) flushReplies() {}

func (l *loopback) call(ctx context.Context, method Method, timeout time.Duration, body [][]byte) ([]byte, error) {
	request := Request{Body: allocateBody(frameHeader{kind: frameRequest, method: method, size: wire.SumLengths(body)})[:0]}
	for _, part := range body {
		request.Body = append(request.Body, part...)
	}
	admitted, refusal := l.dispatcher.admitRequest(method, len(request.Body))
	if refusal != 0 {
		return convertReply(refusal, nil)
	}
	call := &loopbackCall{pendingCall{done: make(chan struct{}, 1)}}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	l.dispatcher.startJob(job{admission: admitted, request: request, caller: call})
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
