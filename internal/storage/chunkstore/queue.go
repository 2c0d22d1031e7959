package chunkstore

import (
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

// ioClass is a class of the disk scheduler. Lower values have priority.
type ioClass uint8

const (
	classInteractive ioClass = iota
	classBulk
	classSeal
	classBackground
	classCount
)

var (
	// minSharePercent is the disk time that a class gets while higher ones saturate the disk.
	minSharePercent = [classCount]time.Duration{classBulk: 25, classSeal: 25, classBackground: 10}
	// creditThreshold is the credit from which a class claims its share. Bulk reads are always waiting,
	// and would otherwise interleave with every viewport.
	creditThreshold = [classCount]time.Duration{classBulk: 20 * time.Millisecond}
	// maxQueuedTime is the estimated service time ahead of a request at which its class refuses it.
	maxQueuedTime = [classCount]time.Duration{time.Second, time.Second, 2 * time.Second, time.Second}
	// maxParallelCount is the number of concurrent I/Os of a class on a parallel disk.
	maxParallelCount = [classCount]int{64, 64, 8, 8}
)

const (
	// sliceSize is the largest I/O on a serial disk: 3 ms of transfer.
	sliceSize = 512 << 10
	// maxMergeGap is the largest range that is read only to join two reads.
	maxMergeGap    = 32 << 10
	maxQueuedCount = 4096
	maxQueuedBytes = 256 << 20
	// pacedParallelCount replaces maxParallelCount for background work under foreground load.
	pacedParallelCount = 2
	loadWindow         = 500 * time.Millisecond
	// maxBackgroundRunTime is the service time after which a background transfer pauses although it has more slices.
	maxBackgroundRunTime = 50 * time.Millisecond

	// An I/O is slow if it takes slowSeekTime, or from largeIOSize up, is below slowBytesPerSecond.
	slowSeekTime       = 2 * time.Millisecond
	slowBytesPerSecond = 250e6
	largeIOSize        = 256 << 10
	// A slow I/O adds slowWeight to the score and a fast one subtracts 1. The gap between
	// parallelScore and serialScore is the hysteresis.
	slowWeight    = 3
	parallelScore = 16
	serialScore   = 32
	maxScore      = 64
)

// transfer is one read or write. offset and length are those of the part that remains.
type transfer struct {
	class   ioClass
	flowID  Flow
	cause   device.Cause
	isWrite bool
	write   writeMethod
	offset  int64
	length  int
	// isStarted marks a transfer that has completed a slice.
	isStarted bool
	signal    sched.Signal

	// flow is set when the transfer is added to the queue.
	flow *flowState
	// The queue sets these before the transfer runs: the size of its next I/O, and the reads that
	// this I/O serves too.
	ioSize    int
	followers []*transfer
	// The transfer that serves a follower sets these.
	isServed bool
	data     []byte
	err      error
}

func (t *transfer) getEnd() int64 { return t.offset + int64(t.length) }

func (t *transfer) countSlices() int { return t.length/(sliceSize+1) + 1 }

type classQueue struct {
	waiting     []*transfer
	flows       flowSet
	byteCount   int
	activeCount int
	// credit is the disk time that the class is owed under its minimum share.
	credit time.Duration
}

func (c *classQueue) take(index int) *transfer {
	taken := c.waiting[index]
	c.waiting = slices.Delete(c.waiting, index, index+1)
	taken.flow.sliceCount -= taken.countSlices()
	c.byteCount -= taken.length
	return taken
}

// ioQueue decides the order of one disk's I/O. It does no I/O and has no lock. A serial disk,
// whose I/Os are slow, gets one slice at a time; a parallel disk gets several whole transfers.
type ioQueue struct {
	classes     [classCount]classQueue
	activeCount int
	headOffset  int64

	isSerial        bool
	slowScore       int
	meanServiceTime time.Duration

	// The foreground service time of the load window from windowStart, and of the one before.
	windowStart               time.Duration
	currentLoad, previousLoad time.Duration
	backgroundResumesAt       time.Duration
	// backgroundRunTime is the background service time since the last pause.
	backgroundRunTime time.Duration
}

func newIOQueue() ioQueue { return ioQueue{isSerial: true, slowScore: serialScore} }

// isFull is false for a flow that has nothing queued, so no other flow can exclude it.
func (q *ioQueue) isFull(class ioClass, flow Flow) bool {
	queue := &q.classes[class]
	aheadCount := queue.flows.countSlicesAhead(flow)
	return aheadCount > 0 && (time.Duration(aheadCount)*q.meanServiceTime >= maxQueuedTime[class] ||
		len(queue.waiting) >= maxQueuedCount || queue.byteCount >= maxQueuedBytes)
}

func (q *ioQueue) add(added *transfer) {
	queue := &q.classes[added.class]
	queue.waiting = append(queue.waiting, added)
	added.flow = queue.flows.openFlow(added.flowID, q.headOffset)
	added.flow.sliceCount += added.countSlices()
	queue.byteCount += added.length
}

// getForegroundLoad returns the foreground's service time in a recent loadWindow.
func (q *ioQueue) getForegroundLoad(now time.Duration) time.Duration {
	if elapsed := now - q.windowStart; elapsed >= 2*loadWindow {
		q.windowStart, q.previousLoad, q.currentLoad = now, 0, 0
	} else if elapsed >= loadWindow {
		q.windowStart, q.previousLoad, q.currentLoad = q.windowStart+loadWindow, q.currentLoad, 0
	}
	return max(q.previousLoad, q.currentLoad)
}

func (q *ioQueue) canStart(class ioClass, now time.Duration) bool {
	queue := &q.classes[class]
	switch {
	case len(queue.waiting) == 0:
		return false
	case q.isSerial:
		return q.activeCount == 0 && (class != classBackground || now >= q.backgroundResumesAt)
	case class == classBackground && q.getForegroundLoad(now) > 0:
		return queue.activeCount < pacedParallelCount
	default:
		return queue.activeCount < maxParallelCount[class]
	}
}

func (q *ioQueue) getOwedTime(class ioClass) time.Duration {
	return q.classes[class].credit - creditThreshold[class]
}

// chooseClass prefers the class that is owed the most time, and then the highest priority.
func (q *ioQueue) chooseClass(now time.Duration) (chosen ioClass, isFound bool) {
	for class := range classCount {
		if q.canStart(class, now) && (!isFound || q.getOwedTime(class) > max(q.getOwedTime(chosen), 0)) {
			chosen, isFound = class, true
		}
	}
	return chosen, isFound
}

func (c *classQueue) findFirst(flow *flowState) int {
	return slices.IndexFunc(c.waiting, func(candidate *transfer) bool { return candidate.flow == flow })
}

// chooseIndex continues a started transfer, or else follows the one-way elevator of flow. Writes go in
// arrival order, because new slots ascend and would starve a write to a reused one.
func (c *classQueue) chooseIndex(flow *flowState) int {
	first := c.findFirst(flow)
	best := first
	for index, candidate := range c.waiting {
		if candidate.isStarted {
			return index
		}
		// As unsigned values, the offsets behind the elevator sort last.
		if candidate.flow == flow && !c.waiting[first].isWrite && uint64(candidate.offset-flow.nextOffset) < uint64(c.waiting[best].offset-flow.nextOffset) {
			best = index
		}
	}
	return best
}

// startNext returns the transfer that may run now, or nil.
func (q *ioQueue) startNext(now time.Duration) *transfer {
	class, isFound := q.chooseClass(now)
	if !isFound {
		return nil
	}
	queue := &q.classes[class]
	queue.activeCount++
	q.activeCount++
	flow := queue.flows.chooseFlow()
	if !q.isSerial {
		next := queue.take(queue.findFirst(flow))
		next.flow.activeCount++
		next.ioSize = next.length
		return next
	}
	next := queue.take(queue.chooseIndex(flow))
	next.flow.activeCount++
	next.ioSize = next.length
	if next.length > sliceSize {
		// A slice that ended inside a block would make the next one seek back to read that block again.
		next.ioSize = sliceSize - int(next.offset%device.BlockSize)
	}
	if !next.isWrite && !next.isStarted {
		queue.mergeReads(next)
		if class == classInteractive {
			q.classes[classBulk].takeCoveredReads(next)
		}
	}
	next.flow.nextOffset = next.offset + int64(next.ioSize)
	return next
}

// mergeReads extends the I/O of first, up to sliceSize, over the reads that follow it closely.
func (c *classQueue) mergeReads(first *transfer) {
	for first.length <= sliceSize {
		index := slices.IndexFunc(c.waiting, func(other *transfer) bool {
			return !other.isWrite && !other.isStarted && other.cause == first.cause && other.offset >= first.offset &&
				other.offset <= first.offset+int64(first.ioSize)+maxMergeGap && other.getEnd() <= first.offset+sliceSize
		})
		if index < 0 {
			return
		}
		follower := c.take(index)
		first.followers = append(first.followers, follower)
		first.ioSize = max(first.ioSize, int(follower.getEnd()-first.offset))
	}
}

// takeCoveredReads makes followers of the reads that lie within the I/O of first.
func (c *classQueue) takeCoveredReads(first *transfer) {
	for index := len(c.waiting) - 1; index >= 0; index-- {
		if other := c.waiting[index]; !other.isStarted && other.offset >= first.offset && other.getEnd() <= first.offset+int64(first.ioSize) {
			first.followers = append(first.followers, c.take(index))
		}
	}
}

// finishIO accounts for the I/O that startNext granted to done.
func (q *ioQueue) finishIO(done *transfer, serviceTime, now time.Duration) {
	q.activeCount--
	q.classes[done.class].activeCount--
	done.flow.activeCount--
	done.flow.usedTime += serviceTime
	q.measureDisk(done, serviceTime)
	for class := range classCount {
		queue := &q.classes[class]
		if len(queue.waiting) > 0 || queue.credit < 0 {
			queue.credit += serviceTime * minSharePercent[class] / 100
		}
		if class == done.class && queue.credit > 0 {
			// Only the time that was taken ahead of higher classes is charged.
			queue.credit = min(queue.credit-serviceTime, serviceTime)
		}
	}
	load := q.getForegroundLoad(now)
	if done.class != classBackground {
		q.currentLoad += serviceTime
		return
	}
	// After a pause, the next slice would need another seek. Foreground work still goes between two slices.
	if q.backgroundRunTime += serviceTime; done.ioSize < done.length && q.backgroundRunTime < maxBackgroundRunTime {
		return
	}
	// Background work gets all of an idle disk, and its minimum share from 45% load up.
	sharePercent := max(100-200*load/loadWindow, minSharePercent[classBackground])
	q.backgroundResumesAt = now + min(q.backgroundRunTime*(100-sharePercent)/sharePercent, loadWindow)
	q.backgroundRunTime = 0
}

func (q *ioQueue) measureDisk(done *transfer, serviceTime time.Duration) {
	isSequential := done.offset == q.headOffset
	q.headOffset = done.offset + int64(done.ioSize)
	sliceTime := serviceTime / time.Duration(done.ioSize/(sliceSize+1)+1)
	q.meanServiceTime += (sliceTime - q.meanServiceTime) / 16
	threshold := slowSeekTime
	if done.ioSize >= largeIOSize {
		threshold = time.Duration(int64(done.ioSize) * int64(time.Second) / slowBytesPerSecond)
	} else if isSequential {
		return
	}
	if serviceTime >= threshold {
		q.slowScore = min(q.slowScore+slowWeight, maxScore)
	} else {
		q.slowScore = max(q.slowScore-1, 0)
	}
	q.isSerial = q.slowScore >= serialScore || (q.isSerial && q.slowScore > parallelScore)
}
