package feed

import (
	"cmp"
	"context"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

const (
	// expiryCount is the number of searches for old records within LogLimits.Age.
	expiryCount = 7 * 24
	// A log that exceeds its size drops one of trimDivisor parts of that.
	trimDivisor = 16
	// maxWideningSize is the bytes of the log from which one commit widens no further record.
	maxWideningSize = 2 << 20
)

// LogLimits bounds the stored changes. Only tests set it.
type LogLimits struct {
	// Beyond Size and Age, the change log drops its oldest records.
	Size uint64
	Age  time.Duration
	// OutboxSize is the bytes of unpublished keys from which a shard coalesces them.
	OutboxSize int
}

func (l LogLimits) addDefaults() LogLimits {
	return LogLimits{Size: cmp.Or(l.Size, 1<<30), Age: cmp.Or(l.Age, 7*24*time.Hour), OutboxSize: cmp.Or(l.OutboxSize, 16<<20)}
}

// isNearlyFull reports whether shrinkLog is due. It leaves room for the appends that arrive meanwhile.
func (l *LogServer) isNearlyFull(extent changelog.Extent) bool {
	return extent.GetSize() > l.limits.Size-l.limits.Size/trimDivisor && l.term.Maps.GetMap().HasLevel(clustermap.Level4)
}

// admitAppend refuses an append to a full log until runTrimming has shrunk it. Below feature level 4, it returns the
// Update.Start that makes room instead.
func (l *LogServer) admitAppend() (start uint64, err error) {
	extent := l.log.GetExtent()
	isTrimmed := l.isNearlyFull(extent)
	if isTrimmed {
		l.nearlyFull.Notify()
	}
	switch {
	case extent.GetSize() <= l.limits.Size:
		return 0, nil
	case isTrimmed:
		return 0, protocol.NewError(protocol.StatusOverloaded, "the change log exceeds its %d bytes, and is being trimmed", l.limits.Size)
	}
	return extent.End - l.limits.Size + l.limits.Size/trimDivisor, nil
}

// runTrimming keeps the log within its limits.
func (l *LogServer) runTrimming() {
	term, interval := l.term, l.limits.Age/expiryCount
	for expiryAt := term.Now() + interval; !term.IsStopped(); {
		var err error
		switch {
		case term.Now() >= expiryAt:
			expiryAt, err = term.Now()+interval, l.removeOldRecords()
		case l.isNearlyFull(l.log.GetExtent()):
			err = l.runRewrite(l.shrinkLog)
		default:
			l.nearlyFull.Wait(context.Background(), expiryAt-term.Now())
		}
		if err != nil {
			term.Logger.Debug("trimming the change log failed", "error", err)
			_ = term.Sleep(minInterval) // The loop ends with the term.
		}
	}
}

// runRewrite calls rewrite once all earlier replacements of records are applied, even those whose commit has failed.
// None of them can then restore a name that rewrite erases.
func (l *LogServer) runRewrite(rewrite func() error) error {
	if !l.rewriteLock.Acquire(context.Background(), 1, callTimeout) {
		return protocol.NewError(protocol.StatusUnavailable, "another rewrite of the change log has lasted for %v", callTimeout)
	}
	defer l.rewriteLock.Release(1)
	if err := l.term.CommitWithRetry(&state.FeedOperation{}, nil); err != nil {
		return err
	}
	return rewrite()
}

// shrinkLog widens the oldest exact records while those have half of the log's size. Otherwise it drops the oldest ones.
func (l *LogServer) shrinkLog() error {
	extent := l.log.GetExtent()
	widened := extent.GetWidenedPart()
	if extent.End-widened.End <= l.limits.Size/2 {
		return l.removeRecords(func(_ *changelog.Record, removedSize uint64) bool { return removedSize <= l.limits.Size/trimDivisor })
	}
	update := &changelog.Update{Widened: changelog.WidenedPart{End: extent.End, Size: widened.Size}}
	err := l.log.VisitRecords(widened.End, extent.End, func(record changelog.Record) bool {
		if record.Offset-widened.End > min(maxWideningSize, l.limits.Size/trimDivisor) {
			update.Widened.End = record.Offset
			return false
		}
		size, joined := record.GetStoredSize(), joinRanges(record)
		if joinedSize := joined.GetStoredSize(); joinedSize <= size/2 {
			size, update.WidenedRecords = joinedSize, append(update.WidenedRecords, joined)
		}
		update.Widened.Size += size
		return true
	})
	if err != nil {
		return err
	}
	return l.commitUpdate(update)
}

// joinRanges returns record with at most one range in each change.
func joinRanges(record changelog.Record) changelog.Record {
	joined := changelog.Record{Offset: record.Offset, AppendedAt: record.AppendedAt}
	for _, change := range record.Changes {
		if count := len(change.Ranges); count > 1 {
			change.Ranges = []protocol.KeyRange{{First: change.Ranges[0].First, Last: change.Ranges[count-1].Last}}
		}
		joined.Changes = append(joined.Changes, change)
	}
	return joined
}

// removeOldRecords removes the records that are older than LogLimits.Age.
func (l *LogServer) removeOldRecords() error {
	if l.log.GetExtent().GetSize() == 0 {
		return nil
	}
	now, err := l.term.Clock.ReadExpiryTime(0, sequencer.AdmissionTimeout)
	if err != nil {
		return err
	}
	cutoff := now.GetCutoff(l.limits.Age).UnixMilli()
	return l.removeRecords(func(record *changelog.Record, _ uint64) bool { return record.AppendedAt < cutoff })
}

// removeRecords removes the records before the first one for which isRemoved is false. removedSize is that of the earlier ones.
func (l *LogServer) removeRecords(isRemoved func(record *changelog.Record, removedSize uint64) bool) error {
	extent := l.log.GetExtent()
	update := &changelog.Update{Start: extent.End}
	var removedSize uint64
	err := l.log.VisitRecords(extent.Start, extent.End, func(record changelog.Record) bool {
		if !isRemoved(&record, removedSize) {
			update.Start = record.Offset
			return false
		}
		removedSize += record.GetStoredSize()
		return true
	})
	if err != nil || update.Start == extent.Start {
		return err
	}
	if widened := extent.GetWidenedPart(); update.Start < widened.End {
		update.Widened = changelog.WidenedPart{End: widened.End, Size: widened.Size - min(removedSize, widened.Size)}
	}
	return l.commitUpdate(update)
}
