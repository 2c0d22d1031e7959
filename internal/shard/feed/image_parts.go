package feed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The descriptor and the named directories of an image are in other localities than its marker. Their leaders end its
// completion when they read a change of them from the outbox, whatever has made it. Only a flush and a restore wait for that.

// maxPendingImageCount bounds the memory while the shards of the markers are unavailable.
const maxPendingImageCount = 1 << 16

// imageParts is safe for concurrent use.
type imageParts struct {
	term  *leadership.Term
	added sched.Signal
	// lock is held while images that were taken from changedAt are in flight.
	lock  *sched.Semaphore
	mutex sync.Mutex
	// changedAt has the changes of the parts of each pending image.
	changedAt map[tile.RoutingKey]tileindex.ChangeSpans
	// calledShards has the shards that may not have published an ended completion, each with callCount at its last call.
	calledShards map[clustermap.ShardID]uint64
	callCount    uint64
}

// addChanges takes batch.changedImages.
func (p *imageParts) addChanges(changedAt map[tile.RoutingKey]tileindex.ChangeSpans) {
	if len(changedAt) == 0 || !p.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, image := range slices.Sorted(maps.Keys(changedAt)) {
		if len(p.changedAt) < maxPendingImageCount {
			for _, span := range changedAt[image] {
				p.changedAt[image] = p.changedAt[image].Add(span)
			}
		}
	}
	p.added.Notify()
}

// run repeats each failed call until the term ends.
func (p *imageParts) run() {
	for !p.term.IsStopped() {
		if p.endPendingCompletions() == nil {
			p.added.Wait(context.Background(), time.Hour)
		} else {
			_ = p.term.Sleep(minInterval) // The loop ends with the term.
		}
	}
}

// endPendingCompletions returns nil once the markers' shards have applied the effects of all earlier calls of addChanges.
func (p *imageParts) endPendingCompletions() error {
	if !p.lock.Acquire(context.Background(), 1, callTimeout) {
		return protocol.NewError(protocol.StatusUnavailable, "shard %d has not ended the completions of its images within %v", p.term.ID, callTimeout)
	}
	defer p.lock.Release(1)
	p.mutex.Lock()
	pending := p.changedAt
	p.changedAt = map[tile.RoutingKey]tileindex.ChangeSpans{}
	p.mutex.Unlock()
	images, failures := slices.Sorted(maps.Keys(pending)), make([]error, len(pending))
	var failedShards sync.Map
	sched.RunLimited(p.term.Scheduler, len(images), maxParallelCallCount, func(index int) {
		image := images[index]
		if failures[index] = p.endCompletion(image, pending[image], &failedShards); failures[index] != nil {
			p.addChanges(map[tile.RoutingKey]tileindex.ChangeSpans{image: pending[image]})
		}
	})
	if err := cmp.Or(failures...); err != nil {
		return protocol.NewError(protocol.StatusUnavailable, "end the completion of an image: %v", err)
	}
	return nil
}

// ReportImageChanges returns once the completion histories of the images have the changes of their parts in this shard through the
// Unix milliseconds asOf, which must have passed. It publishes nothing, and a repeated call with the same asOf returns at once.
func (p *Publisher) ReportImageChanges(asOf int64) error {
	if p.reportedAsOf.Load() == asOf || !p.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return nil
	}
	var unpublished batch
	// A concurrent publication or coalescing calls addChanges before it removes a change from this range.
	_, err := p.outbox.VisitChanges(p.publishedIndex.Load()+1, p.outbox.GetLastIndex(), math.MaxInt, unpublished.addImageChanges)
	if err != nil {
		return err
	}
	p.images.addChanges(unpublished.changedImages)
	if err := p.images.endPendingCompletions(); err != nil {
		return err
	}
	p.reportedAsOf.Store(asOf)
	return nil
}

// endCompletion makes no call to a shard in failedShards, and adds one that fails.
func (p *imageParts) endCompletion(image tile.RoutingKey, spans tileindex.ChangeSpans, failedShards *sync.Map) error {
	request := &tileindex.PartCompletion{Slide: image, Time: spans.GetLast(), EndsBefore: spans.GetLast() - tileindex.ImagePartMargin, PartChanges: spans}
	var shard clustermap.ShardID
	err := runWithMap(p.term, func(clusterMap *clustermap.Map) error {
		shard = clusterMap.FindShard(image + tile.CompletionMarker).ID
		if failure, hasFailed := failedShards.Load(shard); hasFailed {
			return failure.(error)
		}
		_, err := callShard[struct{}](p.term, shard, rpc.MethodCompleteSlidePart, request)
		return err
	})
	if err != nil {
		failedShards.Store(shard, err)
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.callCount++
	p.calledShards[shard] = p.callCount
	return nil
}

// flushCompletions returns nil once the change log has the effects of all earlier calls of addChanges. A marker's shard
// may have answered the reader's own flush before it has ended a completion.
func (p *imageParts) flushCompletions() error {
	if err := p.endPendingCompletions(); err != nil {
		return err
	}
	p.mutex.Lock()
	shards, callCount := slices.Sorted(maps.Keys(p.calledShards)), p.callCount
	p.mutex.Unlock()
	return sequencer.VisitInParallel(p.term.Scheduler, shards, maxParallelCallCount, func(shard clustermap.ShardID) error {
		if _, err := callShard[struct{}](p.term, shard, rpc.MethodFlushChanges, &FlushRequest{IsOutboxOnly: true}); err != nil {
			return protocol.NewError(protocol.StatusUnavailable, "publish the end of an image's completion: %v", err)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.calledShards[shard] <= callCount {
			delete(p.calledShards, shard)
		}
		return nil
	})
}

// isEndedBy reports whether this shard has the marker of a present or past completion that request ends. Most requests need no commit.
func (s Slides) isEndedBy(request *tileindex.PartCompletion) (isEnded bool, err error) {
	err = s.term.ReadConfirmed(func() error {
		marker := tile.GetKeyRange(request.Slide + tile.CompletionMarker)
		part, err := s.readPart(request.Slide, marker)
		if isEnded = part.IsComplete && part.CompletedAt < request.EndsBefore; isEnded || err != nil {
			return err
		}
		err = s.term.Index.ReadSlides(marker, func(reader *tileindex.SlideReader) {
			isEnded = reader.HasPeriodEndedBy(request.Slide, request.PartChanges)
		})
		if errors.Is(err, tileindex.ErrSlidesUnknown) {
			return nil
		}
		return err
	})
	return isEnded, err
}

// CompletePart serves rpc.MethodCompleteSlidePart.
func (p *Publisher) CompletePart(request *tileindex.PartCompletion) (none struct{}, err error) {
	if request.EndsBefore == 0 {
		return none, p.slides.commitCompletion(request)
	}
	isEnded, err := p.slides.isEndedBy(request)
	if !isEnded || err != nil {
		return none, err
	} else if err := p.slides.commitCompletion(request); err != nil {
		return none, err
	}
	// A split may have moved the marker before the commit.
	if isEnded, err := p.slides.isEndedBy(request); isEnded || err != nil {
		return none, cmp.Or[error](err, codec.ErrWrongShard)
	}
	return none, nil
}
