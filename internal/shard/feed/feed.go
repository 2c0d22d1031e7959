package feed

import (
	"context"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// callTimeout covers an election, and is below the timeout of a client's request.
	callTimeout = 3 * time.Second
	retryDelay  = 50 * time.Millisecond
)

// Feed is the change feed of one term.
type Feed struct {
	Publisher *Publisher
	Slides    Slides
	Spanning  *SpanningSlides
	Log       *LogServer
}

// Start starts the publisher.
func Start(term *leadership.Term, limits LogLimits, slots ReadSlots) *Feed {
	limits = limits.addDefaults()
	scheduler, slides := term.Scheduler, Slides{term: term, slots: slots, hiddenChanges: &sync.Map{}}
	f := &Feed{
		Slides:   slides,
		Spanning: &SpanningSlides{slides: slides, readings: map[tile.RoutingKey]partsReading{}},
		Publisher: &Publisher{
			term: term, slides: slides, outbox: term.State.GetOutbox(), maxBacklogSize: limits.OutboxSize,
			images: &imageParts{
				term: term, added: scheduler.NewSignal(), lock: sched.NewSemaphore(scheduler, 1),
				changedAt: map[tile.RoutingKey]tileindex.ChangeSpans{}, calledShards: map[clustermap.ShardID]uint64{},
			},
			changed: scheduler.NewSignal(), urgent: scheduler.NewSignal(), lock: sched.NewSemaphore(scheduler, 1),
		},
		Log: &LogServer{
			term: term, slides: slides, log: term.State.GetChangeLog(), limits: limits, slots: slots,
			syncLock: sched.NewSemaphore(scheduler, 1), rewriteLock: sched.NewSemaphore(scheduler, 1), nearlyFull: scheduler.NewSignal(),
		},
	}
	f.Log.updated.Store(&sched.Event{})
	scheduler.Go(f.Publisher.run)
	scheduler.Go(f.Publisher.images.run)
	if term.State.GetRange().Start == "" {
		scheduler.Go(f.Log.runTrimming)
	}
	return f
}

// FinishApply wakes the tasks that wait for effects. It never blocks.
func (f *Feed) FinishApply(effects state.FeedEffects) {
	if effects.HasChange {
		f.Publisher.changed.Notify()
	}
	if effects.HasUrgentChange {
		f.Publisher.urgent.Notify()
	}
	if effects.HasLogUpdate {
		f.Log.updated.Swap(&sched.Event{}).Set()
	}
}

// Stop follows the end of the term.
func (f *Feed) Stop() {
	f.FinishApply(state.FeedEffects{HasChange: true, HasUrgentChange: true, HasLogUpdate: true})
	f.Log.nearlyFull.Notify()
	f.Publisher.images.added.Notify()
}

// callShard sends an idempotent request to the leader of shard.
func callShard[Response any](
	term *leadership.Term, shard clustermap.ShardID, method rpc.Method, request any,
) (response Response, err error) {
	reader, err := term.Router.Call(context.Background(), shard, method, callTimeout, wire.AppendCBOR(nil, request))
	if err != nil {
		return response, err
	}
	reader.CBOR(&response)
	return response, reader.Err()
}

// runWithMap calls operation again with a refreshed map for as long as it has protocol.StatusWrongShard, up to callTimeout.
func runWithMap(term *leadership.Term, operation func(*clustermap.Map) error) error {
	clusterMap, deadline := term.Maps.GetMap(), term.Now()+callTimeout
	for {
		err := operation(clusterMap)
		if protocol.GetStatus(err) != protocol.StatusWrongShard {
			return err
		} else if term.Now() >= deadline {
			return protocol.NewError(protocol.StatusUnavailable, "the children of a split were not published within %v", callTimeout)
		}
		if err := term.Sleep(retryDelay); err != nil {
			return err
		}
		if clusterMap, err = term.RefreshMap(); err != nil {
			return err
		}
	}
}
