package kv

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const retiredSnapshotDelay = 100 * time.Millisecond

// NewSnapshot implements Store.
func (p *Pebble) NewSnapshot() Snapshot {
	p.snapshotMutex.Lock()
	defer p.snapshotMutex.Unlock()
	snapshot := &pebbleSnapshot{store: p, snapshot: p.database.NewSnapshot(), closed: make(chan struct{})}
	p.snapshots[snapshot] = struct{}{}
	return snapshot
}

type pebbleSnapshot struct {
	store    *Pebble
	snapshot *pebble.Snapshot
	closed   chan struct{}
}

func (s *pebbleSnapshot) NewIterator(span Span) (Iterator, error) {
	return s.store.openIterator(s.snapshot, span)
}

func (s *pebbleSnapshot) Close() error {
	err := s.snapshot.Close()
	s.store.snapshotMutex.Lock()
	defer s.store.snapshotMutex.Unlock()
	delete(s.store.snapshots, s)
	close(s.closed)
	return err
}

// waitForSnapshots returns once the snapshots that are open now are closed, or the store has failed.
func (p *Pebble) waitForSnapshots() {
	p.snapshotMutex.Lock()
	snapshots := slices.Collect(maps.Keys(p.snapshots))
	p.snapshotMutex.Unlock()
	go p.retiredSnapshots.closeAll() // It may never return after a failure.
	for _, snapshot := range snapshots {
		select {
		case <-snapshot.closed:
		case <-p.lifetime.Done():
		}
	}
}

// retiredSnapshots closes the snapshots of finished commits in the background. Closing the oldest
// snapshot makes Pebble search for a compaction, and wait for a write of its manifest.
type retiredSnapshots struct {
	// closeMutex is held while snapshots are being closed.
	closeMutex sync.Mutex

	mutex     sync.Mutex
	snapshots []Snapshot
}

func (r *retiredSnapshots) add(snapshot Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.snapshots = append(r.snapshots, snapshot); len(r.snapshots) == 1 {
		time.AfterFunc(retiredSnapshotDelay, r.closeAll)
	}
}

func (r *retiredSnapshots) closeAll() {
	r.closeMutex.Lock()
	defer r.closeMutex.Unlock()
	r.mutex.Lock()
	snapshots := r.snapshots
	r.snapshots = nil
	r.mutex.Unlock()
	for _, snapshot := range slices.Backward(snapshots) {
		_ = snapshot.Close() // Pebble returns no error.
	}
}
