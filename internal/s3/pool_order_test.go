package s3

import (
	"testing"
	"time"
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
		waitUntil(t, "the request waits", func() bool {
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			return pool.waiters.Len() > index
		})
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
