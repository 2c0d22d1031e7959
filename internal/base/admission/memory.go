package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
)

// MinMemorySize is the size of a pool in which every account can hold eight of the largest stripes.
const MinMemorySize = 512 << 20

// Memory is a node's pool for the tile contents that requests and jobs hold, in bytes.
//
// Each kind of work has an Account, which may hold half of the pool. An account that holds nothing is
// granted any size. So no kind starves, and one that acquires from a second account cannot deadlock.
type Memory struct {
	scheduler sched.Scheduler
	size      int64

	mutex    sync.Mutex
	used     int64
	accounts []*Account
}

// Account is the part of a Memory that one kind of work holds. It serves waiters in arrival order.
type Account struct {
	pool    *Memory
	used    int64
	waiters []*memoryWaiter
}

type memoryWaiter struct {
	size    int64
	granted sched.Event
}

// NewMemory returns a pool of size bytes, or of MinMemorySize if that is more.
func NewMemory(scheduler sched.Scheduler, size int64) *Memory {
	return &Memory{scheduler: scheduler, size: max(size, MinMemorySize)}
}

// NewAccount returns an account that gets released memory after those that exist already.
func (m *Memory) NewAccount() *Account {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	added := &Account{pool: m}
	m.accounts = append(m.accounts, added)
	return added
}

// Acquire takes size bytes and returns true, or returns false once timeout has elapsed or ctx is done.
func (a *Account) Acquire(ctx context.Context, size int64, timeout time.Duration) bool {
	waiter := &memoryWaiter{size: size}
	a.pool.update(func() { a.waiters = append(a.waiters, waiter) })
	if waiter.granted.Wait(ctx, a.pool.scheduler, timeout) {
		return true
	}
	a.pool.update(func() {
		a.waiters = slices.DeleteFunc(a.waiters, func(other *memoryWaiter) bool { return other == waiter })
	})
	return waiter.granted.IsSet()
}

// Release returns size bytes. It never blocks.
func (a *Account) Release(size int64) {
	a.pool.update(func() {
		a.used -= size
		a.pool.used -= size
	})
}

// update calls change with the mutex held, and then grants what fits.
func (m *Memory) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	for _, account := range m.accounts {
		for len(account.waiters) > 0 {
			waiter := account.waiters[0]
			if account.used > 0 && (account.used+waiter.size > m.size/2 || m.used+waiter.size > m.size) {
				break
			}
			account.waiters = account.waiters[1:]
			account.used += waiter.size
			m.used += waiter.size
			waiter.granted.Set()
		}
	}
}
