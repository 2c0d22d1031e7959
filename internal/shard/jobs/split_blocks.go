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
			for block := range index.VisitAllBlocks(tile.GetKeyRange(child.target.Keys.Start)) {
				if block.FirstKey < child.target.Keys.Start {
					lastKeys = append(lastKeys, block.GetKey())
				}
			}
		}
	})
	for ; err == nil && len(lastKeys) > 0; lastKeys = lastKeys[1:] {
		err = s.Details.ExpandBlock(lastKeys[0], nil, device.CauseRebalance)
	}
	return err
}

func (s *childCopy) copyBlocks() error {
	err := s.copyBlockSlices("copied blocks of a slide index", func(after tile.RoutingKey) (tileindex.Export, error) {
		keys := s.target.Keys
		if keys.Start = max(keys.Start, after+"\x00"); after != "" && !keys.Contains(keys.Start) {
			return tileindex.Export{}, nil
		}
		return s.term.Index.ExportBlocks(keys, importSliceCount)
	})
	if err != nil {
		return err
	}
	return s.copyBlockSlices("copied retained blocks", func(after tile.RoutingKey) (tileindex.Export, error) {
		return s.term.Index.ExportRetainedBlocks(s.target.Keys, after, importSliceCount)
	})
}

// copyBlockSlices sends the results of export, which takes the key of the last block that was sent. It logs message for each.
func (s *childCopy) copyBlockSlices(message string, export func(after tile.RoutingKey) (tileindex.Export, error)) error {
	for after := tile.RoutingKey(""); ; {
		exported, err := export(after)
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
		s.term.Logger.Debug(message, "shard", s.term.ID, "count", len(exported.Blocks))
		after = exported.Blocks[len(exported.Blocks)-1].GetKey()
	}
}

// pinBlockSegments has the next import bring the segments of blocks. It reports false if one of them is no longer live.
func (s *childCopy) pinBlockSegments(blocks []*tileindex.LoadedBlock) (bool, error) {
	var ids []chunkstore.SegmentID
	for _, block := range blocks {
		if block.Version.Kind != tileindex.VersionGap {
			ids = append(ids, block.Page.Segment)
		}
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

// dropBlocks removes the live and retained blocks that lie wholly in keys, during the split attempt.
func dropBlocks(term *leadership.Term, keys tile.Range, attempt codec.SplitAttempt) error {
	for _, isRetained := range [...]bool{false, true} {
		for after := tile.RoutingKey(""); ; {
			blockKeys, err := listDroppedBlocks(term.Index, keys, isRetained, after)
			if err != nil {
				return err
			} else if len(blockKeys) == 0 {
				break
			}
			if err := term.CommitWithRetry(&state.DropBlocksOperation{Attempt: attempt, LastKeys: blockKeys}, nil); err != nil {
				return err
			}
			after = blockKeys[len(blockKeys)-1]
		}
	}
	return nil
}

// listDroppedBlocks returns the keys of one state.DropBlocksOperation, which are above after.
func listDroppedBlocks(index tileindex.Index, keys tile.Range, isRetained bool, after tile.RoutingKey) (blockKeys []tile.RoutingKey, err error) {
	rest := tile.Range{Start: max(keys.Start, after.GetTileKey()), End: keys.End}
	err = index.Read(rest, func(reader *tileindex.Reader) {
		blocks := reader.VisitRetainedBlocks(rest)
		if !isRetained {
			blocks = reader.VisitBlocks
		}
		for block := range blocks {
			if len(blockKeys) == dropSliceCount {
				return
			} else if block.GetKey() > after && keys.Contains(block.FirstKey) && keys.Contains(block.LastKey) {
				blockKeys = append(blockKeys, block.GetKey())
			}
		}
	})
	return blockKeys, err
}
