package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// A split copies the upper part of a shard's index into a new Raft group, the child, on any nodes.
// Staged tiles are copied, and segments are lent, so no segment is rewritten.
//
//  1. The control group reserves the child. Clients do not see it.
//  2. The parent's leader copies the range, and then the keys that clients have changed meanwhile.
//  3. It refuses writes to the range, and copies the last changes.
//  4. It commits the handoff, with a loan for each segment that the child refers to.
//  5. It activates the child, has the control group publish it, and drops its own entries.
//
// A new leader starts step 2 again under a later attempt, or continues at step 5.

const (
	// importSliceCount and importSliceBytes bound one importOperation.
	importSliceCount = 1024
	importSliceBytes = 1 << 20
	// importSliceSegmentCount bounds its segment records.
	importSliceSegmentCount = 256
	// maxCatchUpRounds bounds the rounds of step 2 after the first, and maxChangedKeys their backlog.
	maxCatchUpRounds = 8
	maxChangedKeys   = 1 << 20
	splitCallTimeout = 5 * time.Second
)

var errAttemptReplaced = errors.New("child has begun another import")

// SplitRegistry is the control group's part of a split. Both methods block and are idempotent.
type SplitRegistry interface {
	// ReserveShard adds a pending child for keys, unless parent has one.
	ReserveShard(parent clustermap.ShardID, keys tile.Range) error
	// PublishShard moves the range of a pending child from its parent to it.
	PublishShard(child clustermap.ShardID) error
}

// splitState is a leader's bookkeeping of a split.
type splitState struct {
	jobs         jobClass
	attemptCount uint64
	// copy is the running attempt, or nil.
	copy *splitCopy
}

// splitCopy is one attempt to fill a child.
type splitCopy struct {
	*leader
	child    clustermap.Shard
	attempt  protocol.Fence
	sequence uint64
	// sending is the import in flight, or nil. The next one is read meanwhile.
	sending *pendingImport

	// These are guarded by stateMachine.mutex. A pinned segment is not freed.
	changedKeys map[tile.RoutingKey]struct{}
	isOverrun   bool
	pinned      map[chunkstore.SegmentID]struct{}
}

type pendingImport struct {
	done sched.Event
	err  error
}

// noteChanges records the cells that applied entries have changed. The caller holds the mutex.
func (s *splitCopy) noteChanges(cells []cell) {
	for index := range cells {
		if changed := &cells[index]; changed.isChanged && s.child.Range.Contains(changed.key) {
			if s.isOverrun = s.isOverrun || len(s.changedKeys) >= maxChangedKeys; !s.isOverrun {
				s.changedKeys[changed.key] = struct{}{}
			}
		}
	}
}

// scheduleSplit continues a split, or starts one that is due. The caller holds the mutex.
func (l *leader) scheduleSplit(clusterMap *clustermap.Map) {
	hotKey := l.load.findSplitKey(l.now(), l.service.SplitLoad)
	if l.service.Splits == nil || l.purging.jobs.runningCount > 0 || !l.canStart(&l.splitting.jobs, 1) {
		return
	}
	current := l.lineage.Load()
	pendingIndex := slices.IndexFunc(clusterMap.PendingShards, l.isOwnChild)
	var work func() error
	switch {
	case current.phase == phaseHandingOff:
		work = l.finishSplit
	case pendingIndex >= 0:
		l.splitting.attemptCount++
		attempt := &splitCopy{
			leader: l, child: clusterMap.PendingShards[pendingIndex], attempt: protocol.Fence{Term: l.getLineageTerm(), Index: l.splitting.attemptCount},
			changedKeys: map[tile.RoutingKey]struct{}{}, pinned: map[chunkstore.SegmentID]struct{}{},
		}
		l.splitting.copy, work = attempt, attempt.run
	case hotKey != "":
		work = func() error { return l.reserveChild(hotKey) }
	case l.totals.tileCount > l.service.SplitTileCount:
		tileCount := l.totals.tileCount
		work = func() error {
			middleKey, err := l.findMiddleKey(tileCount)
			return errors.Join(err, l.reserveChild(middleKey))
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

func (l *leader) reserveChild(start tile.RoutingKey) error {
	keys := l.getRange()
	if start <= keys.Start || !keys.Contains(start) {
		return nil
	}
	return l.service.Splits.ReserveShard(l.id, tile.Range{Start: start, End: keys.End})
}

// callSplitStep commits a step in another shard, and returns the loans of the response.
func (l *leader) callSplitStep(shard clustermap.ShardID, step *splitOperation) ([]loan, error) {
	reader, err := l.service.Router.Call(background, shard, methodSplitStep, splitCallTimeout, step.append(nil))
	if err != nil {
		return nil, fmt.Errorf("step %d in shard %d: %w", step.step, shard, err)
	}
	return readSlice(reader, readLoan), reader.Err()
}

func (s *splitCopy) run() error {
	parent := *s.lineage.Load()
	target := lineage{keys: s.child.Range, depth: parent.depth + 1, phase: phaseImporting, peer: s.id, attempt: s.attempt}
	if _, err := s.callSplitStep(s.child.ID, &splitOperation{step: stepBeginImport, target: target}); err != nil {
		return err
	}
	if err := s.visitKeySlices(s.child.Range, s.copyKeys); err != nil {
		return err
	}
	if err := s.copyChanges(maxCatchUpRounds, importSliceCount/4); err != nil {
		return err
	}
	if err := s.sendBudget(s.child.ID); err != nil {
		return err
	}

	parent.keys.End, parent.phase, parent.peer, parent.attempt = s.child.Range.Start, phaseHandingOff, s.child.ID, s.attempt
	s.proposer.restrictRange(&parent.keys)
	defer s.proposer.restrictRange(nil)
	if err := s.commitWithRetry(&splitOperation{step: stepBarrier}, nil); err != nil {
		return err
	}
	if err := s.copyChanges(maxCatchUpRounds, 0); err != nil {
		return err
	}
	loans, err := s.callSplitStep(s.child.ID, &splitOperation{step: stepBarrier, target: target})
	if err != nil {
		return err
	}
	s.mutex.RLock()
	isComplete := len(s.changedKeys) == 0 && !s.isOverrun
	s.mutex.RUnlock()
	if !isComplete {
		return errors.New("tiles kept moving during the final copy")
	}
	if err := s.commitWithRetry(&splitOperation{step: stepHandOff, target: parent, loans: loans}, nil); err != nil {
		return err
	}
	return s.finishSplit()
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

// copyChanges copies changed keys until at most limit are left, in at most roundCount rounds.
func (s *splitCopy) copyChanges(roundCount, limit int) error {
	for range roundCount {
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
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(changed)), importSliceCount) {
			if err := s.copyKeys(keys); err != nil {
				return err
			}
		}
	}
	return s.waitForImport()
}

// copyKeys sends the current records of keys to the child. A tile that moves before its segment is
// pinned or its content is read counts as changed.
func (s *splitCopy) copyKeys(keys []tile.RoutingKey) error {
	// The records that are read below include every change so far.
	s.mutex.Lock()
	for _, key := range keys {
		delete(s.changedKeys, key)
	}
	s.mutex.Unlock()
	for len(keys) > 0 {
		records, err := s.readRecords(keys)
		if err != nil {
			return err
		}
		keys = keys[len(records):]
		imported, err := s.buildImport(records)
		if err != nil {
			return err
		}
		body := append([][]byte{imported.append(nil)}, imported.contents...)
		if err := s.waitForImport(); err != nil {
			return err
		}
		sending := &pendingImport{}
		s.sending = sending
		s.service.Scheduler.Go(func() {
			_, sending.err = s.service.Router.Call(background, s.child.ID, methodImport, splitCallTimeout, body...)
			sending.done.Set()
		})
	}
	return nil
}

func (s *splitCopy) waitForImport() error {
	if s.sending != nil && s.sending.done.Wait(background, s.service.Scheduler, sched.Forever) && s.sending.err != nil {
		return fmt.Errorf("import into shard %d: %w", s.child.ID, s.sending.err)
	}
	return nil
}

// readRecords returns the records of as many of keys as fit one importOperation.
func (s *splitCopy) readRecords(keys []tile.RoutingKey) (records []importedRecord, err error) {
	size, segments := 0, map[chunkstore.SegmentID]struct{}{}
	err = s.readIndex(allKeys, func(index *indexReader) {
		for _, key := range keys {
			read := readCell(index, key)
			if size += len(key) + len(read.entry.info.Attributes); read.entry.location.isStaged() {
				size += read.entry.info.Size
			}
			if segments[read.entry.location.segment] = struct{}{}; len(records) > 0 && (size > importSliceBytes || len(segments) > importSliceSegmentCount) {
				return
			}
			records = append(records, importedRecord{key: key, exists: read.exists, entry: read.entry, catalogAt: read.generation})
		}
	})
	return records, err
}

func (s *splitCopy) buildImport(records []importedRecord) (*importOperation, error) {
	staged := make([]*liveTile, len(records))
	for index, record := range records {
		if record.entry.location.isStaged() {
			staged[index] = newLiveTile(record.key, record.entry)
		}
	}
	if _, err := s.readStagedTiles(slices.DeleteFunc(slices.Clone(staged), func(read *liveTile) bool { return read == nil }), device.CauseRebalance); err != nil {
		return nil, err
	}
	s.sequence++
	imported := &importOperation{attempt: s.attempt, sequence: s.sequence}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, record := range records {
		id := record.entry.location.segment
		holder := s.segments[id]
		switch _, isPinned := s.pinned[id]; {
		case staged[index] != nil && staged[index].data != nil:
			imported.contents = append(imported.contents, staged[index].data)
		case staged[index] != nil, record.entry.location.isSealed() && !isPinned && (holder == nil || holder.liveBytes == 0):
			s.changedKeys[record.key] = struct{}{}
			continue
		case record.entry.location.isSealed() && !isPinned:
			s.pinned[id], imported.segments = struct{}{}, append(imported.segments, holder.segmentRecord)
		}
		imported.records = append(imported.records, record)
	}
	return imported, nil
}

// finishSplit is step 5.
func (l *leader) finishSplit() error {
	current := *l.lineage.Load()
	if _, err := l.callSplitStep(current.peer, &splitOperation{step: stepActivate, target: current}); err != nil {
		return err
	}
	if err := l.service.Splits.PublishShard(current.peer); err != nil {
		return err
	}
	l.service.Logger.Info("shard has split", "shard", l.id, "child", current.peer)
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

// loanList is the response of methodSplitStep.
type loanList []loan

// Encode returns the response's slices.
func (l loanList) Encode() [][]byte { return [][]byte{appendSlice(nil, l)} }

// serveSplitStep serves methodSplitStep. The response to stepBarrier is the child's loans.
func (l *leader) serveSplitStep(_ caller, step *splitOperation) (encodable, error) {
	if err := l.proposer.commit(step); err != nil {
		return nil, err
	}
	var loans loanList
	current := l.lineage.Load()
	switch {
	case step.step == stepReturnLoans, step.step == stepActivate && current.phase != phaseImporting:
	case current.phase != phaseImporting || current.attempt != step.target.attempt:
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
	case step.step == stepBeginImport:
		return loans, l.readConfirmed(func() error { return l.dropRecords(allKeys, current.attempt) })
	case step.step == stepBarrier:
		return &loans, l.readConfirmed(func() error {
			l.mutex.RLock()
			defer l.mutex.RUnlock()
			for _, borrowed := range l.selectSegments(func(candidate *sealedSegment) bool { return candidate.liveBytes > 0 }) {
				loans = append(loans, loan{segment: borrowed.layout.ID, borrower: l.id, bytes: borrowed.liveBytes})
			}
			if l.lineage.Load().attempt != current.attempt {
				return protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
			}
			return nil
		})
	}
	return loans, nil
}

// serveImport serves methodImport.
func (l *leader) serveImport(_ caller, imported *importOperation) (encodable, error) {
	if _, _, err := l.proposer.submit(imported, &submission{payload: imported.contents}); err != nil {
		return nil, err
	}
	if current := l.lineage.Load(); current.attempt != imported.attempt || current.sequence < imported.sequence {
		return nil, protocol.NewError(protocol.StatusInvalid, "%v", errAttemptReplaced)
	}
	return nil, nil
}
