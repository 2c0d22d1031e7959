package shard

import (
	"context"
	"errors"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

// This file has the steps of a read that find entries and contents.

const (
	// maxLookupCount bounds how often a read follows a tile that is relocated under it.
	maxLookupCount = 4
	// readAdmissionTimeout is how long a read waits for memory before it is refused.
	readAdmissionTimeout = time.Second
	// maxReadQueueTime is how long a read waits for a processor before it is refused. One retry then ends within router.DefaultTimeout.
	maxReadQueueTime = 2 * time.Second
	// unmeteredReadBytes is the size of a read that the limit on running handlers bounds well enough.
	unmeteredReadBytes = 64 << 10
	// stagedReadConcurrency limits the journal reads of one request.
	stagedReadConcurrency = 8
)

var (
	errReadMemory = protocol.NewError(protocol.StatusOverloaded, "too many bytes are being read")
	errReadQueue  = protocol.NewError(protocol.StatusOverloaded, "too many reads are waiting for a processor")
)

// readProgress has one element for each key in each of its slices.
type readProgress struct {
	tiles   []stripe.TileRead
	results []protocol.ReadResult
	states  []keyState

	lookupCount int
	// contentCount and contentSize describe the tiles whose content the last lookup has asked for.
	contentCount, contentSize int

	// The arrays hold the slices for one key.
	tileArray   [1]stripe.TileRead
	resultArray [1]protocol.ReadResult
	stateArray  [1]keyState
}

type keyState struct {
	// entry is the result of the last lookup, or nil if the tile does not exist.
	entry *tileindex.Entry
	// tried is the entry whose content was last asked for.
	tried   *tileindex.Entry
	isFinal bool
}

func (p *readProgress) allocateTiles(count int) {
	if count == 1 {
		p.tiles, p.results, p.states = p.tileArray[:], p.resultArray[:], p.stateArray[:]
		return
	}
	p.tiles, p.results, p.states = make([]stripe.TileRead, count), make([]protocol.ReadResult, count), make([]keyState, count)
}

// listUnfinished is an iterator over the indexes of the keys without a final result.
func (p *readProgress) listUnfinished(yield func(index int) bool) {
	for index := range p.states {
		if !p.states[index].isFinal && !yield(index) {
			return
		}
	}
}

// acceptContents finishes the keys that have their content, and returns the number of the others.
func (p *readProgress) acceptContents() (unfinishedCount int) {
	for index := range p.listUnfinished {
		if p.tiles[index].Data != nil && p.states[index].entry.IsIndexed() {
			p.acceptTrailer(index)
		}
		if p.tiles[index].Data == nil {
			unfinishedCount++
			continue
		}
		p.results[index].Outcome = protocol.OutcomeOK
		p.results[index].Data = p.tiles[index].Data
		p.states[index].isFinal = true
	}
	return unfinishedCount
}

// acceptEntries sets each result from its entry. It gives up a tile whose read has failed at its current location.
func (p *readProgress) acceptEntries(isInfoOnly bool) {
	p.lookupCount++
	p.contentCount = 0
	p.contentSize = 0
	attributeSize := 0
	for index := range p.listUnfinished {
		state, result := &p.states[index], &p.results[index]
		entry := state.entry
		state.isFinal = true
		if entry == nil {
			*result = protocol.ReadResult{Outcome: protocol.OutcomeNotFound}
			continue
		}
		attributeSize += max(len(entry.Info.Attributes), int(entry.Location.Trailer.Size))
		switch {
		case isInfoOnly || entry.Info.Size == 0:
			*result = protocol.ReadResult{Info: entry.Info}
		case entry.IsLost():
			*result = protocol.ReadResult{Outcome: protocol.OutcomeLost}
		case state.tried != nil && entry.Location == state.tried.Location:
		case p.contentCount > 0 && attributeSize+p.contentSize+entry.Info.Size > protocol.MaxReadBytes:
			result.Outcome = protocol.OutcomeDeferred
		default:
			*result = protocol.ReadResult{Outcome: protocol.OutcomeUnavailable, Info: entry.Info}
			*state = keyState{entry: entry, tried: entry}
			p.contentCount++
			p.contentSize += entry.Info.Size
		}
	}
}

// waitForDatedWrites keeps the read from returning a state that a restore to its time would not.
func (c *readCall) waitForDatedWrites() error {
	var pending sequencer.PendingWrites
	for index := 0; index < len(c.tiles) && c.lookupCount == 0; index++ {
		pending = c.leader.term.DatedWrites.AppendWritesOf(pending, c.tiles[index].Key, false)
	}
	if len(pending) > 0 && !c.mayBlock {
		return errMustBlock
	}
	pending.Wait(c.leader.term.Scheduler)
	return nil
}

// lookUp blocks only if an entry needs I/O, or is being changed in a bucket with an undelete period.
func (c *readCall) lookUp() error {
	term := c.leader.term
	if err := c.waitForDatedWrites(); err != nil {
		return err
	}
	hasMiss := false
	for index := range c.listUnfinished {
		c.states[index].entry = term.Index.TryLookUp(c.tiles[index].Key)
		hasMiss = hasMiss || c.states[index].entry == nil
	}
	if hasMiss && !c.mayBlock {
		return errMustBlock
	}
	if hasMiss {
		if err := c.leader.reader.waiting.run(c, c.loadEntries); err != nil {
			return err
		}
	}
	if err := c.readPages(); err != nil {
		return err
	}
	c.acceptEntries(c.request.IsInfoOnly)
	return nil
}

// loadEntries sets the missing entries that exist.
func (c *readCall) loadEntries() (err error) {
	if len(c.tiles) == 1 {
		c.states[0].entry, err = c.leader.term.Index.LookUp(c.tiles[0].Key)
		return err
	}
	keys := make([]tile.RoutingKey, 0, len(c.tiles))
	for index := range c.listUnfinished {
		if c.states[index].entry == nil {
			keys = append(keys, c.tiles[index].Key)
		}
	}
	entries := make([]*tileindex.Entry, len(keys))
	err = c.leader.term.Index.LookUpAll(keys, entries)
	for index := range c.listUnfinished {
		if c.states[index].entry == nil {
			c.states[index].entry, entries = entries[0], entries[1:]
		}
	}
	return err
}

// findLayouts sets the reads of the sealed tiles whose segments still exist.
func (c *readCall) findLayouts() error {
	view := c.leader.term.State
	if c.mayBlock {
		view.RLock()
	} else if c.contentSize > maxInlineContentSize || !view.TryRLock() {
		return errMustBlock
	}
	var missingIndexes []int
	var missingIDs []chunkstore.SegmentID
	for index := range c.listUnfinished {
		id := c.states[index].entry.Location.Segment
		holder, isKnown := view.GetSegments().FindLoaded(id)
		if c.setLayout(index, holder); !isKnown {
			missingIndexes, missingIDs = append(missingIndexes, index), append(missingIDs, id)
		}
	}
	view.RUnlock()
	if len(missingIDs) == 0 {
		return nil
	}
	if !c.mayBlock {
		return errMustBlock
	}
	return c.leader.jobs.VisitSegments(missingIDs, func(position int, holder *state.Segment) { c.setLayout(missingIndexes[position], holder) })
}

// setLayout sets the read of the tile at index, unless holder is nil.
func (c *readCall) setLayout(index int, holder *state.Segment) {
	if read, entry := &c.tiles[index], c.states[index].entry; holder != nil {
		*read = details.PlanRead(read.Key, entry, holder.Layout)
	}
}

// readCached takes the contents that are in memory.
func (c *readCall) readCached() error {
	term := c.leader.term
	for index := range c.tiles {
		c.tiles[index] = stripe.TileRead{Key: c.tiles[index].Key}
	}
	if c.contentCount > 0 {
		if err := c.findLayouts(); err != nil {
			return err
		}
	}
	term.Stripes.ReadCached(c.account.reader, c.tiles)
	for index := range c.listUnfinished {
		if entry := c.states[index].entry; entry.Location.IsStaged() {
			c.tiles[index].Data = term.Payloads.Find(entry.Location, entry.Info.Checksum)
		}
	}
	if c.acceptContents() == 0 {
		c.nextStep = stepDone
	}
	return nil
}

// readMisses reads the other contents from their devices, and has those that fail looked up again.
func (c *readCall) readMisses() error {
	if !c.mayBlock {
		return errMustBlock
	}
	err := c.leader.reader.waiting.run(c, func() error {
		if err := c.readStagedMisses(); err != nil {
			return err
		}
		c.leader.term.Stripes.ReadMisses(c.account.reader.BindCaller(c.leader.term), c.tiles)
		return nil
	})
	if err != nil || c.acceptContents() == 0 {
		return err
	}
	busyCount := 0
	for index := range c.listUnfinished {
		if errors.Is(c.tiles[index].Err, chunkstore.ErrBusy) {
			busyCount++
		}
	}
	if busyCount == c.contentCount {
		return protocol.NewError(protocol.StatusOverloaded, "%v", chunkstore.ErrBusy)
	}
	if c.lookupCount < maxLookupCount {
		c.nextStep = stepLookUp
	}
	return nil
}

// readStagedMisses meters its memory, as stripe.Store does for sealed tiles.
func (c *readCall) readStagedMisses() error {
	term := c.leader.term
	var indexes []int
	var totalSize int64
	for index := range c.listUnfinished {
		if entry := c.states[index].entry; entry.Location.IsStaged() {
			indexes = append(indexes, index)
			totalSize += int64(entry.Info.Size)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	if totalSize > unmeteredReadBytes {
		if !term.ReadMemory.Acquire(context.Background(), totalSize, readAdmissionTimeout) {
			return errReadMemory
		}
		defer term.ReadMemory.Release(totalSize)
	}
	sched.RunLimited(term.Scheduler, len(indexes), stagedReadConcurrency, func(position int) {
		index := indexes[position]
		entry := c.states[index].entry
		term.State.RLock()
		ref, isStaged := term.State.FindPayloadRef(entry.Location.PayloadIndex)
		term.State.RUnlock()
		if !isStaged {
			return
		}
		if data, err := term.Replica.ReadPayload(ref, entry.Location.Offset, entry.Info.Size, entry.Info.Checksum, device.CauseRead); err == nil {
			c.tiles[index].Data = data
		}
	})
	return nil
}
