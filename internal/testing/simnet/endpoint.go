package simnet

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/rpc"
)

// probeInterval is how often a waiting call checks whether its peer is killed or unresponsive.
const probeInterval = 20 * time.Millisecond

// Endpoint is the rpc.Server and rpc.Transport of one process.
type Endpoint struct {
	network         *Network
	process         *sim.Process
	address         string
	accessKey       string
	handlers        map[rpc.Method]rpc.Handler
	inlineHandlers  map[rpc.Method]rpc.InlineHandler
	messageHandlers map[rpc.Method]rpc.MessageHandler
	// lastArrival keeps the messages of each outgoing connection in order.
	lastArrival map[connectionKey]time.Duration
	// inbox has the undelivered messages. A task drains it whenever it is not empty.
	inbox []message
}

type connectionKey struct {
	address string
	isBulk  bool
}

type message struct {
	method  rpc.Method
	request rpc.Request
}

type call struct {
	signal     sched.Signal
	isFinished bool
	response   []byte
	err        error
}

func (c *call) finish(response []byte, err error) {
	if !c.isFinished {
		c.isFinished, c.response, c.err = true, response, err
		c.signal.Notify()
	}
}

// Handle implements rpc.Server.
func (e *Endpoint) Handle(method rpc.Method, handler rpc.Handler) {
	e.requireNoHandler(method)
	e.handlers[method] = handler
}

func (e *Endpoint) requireNoHandler(method rpc.Method) {
	if e.handlers[method] != nil || e.inlineHandlers[method] != nil || e.messageHandlers[method] != nil {
		panic(fmt.Sprintf("simnet: method %d already has a handler", method&^(rpc.Public|rpc.Bulk)))
	}
}

// HandleInline implements rpc.Server.
func (e *Endpoint) HandleInline(method rpc.Method, handler rpc.InlineHandler) {
	e.requireNoHandler(method)
	e.inlineHandlers[method] = handler
}

// inlineResponder sends a response only once it is flushed.
type inlineResponder struct {
	sched.Scheduler
	respond  func(response []byte, err error)
	response []byte
}

func (r *inlineResponder) QueueResponse(body [][]byte) { r.response = bytes.Join(body, nil) }

func (r *inlineResponder) Flush() { r.respond(r.response, nil) }

// HandleMessage implements rpc.Server.
func (e *Endpoint) HandleMessage(method rpc.Method, handler rpc.MessageHandler) {
	e.requireNoHandler(method)
	e.messageHandlers[method] = handler
}

func (e *Endpoint) isAlive() bool { return e != nil && !e.process.IsKilled() }

func (e *Endpoint) mayUse(method rpc.Method) bool { return e.accessKey == "" || method&rpc.Public != 0 }

func (e *Endpoint) hasRoundTrip(address string) bool {
	return !e.network.isCut(link{e.address, address}) && !e.network.isCut(link{address, e.address})
}

// Call implements rpc.Transport.
func (e *Endpoint) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request := rpc.Request{AccessKey: e.accessKey, Body: bytes.Join(body, nil)}
	if len(request.Body) > rpc.MaxBodySize {
		return nil, fmt.Errorf("%w: body of %d bytes exceeds %d", rpc.ErrNotSent, len(request.Body), rpc.MaxBodySize)
	}
	pending := &call{signal: e.process.NewSignal()}
	peer := e.network.endpoints[address]
	path := link{e.address, address}
	if !peer.isAlive() || e.network.isRefused(path) {
		peer = nil
	}
	e.network.transmit(path, pending, len(request.Body), func() { e.deliverRequest(peer, address, method, request, pending) })
	startedAt := e.process.Now()
	lastReceivedAt, resetCount := startedAt, e.network.countResets(path)
	for !pending.isFinished {
		now := e.process.Now()
		isReachable := e.hasRoundTrip(address)
		if isReachable && (peer == nil || !peer.process.IsPaused()) {
			lastReceivedAt = now
		}
		switch {
		case ctx.Err() != nil:
			pending.finish(nil, ctx.Err())
		case now-startedAt >= timeout:
			pending.finish(nil, rpc.ErrTimeout)
		case isReachable && peer != nil && !peer.isAlive(), now-lastReceivedAt >= rpc.SilenceTimeout, e.network.countResets(path) != resetCount:
			pending.finish(nil, rpc.ErrConnectionLost)
		default:
			pending.signal.Wait(ctx, min(probeInterval, timeout-(now-startedAt)))
		}
	}
	return pending.response, pending.err
}

// ResetConnections implements rpc.Transport. What was queued on a slow link still arrives, but delays nothing else.
func (e *Endpoint) ResetConnections(address string) {
	e.network.resetCounts[link{e.address, address}]++
	if node := e.network.faultyNodes[address]; node != nil {
		node.sendIdleAt, node.receiveIdleAt = 0, 0
	}
}

// StartCall implements rpc.Transport. It overwrites the response once that is invalid.
func (e *Endpoint) StartCall(group *rpc.CallGroup, address string, method rpc.Method, timeout time.Duration, handler rpc.ResponseHandler, body ...[]byte) {
	e.process.Go(func() {
		response, err := e.Call(context.Background(), address, method, timeout, body...)
		response = bytes.Clone(response)
		if handler(response, err); group == nil || group.IsBorrowing {
			clear(response)
		}
	})
}

// deliverRequest runs outside any task. peer is nil if nothing listened when the call started.
func (e *Endpoint) deliverRequest(peer *Endpoint, address string, method rpc.Method, request rpc.Request, pending *call) {
	respond := func(response []byte, err error) {
		e.network.transmit(link{address, e.address}, pending, len(response), func() { pending.finish(response, err) })
	}
	switch {
	case peer == nil:
		respond(nil, rpc.ErrNotSent)
	case !peer.isAlive():
		respond(nil, rpc.ErrConnectionLost)
	case !e.mayUse(method):
		respond(nil, rpc.ErrDenied)
	default:
		peer.process.Go(func() {
			inline := peer.inlineHandlers[method]
			if inline == nil {
				respond(peer.runHandler(method, request))
				return
			}
			if starter := inline(request, &inlineResponder{Scheduler: peer.process, respond: respond}); starter != nil {
				starter.Start()
			}
		})
	}
}

func (e *Endpoint) runHandler(method rpc.Method, request rpc.Request) ([]byte, error) {
	handler := e.handlers[method]
	if handler == nil {
		return nil, rpc.ErrNotSent
	}
	parts, err := handler(request)
	if err != nil {
		return nil, rpc.RemoteError(err.Error())
	}
	response := bytes.Join(parts, nil)
	if len(response) > rpc.MaxBodySize {
		return nil, rpc.RemoteError(fmt.Sprintf("response of %d bytes exceeds %d", len(response), rpc.MaxBodySize))
	}
	return response, nil
}

// Send implements rpc.Transport.
func (e *Endpoint) Send(address string, method rpc.Method, body ...[]byte) bool {
	network, path := e.network, link{e.address, address}
	peer := network.endpoints[address]
	if !peer.isAlive() || network.isRefused(path) {
		return !e.hasRoundTrip(address)
	}
	sent := message{method, rpc.Request{AccessKey: e.accessKey, Body: bytes.Join(body, nil)}}
	bodySize := len(sent.request.Body)
	if bodySize > rpc.MaxBodySize {
		return false
	}
	if !e.mayUse(method) || network.isCut(path) || network.isOversized(path, bodySize) || network.drawLoss(path) {
		return true
	}
	deliver := func() {
		if !network.isCut(path) {
			peer.enqueueMessage(sent)
		}
	}
	now, key := network.world.Now(), connectionKey{address, method&rpc.Bulk != 0}
	latency := max(network.drawLatency(path)+network.reserveBandwidth(path, bodySize), e.lastArrival[key]-now)
	e.lastArrival[key] = now + latency
	if network.drawFault(path, network.faults.DelayProbability) {
		latency += network.drawDuration(network.faults.MaxDelay)
	}
	network.world.After(latency, deliver)
	if network.drawFault(path, network.faults.DuplicateProbability) {
		network.world.After(latency+network.drawDuration(network.faults.MaxDelay), deliver)
	}
	return true
}

func (e *Endpoint) enqueueMessage(received message) {
	if !e.isAlive() {
		return
	}
	if e.inbox = append(e.inbox, received); len(e.inbox) == 1 {
		e.process.Go(e.drainInbox)
	}
}

// drainInbox never yields, because a MessageHandler does not block.
func (e *Endpoint) drainInbox() {
	messages := e.inbox
	e.inbox = nil
	for _, received := range messages {
		if handler := e.messageHandlers[received.method]; handler != nil {
			handler(received.request)
		}
	}
}
