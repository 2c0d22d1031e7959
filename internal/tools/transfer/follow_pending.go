package transfer

import (
	"errors"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// Each key ends a round equal at both sites, or pending. This file has the pending keys. They hold back the stored
// progress, but no other key.

const (
	maxPendingKeyCount = 100_000
	// A key is tried again in the next round, and then after up to maxRetryDelayFactor times the duration of a round.
	maxRetryDelayFactor = 6
	// A key that only waits counts as failed from its minReportedAttemptCount attempts on.
	minReportedAttemptCount = 4
)

// errWaiting is the cause of a pending key that is expected to be copied soon.
var errWaiting = errors.New("it waits for other changes")

// checkpoint is the progress before a round. A process that starts from it repeats that round.
type checkpoint struct {
	// number orders the checkpoints of a process.
	number              uint64
	cursor              string
	completeUntil       time.Time
	isComparing         bool
	comparedHoldVersion uint64
	comparedRetention   time.Duration
	// scans is nil unless the round is one of a delete scan.
	scans []clustermap.DeleteScan
}

func (f *follower) newCheckpoint(isScan bool) *checkpoint {
	f.pending.checkpointCount++
	start := &checkpoint{
		number: f.pending.checkpointCount, cursor: f.progress.Cursor, completeUntil: f.progress.CompleteUntil, isComparing: f.progress.IsComparing,
		comparedHoldVersion: f.progress.ComparedHoldVersion, comparedRetention: f.progress.ComparedRetention,
	}
	if isScan {
		start.scans = f.progress.DeleteScans
	}
	return start
}

// checkpointPair has the earliest of some checkpoints, and the earliest with scans. Each may be nil.
type checkpointPair struct{ feed, scan *checkpoint }

func (p *checkpointPair) addCheckpoint(added *checkpoint) {
	if added != nil && (p.feed == nil || added.number < p.feed.number) {
		p.feed = added
	}
	if added != nil && len(added.scans) > 0 && (p.scan == nil || added.number < p.scan.number) {
		p.scan = added
	}
}

// rewindProgress relies on the feed to request again the scans that were added after the checkpoint.
func (p *checkpointPair) rewindProgress(progress *clustermap.FollowerProgress) {
	if p.feed != nil {
		progress.Cursor, progress.CompleteUntil, progress.IsComparing = p.feed.cursor, p.feed.completeUntil, p.feed.isComparing
		progress.ComparedHoldVersion, progress.ComparedRetention = p.feed.comparedHoldVersion, p.feed.comparedRetention
	}
	if p.scan != nil {
		progress.DeleteScans = p.scan.scans
	}
}

type pendingKey struct {
	// since is the checkpoint of the first round that has left the key pending.
	since        *checkpoint
	cause        error
	attemptCount int
	retryAt      time.Time
}

// pendingSet has the keys of the source.
type pendingSet struct {
	keys map[string]pendingKey
	// overflow, unless nil, precedes the rounds with overflowCount more keys. The feed is read again from there at rewindAt.
	overflow        *checkpointPair
	overflowCount   int
	rewindAt        time.Time
	checkpointCount uint64
}

func (s *pendingSet) listDueKeys(now time.Time) (keys []string) {
	for key, pending := range s.keys {
		if !pending.retryAt.After(now) {
			keys = append(keys, key)
		}
	}
	return keys
}

// recordRound follows a round that has begun at start, and has ended without an error.
func (s *pendingSet) recordRound(finished *round, start *checkpoint, duration time.Duration) {
	if s.keys == nil {
		s.keys = map[string]pendingKey{}
	}
	for _, key := range finished.retriedKeys {
		// If the round has lost track of some keys, this one may be among them.
		if finished.unfinished[key] == nil && finished.overflowCount > 0 {
			s.addOverflow(s.keys[key].since, 0, duration)
		}
		if finished.unfinished[key] == nil {
			delete(s.keys, key)
		}
	}
	now := time.Now()
	for key, cause := range finished.unfinished {
		pending, isKnown := s.keys[key]
		if !isKnown && len(s.keys) >= finished.maxPendingCount {
			s.addOverflow(start, 1, duration)
			continue
		} else if !isKnown {
			pending.since = start
		}
		pending.cause, pending.retryAt = cause, now.Add(time.Duration(min(pending.attemptCount, maxRetryDelayFactor))*duration)
		if pending.attemptCount++; pending.attemptCount == minReportedAttemptCount && errors.Is(cause, errWaiting) {
			finished.Logger.Warn("a tile was not copied", "key", key, "error", cause)
		}
		s.keys[key] = pending
	}
	if finished.overflowCount > 0 {
		s.addOverflow(start, finished.overflowCount, duration)
	}
}

func (s *pendingSet) addOverflow(since *checkpoint, count int, duration time.Duration) {
	if s.overflow == nil {
		s.overflow, s.rewindAt = &checkpointPair{}, time.Now().Add(maxRetryDelayFactor*duration)
	}
	s.overflow.addCheckpoint(since)
	s.overflowCount += count
}

// rewindProgress sets progress to the earliest checkpoint of a pending key, and counts the failed ones.
func (s *pendingSet) rewindProgress(progress *clustermap.FollowerProgress) {
	var earliest checkpointPair
	if progress.FailedTileCount = s.overflowCount; s.overflow != nil {
		earliest = *s.overflow
	}
	for _, pending := range s.keys {
		if earliest.addCheckpoint(pending.since); !errors.Is(pending.cause, errWaiting) || pending.attemptCount >= minReportedAttemptCount {
			progress.FailedTileCount++
		}
	}
	earliest.rewindProgress(progress)
}

// hasComparedKey reports whether a comparison has left one of keys pending, which may be unreadable in the destination.
func (s *pendingSet) hasComparedKey(keys []string) bool {
	for _, key := range keys {
		if s.keys[key].since.isComparing {
			return true
		}
	}
	return false
}

func isFailedPut(key string, cause error) bool {
	_, isDelete := errors.AsType[deleteError](cause)
	return !isDelete && !errors.Is(cause, errWaiting) && !tile.IsCompletionMarker(key)
}

// mayHaveFailedPut reports whether the copy of a tile other than a marker may be pending.
func (s *pendingSet) mayHaveFailedPut() bool {
	for key, pending := range s.keys {
		if isFailedPut(key, pending.cause) {
			return true
		}
	}
	return s.overflow != nil
}

// listHeldKeys returns the keys whose copy or delete a legal hold of the destination has denied.
func (s *pendingSet) listHeldKeys() (keys []string) {
	for key, pending := range s.keys {
		if errors.Is(pending.cause, client.ErrLegalHold) {
			keys = append(keys, key)
		}
	}
	return keys
}

// rewindToOverflow follows the end of the feed. It reports whether the feed is read again, for the keys that did not fit.
func (f *follower) rewindToOverflow() bool {
	if f.pending.overflow == nil || time.Now().Before(f.pending.rewindAt) {
		return false
	}
	f.pending.rewindProgress(&f.progress)
	if f.pending, f.scanned, f.heldComparison = (pendingSet{}), nil, (heldComparison{}); !f.mayDelete() {
		f.progress.DeleteScans = nil
	}
	return true
}
