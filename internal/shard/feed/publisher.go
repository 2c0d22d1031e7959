package feed

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// The first change of an idle shard is published at once. The interval then doubles from minInterval to maxInterval
	// while changes continue. An urgent change waits only for urgentInterval.
	minInterval, maxInterval, urgentInterval = 250 * time.Millisecond, 4 * time.Second, 20 * time.Millisecond
	// releaseDelay is how long published changes stay in the outbox, so that many share the commit of their release. A
	// new leader publishes them again.
	releaseDelay = 8 * time.Second
	// maxRecordSize is the size from which a record of the change log takes no further change.
	maxRecordSize = 64 << 10
)

// Publisher appends the changes in a shard's outbox to the change log.
type Publisher struct {
	term            *leadership.Term
	slides          Slides
	images          *imageParts
	outbox          *changelog.Outbox
	changed, urgent sched.Signal
	// These are entries of the shard's log. Both start at 0 in each term.
	publishedIndex, releasedIndex atomic.Uint64
	// reportedAsOf is the argument of the last successful ReportImageChanges.
	reportedAsOf atomic.Int64

	// lock is held during a publication or a coalescing, and guards publicationCount and wholeThroughIndex.
	lock             *sched.Semaphore
	publicationCount uint64
	// wholeThroughIndex ends the backlog behind the last published directory of deleted slides. Such a slide may have been
	// written again, and ranges would then leave out its old keys.
	wholeThroughIndex uint64
	// Only run uses these.
	maxBacklogSize int
	backlog        backlog
}

// FlushRequest is that of rpc.MethodFlushChanges.
type FlushRequest struct {
	// End is that of the shard's range in the sender's map.
	End tile.RoutingKey `cbor:"1,keyasint,omitempty"`
	// IsOpening also requires that the shard and its future children keep outboxes.
	IsOpening bool `cbor:"2,keyasint,omitempty"`
	// IsReleasing also releases the outbox, so that no later leader publishes its changes again.
	IsReleasing bool `cbor:"3,keyasint,omitempty"`
	// IsOutboxOnly ignores End, and does not wait for the images of the shard's changes. It needs feature level 4.
	IsOutboxOnly bool `cbor:"4,keyasint,omitempty"`
}

func (p *Publisher) run() {
	term, interval := p.term, minInterval
	var nextAt, releaseAt time.Duration
	for !term.IsStopped() {
		if p.releasedIndex.Load() >= p.publishedIndex.Load() {
			releaseAt = sched.Forever
		} else if releaseAt = min(releaseAt, term.Now()+releaseDelay); term.Now() >= releaseAt {
			_ = p.releaseOutbox() // After an error, the next round sets releaseAt again.
			releaseAt = sched.Forever
			continue
		}
		if p.outbox.GetLastIndex() <= p.publishedIndex.Load() {
			p.changed.Wait(context.Background(), min(releaseAt-term.Now(), time.Hour))
			continue
		}
		if delay := nextAt - term.Now(); delay > 0 {
			p.urgent.Wait(context.Background(), delay)
		} else if delay < -maxInterval {
			interval = minInterval
		}
		startedAt := term.Now()
		err := p.publishOutbox()
		if err != nil || term.Now()-startedAt > callTimeout {
			err = errors.Join(err, p.limitBacklog())
		}
		if err != nil {
			term.Logger.Debug("publishing changes failed", "shard", term.ID, "error", err)
			nextAt, _ = 0, term.Sleep(minInterval)
			continue
		}
		nextAt, interval = term.Now()+interval, min(2*interval, maxInterval)
		_ = term.Sleep(urgentInterval) // The loop ends with the term.
	}
}

// Flush serves rpc.MethodFlushChanges. It returns once the change log has every change that was acknowledged before.
func (p *Publisher) Flush(request *FlushRequest) (none struct{}, err error) {
	if err := p.term.ReadConfirmed(func() error { return p.checkFlush(request) }); err != nil {
		return none, err
	}
	if request.IsReleasing {
		return none, p.emptyOutbox()
	}
	if err := p.publishOutbox(); err != nil || request.IsOutboxOnly {
		return none, err
	}
	return none, p.images.flushCompletions()
}

func (p *Publisher) emptyOutbox() error {
	if err := p.publishOutbox(); err != nil {
		return err
	}
	return p.releaseOutbox()
}

func (p *Publisher) checkFlush(request *FlushRequest) error {
	term := p.term
	term.State.RLock()
	current, phase := term.State.GetRangeState(), term.State.GetSlideStatus().Phase
	term.State.RUnlock()
	if current.Keys.End != request.End && !request.IsOutboxOnly {
		return codec.ErrWrongShard
	}
	// A child that has begun its import during its parent's migration needs a migration of its own.
	isOwnChild := func(pending clustermap.Shard) bool { return pending.Parent == term.ID }
	if request.IsOpening && (phase != tileindex.SlidesKnown || slices.ContainsFunc(term.Maps.GetMap().PendingShards, isOwnChild)) {
		return protocol.NewError(protocol.StatusUnavailable, "the change feed opens once shard %d has counted its slides", term.ID)
	}
	return nil
}

// releaseOutbox removes the published changes from the outbox.
func (p *Publisher) releaseOutbox() error {
	index := p.publishedIndex.Load()
	if index <= p.releasedIndex.Load() {
		return nil
	}
	err := p.term.CommitWithRetry(&state.FeedOperation{PublishedIndex: index}, nil)
	if err == nil {
		p.releasedIndex.Store(index)
	}
	return err
}

func (p *Publisher) acquireLock() error {
	if !p.lock.Acquire(context.Background(), 1, callTimeout) {
		return protocol.NewError(protocol.StatusUnavailable, "shard %d has not published its changes within %v", p.term.ID, callTimeout)
	}
	return nil
}

// publishOutbox publishes at least the changes that were applied before the call.
func (p *Publisher) publishOutbox() error {
	lastIndex := p.outbox.GetLastIndex()
	if lastIndex <= p.publishedIndex.Load() {
		return nil
	}
	if err := p.acquireLock(); err != nil {
		return err
	}
	defer p.lock.Release(1)
	for p.publishedIndex.Load() < lastIndex {
		var pending batch
		index, err := p.outbox.VisitChanges(p.publishedIndex.Load()+1, p.outbox.GetLastIndex(), maxBatchBytes, pending.addChange)
		if err != nil {
			return err
		}
		p.images.addChanges(pending.changedImages)
		hasDirectory := slices.ContainsFunc(pending.slides, func(slide *changedSlide) bool { return slide.isDeletedDirectory })
		for _, slide := range pending.slides {
			slide.isWhole = slide.isWhole || hasDirectory || p.publishedIndex.Load() < p.wholeThroughIndex
		}
		if err := p.publishBatch(&pending); err != nil {
			return err
		} else if hasDirectory {
			p.wholeThroughIndex = p.outbox.GetLastIndex()
		}
		p.publishedIndex.Store(index)
	}
	return nil
}

// publishBatch publishes each slide with its present state. Other shards may publish a slide too, and an older state
// can overtake a newer one. So each of them reads the state again afterwards, and corrects its own event.
func (p *Publisher) publishBatch(pending *batch) error {
	for slides := pending.slides; len(slides) > 0; {
		var changes protocol.Changes
		for _, slide := range slides {
			if isNew, err := slide.updateChange(p.slides); err != nil {
				return err
			} else if isNew {
				changes = slide.appendChanges(changes)
			}
		}
		if err := p.appendToLog(changes); err != nil || len(changes) == 0 {
			return err
		}
		slides = slices.DeleteFunc(slides, func(slide *changedSlide) bool {
			return slide.isConfirmed || p.slides.isLocal(slide.name)
		})
	}
	// A former leader's outbox may have been replaced or deleted under the reader.
	return p.term.Sleep(0)
}

func (p *Publisher) appendToLog(changes protocol.Changes) error {
	for len(changes) > 0 {
		count := 0
		for size := 0; count < len(changes) && size < maxRecordSize; count++ {
			size += changes[count].GetSize()
		}
		// A former leader's index may have been replaced or deleted under the reader.
		if err := p.term.Sleep(0); err != nil {
			return err
		}
		p.publicationCount++
		publication := &changelog.Publication{
			Shard: p.term.ID, Term: p.term.Number, Number: p.publicationCount, Record: changelog.Record{Changes: changes[:count]},
		}
		logShard := p.term.Maps.GetMap().GetChangeLogShard()
		if isAppended, err := callShard[bool](p.term, logShard, rpc.MethodAppendChanges, publication); err != nil {
			return err
		} else if !isAppended {
			return replication.ErrNotLeader
		}
		changes = changes[count:]
	}
	return nil
}
