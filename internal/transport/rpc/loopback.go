package rpc

import (
	"bytes"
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

func appendParts(buffer []byte, parts [][]byte) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// loopbackCall ends with its reply or its timer, whichever is first.
type loopbackCall struct {
	*pendingCall
	timer *time.Timer
}

func (c loopbackCall) queueReply(header frameHeader, body [][]byte) {
	if !c.timer.Stop() {
		return
	}
	if !c.isPooled() {
		c.finish(convertReply(header.kind, bytes.Join(body, nil)))
		return
	}
	c.finishWithBody(header.kind, appendParts(getPooledBuffer(header.size)[:0], body))
}

func (loopbackCall) flushReplies(bool) {}

func (l *loopback) startCall(pending *pendingCall, header frameHeader, body [][]byte) {
	call := loopbackCall{pending, time.AfterFunc(pending.timeout, func() { pending.finish(nil, ErrTimeout) })}
	request := Request{Body: appendParts(allocateBody(header)[:0], body)}
	admitted, refusal := l.dispatcher.admitRequest(header.method, header.size)
	if refusal != 0 {
		call.queueReply(frameHeader{kind: refusal}, nil)
		return
	}
	if starter := l.dispatcher.startJob(admitted, request, 0, call); starter != nil {
		starter.Start()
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
