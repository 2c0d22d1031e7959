package stripe

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/storage/chunkstore"
)

// This file decides when a fetch stops waiting for its targets, and reads other chunks as well.

const (
	// forcedHedgeRound hedge delays after its start, a read is hedged even without credit.
	forcedHedgeRound     = 8
	backgroundHedgeDelay = 5 * time.Second
	// maxHedgeCheckInterval bounds the wait of a fetch whose hedge delay has fallen, or whose result is no longer needed.
	maxHedgeCheckInterval = 100 * time.Millisecond
	// minPauseTime exceeds the lateness of a timer on a node that has processor time.
	minPauseTime = 5 * time.Millisecond
	// transferTimePerByte extends the hedge delay of a long range, at 50 MB/s.
	transferTimePerByte = 20 * time.Nanosecond
	// One in diskSampleDivisor reads of a node with a slow disk is sent to it. No fetch waits for those.
	diskSampleDivisor = 16
	// stalledFetchTime exceeds the wait in a full disk queue, and leaves a repetition time within a client's timeout.
	stalledFetchTime = 2 * time.Second
)

func (f *fetch) getHedgeDelay() time.Duration {
	if f.priority == chunkstore.PriorityBackground {
		return backgroundHedgeDelay
	}
	return f.store.latencies.getHedgeDelay(f.priority) + time.Duration(f.length)*transferTimePerByte
}

// readTargets returns a cause once other chunks should be read, or "" once the targets are read, have been
// refused or are no longer needed.
func (f *fetch) readTargets() (hedgeCause string) {
	worstRank, hasFailed := sourceUp, false
	for _, position := range f.targets {
		worstRank = max(worstRank, f.getSourceRank(position))
		hasFailed = hasFailed || !f.store.health.getNode(f.layout.Chunks[position].Node).hasAnsweredSinceFailure()
	}
	switch {
	case worstRank == sourceDown, f.isExhaustive, worstRank != sourceUp && (hasFailed || f.priority == chunkstore.PriorityBackground),
		// A demoted node may answer sooner than a queue of decodes ends.
		worstRank == sourceDemoted && f.acquireMemory(f.getHedgeDelay()),
		worstRank == sourceUnresponsive && (f.tryHedge() || f.isTargetStopped()):
		hedgeCause = rankCauses[worstRank]
	}
	for _, position := range f.targets {
		// An unresponsive node is still asked, because its response is what clears the mark.
		if rank := f.getSourceRank(position); hedgeCause == "" || rank <= sourceUnresponsive || rank == sourceDemoted && f.isDiskSample(position) {
			f.startRead(position)
		}
	}
	switch {
	case hedgeCause != "":
		return hedgeCause
	case f.priority != chunkstore.PriorityBackground:
		return f.waitForHedge()
	case f.waitForTargets(backgroundHedgeDelay):
		return ""
	}
	return causeBackground
}

// waitForHedge is the wait of readTargets for the started targets of a client.
func (f *fetch) waitForHedge() (hedgeCause string) {
	for timeout := f.getHedgeDelay(); !f.waitPastPause(min(timeout, maxHedgeCheckInterval)); {
		progress := f.getProgress()
		isBusy := errors.Is(progress.lastErr, chunkstore.ErrBusy)
		// If all nodes are slow, the delay grows meanwhile, so that no decode adds to their load.
		elapsed, delay := f.store.Scheduler.Now()-f.startedAt, f.getHedgeDelay()
		switch {
		case f.isObsolete():
			return ""
		case progress.failedCount > 0 && !isBusy:
			return causeFailed
		case (isBusy || elapsed >= delay) && f.tryHedge():
			hedgeCause = causeSlow
		case isBusy:
			return ""
		case f.isTargetStopped():
			hedgeCause = causeSilent
		case elapsed >= forcedHedgeRound*delay && f.acquireMemory(0):
			hedgeCause = causeOverdue
		}
		if hedgeCause != "" {
			f.store.hedgeCount.Add(1)
			f.recordOverdueReads(f.startedAt)
			return hedgeCause
		}
		if timeout = delay - elapsed; timeout <= 0 {
			timeout = elapsed / 4
		}
	}
	return ""
}

// waitPastPause is waitForTargets, with one more wait if its timer is late. This node was then paused or short of
// processor time, and may not have read a response that has arrived.
func (f *fetch) waitPastPause(timeout time.Duration) bool {
	deadline := f.store.Scheduler.Now() + timeout
	if f.waitForTargets(timeout) {
		return true
	}
	lateness := f.store.Scheduler.Now() - deadline
	return lateness >= minPauseTime && f.getProgress().failedCount == 0 && f.waitForTargets(min(lateness, minHedgeDelay))
}

// tryHedge reports whether the fetch has the memory and the credit to decode around live nodes. It never waits,
// because their responses may come first.
func (f *fetch) tryHedge() bool {
	if f.acquireMemory(0) && !f.takeCredit(f.layout.DataCount) {
		f.releaseMemory()
	}
	return f.heldWeight > 0
}

// repeatIfStalled is for a fetch that has asked for every chunk. It starts a second attempt, once for each extent and within
// the credit for hedges. Later reads of the extent would otherwise wait for the timeout of one late chunk read.
func (f *fetch) repeatIfStalled() {
	s, e := f.store, f.extent
	if e == nil || s.Scheduler.Now()-f.startedAt < stalledFetchTime || f.isObsolete() || e.isRepeated.Load() || !f.takeCredit(f.layout.DataCount) {
		return
	}
	if request := f.fetchRequest; e.addRepetition() {
		request.route = nil
		s.Scheduler.Go(func() { s.readExtent(e, request) })
	}
}

// isDiskSample selects the reads that still go to a slow disk, so that its node can tell when it has recovered.
func (f *fetch) isDiskSample(position int) bool {
	return f.clusterMap.GetNode(f.layout.Chunks[position].Node).SlowDisk != "" && f.store.Scheduler.Random()%diskSampleDivisor == 0
}

// waitForTargets reports whether the targets are read. It returns early if a read fails.
func (f *fetch) waitForTargets(timeout time.Duration) bool {
	for {
		isNotified := f.signal.Wait(context.Background(), timeout)
		if progress := f.getProgress(); f.isComplete(progress) || progress.failedCount > 0 || !isNotified {
			return f.isComplete(progress)
		}
	}
}

// countUnresponsive counts the positions whose read is pending on a node that ignores probes.
func (f *fetch) countUnresponsive(positions []int) (count int) {
	for _, position := range positions {
		isPending := f.isPending(position) && !f.isRelayed(position)
		if node := f.clusterMap.GetNode(f.layout.Chunks[position].Node); isPending && node != nil && f.store.getUnresponsiveDuration(node) >= probeHedgeDelay {
			count++
		}
	}
	return count
}

// recordOverdueReads marks the nodes of the started reads that have not responded since sentAt.
func (f *fetch) recordOverdueReads(sentAt time.Duration) {
	for position, isStarted := range f.isStarted {
		if isStarted && f.priority != chunkstore.PriorityBackground {
			f.mutex.Lock()
			isRead := f.ranges[position] != nil
			f.mutex.Unlock()
			if !isRead {
				f.store.health.recordOverdueRead(f.layout.Chunks[position].Node, sentAt)
			}
		}
	}
}
