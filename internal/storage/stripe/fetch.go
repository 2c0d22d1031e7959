package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

const (
	// minDecodeWeight for each input makes the decode limits bound the number of decodes too.
	minDecodeWeight = 16 << 10
	// maxAvoidedChunkCount keeps the decodes around slow nodes within those that the loss of two nodes causes.
	maxAvoidedChunkCount = 2
	// minToleratingLength exceeds the range that a read of one ordinary tile fetches.
	minToleratingLength = 32 << 10
	minSpareDelay       = 10 * time.Millisecond
	// A client's decode keeps the weight of its missing inputs, plus its whole weight divided by tailDivisor.
	// The limits exist for the bytes in transit, and one slow node would otherwise hold up all decodes.
	tailDivisor             = 4
	clientDecodeTimeout     = 5 * time.Second
	backgroundDecodeTimeout = 5 * time.Minute
)

var errObsolete = fmt.Errorf("%w: %w: the first caller no longer waits for the range", ErrUnreadable, chunkstore.ErrBusy)

// fetchRequest asks for the same range of one or more chunks of a segment.
type fetchRequest struct {
	layout *segment.Layout
	// targets has the requested positions.
	targets        []int
	offset, length int
	// isVerified reads whole chunks, and checks inputs and outputs against the layout's checksums.
	isVerified bool
	// isExhaustive reads every chunk of the segment.
	isExhaustive bool
	priority     chunkstore.Priority
	flow         chunkstore.Flow
	cause        device.Cause
	// sourceInterval separates the reads of the chunks that are decoded.
	sourceInterval time.Duration
	// sourceCosts, unless nil, is indexed by position. Among equally healthy chunks, a decode reads the cheapest.
	sourceCosts []int
	// route is nil unless an earlier fetch was cut off from too many chunks.
	route *relayRoute
	// extent and caller are nil except for a client's read. Other fetches may be reading the same extent.
	extent *extent
	caller Caller
}

// fetch reads its targets, and if they fail or are slow, enough other chunks to decode them.
type fetch struct {
	fetchRequest
	store      *store
	clusterMap *clustermap.Map
	signal     sched.Signal
	startedAt  time.Duration
	isStarted  []bool
	sentAt     []time.Duration
	// heldWeight is the fetch's part of the decode memory.
	heldWeight int64
	// nextRoute is set if the fetch must start again through a relay.
	nextRoute *relayRoute
	isEnded   atomic.Bool
	// hedgeCause is why other chunks than the targets are read.
	hedgeCause string

	mutex    sync.Mutex
	progress fetchProgress
	ranges   [][]byte
	failures []error
}

type fetchProgress struct {
	pendingCount, readCount, failedCount int
	readTargetCount, failedTargetCount   int
	lastErr                              error
}

// fetchRanges returns ranges indexed by position, which include the request's targets, and whether
// any target was decoded.
func (s *store) fetchRanges(request fetchRequest) (ranges [][]byte, isDecoded bool, err error) {
	width := request.layout.GetWidth()
	f := &fetch{
		fetchRequest: request, store: s, clusterMap: s.getMap(), signal: s.Scheduler.NewSignal(), startedAt: s.Scheduler.Now(),
		isStarted: make([]bool, width), sentAt: make([]time.Duration, width), ranges: make([][]byte, width), failures: make([]error, width),
	}
	err = f.readChunks()
	f.cancelReads()
	if f.nextRoute != nil {
		f.releaseMemory()
		request.route = f.nextRoute
		return s.fetchRanges(request)
	}
	defer f.releaseMemory()
	if err != nil {
		return nil, false, err
	}
	return f.decodeTargets()
}

// readChunks returns once no further response can change the result.
func (f *fetch) readChunks() error {
	if f.hedgeCause = f.readTargets(); f.hedgeCause == "" {
		return nil
	}
	timeout, scheduler := clientDecodeTimeout, f.store.Scheduler
	if f.priority == chunkstore.PriorityBackground {
		f.hedgeCause, timeout = causeBackground, backgroundDecodeTimeout
	} else {
		defer func(startedAt time.Duration) { latency.ReadDecode.Record(scheduler.Now() - startedAt) }(scheduler.Now())
	}
	latency.CountHedge(f.hedgeCause)
	if f.extent != nil {
		f.extent.isDecoding.Store(true)
	}
	if hasMemory := f.waitForMemory(timeout); f.isObsolete() {
		return errObsolete
	} else if hasMemory {
		f.nextRoute = f.readSources()
	} else if !f.isComplete(f.getProgress()) {
		return fmt.Errorf("%w: %w: no memory for a degraded read within %v", ErrUnreadable, chunkstore.ErrBusy, timeout)
	}
	return nil
}

func (f *fetch) getDecodeWeight() int64 {
	return int64(f.layout.DataCount * max(f.length, minDecodeWeight))
}

// acquireMemory reports whether the fetch holds the memory for a decode within timeout.
func (f *fetch) acquireMemory(timeout time.Duration) bool {
	if f.heldWeight == 0 && f.store.decodeMemory[f.priority].Acquire(uint64(f.flow), f.getDecodeWeight(), timeout) {
		f.heldWeight = f.getDecodeWeight()
	}
	return f.heldWeight > 0
}

// waitForMemory is acquireMemory, but it ends early if the targets arrive.
func (f *fetch) waitForMemory(timeout time.Duration) bool {
	for ; timeout > maxHedgeCheckInterval && f.getProgress().pendingCount > 0; timeout -= maxHedgeCheckInterval {
		if f.acquireMemory(maxHedgeCheckInterval) {
			return true
		}
	}
	return f.heldWeight > 0 || !f.isComplete(f.getProgress()) && f.acquireMemory(timeout)
}

func (f *fetch) releaseMemory() { f.reduceMemory(0) }

// reduceMemory releases what the fetch holds beyond weight.
func (f *fetch) reduceMemory(weight int64) {
	if f.heldWeight > weight {
		f.store.decodeMemory[f.priority].Release(uint64(f.flow), f.heldWeight-weight)
		f.heldWeight = weight
	}
}

// isObsolete reports whether another fetch has provided the result, or its caller has gone.
func (f *fetch) isObsolete() bool {
	return f.extent != nil && f.extent.done.IsSet() || f.caller != nil && f.caller.IsStopped()
}

func (f *fetch) getProgress() fetchProgress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.progress
}

func (f *fetch) isComplete(progress fetchProgress) bool {
	return progress.readTargetCount == len(f.targets) || progress.readCount >= f.layout.DataCount
}

// sourceRank orders the chunks that a fetch can read, best first.
type sourceRank int

const (
	sourceUp sourceRank = iota
	sourceUnresponsive
	sourceDemoted
	sourceDown
)

func (f *fetch) getSourceRank(position int) sourceRank {
	id := f.layout.Chunks[position].Node
	switch node := f.clusterMap.GetNode(id); {
	case node == nil || node.State != clustermap.NodeUp:
		return sourceDown
	case node.HasSlowChunks() && !f.toleratesOutages(node) && !f.toleratesSlowNode(node, position):
		return sourceDemoted
	case f.store.health.getNode(id).isUnresponsive && !f.isRelayed(position):
		return sourceUnresponsive
	}
	return sourceUp
}

// toleratesOutages reports whether a bulk fetch reads from node between its outages. A decode reads DataCount times the
// bytes, which costs a scan more than a hedge at the start of each outage. A short read is quicker to decode.
func (f *fetch) toleratesOutages(node *clustermap.Node) bool {
	return f.priority == chunkstore.PriorityBulk && f.length >= minToleratingLength && node.Demotion.Fault == clustermap.FaultFlapping && node.SlowDisk == ""
}

// toleratesSlowNode reports whether a client reads the target at position from its demoted node, and hedges it like
// any other. Each avoided chunk adds DataCount reads, and on busy machines that load would make further nodes slow.
func (f *fetch) toleratesSlowNode(node *clustermap.Node, position int) bool {
	if !slices.Contains(f.targets, position) {
		return false
	}
	avoidedCount := 0
	for _, chunk := range f.layout.Chunks {
		if !f.clusterMap.GetNode(chunk.Node).IsInNormalService() {
			avoidedCount++
		}
	}
	return node.IsSlow() && avoidedCount > maxAvoidedChunkCount || f.priority != chunkstore.PriorityBackground && !f.isDemotionRare()
}

// isImpossible reports whether a target has failed and cannot be decoded. If a chunk is missing, its
// segment has probably just been freed, so a client does not wait for a slow disk or an unresponsive node.
func (f *fetch) isImpossible(progress fetchProgress, isHedged bool) bool {
	failedCount, failedTargetCount := progress.failedCount, progress.failedTargetCount
	if isHedged && f.priority != chunkstore.PriorityBackground && errors.Is(progress.lastErr, chunkstore.ErrMissing) {
		if failedCount > f.layout.ParityCount {
			return true
		}
		failedCount, failedTargetCount = failedCount+f.countUnresponsive(listPositions(f.layout)), failedTargetCount+f.countUnresponsive(f.targets)
	}
	return failedCount > f.layout.ParityCount && failedTargetCount > 0
}

// readSources reads other chunks until the fetch is complete or impossible. It keeps DataCount
// reads successful or pending, not counting slow targets, and reads all chunks after a hedge delay.
// It returns a route if the fetch should start again through a relay.
func (f *fetch) readSources() *relayRoute {
	var sources []int
	ranks := make([]sourceRank, len(f.isStarted))
	for position, isStarted := range f.isStarted {
		if !isStarted {
			sources, ranks[position] = append(sources, position), f.getSourceRank(position)
		}
	}
	if f.sourceCosts != nil {
		slices.SortStableFunc(sources, func(a, b int) int { return f.sourceCosts[a] - f.sourceCosts[b] })
	}
	slices.SortStableFunc(sources, func(a, b int) int { return int(ranks[a] - ranks[b]) })
	startedTargetCount := len(f.isStarted) - len(sources)
	startedAt := f.store.Scheduler.Now()
	hedgeAt := startedAt + f.getHedgeDelay()
	spareAt, readsSpares := hedgeAt, false
	for isHedged := f.isExhaustive; ; {
		progress := f.getProgress()
		if (f.isComplete(progress) || f.isImpossible(progress, isHedged)) && (!f.isExhaustive || len(sources) == 0) {
			return f.findRoute(probeHedgeDelay)
		}
		pendingTargetCount := max(0, startedTargetCount-progress.readTargetCount-progress.failedTargetCount)
		startCount := f.layout.DataCount - progress.readCount - (progress.pendingCount - pendingTargetCount)
		if isHedged || readsSpares {
			startCount = len(sources)
		}
		for ; startCount > 0 && len(sources) > 0; startCount-- {
			f.startRead(sources[0])
			sources = sources[1:]
			if f.sourceInterval > 0 && startCount > 1 {
				sched.Sleep(f.store.Scheduler, f.sourceInterval)
			}
		}
		if f.priority != chunkstore.PriorityBackground {
			weight, missingCount := f.getDecodeWeight(), f.layout.DataCount-progress.readCount
			f.reduceMemory(weight*int64(missingCount)/int64(f.layout.DataCount) + weight/tailDivisor)
		}
		if isHedged {
			if route := f.findRoute(0); route != nil {
				return route
			}
			f.repeatIfStalled()
			f.signal.Wait(context.Background(), probeHedgeDelay)
			continue
		}
		now := f.store.Scheduler.Now()
		if spareAt == hedgeAt && f.priority == chunkstore.PriorityInteractive && f.layout.DataCount-progress.readCount <= min(len(sources), progress.readCount/2) {
			// The spare chunks can replace all pending ones, once those have taken twice as long as the others.
			spareAt = min(now+max(now-startedAt, minSpareDelay), hedgeAt)
		}
		switch {
		case f.signal.Wait(context.Background(), max(spareAt-now, 1)):
		case spareAt < hedgeAt:
			spareAt, readsSpares = hedgeAt, true
		default:
			isHedged = true
			f.recordOverdueReads(startedAt)
		}
	}
}

func (f *fetch) decodeTargets() (ranges [][]byte, isDecoded bool, err error) {
	f.mutex.Lock()
	ranges, progress := slices.Clone(f.ranges), f.progress
	f.mutex.Unlock()
	if progress.readTargetCount == len(f.targets) {
		return ranges, false, nil
	}
	if progress.readCount < f.layout.DataCount && progress.lastErr == nil {
		return nil, false, errObsolete
	}
	if progress.readCount < f.layout.DataCount {
		return nil, false, fmt.Errorf("%w: segment %v: %w", ErrUnreadable, f.layout.ID, progress.lastErr)
	}
	f.store.decodeCount.Add(1)
	latency.CountDecode(f.hedgeCause)
	if err := f.layout.Decode(ranges, f.targets...); err != nil {
		return nil, false, err
	}
	for _, position := range f.targets {
		if f.isVerified && wire.Checksum(ranges[position]) != f.layout.Chunks[position].Checksum {
			return nil, false, fmt.Errorf("%w: segment %v: decoded chunk %d fails its checksum", ErrUnreadable, f.layout.ID, position)
		}
	}
	return ranges, true, nil
}
