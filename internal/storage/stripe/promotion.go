package stripe

import (
	"context"
	"slices"
	"time"
)

const (
	// A waiting read is classified again after minPromotionInterval, which exceeds the time of an idle
	// disk, or after half of its wait or of a viewport's mean latency, up to maxPromotionInterval.
	minPromotionInterval = 15 * time.Millisecond
	maxPromotionInterval = burstPeriod
	// A promotion repeats a range's bytes. Within one credential, it needs a mean latency of the first read's shape
	// of slowShapePercent of that of its own, or a first read that has taken lateReadPercent of it.
	slowShapePercent = 150
	lateReadPercent  = 250
)

// promoteWhileWaiting keeps a read from waiting in another flow's queue. Its extents may have been
// claimed by another credential, by a scan, or by the first tile of a viewport, which looks like a sample. They are
// then read a second time, and a disk that still holds the first read serves both with one seek.
// It returns the last flow of the call.
func (s *store) promoteWhileWaiting(reader Reader, reads []TileRead, pending []pendingTile) flow {
	current := pending[0].flow
	for waited := time.Duration(0); ; {
		interval := s.getPromotionInterval(current, pending, waited)
		if interval == 0 || s.waitForExtents(pending, interval) {
			return current
		}
		waited += interval
		current.shape = max(current.shape, s.classifyReads(reader, reads).shape)
		promoted := current
		for index := range pending {
			layout := pending[index].Layout
			for _, part := range pending[index].parts {
				if s.isPromotionFaster(part.extent, promoted) && part.extent.addAttempt(promoted) {
					s.Scheduler.Go(func() { s.readForFlow(part.extent, layout, promoted, reader.caller) })
				}
			}
		}
	}
}

// getPromotionInterval returns the time until a read that has waited is classified again, or 0 if no promotion can follow.
// A check costs as much as a hit, so an overloaded node must not repeat it for each waiting read as often as an idle one.
func (s *store) getPromotionInterval(current flow, pending []pendingTile, waited time.Duration) time.Duration {
	highest, isFinal, isOwn := flow{current.account, shapeViewport}, true, true
	for index := range pending {
		for _, part := range pending[index].parts {
			if !part.extent.done.IsSet() {
				isFinal, isOwn = isFinal && part.extent.flow == highest, isOwn && part.extent.flow.account == current.account
			}
		}
	}
	if isFinal {
		return 0
	}
	if isOwn {
		mean := s.latencies.getAccount(current.account).means[shapeViewport]
		// The burst of the read has been classified, and any later viewport promotes the extents itself.
		if waited >= maxPromotionInterval {
			return max(waited, mean)
		}
		waited = max(waited, mean)
	}
	return min(max(waited/2, minPromotionInterval), maxPromotionInterval)
}

// isPromotionFaster reports whether a read for promoted would probably overtake the first read of e. It would not
// if both wait for the network or for processors, and a decode is late in any flow.
func (s *store) isPromotionFaster(e *extent, promoted flow) bool {
	means := s.latencies.getAccount(promoted.account).means
	expected := means[promoted.shape]
	return e.flow.account != promoted.account || 100*means[e.flow.shape] >= slowShapePercent*expected ||
		!e.isDecoding.Load() && 100*(s.Scheduler.Now()-e.createdAt.clock) >= lateReadPercent*expected
}

// waitForExtents reports whether all extents of pending are done within timeout.
func (s *store) waitForExtents(pending []pendingTile, timeout time.Duration) bool {
	deadline := s.Scheduler.Now() + timeout
	for index := range pending {
		for _, part := range pending[index].parts {
			if !part.extent.done.IsSet() && !part.extent.done.Wait(context.Background(), s.Scheduler, max(deadline-s.Scheduler.Now(), 1)) {
				return false
			}
		}
	}
	return true
}

// addAttempt reports whether the caller must read e for promoted, because no read in progress is
// served as soon as its own would be.
func (e *extent) addAttempt(promoted flow) bool {
	isSufficient := func(other flow) bool {
		if promoted.isInteractive() {
			return other.account == promoted.account && other.shape >= promoted.shape
		}
		return other.account == promoted.account || other.isInteractive()
	}
	e.attemptMutex.Lock()
	defer e.attemptMutex.Unlock()
	if e.isFinished || e.done.IsSet() || isSufficient(e.flow) || slices.ContainsFunc(e.promotions, isSufficient) {
		return false
	}
	e.promotions = append(e.promotions, promoted)
	return true
}

// addRepetition reports whether the caller must read e again, which at most one does.
func (e *extent) addRepetition() bool {
	e.attemptMutex.Lock()
	defer e.attemptMutex.Unlock()
	if e.isFinished || e.isRepeated.Swap(true) {
		return false
	}
	e.promotions = append(e.promotions, e.flow)
	return true
}

// endAttempt reports whether this attempt decides the result of e: the first success, or the last failure.
func (e *extent) endAttempt(isSuccess bool) bool {
	e.attemptMutex.Lock()
	defer e.attemptMutex.Unlock()
	e.endedCount++
	if e.isFinished || !isSuccess && e.endedCount <= len(e.promotions) {
		return false
	}
	e.isFinished = true
	return true
}
