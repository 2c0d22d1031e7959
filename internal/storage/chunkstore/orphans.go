package chunkstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

const (
	// orphanDelay is the time from a write, a start or an inconclusive answer to the next query.
	orphanDelay = 10 * time.Second
	// orphanBatchDelay lets the chunks of a busy node accumulate into batches.
	orphanBatchDelay  = 2 * time.Second
	fullSweepInterval = time.Hour
	sweepPageSize     = 1 << 16
	orphanQuerySize   = 4096
	orphanQueryLimit  = 8
)

type dueChunk struct {
	id    ChunkID
	dueAt time.Duration
}

// orphanSweeper frees the chunks that their shard will never reference.
type orphanSweeper struct {
	store  *Store
	signal sched.Signal

	mutex sync.Mutex
	// queue is ordered by dueAt. Each full sweep replaces it, which bounds it by the chunk count.
	queue       []dueChunk
	fullSweepAt time.Duration
	// unconfirmed has the chunks that this process has written and no leader has decided on. Unlike
	// other orphans, they were not replaced by a repair or missed by a free, but never committed.
	unconfirmed map[ChunkID]struct{}
}

func (o *orphanSweeper) enqueueWritten(id ChunkID) {
	o.mutex.Lock()
	o.unconfirmed[id] = struct{}{}
	o.mutex.Unlock()
	o.enqueue(id)
}

// takeUnconfirmed removes ids from unconfirmed, and returns those that were in it.
func (o *orphanSweeper) takeUnconfirmed(ids ...ChunkID) (taken []ChunkID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, id := range ids {
		if _, isUnconfirmed := o.unconfirmed[id]; isUnconfirmed {
			taken = append(taken, id)
			delete(o.unconfirmed, id)
		}
	}
	return taken
}

// countAbandoned is called before ids are freed without having been referenced.
func (s *Store) countAbandoned(ids []ChunkID) {
	for _, id := range s.orphans.takeUnconfirmed(ids...) {
		if disk, entry := s.findChunk(id); disk != nil {
			s.abandonedBytes.Add(getStoredSize(int(entry.length)))
		}
	}
}

func (s *Store) abandonChunks(ids []ChunkID) error {
	s.countAbandoned(ids)
	return s.freeChunks(ids)
}

// revokeChunks frees chunks that a shard may count as present, as a referencing shard does until it learns
// that a repair has replaced them.
func (s *Store) revokeChunks(ids []ChunkID) error {
	isAnyHeld := len(s.findMissing(ids)) < len(ids)
	err := s.freeChunks(ids)
	if isAnyHeld {
		s.changeEpoch()
	}
	return err
}

// GetAbandonedBytes returns the size of the chunks that this process has stored in vain.
func (s *Store) GetAbandonedBytes() int64 { return s.abandonedBytes.Load() }

func (o *orphanSweeper) enqueue(ids ...ChunkID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.queue) == 0 && len(ids) > 0 {
		o.signal.Notify()
	}
	dueAt := o.store.config.Scheduler.Now() + orphanDelay
	for _, id := range ids {
		o.queue = append(o.queue, dueChunk{id: id, dueAt: dueAt})
	}
}

func (o *orphanSweeper) requestFullSweep() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.fullSweepAt = o.store.config.Scheduler.Now() + orphanDelay
	o.signal.Notify()
}

// takeDue returns the work that is due, or else the time until there is some.
func (o *orphanSweeper) takeDue(now time.Duration) (ids []ChunkID, isFullSweep bool, delay time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now >= o.fullSweepAt {
		o.queue, o.fullSweepAt = nil, now+fullSweepInterval
		return nil, true, 0
	}
	delay = o.fullSweepAt - now
	if len(o.queue) > 0 {
		delay = min(delay, o.queue[0].dueAt+orphanBatchDelay-now)
	}
	for delay <= 0 && len(o.queue) > 0 && o.queue[0].dueAt <= now && len(ids) < sweepPageSize {
		ids, o.queue = append(ids, o.queue[0].id), o.queue[1:]
	}
	return ids, false, delay
}

func (o *orphanSweeper) run() {
	scheduler := o.store.config.Scheduler
	// unanswered is the shards that the last full sweep asks again at retryAt.
	var unanswered []clustermap.ShardID
	var retryAt time.Duration
	for {
		switch ids, isFullSweep, delay := o.takeDue(scheduler.Now()); {
		case isFullSweep:
			unanswered, retryAt = o.store.listShards(), 0
		case len(ids) > 0:
			o.sweep(ids)
		case len(unanswered) > 0:
			o.signal.Wait(context.Background(), min(delay, max(retryAt-scheduler.Now(), 0)))
		default:
			o.signal.Wait(context.Background(), delay)
		}
		if len(unanswered) > 0 && scheduler.Now() >= retryAt {
			unanswered = o.sweepShards(unanswered)
			retryAt = scheduler.Now() + orphanDelay
		}
	}
}

// SweepOrphans checks all chunks soon. A node that was unreachable calls it, since it missed frees.
func (s *Store) SweepOrphans() { s.orphans.requestFullSweep() }

func (o *orphanSweeper) visitPages(visit func(ids []ChunkID)) {
	for _, disk := range o.store.getDisks() {
		for start, hasMore := 0, true; hasMore; start += sweepPageSize {
			var ids []ChunkID
			ids, hasMore = disk.listIDs(start, sweepPageSize)
			visit(ids)
		}
	}
}

func (o *orphanSweeper) sweep(ids []ChunkID) {
	idsByShard := map[clustermap.ShardID][]ChunkID{}
	for _, id := range ids {
		if disk, entry := o.store.findChunk(id); disk != nil {
			o.freeDuplicates(disk, entry)
			idsByShard[id.Segment.Shard] = append(idsByShard[id.Segment.Shard], id)
		}
	}
	shards := slices.Sorted(maps.Keys(idsByShard))
	sched.RunLimited(o.store.config.Scheduler, len(shards), orphanQueryLimit, func(index int) {
		for batch := range slices.Chunk(idsByShard[shards[index]], orphanQuerySize) {
			if !o.resolveBatch(shards[index], batch) {
				o.enqueue(batch...)
			}
		}
	})
}

// freeDuplicates frees the copies of a chunk on other disks, if that on disk is intact. A write
// that has failed a disk is repeated on another, and its first copy can return with that disk.
func (o *orphanSweeper) freeDuplicates(disk *capacityDisk, entry slot) {
	s := o.store
	for _, other := range s.getDisks() {
		if _, isFound := other.findSlot(entry.getID()); !isFound || other == disk {
			continue
		}
		if _, _, err := disk.readVerified(entry, classBackground, device.CauseScrub); err != nil {
			return
		}
		// A drain may have moved the verified copy to the other disk, or another sweep kept that one.
		s.waitForWrite(entry.getID(), true)
		s.moveLock.Acquire(context.Background(), moveWeight, sched.Forever)
		if disk.hasSlot(entry) {
			_ = other.freeCopy(entry.getID()) // the next full sweep tries again
		}
		s.moveLock.Release(moveWeight)
		s.endWrite(entry.getID())
	}
}

// resolveBatch frees the orphans in ids and queues the undecided. It returns false after an error.
func (o *orphanSweeper) resolveBatch(shard clustermap.ShardID, ids []ChunkID) bool {
	config := &o.store.config
	orphans, undecided, err := config.FindOrphans(shard, config.NodeID, ids)
	isOutOfRange := func(index int) bool { return index < 0 || index >= len(ids) }
	if err != nil || slices.ContainsFunc(slices.Concat(orphans, undecided), isOutOfRange) {
		return false
	}
	o.store.countAbandoned(selectIDs(ids, orphans))
	for index, id := range ids {
		if !slices.Contains(undecided, index) {
			o.takeUnconfirmed(id)
		}
	}
	if len(orphans) > 0 {
		if o.store.revokeChunks(selectIDs(ids, orphans)) != nil {
			return false
		}
		config.Logger.Info("freed orphan chunks", "shard", shard, "count", len(orphans))
	}
	o.enqueue(selectIDs(ids, undecided)...)
	return true
}

func selectIDs(ids []ChunkID, indexes []int) []ChunkID {
	selected := make([]ChunkID, len(indexes))
	for position, index := range indexes {
		selected[position] = ids[index]
	}
	return selected
}
