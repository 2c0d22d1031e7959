package shard

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// A read is one sequence of steps. It starts in the task that reads the connection, and moves to a task
// of its own at the first step that would block or take long. Meanwhile a quorum confirms the term.
// Whichever of the two ends last sends the response. See journal/decisions/one-read-path.md.

// These limit the time for which a read occupies its connection's reader.
const (
	maxInlineRequestSize = 4 << 10
	maxInlineKeyCount    = 64
	maxInlineContentSize = 256 << 10
)

// errMustBlock makes a step run again in a task. Only a step that has had no effect returns it.
var errMustBlock = errors.New("step must block")

type readStep int

const (
	stepDecode readStep = iota
	stepAdmit
	stepChargeRate
	stepLookUp
	stepReadCached
	stepReadMisses
	stepDone
)

var readSteps = [stepDone]func(*readCall) error{
	stepDecode: (*readCall).decode, stepAdmit: (*readCall).admit, stepChargeRate: (*readCall).chargeRate,
	stepLookUp: (*readCall).lookUp, stepReadCached: (*readCall).readCached, stepReadMisses: (*readCall).readMisses,
}

// stepLatencies has the steps that are timed once a read has a task.
var stepLatencies = [stepDone]*latency.Histogram{stepLookUp: &latency.ReadLookup, stepReadMisses: &latency.ReadContent}

// tileReader serves the reads and listings of one term.
type tileReader struct {
	service *Service
	term    *leadership.Term
	catalog *catalog.Registry
	jobs    *jobs.Set
	waiting waitingReads
}

// readCall is one rpc.MethodRead.
type readCall struct {
	responder rpc.Responder
	leader    *leader
	sender    caller
	request   protocol.ReadRequest
	account   readAccount
	arrivedAt time.Duration
	readProgress

	nextStep readStep
	mayBlock bool
	// starter is the confirmation's, if the connection's reader must start it.
	starter rpc.Starter
	// unfinishedCount counts the steps together, and the confirmation once it has been requested.
	unfinishedCount atomic.Int32
	isFailed        atomic.Bool
	// mustFlush means that SetResult has queued the response.
	mustFlush bool

	// The arrays hold the usual response for one tile without another allocation.
	partArray   [3][]byte
	headerArray [16]byte
	infoArray   [56]byte
}

func (s *Service) addReadHandlers() {
	s.Server.HandleInline(rpc.MethodRead, func(incoming rpc.Request, responder rpc.Responder) rpc.Starter {
		reader := wire.NewReader(incoming.Body)
		return s.startRead(clustermap.ShardID(reader.Uvarint()), incoming.GetSender(), reader.Rest(), responder)
	})
	s.handlers[rpc.MethodRead] = func(shard clustermap.ShardID, origin rpc.Sender, reader *wire.Reader) [][]byte {
		relayed := &relayResponder{Scheduler: s.Scheduler}
		if starter := s.startRead(shard, origin, reader.Rest(), relayed); starter != nil {
			starter.Start()
		}
		relayed.flushed.Wait(context.Background(), s.Scheduler, sched.Forever)
		return relayed.response
	}
}

// relayResponder passes the response to the task of a relayed request.
type relayResponder struct {
	sched.Scheduler
	response [][]byte
	flushed  sched.Event
}

func (r *relayResponder) QueueResponse(body [][]byte) { r.response = body }

func (r *relayResponder) Flush() { r.flushed.Set() }

func (s *Service) startRead(shard clustermap.ShardID, origin rpc.Sender, body []byte, responder rpc.Responder) rpc.Starter {
	current, sender, refusal := s.findLeader(shard, origin, rpc.MethodRead)
	if current == nil {
		responder.QueueResponse(encodeResponse(refusal, nil))
		responder.Flush()
		return nil
	}
	sender.body = body
	call := &readCall{responder: responder, leader: current, sender: sender, arrivedAt: s.Scheduler.Now()}
	call.unfinishedCount.Store(1)
	call.runSteps()
	return call.starter
}

func (c *readCall) runSteps() {
	var err error
	for err == nil && c.nextStep < stepDone {
		c.nextStep++
		err = c.runStep(c.nextStep - 1)
	}
	if errors.Is(err, errMustBlock) {
		c.nextStep--
		c.mayBlock = true
		c.responder.Go(c.continueInTask)
		return
	}
	if c.finishPart(err) {
		c.responder.Flush()
	}
}

// continueInTask does no work for a read that has failed meanwhile, or that has waited for so long that its sender may time out first.
func (c *readCall) continueInTask() {
	age := c.getAge()
	latency.ReadAdmission.Record(age)
	switch {
	case c.isFailed.Load():
	case age <= maxReadQueueTime:
		c.runSteps()
	case !c.isFailed.Swap(true):
		c.sendFailure(errReadQueue)
	}
}

func (c *readCall) runStep(step readStep) error {
	if histogram := stepLatencies[step]; histogram != nil && c.mayBlock {
		defer func(initialAge time.Duration) { histogram.Record(c.getAge() - initialAge) }(c.getAge())
	}
	return readSteps[step](c)
}

func (c *readCall) getAge() time.Duration { return c.leader.service.Scheduler.Now() - c.arrivedAt }

func (c *readCall) decode() error {
	if !c.mayBlock && len(c.sender.body) > maxInlineRequestSize {
		return errMustBlock
	}
	reader := wire.NewReader(c.sender.body)
	c.request.Decode(reader)
	if reader.Err() != nil {
		return codec.ErrMalformedRequest
	}
	return nil
}

// admit checks each key, and requests the confirmation. If that succeeds, this leader had every
// acknowledged write when the request arrived, so any lookup from now on is linearizable.
func (c *readCall) admit() error {
	request, term := &c.request, c.leader.term
	if !c.mayBlock && (len(request.Keys) > maxInlineKeyCount || mayBeDeleted(c.sender.clusterMap, request.Bucket)) {
		return errMustBlock
	}
	c.allocateTiles(len(request.Keys))
	for index, key := range request.Keys {
		routingKey := tile.NewRoutingKey(request.Bucket, key)
		if err := c.sender.checkAccess(clustermap.VerbRead, request.Bucket, key, routingKey); errors.Is(err, codec.ErrWrongShard) {
			return c.forwardToChild()
		} else if err != nil {
			return err
		}
		c.tiles[index] = stripe.TileRead{Key: routingKey}
		c.leader.jobs.Splitter.RecordRead(routingKey)
	}
	if err := checkBucketExists(term, c.sender.clusterMap, request.Bucket); err != nil {
		return err
	}
	c.account = c.sender.getReadAccount(request.Origin)
	c.unfinishedCount.Add(1)
	starter := term.Replica.NotifyConfirmation(term.Number, c)
	if c.mayBlock {
		starter.Start()
	} else {
		c.starter = starter
	}
	return nil
}

// SetResult implements replication.ConfirmationListener.
func (c *readCall) SetResult(err error) {
	latency.ReadConfirmation.Record(c.getAge())
	c.mustFlush = c.finishPart(err)
}

// Flush implements replication.ConfirmationListener.
func (c *readCall) Flush() {
	if c.mustFlush {
		c.responder.Flush()
	}
}

// finishPart ends the steps or the confirmation. It reports whether it has queued the response.
func (c *readCall) finishPart(err error) bool {
	if err == nil && c.unfinishedCount.Add(-1) > 0 {
		return false
	}
	// A former leader's part of the index may have been replaced or deleted under the reader, and a split empties a part.
	if term := c.leader.term; term.IsStopped() {
		err = replication.ErrNotLeader
	} else if err == nil && term.State.GetRange() != c.sender.keys {
		err = codec.ErrWrongShard
	}
	if err != nil {
		c.fail(err)
		return false
	}
	c.queueResponse()
	return true
}

// queueResponse follows the success of both parts, so nothing can fail the call any more.
func (c *readCall) queueResponse() {
	latency.ReadTotal.Record(c.getAge())
	c.leader.service.recordRead(c.sender, &c.request, c.results, nil)
	header := c.leader.describeOutcome(nil)
	c.partArray[0] = header.Append(c.headerArray[:0])
	response := protocol.ReadResponse{IsInfoOnly: c.request.IsInfoOnly, Results: c.results}
	c.responder.QueueResponse(response.AppendParts(c.partArray[:1], c.infoArray[:0]))
}

// fail answers with the first error. It never blocks, and the steps may still be running.
func (c *readCall) fail(err error) {
	if !c.isFailed.Swap(true) {
		c.responder.Go(func() { c.sendFailure(err) })
	}
}

// sendFailure is for the caller that has set isFailed. It may block.
func (c *readCall) sendFailure(err error) {
	c.leader.service.recordRead(c.sender, &c.request, nil, err)
	c.responder.QueueResponse(encodeResponse(c.leader.describeOutcome(err), nil))
	c.responder.Flush()
}

// waitingReads is the calls that wait for the SSD or for other nodes. A leader that is cut off would hold them for
// each round of chunk reads, so they fail as soon as its term ends.
type waitingReads struct {
	mutex     sync.Mutex
	calls     list.List
	isStopped bool
}

// run calls wait unless failAll has been called. After nil, failAll has not failed the call and never will.
func (w *waitingReads) run(call *readCall, wait func() error) error {
	w.mutex.Lock()
	if w.isStopped {
		w.mutex.Unlock()
		return replication.ErrNotLeader
	}
	element := w.calls.PushBack(call)
	w.mutex.Unlock()
	err := wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.calls.Remove(element)
	if w.isStopped {
		return replication.ErrNotLeader
	}
	return err
}

func (w *waitingReads) failAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isStopped = true
	for element := w.calls.Front(); element != nil; element = element.Next() {
		element.Value.(*readCall).fail(replication.ErrNotLeader)
	}
}
