package jobs

import (
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

// purgeBlocks removes each block that has a removed tile of target, by expanding its other tiles. Its page is then dead.
func (p *Purger) purgeBlocks(target purgeTarget) error {
	defer p.Details.SuspendBlockMoves()()
	var candidates []tile.RoutingKey
	err := p.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for block := index.FindBlock(""); block != nil; {
			next := block.GetRange().End
			if locality := block.LastKey.GetLocality(); !target.mayStartWith(locality) {
				next = tile.GetPrefixEnd(locality)
			} else if block.CountLiveTiles() < block.TileCount {
				candidates = append(candidates, block.LastKey)
			}
			block = index.FindBlock(next)
		}
		for block := range visitRetainedBlocks(index, "", target) {
			if block.CountLiveTiles() < block.TileCount {
				candidates = append(candidates, block.GetKey())
			}
		}
	})
	isAffected := func(block *tileindex.LoadedBlock) bool { return block.HasRemovedKey(target.matches) }
	for ; err == nil && len(candidates) > 0; candidates = candidates[1:] {
		err = p.Details.ExpandBlock(candidates[0], isAffected, device.CausePurge)
	}
	return err
}

// countCurrentMembers returns how many members of a segment hold nothing that is deleted or replaced.
func (p *Purger) countCurrentMembers(record state.SegmentRecord, members []segment.Tile) (count int, err error) {
	if !record.Layout.ID.IsListingTable() {
		isStale := func(live *liveTile) bool { return live.source.Trailer.State == tileindex.TrailerStale }
		err = p.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
			count = len(slices.DeleteFunc(findLiveMembers(index, record.Layout.ID, members), isStale))
		})
		return count, err
	}
	blocks, err := p.listTableBlocks(record)
	for _, member := range members {
		if slices.ContainsFunc(blocks, func(block tileindex.Block) bool { return block.Page.Offset == member.Offset }) {
			count++
		}
	}
	return count, err
}

// selectCandidates returns the segments that may have a dead tile, a dead page or a stale trailer of target.
func (p *Purger) selectCandidates(target purgeTarget) ([]*state.Segment, error) {
	mayMatch := func(candidate *state.Segment) bool { return target.mayMatch(candidate.SegmentRecord) }
	candidates, err := p.state.GetSegments().SelectPartlyLive(mayMatch)
	stale, staleErr := state.ListStaleTrailerSegments(p.state)
	p.state.RLock()
	defer p.state.RUnlock()
	for _, id := range stale {
		holder, findErr := p.state.FindSegment(id)
		if err = cmp.Or(err, findErr); holder != nil && mayMatch(holder) &&
			!slices.ContainsFunc(candidates, func(other *state.Segment) bool { return other.Layout.ID == id }) {
			candidates = append(candidates, holder)
		}
	}
	return candidates, errors.Join(err, staleErr)
}
