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
	// transferTimePerByte extends the hedge delay of a long range, at 50 MB/s.
	transferTimePerByte = 20 * time.Nanosecond
	// One in diskSampleDivisor reads of a node with a slow disk is sent to it. No fetch waits for those.
	diskSampleDivisor = 16
)

func (f *fetch) getHedgeDelay() time.Duration {
	if f.priority == chunkstore.PriorityBackground {
		return backgroundHedgeDelay
	}
	return f.store.health.getHedgeDelay(f.priority) + time.Duration(f.length)*transferTimePerByte
}

// readTargets returns a cause once other chunks should be read, or "" once the targets are read or
// have been refused.
func (f *fetch) readTargets() (hedgeCause string) {
	startedAt, worstRank := f.store.Scheduler.Now(), sourceUp
	for _, position := range f.targets {
		rank := f.getSourceRank(position)
		worstRank = max(worstRank, rank)
		// An unresponsive node is still asked, because its response is what clears the mark.
		if rank <= sourceUnresponsive || rank == sourceDemoted && f.isDiskSample(position) {
			f.startRead(position)
		}
	}
	if worstRank != sourceUp || f.isExhaustive {
		return rankCauses[worstRank]
	}
	delay := f.getHedgeDelay()
	if f.priority == chunkstore.PriorityBackground {
		if f.waitForTargets(delay) {
			return ""
		}
		return causeBackground
	}
	for !f.waitForTargets(min(delay, probeHedgeDelay)) {
		progress := f.getProgress()
		isBusy := errors.Is(progress.lastErr, chunkstore.ErrBusy)
		if progress.failedCount > 0 && !isBusy {
			return causeFailed
		}
		// If all disks are saturated, the delay grows meanwhile, so that no decode adds to their queues.
		elapsed := f.store.Scheduler.Now() - startedAt
		delay = f.getHedgeDelay()
		switch {
		case !isBusy && f.countUnresponsiveFor(f.targets, f.getMinSilence(delay)) > 0:
			hedgeCause = causeSilent
		case elapsed >= forcedHedgeRound*delay:
			hedgeCause = causeOverdue
		case (isBusy || elapsed >= delay) && f.store.health.readHedges[f.priority].takeCredit(f.layout.DataCount*readHedgeCost, maxReadHedgeDebt):
			hedgeCause = causeSlow
		}
		if hedgeCause != "" {
			f.store.hedgeCount.Add(1)
			f.recordOverdueReads(startedAt)
			return hedgeCause
		}
		if isBusy {
			break
		}
	}
	return ""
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

// getMinSilence returns the time without an answer to a probe from which a hedge needs no credit. On saturated
// processors all probes are as slow as the reads, and the decodes of a bulk call would multiply that load.
func (f *fetch) getMinSilence(hedgeDelay time.Duration) time.Duration {
	if f.priority == chunkstore.PriorityBulk {
		return max(hedgeDelay, probeHedgeDelay)
	}
	return probeHedgeDelay
}

// countUnresponsive counts the positions whose read is pending on a node that ignores probes. Such a
// read will fail, so its hedge needs no credit.
func (f *fetch) countUnresponsive(positions []int) int {
	return f.countUnresponsiveFor(positions, probeHedgeDelay)
}

func (f *fetch) countUnresponsiveFor(positions []int, minSilence time.Duration) (count int) {
	for _, position := range positions {
		f.mutex.Lock()
		isPending := f.isStarted[position] && f.ranges[position] == nil && f.failures[position] == nil && !f.isRelayed(position)
		f.mutex.Unlock()
		if node := f.clusterMap.GetNode(f.layout.Chunks[position].Node); isPending && node != nil && f.store.getUnresponsiveDuration(node) >= minSilence {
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
