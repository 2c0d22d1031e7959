package stripe

import (
	"bytes"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

const (
	partitionBits = 6
	// extentOverhead approximates the memory of an extent without its data.
	extentOverhead = 448
	// probationShare of an account's size, as a divisor, is kept for new extents.
	probationShare = 2
	// sealedShare of the capacity, likewise, is kept for extents that come from a seal. They may also use free space.
	sealedShare = 8
	// A use is recent until recentShare of the capacity, likewise, has been admitted after it.
	recentShare = 2
	// maxReplacedSize is the largest cached extent that is read again to save a seek.
	maxReplacedSize = 48 << 10
)

// span is the bytes of a segment from start up to but excluding end.
type span struct{ start, end int }

func (s span) getLength() int { return s.end - s.start }

// extent is a range of one data chunk that is being read or has been read.
type extent struct {
	span
	segmentID chunkstore.SegmentID
	// flow has claimed the extent.
	flow      flow
	createdAt missTime
	// runStart is where the run of ascending reads that led to this extent began.
	runStart int
	// usage is nil if the extent has no read-ahead.
	usage *readAheadUsage
	// awaitingFollower is set from a read with read-ahead off until a nearby miss follows it. It
	// is guarded by the partition's mutex.
	awaitingFollower *windowController

	// attemptMutex guards the state of the attempts to read the extent: that of flow, and one for each promotion.
	attemptMutex sync.Mutex
	promotions   []flow
	endedCount   int
	isFinished   bool
	// isDecoding means that an attempt reads other chunks, or waits to.
	isDecoding atomic.Bool
	// isRepeated means that a stalled attempt has started another, which counts as a promotion to flow.
	isRepeated atomic.Bool

	// done publishes the fields after it.
	done      sched.Event
	data      []byte
	isDecoded bool
	err       error
	// failedLayout is the layout with which err occurred.
	failedLayout *segment.Layout

	// account is nil while the extent is in the sealed queue.
	account atomic.Pointer[cacheAccount]
	// servedBytes counts from the extent's last move in the queues, up to just over its length.
	servedBytes atomic.Int64
	// usedAt is cache.clock at the last use that servedBytes counts.
	usedAt atomic.Int64

	// The fields below are guarded by cache.queueMutex.
	queue   *extentQueue
	element *list.Element
	// queuedAt is cache.clock when the extent entered its queue.
	queuedAt  int64
	isRemoved bool
}

// serveSpan returns the bytes of part, which is inside e, and records their use.
func (c *cache) serveSpan(e *extent, part span) []byte {
	if !e.isReused() {
		e.servedBytes.Add(int64(part.getLength()))
		e.usedAt.Store(c.clock.Load())
	}
	if account := e.account.Load(); account != nil {
		account.markUsed()
	}
	if e.usage != nil {
		e.usage.recordUse(part.start-e.start, part.end-e.start)
	}
	return e.data[part.start-e.start : part.end-e.start : part.end-e.start]
}

// isReused reports whether the extent has served more bytes than it holds, which no scan does.
func (e *extent) isReused() bool { return e.servedBytes.Load() > int64(e.getLength()) }

func (e *extent) getCharge() int64 { return int64(e.getLength() + extentOverhead) }

// extentList is the extents of one segment. They are sorted and do not overlap.
type extentList []*extent

// findIndex returns the index of the first extent that ends after offset.
func (l extentList) findIndex(offset int) int {
	index, _ := slices.BinarySearchFunc(l, offset, func(e *extent, offset int) int { return e.end - 1 - offset })
	return index
}

// findExtent returns the extent that contains offset, or nil.
func (l extentList) findExtent(offset int) *extent {
	if index := l.findIndex(offset); index < len(l) && l[index].start <= offset {
		return l[index]
	}
	return nil
}

// findGap returns the largest part of window around the uncached offset that overlaps only small
// extents, and wholly. Those are l[first:last].
func (l extentList) findGap(offset int, window span) (gap span, first, last int) {
	isReplaceable := func(e *extent) bool {
		return e.getLength() <= maxReplacedSize && e.start > window.start && e.end < window.end
	}
	first = l.findIndex(offset)
	last = first
	for first > 0 && isReplaceable(l[first-1]) {
		first--
	}
	for last < len(l) && isReplaceable(l[last]) {
		last++
	}
	if first > 0 {
		window.start = max(window.start, l[first-1].end)
	}
	if last < len(l) {
		window.end = min(window.end, l[last].start)
	}
	return window, first, last
}

type extentQueue struct {
	extents list.List
	size    int64
}

func (q *extentQueue) getOldest() *extent { return q.extents.Front().Value.(*extent) }

type cachePartition struct {
	mutex    sync.RWMutex
	segments map[chunkstore.SegmentID]extentList
	_        [32]byte // Each partition has its own cache line.
}

// cache holds extents. A new extent passes through a FIFO queue, sealed or its account's probation, and moves
// to the account's protected queue only if it is reused or being scanned. A hit takes only a partition's read
// lock. The lock order is a partition's mutex, then queueMutex.
type cache struct {
	partitions [1 << partitionBits]cachePartition
	capacity   int64
	// clock is the bytes that have been admitted.
	clock atomic.Int64

	queueMutex sync.Mutex
	sealed     extentQueue
	accounts   accountSet
	// size and extentCount are of all queues.
	size        int64
	extentCount int
}

func (c *cache) getPartition(id chunkstore.SegmentID) *cachePartition {
	const multiplier = 0x9e3779b97f4a7c15
	return &c.partitions[(uint64(id.Shard)<<40^id.Term<<24^id.Sequence)*multiplier>>(64-partitionBits)]
}

// findReady returns the successfully read extent that contains all of part, or nil.
func (c *cache) findReady(id chunkstore.SegmentID, part span) *extent {
	partition := c.getPartition(id)
	partition.mutex.RLock()
	e := partition.segments[id].findExtent(part.start)
	partition.mutex.RUnlock()
	if e == nil || e.end < part.end || !e.done.IsSet() || e.err != nil {
		return nil
	}
	return e
}

// updateSegment replaces the extents of a segment with the result of update, which must not block.
func (c *cache) updateSegment(id chunkstore.SegmentID, update func(extentList) extentList) {
	partition := c.getPartition(id)
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	extents := update(partition.segments[id])
	if len(extents) == 0 {
		delete(partition.segments, id)
		return
	}
	if partition.segments == nil {
		partition.segments = map[chunkstore.SegmentID]extentList{}
	}
	partition.segments[id] = extents
}

func (c *cache) removeSegment(id chunkstore.SegmentID) {
	c.updateSegment(id, func(extents extentList) extentList {
		c.dequeueExtents(extents...)
		return nil
	})
}

// removeExtent removes e if it is still cached.
func (c *cache) removeExtent(e *extent) {
	c.updateSegment(e.segmentID, func(extents extentList) extentList {
		c.dequeueExtents(e)
		if index := extents.findIndex(e.start); index < len(extents) && extents[index] == e {
			return slices.Delete(extents, index, index+1)
		}
		return extents
	})
}

// dequeueExtents stops charging for extents that leave their extentList.
func (c *cache) dequeueExtents(extents ...*extent) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	for _, e := range extents {
		e.isRemoved = true
		c.moveToQueue(e, nil)
	}
}

func (c *cache) moveToQueue(e *extent, queue *extentQueue) {
	if e.queue != nil {
		e.queue.extents.Remove(e.element)
		e.queue.size -= e.getCharge()
		c.size -= e.getCharge()
		c.extentCount--
	}
	e.queue, e.element = queue, nil
	if queue != nil {
		e.element = queue.extents.PushBack(e)
		e.queuedAt = c.clock.Load()
		queue.size += e.getCharge()
		c.size += e.getCharge()
		c.extentCount++
	}
}

// addSealed caches the data chunks of a new segment. It skips a segment that would leave no space
// for the next one.
func (c *cache) addSealed(layout *segment.Layout, chunks [][][]byte) {
	if int64(2*layout.TileBytes) > c.capacity {
		return
	}
	var added extentList
	splitByChunk(layout, span{0, layout.GetDirectoryOffset()}, func(part span) {
		e := &extent{span: part, segmentID: layout.ID, createdAt: missTime{clock: -runAge.clock}, runStart: part.start}
		e.data = bytes.Join(chunks[len(added)], nil)[:part.getLength()]
		e.done.Set()
		added = append(added, e)
	})
	c.updateSegment(layout.ID, func(extentList) extentList { return slices.Clone(added) })
	for _, e := range added {
		c.admitExtent(e, true)
	}
}

// admitExtent starts charging for an extent that has been read, and evicts others to make space.
func (c *cache) admitExtent(e *extent, isSealed bool) {
	var victims []*extent
	c.queueMutex.Lock()
	if !e.isRemoved {
		queue := &c.sealed
		if !isSealed {
			queue = &c.assignAccount(e).probation
		}
		c.moveToQueue(e, queue)
		c.clock.Add(e.getCharge())
	}
	// The limit ends the loop even if concurrent hits keep every extent reused.
	moveLimit := c.extentCount
	for c.size > c.capacity {
		oldest := c.chooseEvictedQueue().getOldest()
		if moveLimit--; moveLimit >= 0 && oldest.isReused() {
			oldest.servedBytes.Store(0)
			c.moveToQueue(oldest, &c.assignAccount(oldest).protected)
		} else if moveLimit >= 0 && c.isBeingScanned(oldest) {
			c.moveToQueue(oldest, &c.assignAccount(oldest).protected)
		} else {
			c.moveToQueue(oldest, nil)
			victims = append(victims, oldest)
		}
	}
	c.queueMutex.Unlock()
	for _, victim := range victims {
		c.removeExtent(victim)
	}
}

// isBeingScanned reports whether e was used recently, and has much that is not served yet. A scan by
// rows passes over an extent once for each row of a band, and would otherwise read it as often.
func (c *cache) isBeingScanned(e *extent) bool {
	return e.queue != &c.sealed && 8*e.servedBytes.Load() < 7*int64(e.getLength()) && c.clock.Load()-e.usedAt.Load() < c.capacity/recentShare
}

// chooseEvictedQueue requires queueMutex and a cache above its capacity.
func (c *cache) chooseEvictedQueue() *extentQueue {
	if c.sealed.size > c.capacity/sealedShare {
		return &c.sealed
	}
	return c.accounts.chooseEvictedQueue(c.capacity)
}

// assignAccount returns the account of e, and requires queueMutex. Reused extents from seals share the
// account of the zero flow.
func (c *cache) assignAccount(e *extent) *cacheAccount {
	if e.account.Load() == nil {
		e.account.Store(c.accounts.openAccount(e.flow, e.createdAt.clock))
	}
	return e.account.Load()
}

func (c *cache) getSize() int64 {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	return c.size
}
