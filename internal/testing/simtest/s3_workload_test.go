package simtest

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const (
	// minVisibleHoldTime exceeds the 1.1 s within which a held request is identical to a new one.
	minVisibleHoldTime = 1200 * time.Millisecond
	s3CallerCount      = 3
)

// errNoResponse is the outcome of a call whose caller has learned nothing.
var errNoResponse = fmt.Errorf("%w: %w", client.ErrUnknownOutcome, context.Canceled)

// startS3Callers starts callers whose requests are held, resent and retried on their way to two gateways.
func (w *workload) startS3Callers() {
	w.gateways = []*caller{w.newCaller("gateway:2"), w.newCaller("gateway:3")}
	behaviors := []func(*s3Call){
		(*s3Call).abandonInProxy, (*s3Call).resendByProxy, (*s3Call).writeWithTicket, (*s3Call).retryBySDK,
		(*s3Call).failBeforeDirectoryDelete,
	}
	for range s3CallerCount {
		w.startLoop(w.observer, time.Second, func(context.Context, *caller) {
			call := w.newS3Call()
			choose(w.random, behaviors...)(call)
			_ = w.observer.headTile(background, call.request.tile.Key)
		})
	}
}

// s3Call is one put or delete by an application. However many requests it causes, it is one operation of the history.
type s3Call struct {
	*workload
	request  s3Request
	calledAt time.Duration
}

func (w *workload) newS3Call() *s3Call {
	// On a hot key, another write often hides a wrong effect before it is read.
	key := fmt.Sprintf("s3/p%d/%d", w.random.IntN(3), w.random.IntN(4))
	if len(w.hotKeys) > 0 && w.drawBool(0.2) {
		key = choose(w.random, w.hotKeys...)
	}
	request := s3Request{kind: history.Delete, tile: client.Tile{Key: key}}
	if condition := w.drawCondition(key); w.drawBool(0.7) {
		request = s3Request{kind: history.Put, tile: w.newTile(key, 300)}
		request.tile.Condition = condition
		w.notePuts(request.tile)
	}
	call := &s3Call{workload: w, calledAt: w.observer.beginCall()}
	if call.request = w.signRequest(request); w.drawBool(0.5) {
		call.request.invocationID = w.drawCallID()
	}
	return call
}

func (r *trial) drawCallID() string {
	return fmt.Sprintf("%016x%016x", r.random.Uint64(), r.random.Uint64())
}

// signRequest returns the next attempt of request, signed by a correct clock.
func (r *trial) signRequest(request s3Request) s3Request {
	request.signedAt, request.signature = r.Main.WallTime().Truncate(time.Second), r.random.Uint32()
	request.attempt++
	return request
}

func (c *s3Call) sendRequest(request s3Request) error {
	return choose(c.random, c.gateways...).serveRequest(request)
}

// sendWithoutResponse returns once the request has been served, or after a timeout while it is still running.
func (c *s3Call) sendWithoutResponse() (served *sched.Event) {
	served, request := &sched.Event{}, c.request
	c.Main.Go(func() {
		_ = c.sendRequest(request)
		served.Set()
	})
	served.Wait(background, c.Main, choose(c.random, sched.Forever, minCallerTimeout+c.drawDuration(time.Second)))
	return served
}

func (c *s3Call) recordOutcome(api string, err error) {
	// An S3 caller may get an unknown outcome at any time.
	if errors.Is(err, client.ErrUnknownOutcome) {
		err = fmt.Errorf("%w: %s", errNoResponse, err.Error())
	}
	c.recordOperation(describeWrite(c.request.kind, api, c.request.tile), c.calledAt, err)
	c.coverage[api]++
}

// overtakeCall reads the key through another client, which shows whether the call has been applied, and then changes it.
func (c *s3Call) overtakeCall() {
	key := c.request.tile.Key
	_ = c.observer.headTile(background, key)
	switch c.random.IntN(5) {
	case 0, 1:
		_ = c.observer.putTiles(background, c.newTile(key, 300))
	case 2, 3:
		_ = c.observer.deleteTiles(background, key)
	default:
		_ = c.observer.deletePrefix(background, path.Dir(key)+"/")
	}
}

// holdRequest waits until the call is at least minAge old, and at times for longer than replicas remember changes.
func (c *s3Call) holdRequest(minAge time.Duration) {
	c.Sleep(max(c.calledAt+minAge-c.World.Now(), 0))
	releaseAt := c.World.Now() + c.drawDuration(choose(c.random, time.Second, time.Second, 5*time.Second, 150*time.Second))
	for !c.isStopped && c.World.Now() < releaseAt {
		c.Sleep(min(releaseAt-c.World.Now(), time.Second))
	}
}

// abandonInProxy gives up on a request that a proxy delivers after a later write.
func (c *s3Call) abandonInProxy() {
	c.Sleep(c.drawDuration(2 * time.Second))
	c.recordOutcome("abandoned signed write", errNoResponse)
	c.overtakeCall()
	c.holdRequest(minVisibleHoldTime)
	_ = c.sendRequest(c.request)
}

// resendByProxy is a call whose proxy loses the response and sends the same bytes again.
func (c *s3Call) resendByProxy() {
	minAge := time.Duration(0)
	if c.request.invocationID == "" {
		minAge = minVisibleHoldTime
	}
	c.repeatRequest("resent write", func() error {
		c.holdRequest(minAge)
		return c.sendRequest(c.request)
	})
}

// retryBySDK is a call whose SDK gets no response, and signs the request again with the same invocation ID.
func (c *s3Call) retryBySDK() {
	c.request.invocationID = c.drawCallID()
	// Feature level 2 loses an invocation ID in a restart or a split.
	isRunning := func(machine *simcluster.Machine) bool { return machine.Node != nil }
	if slices.ContainsFunc(c.Machines, lacksLevel3) || !slices.ContainsFunc(c.Machines, isRunning) {
		c.resendByProxy()
		return
	}
	c.repeatRequest("retried write", func() error {
		c.holdRequest(0)
		c.request = c.signRequest(c.request)
		return c.sendRequest(c.request)
	})
}

func lacksLevel3(machine *simcluster.Machine) bool {
	return machine.Node != nil && !machine.Node.Agent.GetMap().HasLevel(clustermap.Level3)
}

// repeatRequest loses the first response. The application gets that of the last call of sendAgain.
func (c *s3Call) repeatRequest(api string, sendAgain func() error) {
	served := c.sendWithoutResponse()
	var err error
	for range choose(c.random, 1, 1, 2) {
		if c.drawBool(0.7) {
			c.overtakeCall()
		}
		err = sendAgain()
	}
	served.Wait(background, c.Main, sched.Forever)
	// A refusal for overload or an outage describes only the request that gets it.
	outcome := classifyError(err)
	if c.hasFaults && outcome == history.Refused {
		err = errNoResponse
	}
	c.recordOutcome(api, err)
}

// writeWithTicket is a call of the Python client that gets no response. It resolves its ticket or is canceled.
// A proxy delivers copies of the request at any time.
func (c *s3Call) writeWithTicket() {
	const api = "ticketed write"
	ticket, err := choose(c.random, c.gateways...).serveTicketRequest(c.drawCallID(), c.request.tile.Key)
	c.request.ticket, c.request.invocationID, c.request.tile.Condition = ticket, "", client.Condition{}
	if err != nil {
		c.recordOutcome(api, err)
		return
	}
	for range c.random.IntN(3) {
		if _ = c.sendRequest(c.request); c.drawBool(0.5) {
			c.overtakeCall()
		}
	}
	if err = errNoResponse; c.drawBool(0.5) {
		resolution := c.signRequest(c.request)
		resolution.isResolving = true
		switch result := c.sendRequest(resolution); {
		case result == nil:
			err = nil
		case isNotApplied(result):
			err = client.ErrRefused
		}
	}
	c.recordOutcome(api, err)
	if c.drawBool(0.7) {
		c.overtakeCall()
	}
	c.holdRequest(0)
	_ = c.sendRequest(c.request)
}
