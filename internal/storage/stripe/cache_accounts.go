package stripe

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// The capacity divided by guaranteedShare is divided equally among the accounts. An account loses
	// no extent to another while it is within its part.
	guaranteedShare = 2
	// An account has no such part after one to two idlePeriod without use.
	idlePeriod = time.Minute
)

// cacheAccount has the extents that the interactive or the bulk reads of one credential have loaded.
// All but isUsed is guarded by cache.queueMutex.
type cacheAccount struct {
	account              uint32
	isInteractive        bool
	probation, protected extentQueue
	// isUsed is of the current idlePeriod, and isIdle of the one before.
	isUsed atomic.Bool
	isIdle bool
}

func (a *cacheAccount) getSize() int64 { return a.probation.size + a.protected.size }

func (a *cacheAccount) markUsed() {
	if !a.isUsed.Load() {
		a.isUsed.Store(true)
	}
}

// getEvictedQueue returns the queue of the account's next victim.
func (a *cacheAccount) getEvictedQueue() *extentQueue {
	if a.probation.size > a.getSize()/probationShare || a.protected.size == 0 {
		return &a.probation
	}
	return &a.protected
}

// accountSet is the accounts of a cache, in a deterministic order.
type accountSet struct {
	accounts  []*cacheAccount
	periodEnd time.Duration
}

func (s *accountSet) openAccount(owner flow, now time.Duration) *cacheAccount {
	if now >= s.periodEnd {
		s.periodEnd = now + idlePeriod
		s.accounts = slices.DeleteFunc(s.accounts, func(a *cacheAccount) bool { return a.getSize() == 0 })
		for _, a := range s.accounts {
			a.isIdle = !a.isUsed.Swap(false)
		}
	}
	for _, a := range s.accounts {
		if a.account == owner.account && a.isInteractive == owner.isInteractive() {
			return a
		}
	}
	added := &cacheAccount{account: owner.account, isInteractive: owner.isInteractive()}
	s.accounts = append(s.accounts, added)
	return added
}

// chooseEvictedQueue returns the queue with the oldest victim among the accounts beyond their guarantee.
// The accounts together must exceed capacity/guaranteedShare.
func (s *accountSet) chooseEvictedQueue(capacity int64) (chosen *extentQueue) {
	guarantee := capacity / guaranteedShare / int64(len(s.accounts))
	for _, a := range s.accounts {
		if size := a.getSize(); size > guarantee || size > 0 && a.isIdle && !a.isUsed.Load() {
			if queue := a.getEvictedQueue(); chosen == nil || queue.getOldest().queuedAt < chosen.getOldest().queuedAt {
				chosen = queue
			}
		}
	}
	return chosen
}
