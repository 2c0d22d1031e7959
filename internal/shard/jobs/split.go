package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/rpc"
)

// A split copies the upper parts of a shard's index into new Raft groups, the children, on any nodes.
// Staged tiles are copied, and segments are referenced, so no segment is rewritten.
//
//  1. The control group reserves all children in one map version. Clients do not see them.
//  2. The parent's leader copies their ranges, and then the keys that clients have changed meanwhile.
//  3. It refuses writes to the ranges, and copies the last changes.
//  4. It commits the handoff, with a reference for each segment that a child refers to.
//  5. It activates the children, has the control group publish them in one map version, and drops
//     its own entries.
//
// A new leader starts step 2 again under a later attempt, or continues at step 5.

const (
	// maxCatchUpRounds bounds the rounds of step 2 after the first, and maxChangedKeys their backlog.
	maxCatchUpRounds = 16
	maxChangedKeys   = 1 << 20
	// finalChangeCount is the backlog for each child from which step 3 starts.
	finalChangeCount = importSliceCount / 4
	splitCallTimeout = 5 * time.Second
	// maxSealWait bounds the time for which step 2 waits for running seals.
	maxSealWait = 2 * time.Second
	// maxHandoffWait bounds the time for which a refusal is held back during steps 3 to 5.
	maxHandoffWait = 500 * time.Millisecond
)

// ErrAttemptReplaced is a child's refusal of a step of an earlier attempt.
var ErrAttemptReplaced = errors.New("child has begun another import")

// SplitRegistry is the control group's part of a split. Both methods block and are idempotent.
type SplitRegistry interface {
	// ReserveShards adds a pending child for each of the ascending ranges, unless parent has children.
	ReserveShards(parent clustermap.ShardID, ranges []tile.Range) error
	// PublishShards moves the ranges of a pending child and its siblings from their parent to them.
	PublishShards(child clustermap.ShardID) error
}

// Splitter decides when a shard splits, and runs the split.
type Splitter struct {
	*environment
	sealer       *Sealer
	load         loadTracker
	attemptCount uint64
	// copy is the running attempt, or nil.
	copy *splitCopy
	// handoff is the event that ends the latest step 3, once the children are published or it has failed.
	handoff atomic.Pointer[sched.Event]
	pacer   splitPacer
	// refreshedMapVersion is that of the map which confirmRange has fetched, or 0.
	refreshedMapVersion atomic.Uint64
	// forbiddenStart is empty, or a key in the shard's only hash at which it may not split. Only the running task sets it.
	forbiddenStart tile.RoutingKey
}

// noteChanges records the records that applied entries have named. The caller holds the runner's lock.
func (s *Splitter) noteChanges(applied *state.Applied) {
	if s.copy == nil {
		return
	}
	for index := range applied.Records {
		s.copy.noteChange(applied.Records[index].Key)
	}
	for _, block := range applied.RemovedBlocks {
		// After the handoff, the shard drops the blocks of its children.
		if s.state.GetRangeState().Phase == state.PhaseActive {
			for key := range block.VisitEntries {
				s.copy.noteChange(key)
			}
		}
	}
}

// RecordRead counts a read of key towards the shard's load.
func (s *Splitter) RecordRead(key tile.RoutingKey) { s.load.record(key, 1, s.term.Scheduler.Random) }

// GetLoadTotal returns the leader's work for the reads and writes of its term, in tile reads.
func (s *Splitter) GetLoadTotal() int64 {
	s.load.mutex.Lock()
	defer s.load.mutex.Unlock()
	return s.load.earlierLoad + s.load.load.Load() - (writeLoad-leaderWriteLoad)*s.load.writeCount.Load()
}

// RecordWrite counts a write of key towards the shard's load.
func (s *Splitter) RecordWrite(key tile.RoutingKey) {
	s.load.record(key, writeLoad, s.term.Scheduler.Random)
	s.load.writeCount.Add(1)
}

// WaitForCopy returns once the running copy, if there is one, admits a write of keys.
func (s *Splitter) WaitForCopy(keys []tile.RoutingKey) { s.pacer.waitForTokens(s.term.Scheduler, keys) }

// scheduleSplit continues a split, or starts one that is due. The caller holds the runner's lock.
func (s *Splitter) scheduleSplit(clusterMap *clustermap.Map) {
	memberCount := clustermap.CountMembers(clusterMap.Nodes)
	s.load.crowding = computeCrowding(len(clusterMap.Shards)+len(clusterMap.PendingShards), memberCount)
	s.load.addDecodes(s.state.GetMissedTileCount())
	hotKeys := s.load.findSplitKeys(s.term.Now(), s.state.GetRange(), memberCount)
	tileWeight := getTileWeight(s.state.GetTotals())
	weight := tileWeight + s.catalogSweeper.GetRecordCount()
	if s.node.splits == nil || !s.runner.canStart(jobSplit) {
		return
	}
	isOversize := float64(weight) > float64(s.node.splitTileCount)*s.load.crowding
	var work func() error
	switch {
	case s.CheckRange(clusterMap, s.state.GetRange()) != nil:
		work = s.confirmRange
	case s.state.GetRangeState().Phase == state.PhaseHandingOff:
		work = s.resumeSplit
	case slices.ContainsFunc(clusterMap.PendingShards, s.isOwnChild):
		if s.adoption.isPending(clusterMap) {
			return // A child does not search the orphans of its parent.
		}
		if clusterMap.HasLevel(clustermap.Level4) && !clusterMap.IsRecoveryReported(s.term.ID, s.term.Number) {
			return // A child would serve listings from a catalog that the recovery has yet to rebuild.
		}
		s.copy = s.newSplitCopy(s.listChildren(clusterMap))
		work = s.copy.run
	case len(s.listChildren(clusterMap)) > 0:
		// The split has ended, but a forced recovery of the control group may have lost the publication.
		work = func() error { return s.node.splits.PublishShards(s.listChildren(clusterMap)[0].ID) }
	case !clusterMap.PermitsBoundary(s.forbiddenStart):
		return // Another search would read half of the index in vain.
	case s.sealer.isBacklogBlocked:
		return // The journals may have no space for a copy of the staged tiles.
	case (len(hotKeys) > 0 || isOversize) && !s.capacity.admitsSeals():
		return // No space is reserved for the checkpoints of more shards.
	case len(hotKeys) > 0:
		work = func() error { return s.reserveChildren(hotKeys...) }
	case isOversize:
		work = func() (err error) {
			// An unfinished sweep has counted only the first catalog records.
			if weight > tileWeight {
				if weight, err = s.measureWeight(); err != nil {
					return err
				}
			}
			middleKey, err := s.FindMiddleKey(weight)
			if err != nil {
				return err
			}
			return s.reserveChildren(middleKey)
		}
	default:
		return
	}
	s.runner.start(task{kind: jobSplit, run: work, finish: func(error) {
		s.copy = nil
		clear(s.retention.pinned)
		s.sealer.notifyProgress()
	}})
}

// isOwnChild reports whether a pending shard waits to be filled by this one.
func (s *Splitter) isOwnChild(pending clustermap.Shard) bool {
	return pending.Parent == s.term.ID && s.state.GetRange().Contains(pending.Range.Start)
}

// listChildren returns the shard's pending children in key order.
func (s *Splitter) listChildren(clusterMap *clustermap.Map) []clustermap.Shard {
	children := slices.DeleteFunc(slices.Clone(clusterMap.PendingShards), func(pending clustermap.Shard) bool { return pending.Parent != s.term.ID })
	slices.SortFunc(children, func(a, b clustermap.Shard) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	return children
}

// reserveChildren is step 1. starts is ascending.
func (s *Splitter) reserveChildren(starts ...tile.RoutingKey) error {
	starts, err := s.limitChildren(starts)
	if err != nil {
		return err
	}
	keys := s.state.GetRange()
	if starts[0] <= keys.Start || !keys.Contains(starts[len(starts)-1]) {
		return nil
	}
	requestedStart := starts[0]
	if starts = replaceForbiddenStarts(s.term.Maps.GetMap(), keys, starts); len(starts) == 0 {
		s.forbiddenStart = requestedStart
		return nil
	}
	ranges := make([]tile.Range, len(starts))
	for index, start := range slices.Backward(starts) {
		ranges[index], keys.End = tile.Range{Start: start, End: keys.End}, start
	}
	return s.node.splits.ReserveShards(s.term.ID, ranges)
}

// callSplitStep commits a step in another shard, and returns the references of the response.
func callSplitStep(term *leadership.Term, shard clustermap.ShardID, step *state.SplitOperation) ([]state.SegmentReference, error) {
	reader, err := term.Router.Call(context.Background(), shard, rpc.MethodSplitStep, splitCallTimeout, step.Append(nil))
	if err != nil {
		return nil, fmt.Errorf("step %d in shard %d: %w", step.Step, shard, err)
	}
	return codec.ReadSlice(reader, state.ReadSegmentReference), reader.Err()
}

// WaitForHandoff delays a refusal of a key until the map has the key's new shard. The sender then
// needs one refresh and no backoff.
func (s *Splitter) WaitForHandoff() {
	if handoff := s.handoff.Load(); handoff != nil {
		handoff.Wait(context.Background(), s.term.Scheduler, maxHandoffWait)
	}
}

// resumeSplit is step 5 after a failure.
func (s *Splitter) resumeSplit() error {
	if err := s.publishChildren(); err != nil {
		return err
	}
	s.term.Logger.Info("shard has split", "shard", s.term.ID)
	return s.finishSplit()
}

func (s *Splitter) publishChildren() error {
	current, clusterMap := s.state.GetRangeState(), s.term.Maps.GetMap()
	if peer := clusterMap.GetShard(current.Peer); peer == nil {
		return fmt.Errorf("map version %d does not have the child %d yet", clusterMap.Version, current.Peer)
	} else if peer.Parent != s.term.ID {
		return nil
	}
	children := s.listChildren(clusterMap)
	err := sequencer.VisitInParallel(s.term.Scheduler, children, len(children), func(child clustermap.Shard) error {
		_, err := callSplitStep(s.term, child.ID, &state.SplitOperation{Step: state.StepActivate, Target: current})
		return err
	})
	if err != nil {
		return err
	}
	return s.node.splits.PublishShards(current.Peer)
}

// finishSplit drops the entries of the published children.
func (s *Splitter) finishSplit() error {
	current := s.state.GetRangeState()
	// A shard that is restored from the checkpoint of an ancestor also has entries below its range.
	for _, outside := range [...]tile.Range{{End: current.Keys.Start}, {Start: current.Keys.End}} {
		if outside == (tile.Range{}) {
			continue
		}
		if err := DropRecords(s.term, outside, current.Attempt); err != nil {
			return err
		}
	}
	return s.term.CommitWithRetry(&state.SplitOperation{Step: state.StepFinish}, nil)
}

// DropRecords removes the index records in keys, during the split attempt.
func DropRecords(term *leadership.Term, keys tile.Range, attempt codec.SplitAttempt) error {
	if err := dropBlocks(term, keys, attempt); err != nil {
		return err
	}
	return visitKeySlices(term, keys, true, func(slice []tile.RoutingKey) error {
		dropped := &state.ImportOperation{Attempt: attempt}
		dropped.Records = make([]tileindex.ExportedRecord, len(slice))
		for index, key := range slice {
			dropped.Records[index].Key = key
		}
		return term.CommitWithRetry(dropped, nil)
	})
}
