package shard

import (
	"errors"
	"math"

	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file has the parts of gets and listings that complete the entries of indexed tiles.

// needsPage reports whether the key at index is of an indexed tile whose details do not come with its content.
func (c *readCall) needsPage(index int) bool {
	state := &c.states[index]
	if state.entry == nil || !state.entry.IsIndexed() {
		return false
	}
	// The content of a tile can outlast its trailer.
	hasFailed := state.tried != nil && state.tried.Location == state.entry.Location
	return c.request.IsInfoOnly || !state.entry.Location.Trailer.IsUsable() || hasFailed && state.tried.IsIndexed()
}

// readPages completes the entries for which needsPage holds. It gives up those whose details are unreadable.
func (c *readCall) readPages() error {
	var records []tileindex.Record
	var indexes []int
	for index := range c.listUnfinished {
		if c.needsPage(index) {
			records = append(records, tileindex.Record{Key: c.tiles[index].Key, Exists: true, Entry: *c.states[index].entry})
			indexes = append(indexes, index)
		}
	}
	if len(records) == 0 {
		return nil
	} else if !c.mayBlock {
		return errMustBlock
	}
	err := c.leader.reader.waiting.run(c, func() error {
		return c.leader.jobs.Details.Complete(records, details.NewClientAccess(c.account.reader))
	})
	if err != nil && !errors.Is(err, details.ErrUnreadable) {
		return err
	}
	for position, index := range indexes {
		switch record := &records[position]; {
		case !record.Exists:
			c.states[index] = keyState{}
		case record.Entry.IsIndexed():
			c.states[index].isFinal, c.results[index] = true, protocol.ReadResult{Outcome: protocol.OutcomeUnavailable}
		default:
			c.states[index] = keyState{entry: &record.Entry}
		}
	}
	return nil
}

// acceptTrailer separates the content of an indexed tile from its trailer, and sets the Info of its result.
func (p *readProgress) acceptTrailer(index int) {
	read := &p.tiles[index]
	entry, isIntact := p.states[index].entry.ParseTrailer(read.Key, read.Data)
	if read.Data = read.Data[:entry.Info.Size]; !isIntact {
		read.Data = nil
	}
	p.results[index].Info = entry.Info
}

// completePages sets the details of the items of indexed tiles. records has those tiles, in the order of pages.
func (r *tileReader) completePages(sender caller, pages []protocol.Page, records []tileindex.Record) error {
	if len(records) == 0 {
		return nil
	}
	_, err := leadership.RunWhileLeading(r.term, func() (struct{}, error) {
		return struct{}{}, r.jobs.Details.Complete(records, sender.getDetailsAccess())
	})
	if err != nil {
		return err
	}
	for index := range pages {
		items := pages[index].Items[:0]
		for _, item := range pages[index].Items {
			if item.Offset != indexedItemOffset {
				items = append(items, item)
				continue
			}
			record := &records[0]
			if records = records[1:]; record.Exists {
				items = append(items, newItem(item.Key, record.Entry))
			}
		}
		pages[index].Items = items
	}
	return nil
}

// indexedItemOffset marks an item that completePages replaces.
const indexedItemOffset = math.MinInt
