package jobs

import (
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// importSliceCount bounds the records of one ImportOperation.
const importSliceCount = 1024

var importSliceLimits = tileindex.ExportLimits{Bytes: 1 << 20, SegmentCount: 256}

// childCopy sends index records to one child. One task uses it at a time.
type childCopy struct {
	*environment
	parent  *splitCopy
	childID clustermap.ShardID
	// target is the child's range state during the copy.
	target   state.RangeState
	sequence uint64
	// sending is the import in flight, or nil. The next one is read meanwhile.
	sending      *sequencer.PendingCall
	sentSegments map[chunkstore.SegmentID]struct{}
	// blockSegments is those of sentSegments that the next import brings.
	blockSegments []state.SegmentRecord
	references    []state.SegmentReference
	historyCursor writehistory.ExportCursor
}

// copyRange empties the child, and copies all keys of its range once.
func (s *childCopy) copyRange() error {
	if _, err := callSplitStep(s.term, s.childID, &state.SplitOperation{Step: state.StepBeginImport, Target: s.target}); err != nil {
		return err
	}
	if err := s.term.Index.ExportTombstones(s.target.Keys, s.sendExport); err != nil {
		return err
	}
	if err := s.copyBlocks(); err != nil {
		return err
	}
	if err := visitKeySlices(s.term, s.target.Keys, false, s.copyKeys); err != nil {
		return err
	}
	if err := s.waitForImport(); err != nil {
		return err
	}
	if err := s.copyHistory(false); err != nil {
		return err
	}
	return s.sendBudget()
}

// copyOwnKeys copies those of the sorted keys that are in the child's range.
func (s *childCopy) copyOwnKeys(keys []tile.RoutingKey) error {
	own := slices.DeleteFunc(slices.Clone(keys), func(key tile.RoutingKey) bool { return !s.target.Keys.Contains(key.GetTileKey()) })
	for slice := range slices.Chunk(own, importSliceCount) {
		if err := s.copyKeys(slice); err != nil {
			return err
		}
	}
	return s.waitForImport()
}

// copyKeys sends the current records of keys to the child. A tile that moves before its segment is
// pinned or its content is read counts as changed.
func (s *childCopy) copyKeys(keys []tile.RoutingKey) error {
	// The records that are read below include every change so far.
	s.runner.lock()
	for _, key := range keys {
		delete(s.parent.changedKeys, key)
	}
	s.runner.unlock()
	for len(keys) > 0 {
		exported, err := s.term.Index.Export(keys, importSliceLimits)
		if err != nil {
			return err
		}
		keys = keys[len(exported.Records):]
		if err := s.sendExport(exported); err != nil {
			return err
		}
	}
	return nil
}

// sendExport starts an import, once the previous one has succeeded.
func (s *childCopy) sendExport(exported tileindex.Export) error {
	imported, err := s.buildImport(exported)
	if err != nil {
		return err
	}
	body := append([][]byte{imported.Append(nil)}, imported.Contents...)
	if err := s.waitForImport(); err != nil {
		return err
	}
	s.parent.splitter.pacer.recordCopy(s.parent.keys, len(exported.Records))
	sending := &sequencer.PendingCall{}
	s.sending = sending
	s.term.Scheduler.Go(func() {
		_, err := s.term.Router.Call(context.Background(), s.childID, rpc.MethodImport, splitCallTimeout, body...)
		sending.Finish(err)
	})
	return nil
}

func (s *childCopy) waitForImport() error {
	if s.sending == nil {
		return nil
	}
	if err := s.sending.WaitForResult(s.term.Scheduler); err != nil {
		return fmt.Errorf("import into shard %d: %w", s.childID, err)
	}
	return nil
}

func (s *childCopy) buildImport(exported tileindex.Export) (*state.ImportOperation, error) {
	records := exported.Records
	exported.Records = nil
	staged := make([]*liveTile, len(records))
	for index, record := range records {
		if record.Entry.Location.IsStaged() {
			staged[index] = newLiveTile(record.Key, record.Entry)
		}
	}
	if _, err := s.relocator.readStagedTiles(slices.DeleteFunc(slices.Clone(staged), func(read *liveTile) bool { return read == nil }), device.CauseRebalance); err != nil {
		return nil, err
	}
	s.sequence++
	imported := &state.ImportOperation{Attempt: s.parent.attempt, Sequence: s.sequence, Export: exported}
	imported.Segments, s.blockSegments = s.blockSegments, nil
	s.runner.lock()
	defer s.runner.unlock()
	for index, record := range records {
		if record.Entry.IsIndexed() {
			continue // The child has its block.
		}
		id := record.Entry.Location.Segment
		var holder *state.Segment
		_, isSent := s.sentSegments[id]
		if !isSent {
			var err error
			if holder, err = s.state.FindSegment(id); err != nil {
				return nil, err
			}
		}
		switch {
		case staged[index] != nil && staged[index].data != nil:
			imported.Contents = append(imported.Contents, staged[index].data)
			if s.state.IsUrgentKey(record.Key) {
				record.Entry.Location.Offset = state.UrgentOffset
			}
		case staged[index] != nil, record.Entry.Location.IsSealed() && !isSent && (holder == nil || holder.LiveBytes == 0):
			s.parent.changedKeys[record.Key] = struct{}{}
			continue
		case record.Entry.Location.IsSealed() && !isSent:
			s.retention.pinned[id], s.sentSegments[id] = struct{}{}, struct{}{}
			imported.Segments = append(imported.Segments, holder.SegmentRecord)
		}
		imported.Records = append(imported.Records, record)
	}
	return imported, nil
}

// sendBudget is called once the child has copied its range.
func (s *childCopy) sendBudget() error {
	s.state.RLock()
	inherited := &state.InheritBudgetOperation{Ledger: s.state.GetTotals().Ledger, SealedLiveBytes: s.state.GetTotals().GetSealedLiveBytes()}
	s.state.RUnlock()
	return sendAttribution(s.term, s.childID, inherited)
}
