package replication

import (
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
)

// A leader does without any one follower for free, because 2+2 costs little more than 3+2. Copies, copy entries and hedges
// need credit. See journal/decisions/avoidance-budget.md.

// maxUnpaidWait is the age from which an entry is hedged and copied without credit. A live follower may never store it.
const maxUnpaidWait = 400 * time.Millisecond

// followerRank orders the followers that can get a payload, best first.
type followerRank uint8

const (
	rankFast followerRank = iota
	// A follower with rankSuspect has been slow lately, and one with rankLate is behind now.
	rankSuspect
	rankLate
	rankDemoted
	rankFull
	rankUnusable
	followerRankCount
)

func (r *replica) rankFollower(f *follower, size int, limit int64) followerRank {
	switch {
	case f.isLearner() || !r.table.Load().isLive(f.memberIndex):
		return rankUnusable
	case !f.peer.getSpace().hasCapacity(size, limit):
		return rankFull
	case f.peer.isDemoted.Load():
		return rankDemoted
	case f.isProbing || f.peer.isSendFailing.Load() || f.peer.isLate.Load() || f.match < max(f.lateIndex, r.leader.recentCommits[caughtUpTicks-1]):
		return rankLate
	case r.host.tick.Load() < f.slowTick:
		return rankSuspect
	}
	return rankFast
}

// mayStageCopies reports whether a payload of size bytes, which has too few fast followers for a code, is stored as
// copies. counts has the number of followers of each rank.
func (r *replica) mayStageCopies(counts *[followerRankCount]int, size int) bool {
	const codedFollowerCount = toleratedFailureCount + 1
	currentCount, kind := counts[rankFast]+counts[rankSuspect], admission.AvoidByCopy
	switch {
	case currentCount+counts[rankLate]+counts[rankDemoted] < codedFollowerCount:
		return true
	case currentCount >= codedFollowerCount && counts[rankFast] < toleratedFailureCount:
		// Copies would wait for a suspect follower too, so the cause is this node or the load.
		return false
	case currentCount >= codedFollowerCount || currentCount < toleratedFailureCount:
		kind = admission.AvoidByPrecaution
	}
	return r.host.config.Avoidance.TakeCredit(kind, getCopiesCost(size), r.host.scheduler.Now())
}

func getCopiesCost(size int) int { return admission.RequestCost + clustermap.PayloadCopyCount*size }

// mayResend reports whether entries that have waited since startTime may be sent again at cost. If not, the timer
// asks again after retryDelay.
func (r *replica) mayResend(cost int, startTime, retryDelay time.Duration) bool {
	now := r.host.scheduler.Now()
	if now < r.leader.nextResendTime {
		r.setDeadline(r.leader.nextResendTime)
		return false
	}
	if r.host.config.Avoidance.TakeCredit(admission.AvoidByCopy, cost, now) || now-startTime >= maxUnpaidWait {
		return true
	}
	r.leader.nextResendTime = min(now+retryDelay, startTime+maxUnpaidWait)
	r.setDeadline(r.leader.nextResendTime)
	return false
}

// sumUncommittedSizes returns the size of the uncommitted proposals after index.
func (r *replica) sumUncommittedSizes(index uint64) (size int) {
	for _, admitted := range r.leader.admissions {
		if admitted.index > max(index, r.commit) {
			size += int(admitted.size)
		}
	}
	return size
}
