package router

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// Read is one call that reads tiles or keys. It has a task only while it waits for a delay, its window or a node.
type Read struct {
	// Handler gets what Router.Call would return, under the rules of an rpc.ResponseHandler.
	Handler func(*wire.Reader, error)
	Shard   clustermap.ShardID
	Method  rpc.Method
	Body    [][]byte
	// KeyCount is the number of tiles that the call asks for. One or none needs no window.
	KeyCount int
	// Delay precedes the first attempt.
	Delay time.Duration
	// BurstDuration is how long a read without a group may wait for others to the same shard, if that is idle.
	// With 0, it waits only if the shard is congested.
	BurstDuration time.Duration

	state request
	body  [][]byte
	// group is that of the first attempt.
	group *rpc.CallGroup
	// share is nil unless the read is in its window.
	share *sched.WindowShare
	// node and sentAt describe the running attempt.
	node   *clustermap.Node
	sentAt time.Duration
	// isInBurst lasts from holdForBurst until leaveBurst.
	isInBurst bool
}

// StartRead never blocks, and calls read.Handler once. After that, read may be started again. group may be nil.
func (r *Router) StartRead(ctx context.Context, group *rpc.CallGroup, read *Read, timeout time.Duration) {
	read.state = r.newRequest(ctx, read.Shard, timeout)
	read.state.isRead = read.Method == rpc.MethodRead
	read.body = prependShardID(read.Shard, read.Body)
	read.group = group
	if read.Delay > 0 || read.enterWindow(0) != nil {
		r.scheduler.Go(read.waitForWindow)
		return
	}
	if group != nil || !read.holdForBurst() {
		read.start(group, read.state.startedAt)
	}
}

// start makes the first attempt, and never blocks.
func (r *Read) start(group *rpc.CallGroup, now time.Duration) {
	router := r.state.router
	if r.node = r.state.chooseNode(router.maps.GetMap()); r.node == nil {
		r.leaveBurst()
		router.scheduler.Go(r.waitAndSend)
		return
	}
	r.state.hasStarted = true
	r.send(group, now)
}

// enterWindow bounds the batches in flight to the shard.
func (r *Read) enterWindow(timeout time.Duration) error {
	if r.KeyCount <= 1 {
		return nil
	}
	share, err := r.state.router.enterWindow(r.state.ctx, windowKey{r.Shard, readWindow}, int64(min(r.KeyCount, maxReadWeight)), timeout, true)
	if err == nil {
		r.share = &share.shard
	}
	return err
}

func (r *Read) waitForWindow() {
	scheduler := r.state.router.scheduler
	if r.Delay > 0 {
		scheduler.NewSignal().Wait(r.state.ctx, r.Delay)
	}
	if err := r.enterWindow(r.state.timeout / 2); err != nil {
		r.finish(nil, err)
		return
	}
	r.state.startedAt = scheduler.Now()
	r.waitAndSend()
}

func (r *Read) waitAndSend() {
	var err error
	if r.node, err = r.state.waitForCallNode(); err != nil {
		r.finish(nil, err)
		return
	}
	var group *rpc.CallGroup
	if r.group != nil {
		group = &rpc.CallGroup{Buffers: r.group.Buffers}
		defer group.Flush()
	}
	r.send(group, r.state.router.scheduler.Now())
}

func (r *Read) send(group *rpc.CallGroup, now time.Duration) {
	r.sentAt = now
	method, body := r.state.wrapIfRelayed(r.Method, r.body)
	r.state.router.transport.StartCall(group, r.node.Address, method, r.state.getAttemptTimeout(now), r.handleResponse, body...)
}

func (r *Read) handleResponse(response []byte, err error) {
	r.leaveBurst()
	reader, err := r.state.convertResult(r.state.finishAttempt(r.node, r.sentAt, r.state.getAttemptTimeout(r.sentAt), response, err))
	if reader == nil && err == nil {
		r.state.router.scheduler.Go(r.waitAndSend)
		return
	}
	r.finish(reader, err)
}

func (r *Read) finish(reader *wire.Reader, err error) {
	if r.share != nil {
		r.share.Leave()
		r.share = nil
	}
	r.Handler(reader, err)
}
