package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// A fence protects the changes that are accepted after it was given out. A proxy can hide that the
// caller had given up before that, so a write that has waited is also compared with the changeLog:
//
//   - A late write is refused if a change of its keys started after its deadline. Both times are from
//     monotonic clocks.
//   - A write with an old signature is refused if a change started after it was signed, unless the
//     signer's clock is seen to be slow. Wall clocks thus only add refusals.
//
// See journal/abandoned-writes.md.

const (
	// signatureResolution is that of X-Amz-Date.
	signatureResolution = time.Second

	maxSupersedeWait      = 400 * time.Millisecond
	supersedePollInterval = 10 * time.Millisecond
)

var errDelayed = protocol.NewError(protocol.StatusDelayed,
	"the request was delayed or is signed with a slow clock, and could replace a later write; sign and send it again")

// getStartedAt returns a time that is not before the start of the write's call.
func (g *guard) getStartedAt() time.Duration {
	if g.timing == (protocol.Timing{}) {
		return g.receivedAt
	}
	return min(g.receivedAt-g.timing.Age, g.timing.StartedAt)
}

// describeOrigin is for an accepted write of the term that began at termStart.
func (g *guard) describeOrigin(termStart time.Duration) changeOrigin {
	origin := changeOrigin{startedAt: g.getStartedAt(), waitingAt: max(termStart, g.fencedAfter), signatureAge: g.timing.SignatureAge}
	switch {
	case !g.isOverwrite, g.timing.HasOldSignature():
		origin.waitingAt = never
	case g.timing.IsLate:
		origin.waitingAt = min(g.timing.Deadline, g.receivedAt)
	default:
		origin.waitingAt = max(origin.waitingAt, min(g.timing.Deadline, g.receivedAt))
	}
	return origin
}

// isSignedBefore reports whether the call of other may have started after that of delayed was given
// up. The writes of one slow clock have ascending dates, and those with equal dates arrive within a second.
func isSignedBefore(delayed, other changeOrigin) bool {
	difference := other.getSignedAt() - delayed.getSignedAt()
	switch {
	case other.startedAt <= delayed.getSignedAt():
		return false
	case other.signatureAge == 0, difference > signatureResolution/2:
		return true
	default:
		return difference > -signatureResolution/2 && delayed.startedAt-other.startedAt > protocol.MaxFreshSignatureAge
	}
}

// checkDelayedWrite returns errDelayed if the write could replace one that started after its caller
// gave up. putKeys is the keys that the write may create.
func (l *leader) checkDelayedWrite(sender caller, checked *guard, putKeys []tile.RoutingKey) error {
	timing := checked.timing
	if !timing.MayBeAbandoned() || checked.fence.Term != l.term {
		return nil
	}
	own := checked.describeOrigin(never)
	since := sched.Forever
	if timing.IsLate {
		since = timing.Deadline
	}
	if timing.HasOldSignature() {
		since = min(since, own.getSignedAt())
	}

	l.proposer.waitForEarlierWrites(checked)
	origins, coveredFrom := l.changeLog.findChanges(checked.keys, since)
	prefixDeletedAt, prefixesCoveredFrom, err := l.findPrefixDelete(sender.clusterMap, checked.bucket, putKeys)
	if err != nil {
		return err
	}
	origins = append(origins, newUnknownOrigin(prefixDeletedAt))

	isAfterDeadline := func(other changeOrigin) bool { return other.startedAt > timing.Deadline }
	if timing.IsLate && (max(coveredFrom, prefixesCoveredFrom) > timing.Deadline || slices.ContainsFunc(origins, isAfterDeadline)) {
		return errDelayed
	}
	isAfterSignature := func(other changeOrigin) bool { return isSignedBefore(own, other) }
	if timing.HasOldSignature() && slices.ContainsFunc(origins, isAfterSignature) && !l.proposer.oldSignatures.noteAttempt(checked.keys[0], own) {
		return errDelayed
	}
	return nil
}

// waitForEarlierWrites returns once the changeLog has the accepted writes that the fence does not guard against.
func (p *proposer) waitForEarlierWrites(checked *guard) {
	for _, earlier := range p.listUnfinished() {
		if earlier.guard != nil && (len(checked.keys) > 1 || slices.Contains(earlier.guard.keys, checked.keys[0])) {
			earlier.done.Wait(background, p.machine.service.Scheduler, sched.Forever)
		}
	}
}

// oldSignatures is the writes that were recently refused for their signature's age, by their first key.
type oldSignatures struct {
	mutex   sync.Mutex
	refused history[uint64, changeOrigin]
}

// noteAttempt reports whether attempt was signed again after a refusal, and is as old all the same.
// Its signer's clock is then slow. The requests that a proxy releases together differ in age instead.
func (s *oldSignatures) noteAttempt(key tile.RoutingKey, attempt changeOrigin) (isClockSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyHash := xxh3.HashString(string(key))
	first, isKnown := s.refused.find(keyHash)
	if !isKnown || (attempt.signatureAge-first.signatureAge).Abs() > protocol.MaxFreshSignatureAge {
		s.refused.add(keyHash, attempt, protocol.Fence{}, attempt.startedAt)
		return false
	}
	return attempt.startedAt-first.startedAt >= protocol.ResignInterval && attempt.getSignedAt()-first.getSignedAt() > signatureResolution/2
}

// resolveDelayedWrite answers a write of one key that has had a final refusal with errDelayed. A late
// write of a contended key waits for the next change that lets it be ordered where it has no effect.
func (l *leader) resolveDelayedWrite(sender caller, mutation *protocol.Mutation, refused *guard) (writeResult, error) {
	l.proposer.reservations.release(refused)
	startedAt := refused.getStartedAt()
	for deadline := l.now() + maxSupersedeWait; ; {
		origins, _ := l.changeLog.findChanges(refused.keys, startedAt)
		if refused.isOverwrite && len(origins) == 1 && origins[0].waitingAt >= startedAt {
			return l.newResolvedResult(protocol.OutcomeOK), nil
		}
		if outcome, isResolved := l.resolveConflict(sender, mutation, refused); isResolved {
			return l.newResolvedResult(outcome), nil
		}
		if !refused.timing.IsLate || l.now() >= deadline || l.sleep(supersedePollInterval) != nil {
			return writeResult{}, errDelayed
		}
	}
}
