package s3

import (
	"cmp"
	"container/list"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	// A holder that has waited stallTimeout for its caller, without progress, loses what it holds
	// to a request that needs it. See journal/decisions/stalled-callers.md.
	stallTimeout     = time.Second
	poolPollInterval = 20 * time.Millisecond
)

// holder is a connection, as a pool sees it.
type holder interface {
	// getStallTime returns how long the caller has made no progress, or 0 while the gateway works.
	getStallTime(now time.Duration) time.Duration
	// evict closes the connection without blocking.
	evict()
	// getAccount returns what the current request is charged to. Only that request calls it.
	getAccount() poolAccount
}

// poolAccount is the callers that a pool cannot tell apart. source is a result of getSourceNetwork.
type poolAccount struct {
	accessKey string
	source    netip.Prefix
}

// resourcePool accounts for a resource that connections hold: memory, or their own number.
type resourcePool struct {
	mutex    sync.Mutex
	usedSize int64
	holders  map[holder]holding
	// credentialSizes has the sum of the holdings of each access key, and accountSizes that of each account.
	credentialSizes map[string]int64
	accountSizes    map[poolAccount]int64
	// nextScanAt limits the cost of searches that find no stalled holder.
	nextScanAt time.Duration
	// waiters has a *poolWaiter for each waiting call of acquire, oldest first.
	waiters list.List
}

// holding is charged to the account with which its holder began it.
type holding struct {
	size    int64
	account poolAccount
	// evictableAt gives a waiter that has been served the time to resume.
	evictableAt time.Duration
}

// hasCapacity allows a total of limit. Beyond that is a reserve of half as much, for the credentials that
// hold less than what remains of it. One credential therefore cannot exclude another. Its first part
// likewise serves the other sources of the same credential. That part is below the steps between the limits of reserveMemory.
func (p *resourcePool) hasCapacity(account poolAccount, size, limit int64) bool {
	const sourceReserveDivisor = 16
	total := p.usedSize + size
	return total <= limit || p.credentialSizes[account.accessKey]+size <= limit+limit/2-total ||
		p.accountSizes[account]+size <= limit+limit/sourceReserveDivisor-total
}

func (p *resourcePool) getUsedSize() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedSize
}

// changeHolding adds difference to what owner holds.
func (p *resourcePool) changeHolding(owner holder, held holding, difference int64) {
	if p.holders == nil {
		p.holders, p.credentialSizes, p.accountSizes = map[holder]holding{}, map[string]int64{}, map[poolAccount]int64{}
	}
	held.size += difference
	p.usedSize += difference
	p.holders[owner] = held
	addToSum(p.credentialSizes, held.account.accessKey, difference)
	addToSum(p.accountSizes, held.account, difference)
	if held.size == 0 {
		delete(p.holders, owner)
	}
}

// addToSum keeps no entry for a sum of 0.
func addToSum[K comparable](sums map[K]int64, key K, difference int64) {
	if sums[key] += difference; sums[key] == 0 {
		delete(sums, key)
	}
}

// poolWaiter is a call of acquire that has found no space.
type poolWaiter struct {
	owner       holder
	account     poolAccount
	size, limit int64
	// granted is closed once owner holds size.
	granted chan struct{}
}

// acquire adds size to what owner holds, if hasCapacity allows it. It evicts stalled holders
// as needed, and waits for at most timeout.
func (p *resourcePool) acquire(owner holder, size, limit int64, timeout time.Duration) bool {
	now := sched.Real{}.Now()
	if isGranted := p.tryAcquire(owner, size, limit, now); isGranted || timeout <= 0 {
		return isGranted
	}
	waiter := &poolWaiter{owner, owner.getAccount(), size, limit, make(chan struct{})}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tryGrant(owner, waiter.account, size, limit) { // A release may have followed tryAcquire.
		return true
	}
	defer p.waiters.Remove(p.waiters.PushBack(waiter))
	for deadline := now + timeout; !waiter.isGranted() && now < deadline; {
		p.mutex.Unlock()
		select {
		case <-waiter.granted:
		case <-time.After(poolPollInterval):
		}
		p.mutex.Lock()
		if now = (sched.Real{}).Now(); !waiter.isGranted() && now >= p.nextScanAt {
			p.evictStalled(owner, limit-size, now)
			p.grantWaiters()
		}
	}
	return waiter.isGranted()
}

func (w *poolWaiter) isGranted() bool {
	select {
	case <-w.granted:
		return true
	default:
		return false
	}
}

func (p *resourcePool) tryAcquire(owner holder, size, limit int64, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedSize+size > limit && now >= p.nextScanAt {
		p.evictStalled(owner, limit-size, now)
	}
	return p.tryGrant(owner, owner.getAccount(), size, limit)
}

func (p *resourcePool) tryGrant(owner holder, account poolAccount, size, limit int64) bool {
	held, isHolder := p.holders[owner]
	if !isHolder {
		held.account = account
	}
	if !p.hasCapacity(held.account, size, limit) {
		return false
	}
	p.changeHolding(owner, held, size)
	return true
}

// grantWaiters serves the waiters that fit, oldest first. New requests would otherwise starve them.
func (p *resourcePool) grantWaiters() {
	for entry := p.waiters.Front(); entry != nil; {
		waiter, next := entry.Value.(*poolWaiter), entry.Next()
		if p.tryGrant(waiter.owner, waiter.account, waiter.size, waiter.limit) {
			held := p.holders[waiter.owner]
			held.evictableAt = sched.Real{}.Now() + stallTimeout
			p.holders[waiter.owner] = held
			p.waiters.Remove(entry)
			close(waiter.granted)
		}
		entry = next
	}
}

// evictStalled evicts holders other than owner, longest stall first, until usedSize is at most targetSize.
func (p *resourcePool) evictStalled(owner holder, targetSize int64, now time.Duration) {
	type candidate struct {
		holder
		stallTime time.Duration
	}
	var candidates []candidate
	for other, held := range p.holders {
		if stallTime := other.getStallTime(now); other != owner && stallTime >= stallTimeout && now >= held.evictableAt {
			candidates = append(candidates, candidate{other, stallTime})
		}
	}
	for p.usedSize > targetSize {
		if len(candidates) == 0 {
			p.nextScanAt = now + poolPollInterval/2
			return
		}
		longest := slices.MaxFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.stallTime, b.stallTime) })
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other == longest })
		longest.evict()
		held := p.holders[longest.holder]
		p.changeHolding(longest.holder, held, -held.size)
	}
}

// release returns up to size of what owner holds, which is nothing after its eviction.
func (p *resourcePool) release(owner holder, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held, isHolder := p.holders[owner]; isHolder {
		p.changeHolding(owner, held, -min(size, held.size))
		p.grantWaiters()
	}
}
