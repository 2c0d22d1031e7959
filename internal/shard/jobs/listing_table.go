package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// A listing table is a segment whose members are the pages of blocks. Its live bytes are the pages that a block refers
// to, so it is repaired, compacted, shared and freed like any other. Its directory and its record name only localities.

// maxTablePageCount keeps the moves of one table within a log entry.
const maxTablePageCount = 2048

// tablePage is a page on its way into a listing table.
type tablePage struct {
	// The writer sets the Segment and the Offset of the block's Page.
	block   *tileindex.Block
	content []byte
}

// maxPageFramingSize bounds the directory of a table of one page.
const maxPageFramingSize = 2 * tile.MaxKeyLength

// getMaxTableSize returns the limit of a table's pages and directory entries, apart from the last entry.
func getMaxTableSize(limits stripeLimits) int { return limits.getCapacity() - maxPageFramingSize }

// tableCommitter commits a table that has the next count pages, and reports whether the state has its record.
type tableCommitter func(table state.SegmentRecord, count int) (isRecorded bool, err error)

// writeTables stores pages, which are in key order.
func (r *relocator) writeTables(pages []tablePage, limits stripeLimits, cause device.Cause, commit tableCommitter) error {
	for len(pages) > 0 {
		count, size := 1, len(pages[0].content)
		for ; count < min(len(pages), maxTablePageCount); count++ {
			if size += len(pages[count].content) + len(pages[count].block.LastKey) + 16; size > getMaxTableSize(limits) {
				break
			}
		}
		written, err := r.writeTable(pages[:count], limits, cause)
		if err != nil {
			return err
		}
		isRecorded, err := commit(written.record, count)
		r.finishStripe(written, isRecorded || errors.Is(err, sequencer.ErrInterrupted))
		if err != nil {
			return err
		}
		pages = pages[count:]
	}
	return nil
}

func (r *relocator) writeTable(pages []tablePage, limits stripeLimits, cause device.Cause) (*WrittenStripe, error) {
	members := make([]*liveTile, len(pages))
	for index, page := range pages {
		locality := page.block.LastKey.GetLocality()
		members[index] = &liveTile{
			key: locality, partialKey: locality, size: len(page.content), checksum: page.block.Page.Checksum, data: page.content,
		}
	}
	geometry, _ := checkpoint.ChooseGeometry(limits.geometry, limits.maxChunkSize, segment.GetContentSize(listMembers(members)))
	written, err := r.writeSegment(members, chunkstore.ListingTableFlag, geometry, cause, r.getRewriteUrgency())
	if err != nil {
		return nil, err
	}
	for index, page := range pages {
		page.block.Page.Segment, page.block.Page.Offset = written.Layout.ID, members[index].targetOffset
	}
	return written, nil
}

// listTableBlocks returns the blocks whose pages are in table.
func (e *environment) listTableBlocks(table state.SegmentRecord) (blocks []tileindex.Block, err error) {
	keys := tile.Range{Start: table.FirstKey, End: tile.GetPrefixEnd(table.LastKey)}
	err = e.term.Index.Read(keys, func(index *tileindex.Reader) {
		for block := range index.VisitAllBlocks(keys) {
			if block.Page.Segment == table.Layout.ID {
				blocks = append(blocks, *block)
			}
		}
	})
	return blocks, err
}

// rewriteTables is rewriteSegments for listing tables.
func (r *relocator) rewriteTables(tables []state.SegmentRecord, cause device.Cause) error {
	var moves []state.PageMove
	var pages []tablePage
	for _, table := range tables {
		read, err := r.readLivePages(table, cause)
		if err != nil {
			return err
		}
		pages = append(pages, read...)
	}
	if len(pages) == 0 {
		return nil
	}
	slices.SortFunc(pages, func(a, b tablePage) int {
		return cmp.Or(cmp.Compare(a.block.LastKey, b.block.LastKey), cmp.Compare(a.block.VersionID, b.block.VersionID))
	})
	for _, page := range pages {
		moves = append(moves, state.PageMove{LastKey: page.block.GetKey(), Source: page.block.Page})
	}
	limits, err := r.chooseStripeLimits(cause)
	if err != nil {
		return err
	}
	movedCount := 0
	return r.writeTables(pages, limits, cause, func(table state.SegmentRecord, count int) (bool, error) {
		operation := &state.MovePagesOperation{Cause: cause, Target: table, Moves: moves[movedCount:][:count]}
		for index := range count {
			operation.Moves[index].Offset = pages[movedCount+index].block.Page.Offset
		}
		movedCount += count
		err := r.term.CommitWithRetry(operation, nil)
		r.term.Logger.Debug("moved the pages of a listing table", "shard", r.term.ID, "count", count, "error", err)
		return err == nil, err
	})
}

func (r *relocator) readLivePages(table state.SegmentRecord, cause device.Cause) ([]tablePage, error) {
	blocks, err := r.listTableBlocks(table)
	if err != nil {
		return nil, err
	}
	reads, pages := make([]stripe.TileRead, len(blocks)), make([]tablePage, len(blocks))
	for index := range blocks {
		page := blocks[index].Page
		reads[index] = stripe.TileRead{Layout: table.Layout, Offset: page.Offset, Size: page.Size, Checksum: page.Checksum}
	}
	r.term.Stripes.ReadBackground(reads, cause)
	for index, read := range reads {
		if read.Err != nil {
			r.chunks.recordReadFailure(table.Layout.ID)
			return nil, fmt.Errorf("read listing table %v: %w", table.Layout.ID, read.Err)
		}
		pages[index] = tablePage{block: &blocks[index], content: read.Data}
	}
	return pages, nil
}

// salvageTable expands the blocks of a table that cannot be repaired, from its remaining chunks and from the trailers
// of their tiles. They get a new table like any other entries.
func (e *environment) salvageTable(table state.SegmentRecord) error {
	blocks, err := e.listTableBlocks(table)
	for index := 0; index < len(blocks) && !e.term.IsStopped(); index++ {
		err = cmp.Or(e.Details.ExpandBlock(blocks[index].GetKey(), nil, device.CauseRepair), err)
	}
	return err
}

// hasLostPage reports whether entry is indexed, and its page is on a missing chunk of one of broken.
func hasLostPage(entry *tileindex.Entry, broken map[chunkstore.SegmentID]*brokenSegment) bool {
	if !entry.IsIndexed() {
		return false
	}
	page := entry.GetPage()
	return broken[page.Segment] != nil && broken[page.Segment].hasLostRange(page.Offset, page.Size)
}

// hasLostDetails reports whether nothing is left by which the content of entry could be verified.
func hasLostDetails(entry *tileindex.Entry, broken map[chunkstore.SegmentID]*brokenSegment) bool {
	location, holder := entry.Location, broken[entry.Location.Segment]
	return hasLostPage(entry, broken) && (!location.Trailer.IsUsable() ||
		holder != nil && holder.hasLostRange(location.Offset, entry.Info.Size+int(location.Trailer.Size)))
}

// CheckLoss reports whether the details of an indexed tile are on lost chunks, and the same of its content. The chunks of a lost
// node or of an unmounted disk may return, so only a salvage, which checks all nodes and disks, may act on it.
func (x *SlideIndexer) CheckLoss(entry *tileindex.Entry) (areDetailsLost, isContentLost bool) {
	clusterMap, broken := x.term.Maps.GetMap(), map[chunkstore.SegmentID]*brokenSegment{}
	x.runner.lockShared()
	defer x.runner.unlockShared()
	for _, id := range [...]chunkstore.SegmentID{entry.GetPage().Segment, entry.Location.Segment} {
		// An error is no evidence of a loss.
		if holder, _ := x.state.FindSegment(id); holder != nil {
			broken[id], _ = x.checkSegment(holder, clusterMap, chunkLost)
		}
	}
	holder := broken[entry.Location.Segment]
	return hasLostDetails(entry, broken), holder != nil && holder.hasLost(entry)
}
