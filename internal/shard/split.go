package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// A split copies the upper parts of a shard's index into new Raft groups, the children, on any nodes.
// Staged tiles are copied, and segments are lent, so no segment is rewritten.
//
//  1. The control group reserves all children in one map version. Clients do not see them.
//  2. The parent's leader copies their ranges, and then the keys that clients have changed meanwhile.
//  3. It refuses writes to the ranges, and copies the last changes.
//  4. It commits the handoff, with a loan for each segment that a child refers to.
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

var errAttemptReplaced = errors.New("child has begun another import")

// SplitRegistry is the control group's part of a split. Both methods block and are idempotent.
type SplitRegistry interface {
	// ReserveShards adds a pending child for each of the ascending ranges, unless parent has children.
	ReserveShards(parent clustermap.ShardID, ranges []tile.Range) error
	// PublishShards moves the ranges of a pending child and its siblings from their parent to them.
	PublishShards(child clustermap.ShardID) error
}

// splitState is a leader's bookkeeping of a split.
type splitState struct {
	jobs         jobClass
	attemptCount uint64
	// copy is the running attempt, or nil.
	copy *splitCopy
	// handoff is the event that ends the latest step 3, once the children are published or it has failed.
	handoff atomic.Pointer[sched.Event]
	pacer   splitPacer
}

// splitCopy is one attempt to fill the children.
type splitCopy struct {
	*leader
	attempt protocol.Fence
	// children is in key order, and keys is the union of their ranges.
	children []*childCopy
	keys     tile.Range

	// These are guarded by stateMachine.mutex. A pinned segment is not freed.
	changedKeys map[tile.RoutingKey]struct{}
	isOverrun   bool
	pinned      map[chunkstore.SegmentID]struct{}
}

// noteChanges records the cells that applied entries have changed. The caller holds the mutex.
func (s *splitCopy) noteChanges(cells []cell) {
	for index := range cells {
		if changed := &cells[index]; changed.isChanged && s.keys.Contains(changed.key) {
			if s.isOverrun = s.isOverrun || len(s.changedKeys) >= maxChangedKeys; !s.isOverrun {
				s.changedKeys[changed.key] = struct{}{}
			}
		}
	}
}

// scheduleSplit continues a split, or starts one that is due. The caller holds the mutex.
func (l *leader) scheduleSplit(clusterMap *clustermap.Map) {
	hotKeys := l.load.findSplitKeys(l.now(), l.getRange(), len(clusterMap.Nodes))
	if l.service.Splits == nil || l.purging.jobs.runningCount > 0 || !l.canStart(&l.splitting.jobs, 1) {
		return
	}
	var work func() error
	switch {
	case l.lineage.Load().phase == phaseHandingOff:
		work = l.resumeSplit
	case slices.ContainsFunc(clusterMap.PendingShards, l.isOwnChild):
		l.splitting.copy = l.newSplitCopy(l.listChildren(clusterMap))
		work = l.splitting.copy.run
	case len(hotKeys) > 0:
		work = func() error { return l.reserveChildren(hotKeys...) }
	case l.totals.tileCount > l.service.SplitTileCount:
		tileCount := l.totals.tileCount
		work = func() error {
			middleKey, err := l.findMiddleKey(tileCount)
			if err != nil {
				return err
			}
			return l.reserveChildren(middleKey)
		}
	default:
		return
	}
	l.startJob(&l.splitting.jobs, "split", work, func() { l.splitting.copy = nil })
}

// getLineageTerm returns a number above those of all earlier leaders of this shard and its ancestors.
func (l *leader) getLineageTerm() uint64 { return l.lineage.Load().depth<<40 | l.term }

// isOwnChild reports whether a pending shard waits to be filled by this one.
func (l *leader) isOwnChild(pending clustermap.Shard) bool {
	return pending.Parent == l.id && l.getRange().Contains(pending.Range.Start)
}

// listChildren returns the shard's pending children in key order.
func (l *leader) listChildren(clusterMap *clustermap.Map) []clustermap.Shard {
	children := slices.DeleteFunc(slices.Clone(clusterMap.PendingShards), func(pending clustermap.Shard) bool { return pending.Parent != l.id })
	slices.SortFunc(children, func(a, b clustermap.Shard) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	return children
}

// reserveChildren is step 1. starts is ascending.
func (l *leader) reserveChildren(starts ...tile.RoutingKey) error {
	keys := l.getRange()
	if starts[0] <= keys.Start || !keys.Contains(starts[len(starts)-1]) {
		return nil
	}
	ranges := make([]tile.Range, len(starts))
	for index, start := range slices.Backward(starts) {
		ranges[index], keys.End = tile.Range{Start: start, End: keys.End}, start
	}
	return l.service.Splits.ReserveShards(l.id, ranges)
}

// callSplitStep commits a step in another shard, and returns the loans of the response.
func (l *leader) callSplitStep(shard clustermap.ShardID, step *splitOperation) ([]loan, error) {
	reader, err := l.service.Router.Call(background, shard, methodSplitStep, splitCallTimeout, step.append(nil))
	if err != nil {
		return nil, fmt.Errorf("step %d in shard %d: %w", step.step, shard, err)
	}
	return readSlice(reader, readLoan), reader.Err()
}

// newSplitCopy begins the next attempt. The caller holds the mutex.
func (l *leader) newSplitCopy(children []clustermap.Shard) *splitCopy {
	l.splitting.attemptCount++
	s := &splitCopy{
		leader: l, attempt: protocol.Fence{Term: l.getLineageTerm(), Index: l.splitting.attemptCount},
		keys:        tile.Range{Start: children[0].Range.Start, End: children[len(children)-1].Range.End},
		changedKeys: map[tile.RoutingKey]struct{}{}, pinned: map[chunkstore.SegmentID]struct{}{},
	}
	for _, child := range children {
		target := lineage{keys: child.Range, depth: l.lineage.Load().depth + 1, phase: phaseImporting, peer: l.id, attempt: s.attempt}
		s.children = append(s.children, &childCopy{splitCopy: s, childID: child.ID, target: target, sentSegments: map[chunkstore.SegmentID]struct{}{}})
	}
	return s
}

// visitChildren calls visit for all children in parallel.
func (s *splitCopy) visitChildren(visit func(child *childCopy) error) error {
	return visitInParallel(s.service.Scheduler, s.children, len(s.children), visit)
}

// run is steps 2 to 5.
func (s *splitCopy) run() error {
	defer s.splitting.pacer.release()
	startedAt := s.now()
	s.waitForSeals()
	if err := s.visitChildren((*childCopy).copyRange); err != nil {
		return err
	}
	if err := s.copyChanges(finalChangeCount * len(s.children)); err != nil {
		return err
	}
	handoff := &sched.Event{}
	s.splitting.handoff.Store(handoff)
	defer handoff.Set()
	copiedAt := s.now()
	if err := s.handOff(); err != nil {
		return err
	}
	s.splitting.pacer.release()
	if err := s.publishChildren(); err != nil {
		return err
	}
	handoff.Set()
	s.service.Logger.Info("shard has split", "shard", s.id, "child_count", len(s.children), "copy_time", copiedAt-startedAt, "handoff_time", s.now()-copiedAt)
	return s.finishSplit()
}

// waitForSeals lets the running seals finish. The tiles that they relocate after the copy has read
// them would be sealed again by a child, and leave dead space for the parent to compact.
func (s *splitCopy) waitForSeals() {
	for deadline := s.now() + maxSealWait; s.now() < deadline; {
		s.mutex.RLock()
		isWaiting := s.areSealsPostponed() && s.sealing.planning.runningCount+s.sealing.jobs.runningCount > 0
		s.mutex.RUnlock()
		if !isWaiting || s.sleep(admissionRetryDelay) != nil {
			return
		}
	}
}

// handOff is steps 3 and 4.
func (s *splitCopy) handOff() error {
	parent := *s.lineage.Load()
	parent.keys.End, parent.phase, parent.peer, parent.attempt = s.keys.Start, phaseHandingOff, s.children[0].childID, s.attempt
	s.proposer.restrictRange(&parent.keys)
	defer s.proposer.restrictRange(nil)
	if err := s.commitWithRetry(&splitOperation{step: stepBarrier}, nil); err != nil {
		return err
	}
	if err := s.copyChanges(0); err != nil {
		return err
	}
	err := s.visitChildren(func(child *childCopy) (err error) {
		child.loans, err = s.callSplitStep(child.childID, &splitOperation{step: stepBarrier, target: child.target})
		return err
	})
	if err != nil {
		return err
	}
	s.mutex.RLock()
	isComplete := len(s.changedKeys) == 0 && !s.isOverrun
	s.mutex.RUnlock()
	if !isComplete {
		return errors.New("tiles kept moving during the final copy")
	}
	step := &splitOperation{step: stepHandOff, target: parent}
	for _, child := range s.children {
		step.loans = append(step.loans, child.loans...)
	}
	return s.commitWithRetry(step, nil)
}

// waitForHandoff delays a refusal of a key until the map has the key's new shard. The sender then
// needs one refresh and no backoff.
func (l *leader) waitForHandoff() {
	if handoff := l.splitting.handoff.Load(); handoff != nil {
		handoff.Wait(background, l.service.Scheduler, maxHandoffWait)
	}
}

// visitKeySlices calls visit with the index's keys in a range, one bounded slice at a time.
func (l *leader) visitKeySlices(keys tile.Range, visit func(keys []tile.RoutingKey) error) error {
	for {
		var slice []tile.RoutingKey
		err := l.readIndex(keys, func(index *indexReader) {
			for isValid := index.seek(keys.Start); isValid && len(slice) < importSliceCount; isValid = index.iterator.Next() {
				slice = append(slice, index.getKey())
			}
		})
		if err != nil || len(slice) == 0 {
			return err
		}
		keys.Start = slice[len(slice)-1] + "\x00"
		if err := errors.Join(l.sleep(0), visit(slice)); err != nil {
			return err
		}
	}
}

// copyChanges copies changed keys until at most limit are left, in at most maxCatchUpRounds rounds.
func (s *splitCopy) copyChanges(limit int) error {
	for range maxCatchUpRounds {
		s.mutex.Lock()
		changed, isOverrun := s.changedKeys, s.isOverrun
		isDone := len(changed) <= limit
		if !isDone {
			s.changedKeys = map[tile.RoutingKey]struct{}{}
		}
		s.mutex.Unlock()
		if isOverrun {
			return fmt.Errorf("more than %d keys changed during the copy", maxChangedKeys)
		}
		if isDone {
			break
		}
		keys := slices.Sorted(maps.Keys(changed))
		if err := s.visitChildren(func(child *childCopy) error { return child.copyOwnKeys(keys) }); err != nil {
			return err
		}
	}
	return nil
}

// resumeSplit is step 5 after a failure.
func (l *leader) resumeSplit() error {
	if err := l.publishChildren(); err != nil {
		return err
	}
	l.service.Logger.Info("shard has split", "shard", l.id)
	return l.finishSplit()
}

func (l *leader) publishChildren() error {
	current, clusterMap := *l.lineage.Load(), l.service.Maps.GetMap()
	if peer := clusterMap.GetShard(current.peer); peer == nil {
		return fmt.Errorf("map version %d does not have the child %d yet", clusterMap.Version, current.peer)
	} else if peer.Parent != l.id {
		return nil
	}
	children := l.listChildren(clusterMap)
	err := visitInParallel(l.service.Scheduler, children, len(children), func(child clustermap.Shard) error {
		_, err := l.callSplitStep(child.ID, &splitOperation{step: stepActivate, target: current})
		return err
	})
	if err != nil {
		return err
	}
	return l.service.Splits.PublishShards(current.peer)
}

// finishSplit drops the entries of the published children.
func (l *leader) finishSplit() error {
	current := *l.lineage.Load()
	if err := l.dropRecords(tile.Range{Start: current.keys.End}, current.attempt); err != nil {
		return err
	}
	return l.commitWithRetry(&splitOperation{step: stepFinish}, nil)
}

func (l *leader) dropRecords(keys tile.Range, attempt protocol.Fence) error {
	return l.visitKeySlices(keys, func(slice []tile.RoutingKey) error {
		dropped := &importOperation{attempt: attempt, records: make([]importedRecord, len(slice))}
		for index, key := range slice {
			dropped.records[index].key = key
		}
		return l.commitWithRetry(dropped, nil)
	})
}
