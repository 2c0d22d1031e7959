package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
)

// A restore that undoes the delete of all tiles of a retained block makes that block live again. It expands the other indexed
// versions that it needs.

// alignToBlocks lowers the end of the plan to the start of the retained block that it would divide, unless that is its first.
func (p *restorePlan) alignToBlocks(index tileindex.Index) error {
	if p.getNext() == "" {
		return nil
	}
	return index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		for block := range reader.VisitRetainedBlocks(tile.GetKeyRange(p.keys.End)) {
			// A block with an unselected key does not become live whole, and the response must not name that key.
			if isSelected, _ := p.selection.MatchRoutingKey(p.bucket, block.FirstKey); isSelected && block.FirstKey > p.keys.Start {
				p.limitEnd(block.FirstKey)
			}
		}
	})
}

// completeHolders gives the indexed versions that have past contents their details, unless those are unreadable.
func (w restorer) completeHolders(sender caller, pasts []tileindex.PastRecords) error {
	var holders []*tileindex.Record
	var completed []tileindex.Record
	for index := range pasts {
		if holder := pasts[index].Holder; holder.Version.Kind == tileindex.VersionTile && holder.Entry.IsIndexed() {
			holders, completed = append(holders, holder), append(completed, *holder)
		}
	}
	if err := w.completeReadableRecords(sender, completed); err != nil {
		return err
	}
	for index, holder := range holders {
		if !completed[index].Exists || completed[index].Version != holder.Version {
			return sequencer.ErrStaleFence
		}
		holder.Entry = completed[index].Entry
	}
	return nil
}

// completeReadableRecords leaves the records indexed whose details are unreadable. Their keys get protocol.RestoreUnknown.
func (w restorer) completeReadableRecords(sender caller, records []tileindex.Record) error {
	if err := w.jobs.Details.Complete(records, sender.getDetailsAccess()); !errors.Is(err, details.ErrUnreadable) {
		return err
	}
	return nil
}

// listWholeBlocks returns the keys of the retained blocks of which steps restore every tile.
func listWholeBlocks(steps []*restoreStep) (keys []tile.RoutingKey) {
	counts := map[tileindex.Block]int{}
	for _, step := range steps {
		if step.block == nil || !step.past.Exists {
			continue
		}
		if counts[*step.block]++; counts[*step.block] == step.block.CountLiveTiles() {
			keys = append(keys, step.block.GetKey())
		}
	}
	return keys
}

// pinVersionedWrite pins keys, or locks those in the ranges of versioning.RestoredBlocks. It removes the blocks from
// that list which cannot become live now.
func (w *tileWriter) pinVersionedWrite(versioning *state.Versioning, keys []tile.RoutingKey, pins *writePins) error {
	if len(versioning.RestoredBlocks) == 0 {
		pins.release = w.jobs.Details.PinKeys(keys)
		return nil
	}
	ranges, err := selectRestorableBlocks(w.term.Index, versioning)
	if err != nil {
		return err
	}
	releaseOthers := w.jobs.Details.PinKeys(slices.DeleteFunc(slices.Clone(keys), func(key tile.RoutingKey) bool {
		return slices.ContainsFunc(ranges, func(locked tile.Range) bool { return locked.Contains(key) })
	}))
	releaseRanges := w.jobs.Details.TryLockForBlockMove(ranges...)
	if releaseRanges == nil {
		versioning.RestoredBlocks, releaseRanges = nil, w.jobs.Details.PinKeys(keys)
	}
	pins.release = func() {
		if len(versioning.RestoredBlocks) > 0 {
			w.jobs.SlideIndexer.RecordIndexedWrites()
		}
		releaseRanges()
		releaseOthers()
	}
	if _, err = selectRestorableBlocks(w.term.Index, versioning); len(versioning.RestoredBlocks) > 0 {
		w.term.Logger.Debug("restoring retained blocks", "shard", w.term.ID)
	}
	return err
}

// selectRestorableBlocks keeps those of versioning.RestoredBlocks that exist and overlap no live block, and returns their ranges.
func selectRestorableBlocks(index tileindex.Index, versioning *state.Versioning) (ranges []tile.Range, err error) {
	err = index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
		versioning.RestoredBlocks = slices.DeleteFunc(versioning.RestoredBlocks, func(key tile.RoutingKey) bool {
			block := reader.GetBlock(key)
			// Two blocks of one stack cannot both become live.
			if block == nil || reader.HasLiveBlock(block.GetRange()) || slices.Contains(ranges, block.GetRange()) {
				return true
			}
			ranges = append(ranges, block.GetRange())
			return false
		})
	})
	return ranges, err
}
