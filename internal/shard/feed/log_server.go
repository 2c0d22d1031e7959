package feed

import (
	"context"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// LogServer serves the change log.
type LogServer struct {
	term   *leadership.Term
	slides Slides
	log    *changelog.Log
	limits LogLimits
	slots  ReadSlots
	// updated is set and replaced when the log changes.
	updated atomic.Pointer[sched.Event]
	// recoveries is that of the last map that a reader has used.
	recoveries atomic.Pointer[recoverySummary]

	// nearlyFull wakes runTrimming. rewriteLock is held from the read of a stored record until its replacement.
	nearlyFull  sched.Signal
	rewriteLock *sched.Semaphore

	// syncLock is held during a sync or the opening, and guards lastSync.
	syncLock *sched.Semaphore
	lastSync syncResult
}

// syncResult describes one flush of all shards.
type syncResult struct {
	startedAt time.Duration
	// completeUntil is a cluster time before startedAt, in Unix milliseconds. It is 0 after a failure.
	completeUntil int64
}

func (l *LogServer) commitUpdate(update *changelog.Update) error {
	return l.term.Sequencer.Commit(&state.FeedOperation{Update: update})
}

// Append serves rpc.MethodAppendChanges. It reports false if a later leader of the shard has published, so that the log
// may have dropped the publication.
func (l *LogServer) Append(publication *changelog.Publication) (isAppended bool, err error) {
	now, _ := l.term.Clock.Read()
	publication.Record.AppendedAt = now.Timestamp.UnixMilli()
	last, err := l.log.ReadLastPublication(publication.Shard)
	if err != nil {
		return false, err
	}
	// The apply would drop a delayed copy too, but only after the journals had stored its names, which may be purged.
	update := &changelog.Update{}
	if last.IsBefore(publication.GetPosition()) {
		update.Publication = publication
	}
	if update.Start, err = l.admitAppend(); err != nil {
		return false, err
	}
	if err := l.commitUpdate(update); err != nil {
		return false, err
	}
	last, err = l.log.ReadLastPublication(publication.Shard)
	return last.Term == publication.Term, err
}

// open precedes the first cursor. From then on, every change is in an outbox.
func (l *LogServer) open() error {
	if l.log.GetExtent().IsOpen {
		return nil
	}
	// The first readers share one call to each shard.
	if !l.syncLock.Acquire(context.Background(), 1, callTimeout) {
		return protocol.NewError(protocol.StatusUnavailable, "the change feed was not opened within %v", callTimeout)
	}
	defer l.syncLock.Release(1)
	if l.log.GetExtent().IsOpen {
		return nil
	}
	if err := l.flushShards(FlushRequest{IsOpening: true}); err != nil {
		return err
	}
	return l.commitUpdate(&changelog.Update{IsOpening: true})
}

// flushShards returns once the log has every change that was acknowledged before the call.
func (l *LogServer) flushShards(template FlushRequest) error {
	err := runWithMap(l.term, func(clusterMap *clustermap.Map) error {
		return sequencer.VisitInParallel(l.term.Scheduler, clusterMap.Shards, maxParallelCallCount, func(shard clustermap.Shard) error {
			request := template
			request.End = shard.Range.End
			_, err := callShard[struct{}](l.term, shard.ID, rpc.MethodFlushChanges, &request)
			return err
		})
	})
	if err != nil {
		return protocol.NewError(protocol.StatusUnavailable, "%v", err)
	}
	return nil
}

// syncShards is flushShards for readers, which share its rounds. It returns syncResult.completeUntil.
func (l *LogServer) syncShards() int64 {
	calledAt := l.term.Now()
	if !l.syncLock.Acquire(context.Background(), 1, callTimeout) {
		return 0
	}
	defer l.syncLock.Release(1)
	if l.lastSync.startedAt <= calledAt {
		l.lastSync = syncResult{startedAt: l.term.Now()}
		if now, err := l.term.ReadClusterTime(); err == nil && l.flushShards(FlushRequest{}) == nil {
			l.lastSync.completeUntil = now.Elapsed.UnixMilli()
		}
	}
	return l.lastSync.completeUntil
}
