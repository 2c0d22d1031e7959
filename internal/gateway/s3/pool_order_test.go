package s3

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

func TestPoolServesWaitersInArrivalOrder(t *testing.T) {
	const waiterCount = 20
	var pool resourcePool
	holders := []*fakeHolder{{}}
	checkEqual(t, "the first acquisition", pool.acquire(holders[0], 1, 1, 0), true)
	grantedIndexes := make(chan int, waiterCount)
	for index := range waiterCount {
		waiter := &fakeHolder{}
		holders = append(holders, waiter)
		go func() {
			if pool.acquire(waiter, 1, 1, time.Minute) {
				grantedIndexes <- index
			}
		}()
		waitUntil(t, "the request waits", func() bool { return pool.countWaiters() > index })
	}
	for index := range waiterCount {
		pool.release(holders[index], 1)
		if pool.acquire(&fakeHolder{}, 1, 1, 0) {
			t.Fatalf("a new request has overtaken %d waiters", waiterCount-index)
		}
		if grantedIndex := <-grantedIndexes; grantedIndex != index {
			t.Fatalf("waiter %d was served, expected %d", grantedIndex, index)
		}
	}
	checkEqual(t, "an acquisition that times out", pool.acquire(&fakeHolder{}, 1, 1, time.Millisecond), false)
	pool.release(holders[waiterCount], 1)
	checkEqual(t, "the used size", pool.usedSize, 0)
}

// A request counts as stalled while it waits, and until its goroutine has run again.
func TestPoolDoesNotEvictAWaiterThatItHasJustServed(t *testing.T) {
	var pool resourcePool
	first, waiter, isGranted := &fakeHolder{}, &fakeHolder{stallTime: time.Hour}, make(chan bool)
	checkEqual(t, "the first acquisition", pool.acquire(first, 1, 1, 0), true)
	go func() { isGranted <- pool.acquire(waiter, 1, 1, time.Minute) }()
	waitUntil(t, "the request waits", func() bool { return pool.countWaiters() > 0 })
	releasedAt := sched.Real{}.Now()
	pool.release(first, 1)
	checkEqual(t, "the waiter's acquisition", <-isGranted, true)
	pool.nextScanAt = 0
	checkEqual(t, "a further acquisition", pool.tryAcquire(&fakeHolder{}, 1, 1, releasedAt), false)
	checkEqual(t, "one after an hour", pool.tryAcquire(&fakeHolder{}, 1, 1, releasedAt+time.Hour), true)
}

func (p *resourcePool) countWaiters() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.waiters.Len()
}
