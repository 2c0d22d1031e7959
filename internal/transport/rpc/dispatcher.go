package rpc

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/wire"
)

// Each combination of the flags Public and Bulk has its own limits on running handlers, so that
// clients cannot starve nodes, nor uploads reads. A request above a limit is refused, never
// queued, so nested calls cannot deadlock.
const (
	trafficClassShift = 14
	trafficClassCount = 4

	maxHandlerCount = 16384
	// Reads can queue for seconds, so the last handlers of their class are for other methods.
	maxReadHandlerCount = maxHandlerCount * 3 / 4
	// maxHandlerBytes limits the request bodies.
	maxHandlerBytes = 512 << 20
	maxIdleWorkers  = 1024
)

// callHandler starts an admitted call, and must not block. Its caller must start a result that is not nil.
type callHandler func(call *job) Starter

type handlerTable struct {
	calls    map[Method]callHandler
	messages map[Method]MessageHandler
}

// dispatcher implements Server.
type dispatcher struct {
	tableMutex sync.Mutex
	table      atomic.Pointer[handlerTable]
	classes    [trafficClassCount]trafficClass
	workMemory WorkMemory
	workers    workerPool
}

type trafficClass struct {
	handlerCount, handlerBytes atomic.Int64
}

// admission is one request's share of its trafficClass and of workMemory.
type admission struct {
	handler callHandler
	class   *trafficClass
	size    int64
	method  Method

	workMemory *WorkMemory
	workSize   int64
}

func (a admission) release() {
	a.class.handlerCount.Add(-1)
	a.class.handlerBytes.Add(-a.size)
	a.workMemory.Release(a.method, a.workSize)
}

// Handle implements Server.
func (d *dispatcher) Handle(method Method, handler Handler) {
	d.setCallHandler(method, func(call *job) Starter {
		call.Go(func() {
			call.queueResult(handler(call.request))
			call.caller.flushReplies(false)
		})
		return nil
	})
}

// HandleInline implements Server.
func (d *dispatcher) HandleInline(method Method, handler InlineHandler) {
	d.setCallHandler(method, func(call *job) Starter { return handler(call.request, call) })
}

func (d *dispatcher) setCallHandler(method Method, handler callHandler) {
	d.addHandler(method, func(table *handlerTable) { table.calls[method] = handler })
}

// HandleMessage implements Server.
func (d *dispatcher) HandleMessage(method Method, handler MessageHandler) {
	d.addHandler(method, func(table *handlerTable) { table.messages[method] = handler })
}

// addHandler panics if method has a handler, which update would otherwise replace, or if it is public and has no Policy.
func (d *dispatcher) addHandler(method Method, update func(table *handlerTable)) {
	if _, isComplete := GetPolicy(method); method&Public != 0 && !isComplete {
		panic(fmt.Sprintf("rpc: the public method %d needs an audit action, a quota class and a memory cost in policies", method&^(Public|Bulk)))
	}
	d.tableMutex.Lock()
	defer d.tableMutex.Unlock()
	table := &handlerTable{map[Method]callHandler{}, map[Method]MessageHandler{}}
	if previous := d.table.Load(); previous != nil {
		maps.Copy(table.calls, previous.calls)
		maps.Copy(table.messages, previous.messages)
	}
	if table.calls[method] != nil || table.messages[method] != nil {
		panic(fmt.Sprintf("rpc: method %d already has a handler", method&^(Public|Bulk)))
	}
	update(table)
	d.table.Store(table)
}

func (d *dispatcher) getMessageHandler(method Method) MessageHandler {
	return d.table.Load().messages[method]
}

func (d *dispatcher) hasPublicHandler() bool {
	for method := range d.table.Load().calls {
		if method&Public != 0 && method != MethodPing {
			return true
		}
	}
	return false
}

// admitRequest returns an admission, or the kind of the refusal.
func (d *dispatcher) admitRequest(method Method, size int) (admission, frameKind) {
	admitted := admission{d.table.Load().calls[method], &d.classes[method>>trafficClassShift], int64(size), method, &d.workMemory, 0}
	if admitted.handler == nil {
		return admission{}, frameNoHandler
	}
	count, bytes := admitted.class.handlerCount.Add(1), admitted.class.handlerBytes.Add(admitted.size)
	isAdmitted := count <= maxHandlerCount && bytes <= maxHandlerBytes && (method != MethodRead || count <= maxReadHandlerCount)
	if isAdmitted {
		admitted.workSize, isAdmitted = d.workMemory.Reserve(method, size)
	}
	if !isAdmitted {
		admitted.release()
		return admission{}, frameOverloaded
	}
	return admitted, 0
}

type replier interface {
	// queueReply must be followed by flushReplies. isComplete means that no further reply is imminent.
	queueReply(header frameHeader, body [][]byte)
	flushReplies(isComplete bool)
}

// job is an admitted request.
type job struct {
	admission
	request Request
	callID  uint32
	caller  replier
	workers *workerPool
}

// startJob returns the result of the call's handler.
func (d *dispatcher) startJob(admitted admission, request Request, callID uint32, caller replier) Starter {
	return admitted.handler(&job{admitted, request, callID, caller, &d.workers})
}

// Go implements Responder.
func (j *job) Go(task func()) {
	if j.method == MethodRead {
		j.workers.reads.startTask(j.workers, task)
	} else {
		j.workers.startTask(task)
	}
}

// QueueResponse implements Responder.
func (j *job) QueueResponse(body [][]byte) { j.queueResult(body, nil) }

// Flush implements Responder.
func (j *job) Flush() { j.caller.flushReplies(true) }

func (j *job) queueResult(body [][]byte, err error) {
	j.release()
	header := frameHeader{size: wire.SumLengths(body), kind: frameResponse, method: j.method, callID: j.callID}
	if err == nil && header.size > MaxBodySize {
		err = fmt.Errorf("response of %d bytes exceeds %d", header.size, MaxBodySize)
	}
	if err != nil {
		body = [][]byte{[]byte(err.Error())}
		header.kind, header.size = frameError, len(body[0])
	}
	j.caller.queueReply(header, body)
}

// workerPool reuses goroutines, most recent first, so that their stacks stay grown and in cache.
type workerPool struct {
	mutex    sync.Mutex
	idle     []chan func()
	isClosed bool
	// reads paces the tasks of MethodRead, whose number no window of their senders limits.
	reads taskPacer
}

func (p *workerPool) startTask(next func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mutex.Unlock()
		go p.runWorker(next)
		return
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mutex.Unlock()
	worker <- next
}

func (p *workerPool) runWorker(next func()) {
	tasks := make(chan func(), 1)
	for ; next != nil; next = <-tasks {
		next()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) >= maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
