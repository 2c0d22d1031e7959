// Package rpc carries authenticated requests and one-way messages between processes.
package rpc

import (
	"context"
	"errors"
	"time"
)

// MaxBodySize is the limit of a request, response or message.
const MaxBodySize = 64 << 20

// Errors of Transport.Call. After any error other than ErrNotSent, ErrOverloaded and ErrDenied,
// the handler may have run or may still run.
var (
	// ErrNotSent means that no connection could be established, so the handler never runs.
	ErrNotSent = errors.New("request was not sent")
	// ErrOverloaded means that a queue was full, so the handler never runs.
	ErrOverloaded = errors.New("request queue is full")
	// ErrDenied means that authentication failed or the method is not open to the caller.
	ErrDenied = errors.New("access denied")
	// ErrConnectionLost means that the connection closed, or that the peer answered no ping for
	// SilenceTimeout while a call was outstanding.
	ErrConnectionLost = errors.New("connection lost")
	// ErrTimeout means that the call's timeout elapsed. That of a client excludes the time in which
	// its connection was transferring frames, unless the answers to later calls show that its handler is late.
	ErrTimeout = errors.New("request timed out")
)

// TransferError is the ErrConnectionLost of a client's call that has spent Duration on the transfer of frames.
type TransferError struct {
	Err      error
	Duration time.Duration
}

func (e *TransferError) Error() string { return e.Err.Error() }
func (e *TransferError) Unwrap() error { return e.Err }

// SilenceTimeout bounds how long a call waits for a paused or unreachable peer.
const SilenceTimeout = 700 * time.Millisecond

// RemoteError is the text of an error that a Handler returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Method selects a handler. methods.go declares all of them.
type Method uint16

const (
	// NewConnection marks a method each of whose calls has a connection of its own.
	NewConnection Method = 1 << 13
	// Public marks a method that callers with an access key may use. Others need the node secret.
	Public Method = 1 << 14
	// Bulk marks a method whose large bodies use a separate connection from latency-critical ones.
	Bulk Method = 1 << 15
)

// MethodPing is answered by every Server, with an empty response.
const MethodPing = 0 | Public

// Request is one incoming call or message.
type Request struct {
	// AccessKey identifies an authenticated client. It is empty if the caller is a node.
	AccessKey string
	// Source is the IP address of a client, or empty.
	Source string
	// Body belongs to the handler, which may retain it but must not modify it.
	Body []byte
}

// Handler answers a call, in a task of its own. The response is the concatenation of the
// returned slices, which must stay unmodified afterwards.
type Handler func(request Request) ([][]byte, error)

// InlineHandler starts a call in the task that reads the connection, and must not block. It answers
// through responder, now or later. Its result may be nil.
type InlineHandler func(request Request, responder Responder) Starter

// Starter is work that the calls which have arrived together can share. It must be comparable.
type Starter interface {
	// Start is called after the last of those calls, and must not block.
	Start()
}

// Responder answers one call. Its methods never block. QueueResponse and then Flush are called once each.
type Responder interface {
	// Go starts a task for the steps of the call that block.
	Go(task func())
	// QueueResponse takes what a Handler would return.
	QueueResponse(body [][]byte)
	// Flush sends the response, together with all others that are queued for the same caller.
	Flush()
}

// MessageHandler receives one-way messages, in order for each connection. It must not block.
type MessageHandler func(request Request)

// ResponseHandler receives what Transport.Call would return, usually in the task that reads the
// connection. It must not block. Outside a CallGroup, response is valid only until it returns.
type ResponseHandler func(response []byte, err error)

// Server dispatches incoming traffic. Handlers may be added at any time, one for each method. A call
// to a method without a handler fails with ErrNotSent.
type Server interface {
	Handle(method Method, handler Handler)
	HandleInline(method Method, handler InlineHandler)
	HandleMessage(method Method, handler MessageHandler)
}

// Transport sends to other processes, and to its own process without a socket. Connections are
// opened on first use. A body is the concatenation of its slices, which must stay unmodified
// afterwards.
type Transport interface {
	// Call returns the response, which belongs to the caller.
	Call(ctx context.Context, address string, method Method, timeout time.Duration, body ...[]byte) ([]byte, error)
	// StartCall is Call without a waiting task. It never blocks, and calls handler once, possibly
	// before it returns. Unless group is nil, the request may wait for its Flush.
	StartCall(group *CallGroup, address string, method Method, timeout time.Duration, handler ResponseHandler, body ...[]byte)
	// Send queues a one-way message and never blocks. It returns false if the message was dropped
	// at once because the queue is full or the peer is known to be unreachable. Messages may also
	// be lost later, and may be duplicated or reordered across reconnections.
	Send(address string, method Method, body ...[]byte) bool
	// ResetConnections fails the calls to address, and discards what is queued for it. With the process's own
	// address, it resets every connection, also those that others have opened.
	ResetConnections(address string)
}
