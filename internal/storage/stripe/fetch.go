package stripe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	minToleratingLength     = 32 << 10
	clientDecodeTimeout     = 5 * time.Second
	backgroundDecodeTimeout = 5 * time.Minute
)

var errUnknownNode = errors.New("node is not in the cluster map, or is removed")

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
}

// fetch reads its targets, and if they fail or are slow, enough other chunks to decode them.
type fetch struct {
	fetchRequest
	store      *store
	clusterMap *clustermap.Map
	signal     sched.Signal
	startedAt  time.Duration
	isStarted  []bool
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
		isStarted: make([]bool, width), ranges: make([][]byte, width), failures: make([]error, width),
	}
	memory, timeout := s.decodeMemory[request.priority], clientDecodeTimeout
	if request.priority == chunkstore.PriorityBackground {
		timeout = backgroundDecodeTimeout
	}
	weight := int64(request.layout.DataCount * max(request.length, minDecodeWeight))
	if f.hedgeCause = f.readTargets(); f.hedgeCause != "" {
		if request.priority == chunkstore.PriorityBackground {
			f.hedgeCause = causeBackground
		} else {
			defer func(startedAt time.Duration) { latency.ReadDecode.Record(s.Scheduler.Now() - startedAt) }(s.Scheduler.Now())
		}
		latency.CountHedge(f.hedgeCause)
		if memory.Acquire(uint64(request.flow), weight, timeout) {
			if request.route = f.readSources(); request.route != nil {
				memory.Release(uint64(request.flow), weight)
				return s.fetchRanges(request)
			}
			defer memory.Release(uint64(request.flow), weight)
		} else if !f.isComplete(f.getProgress()) {
			return nil, false, fmt.Errorf("%w: %w: no memory for a degraded read within %v", ErrUnreadable, chunkstore.ErrBusy, timeout)
		}
	}
	return f.decodeTargets()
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

// toleratesSlowNode reports whether the target at position is read from node although that is slow. Each avoided chunk
// adds DataCount reads, and on busy machines that load would make further nodes slow.
func (f *fetch) toleratesSlowNode(node *clustermap.Node, position int) bool {
	if !node.IsSlow() || !slices.Contains(f.targets, position) {
		return false
	}
	avoidedCount := 0
	for _, chunk := range f.layout.Chunks {
		if !f.clusterMap.GetNode(chunk.Node).IsInNormalService() {
			avoidedCount++
		}
	}
	return avoidedCount > maxAvoidedChunkCount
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
	for isHedged := f.isExhaustive; ; {
		progress := f.getProgress()
		if (f.isComplete(progress) || f.isImpossible(progress, isHedged)) && (!f.isExhaustive || len(sources) == 0) {
			return f.findRoute(probeHedgeDelay)
		}
		pendingTargetCount := max(0, startedTargetCount-progress.readTargetCount-progress.failedTargetCount)
		startCount := f.layout.DataCount - progress.readCount - (progress.pendingCount - pendingTargetCount)
		if isHedged {
			startCount = len(sources)
		}
		for ; startCount > 0 && len(sources) > 0; startCount-- {
			f.startRead(sources[0])
			sources = sources[1:]
			if f.sourceInterval > 0 && startCount > 1 {
				sched.Sleep(f.store.Scheduler, f.sourceInterval)
			}
		}
		if isHedged {
			if route := f.findRoute(0); route != nil {
				return route
			}
			f.signal.Wait(context.Background(), probeHedgeDelay)
		} else if isHedged = !f.signal.Wait(context.Background(), max(hedgeAt-f.store.Scheduler.Now(), 1)); isHedged {
			f.recordOverdueReads(startedAt)
		}
	}
}

func (f *fetch) startRead(position int) {
	f.isStarted[position] = true
	latency.CountChunkRead(cmp.Or(f.hedgeCause, priorityCauses[f.priority]), f.length)
	f.mutex.Lock()
	f.progress.pendingCount++
	f.mutex.Unlock()
	f.store.Scheduler.Go(func() {
		data, err := f.readChunk(position)
		targetCount := 0
		if slices.Contains(f.targets, position) {
			targetCount = 1
		}
		f.mutex.Lock()
		f.progress.pendingCount--
		f.failures[position] = err
		if err == nil {
			f.ranges[position] = data
			f.progress.readCount++
			f.progress.readTargetCount += targetCount
		} else {
			f.progress.lastErr = fmt.Errorf("chunk %d on node %d: %w", position, f.layout.Chunks[position].Node, err)
			f.progress.failedCount++
			f.progress.failedTargetCount += targetCount
		}
		f.mutex.Unlock()
		f.signal.Notify()
	})
}

func (f *fetch) readChunk(position int) (data []byte, err error) {
	s, id := f.store, f.layout.GetChunkID(position)
	node := f.clusterMap.GetNode(f.layout.Chunks[position].Node)
	if node == nil || node.State == clustermap.NodeRemoved {
		return nil, errUnknownNode
	}
	startedAt := s.Scheduler.Now()
	read := func(chunks chunkstore.Client) (err error) {
		if f.isVerified {
			data, err = chunks.ReadVerified(node.Address, id, f.priority, f.cause)
		} else {
			data, err = chunks.Read(node.Address, chunkstore.Extent{Chunk: id, Offset: f.offset, Length: f.length, Flow: f.flow}, f.priority, f.cause)
		}
		return err
	}
	// The result of a relayed read says nothing about the direct path.
	if f.isRelayed(position) {
		err = read(s.Chunks.NewRelayed(f.route.node.Address))
	} else {
		err = s.callNode(node.ID, func() error { return read(s.Chunks) })
	}
	if err != nil {
		return nil, err
	}
	if len(data) != f.length || f.isVerified && wire.Checksum(data) != f.layout.Chunks[position].Checksum {
		s.Logger.Error("chunk does not match its layout", "segment", id.Segment, "position", position, "node", node.ID)
		return nil, chunkstore.ErrMissing
	}
	if f.priority != chunkstore.PriorityBackground {
		elapsed := s.Scheduler.Now() - startedAt
		chunkLatencies[f.priority].Record(elapsed)
		s.health.recordReadLatency(f.priority, elapsed)
	}
	return data, nil
}

func (f *fetch) decodeTargets() (ranges [][]byte, isDecoded bool, err error) {
	f.mutex.Lock()
	ranges, progress := slices.Clone(f.ranges), f.progress
	f.mutex.Unlock()
	if progress.readTargetCount == len(f.targets) {
		return ranges, false, nil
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
