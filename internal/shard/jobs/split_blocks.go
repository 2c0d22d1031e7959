package jobs

import (
	"cmp"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// A split copies the blocks of slide indexes as they are, before any entry. No block is added meanwhile, so a later
// change of an indexed tile reaches the child as an entry or a delete, like any other.

// dropSliceCount bounds the blocks of one state.DropBlocksOperation.
const dropSliceCount = 32

// expandBoundaryBlocks removes the blocks that have keys of two shards.
func (s *splitCopy) expandBoundaryBlocks() error {
	var lastKeys []tile.RoutingKey
	err := s.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for _, child := range s.children {
			if block := index.FindBlock(child.target.Keys.Start); block != nil && block.FirstKey < child.target.Keys.Start {
				lastKeys = append(lastKeys, block.LastKey)
			}
		}
	})
	for ; err == nil && len(lastKeys) > 0; lastKeys = lastKeys[1:] {
		err = s.Details.ExpandBlock(lastKeys[0], nil, device.CauseRebalance)
	}
	return err
}

func (s *childCopy) copyBlocks() error {
	for keys := s.target.Keys; keys.Contains(keys.Start); {
		exported, err := s.term.Index.ExportBlocks(keys, importSliceCount)
		if err != nil || len(exported.Blocks) == 0 {
			return err
		}
		if isPinned, err := s.pinBlockSegments(exported.Blocks); err != nil {
			return err
		} else if !isPinned {
			// The index follows the segments within one apply.
			if err := s.term.Sleep(sequencer.AdmissionRetryDelay); err != nil {
				return err
			}
			continue
		}
		if err := cmp.Or(s.sendExport(exported), s.term.Sleep(0)); err != nil {
			return err
		}
		s.term.Logger.Debug("copied blocks of a slide index", "shard", s.term.ID, "count", len(exported.Blocks))
		keys.Start = exported.Blocks[len(exported.Blocks)-1].GetRange().End
	}
	return nil
}

// pinBlockSegments has the next import bring the segments of blocks. It reports false if one of them is no longer live.
func (s *childCopy) pinBlockSegments(blocks []*tileindex.LoadedBlock) (bool, error) {
	var ids []chunkstore.SegmentID
	for _, block := range blocks {
		ids = append(ids, block.Page.Segment)
		for id := range block.VisitSegments {
			ids = append(ids, id)
		}
	}
	s.runner.lock()
	defer s.runner.unlock()
	for _, id := range ids {
		if _, isSent := s.sentSegments[id]; isSent {
			continue
		}
		holder, err := s.state.FindSegment(id)
		if holder == nil || holder.LiveBytes == 0 {
			return false, err
		}
		s.retention.pinned[id], s.sentSegments[id] = struct{}{}, struct{}{}
		s.blockSegments = append(s.blockSegments, holder.SegmentRecord)
	}
	return true, nil
}

// dropBlocks removes the blocks that lie wholly in keys, during the split attempt.
func dropBlocks(term *leadership.Term, keys tile.Range, attempt codec.SplitAttempt) error {
	for keys.Contains(keys.Start) {
		dropped := &state.DropBlocksOperation{Attempt: attempt}
		err := term.Index.Read(keys, func(index *tileindex.Reader) {
			for block := range index.VisitBlocks {
				if len(dropped.LastKeys) == dropSliceCount {
					return
				} else if keys.Contains(block.FirstKey) && keys.Contains(block.LastKey) {
					dropped.LastKeys = append(dropped.LastKeys, block.LastKey)
				}
			}
		})
		if err != nil || len(dropped.LastKeys) == 0 {
			return err
		}
		if err := term.CommitWithRetry(dropped, nil); err != nil {
			return err
		}
		keys.Start = dropped.LastKeys[len(dropped.LastKeys)-1] + "\x00"
	}
	return nil
}
