package chunkstore

import (
	"context"
	"sync/atomic"

	"stripeseal/internal/base/sched"
)

// syncState serializes the syncs of one disk. A failed sync may drop every unsynced change of the
// file, but the kernel reports the error only once.
type syncState struct {
	lock                       *sched.Semaphore
	startedCount, failureCount atomic.Int64
	// lastFailure needs lock.
	lastFailure error
}

// writeDurably calls change, which writes or discards blocks, and makes them durable. It fails if any
// sync has failed since the call. Concurrent callers share a sync.
func (d *capacityDisk) writeDurably(change func() error) error {
	syncs := &d.syncs
	failureCount := syncs.failureCount.Load()
	if err := change(); err != nil {
		return err
	}
	startedCount := syncs.startedCount.Load()
	syncs.lock.Acquire(context.Background(), 1, sched.Forever)
	defer syncs.lock.Release(1)
	if syncs.startedCount.CompareAndSwap(startedCount, startedCount+1) {
		if err := d.file.Sync(); err != nil {
			syncs.lastFailure = err
			syncs.failureCount.Add(1)
		}
	}
	if syncs.failureCount.Load() != failureCount {
		return syncs.lastFailure
	}
	return nil
}
