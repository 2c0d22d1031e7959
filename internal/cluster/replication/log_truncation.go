package replication

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

const (
	// logTruncationPause lets the journal's usage reflect one log truncation before the next is considered.
	logTruncationPause = 10 * time.Millisecond
	// laggingLogFactor times its share of the log is what a leader keeps for a live follower.
	laggingLogFactor = 16
)

func (h *Host) runLogTruncations() {
	for h.failure.Load() == nil {
		h.logTruncationSignal.Wait(context.Background(), sched.Forever)
		if h.isLogTruncationDue(h.journal.GetUsage()) && h.TruncateLog() == nil {
			sched.Sleep(h.scheduler, logTruncationPause)
		}
	}
}

// TruncateLog flushes the store and releases the journal's log records. Concurrent calls share one.
func (h *Host) TruncateLog() error {
	previousCount := h.logTruncationCount.Load()
	acquireLock(h.structureLock)
	defer h.structureLock.Release(1)
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	if h.logTruncationCount.Load() > previousCount {
		return nil
	}
	return h.runLogTruncation()
}

// runLogTruncation rewrites everything that a restart needs beside the flushed store, and releases
// the records before that. It is called with structureLock held.
func (h *Host) runLogTruncation() error {
	h.logTruncationCount.Add(1)
	h.logTruncationTick.Store(h.tick.Load())
	h.logSizeSinceLogTruncation.Store(0)
	firstSequence := h.savePositions(lazySyncDelay)
	replicas := h.replicas.list()
	flushed := []byte{formatVersion, recordFlushed}
	for _, r := range replicas {
		r.runLocked(func() {
			flushed = wire.AppendUvarint(r.key.appendTo(flushed), r.applied.index)
			if r.node != nil {
				r.rewriteUnapplied()
				r.truncateLog(h.config.TruncationLogSize / int64(len(replicas)))
			}
		})
	}
	if err := h.checkStorage(h.config.Store.Flush()); err != nil {
		return err
	}
	sequence := h.journal.Append(journal.Record{Log: flushed, Cause: device.CauseJournal, MaxDelay: lazySyncDelay})
	if err := h.syncThrough(sequence); err != nil {
		return err
	}
	h.journal.ReleaseLog(firstSequence)
	return nil
}

// rewriteUnapplied does not count towards the next log truncation, or an idle node would repeat them.
func (r *replica) rewriteUnapplied() {
	for index, isDone := r.applied.index, false; !isDone; isDone = index == r.log.getLastIndex() {
		entries := limitEntries(r.log.getEntriesAfter(index), maxMessageSize)
		r.writeRecord(index, entries, nil, lazySyncDelay)
		index += uint64(len(entries))
	}
}

// truncateLog keeps keptSize bytes of applied entries, so that a short outage needs no snapshot.
func (r *replica) truncateLog(keptSize int64) {
	index := min(r.applied.index, r.log.findSuffixBase(keptSize))
	if r.leader != nil {
		limit := r.log.findSuffixBase(keptSize * laggingLogFactor)
		for _, f := range r.leader.followers {
			if r.table.Load().isLive(f.memberIndex) {
				index = min(index, max(f.match, f.snapshotBase, limit))
			}
		}
	}
	r.log.discardThrough(index)
}
