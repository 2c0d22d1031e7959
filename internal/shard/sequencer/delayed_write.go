package sequencer

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

// A fence protects the changes that are accepted after it was given out. A proxy can hide that the
// caller had given up before that, so a write that has waited is also compared with the ChangeLog:
//
//   - A late write may follow the changes that started by its deadline. If the last change of a key is
//     an overwrite whose caller still waited when the late write began, that one supersedes it: it counts
//     as applied just before, where nothing can observe it. Otherwise it is refused. All these times
//     are from monotonic clocks.
//   - A write with an old signature is refused if a change started after it was signed, unless the
//     signer's clock is seen to be slow. Wall clocks thus only add refusals.
//
// See journal/abandoned-writes.md.

const (
	// signatureResolution is that of X-Amz-Date.
	signatureResolution = time.Second
	// The signature of an overwrite says nothing about the calls that began over maxSignedExtension after its own.
	maxSignedExtension = 50 * time.Millisecond
)

// ErrDelayed refuses a write that its caller may have abandoned.
var ErrDelayed = protocol.NewError(protocol.StatusDelayed,
	"the request was delayed or is signed with a slow clock, and could replace a later write; sign and send it again")

// GetStartedAt returns a time that is not before the start of the write's call.
func (g *WritePrecondition) GetStartedAt() time.Duration {
	if g.Timing == (protocol.Timing{}) {
		return g.ReceivedAt
	}
	return min(g.ReceivedAt-g.Timing.Age, g.Timing.StartedAt)
}

// IsSupersededBy reports whether the write may be ordered just before the last change of a key. The
// writes of one call keep their order.
func (g *WritePrecondition) IsSupersededBy(history KeyHistory) bool {
	return history.WaitingAt >= g.GetStartedAt() && (history.CallID == 0 || history.CallID != g.Timing.CallID)
}

// DescribeOrigin is for an accepted write of the term that began at termStart.
func (g *WritePrecondition) DescribeOrigin(termStart time.Duration) ChangeOrigin {
	origin := ChangeOrigin{StartedAt: g.GetStartedAt(), WaitingAt: max(termStart, g.fencedAfter), signatureAge: g.Timing.SignatureAge, callID: g.Timing.CallID}
	switch {
	case !g.IsOverwrite, g.Timing.HasOldSignature():
		origin.WaitingAt = Never
	case g.Timing.IsLate:
		origin.WaitingAt = min(g.Timing.Deadline, g.ReceivedAt)
	default:
		origin.WaitingAt = max(origin.WaitingAt, min(g.Timing.Deadline, g.ReceivedAt))
	}
	return origin
}

// describeLoggedOrigin is DescribeOrigin for the ChangeLog. A superseded write leaves no change, so its overwrite
// stands for it.
func (g *WritePrecondition) describeLoggedOrigin(termStart time.Duration) ChangeOrigin {
	origin := g.DescribeOrigin(termStart)
	// A write without a Timing starts when it is received, and so after all that it supersedes.
	startedAt := max(origin.StartedAt, origin.WaitingAt)
	if extension := startedAt - origin.StartedAt; extension > maxSignedExtension {
		origin.signatureAge = 0
	} else if origin.signatureAge != 0 {
		origin.signatureAge += extension
	}
	origin.StartedAt = startedAt
	return origin
}

// IsSignedBefore reports whether the call of other may have started after that of delayed was given
// up. The writes of one slow clock have ascending dates, and those with equal dates arrive within a second.
func IsSignedBefore(delayed, other ChangeOrigin) bool {
	difference := other.GetSignedAt() - delayed.GetSignedAt()
	switch {
	case other.StartedAt <= delayed.GetSignedAt():
		return false
	case other.signatureAge == 0, difference > signatureResolution/2:
		return true
	default:
		return difference > -signatureResolution/2 && delayed.StartedAt-other.StartedAt > protocol.MaxFreshSignatureAge
	}
}

// OldSignatures is the writes that were recently refused for their signature's age, by their first key.
type OldSignatures struct {
	mutex   sync.Mutex
	refused history[uint64, ChangeOrigin]
}

// NoteAttempt reports whether attempt was signed again after a refusal, and is as old all the same.
// Its signer's clock is then slow. The requests that a proxy releases together differ in age instead.
func (s *OldSignatures) NoteAttempt(key tile.RoutingKey, attempt ChangeOrigin) (isClockSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyHash := xxh3.HashString(string(key))
	first, isKnown := s.refused.find(keyHash)
	if !isKnown || (attempt.signatureAge-first.signatureAge).Abs() > protocol.MaxFreshSignatureAge {
		s.refused.add(keyHash, attempt, protocol.Fence{}, attempt.StartedAt)
		return false
	}
	return attempt.StartedAt-first.StartedAt >= protocol.ResignInterval && attempt.GetSignedAt()-first.GetSignedAt() > signatureResolution/2
}
