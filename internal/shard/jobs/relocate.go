package jobs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

const (
	// relocateSliceCount bounds the moves of one log entry, so that no apply delays writes for long.
	relocateSliceCount = 256
	// maxRelocateSliceCount is the bound for a seal that has to keep up with more puts than that.
	maxRelocateSliceCount = 2048
	// restageSliceBytes is the payload size from which a restaging operation takes no more tiles.
	restageSliceBytes = 512 << 10
	// stripeWriteConcurrency limits the stripes that one request or job writes at a time.
	stripeWriteConcurrency = 4
)

// relocator stores tiles in new locations, for seals, compaction, repair and purge.
type relocator struct {
	*environment
	// usesReserve gives rewritten stripes the urgency stripe.Reserved.
	usesReserve bool
	// onRewritten, unless nil, is called for each stripe that rewriteIntoStripes has committed.
	onRewritten func(state.SegmentRecord)
	// isolatesRest packs full stripes with the least padding, and gives the remaining tiles one of their own.
	isolatesRest bool
}

// liveTile is a tile that is being stored in a new location.
type liveTile struct {
	key tile.RoutingKey
	// versionKey is empty unless the tile is retained.
	versionKey tile.RoutingKey
	source     tileindex.Location
	size       int
	checksum   uint32
	data       []byte
	// slide is empty until identifySlides.
	slide tile.RoutingKey
	// partialKey is what the directory of the tile's new segment has of key, or empty for all of it.
	partialKey tile.RoutingKey
	// targetOffset is the tile's offset in its new segment.
	targetOffset int
	// info is for the tile's new trailer. It has no time yet if isUndated.
	info      tile.Info
	isUndated bool
	trailer   tileindex.Trailer
}

// newLiveTile takes the key of a tile or of a version.
func newLiveTile(key tile.RoutingKey, entry tileindex.Entry) *liveTile {
	created := &liveTile{key: key, source: entry.Location, size: entry.Info.Size, checksum: entry.Info.Checksum, info: entry.Info}
	if key.IsVersion() {
		created.key, created.versionKey = key.GetTileKey(), key
	}
	return created
}

func sumSizes(tiles []*liveTile) int {
	total := 0
	for _, counted := range tiles {
		total += counted.size
	}
	return total
}

// verifyTiles fails if the data of a tile has been damaged in memory since it was read.
func verifyTiles(tiles []*liveTile) error {
	for _, verified := range tiles {
		if checksum := wire.Checksum(verified.data); checksum != verified.checksum {
			return fmt.Errorf("a tile of %d bytes in memory has checksum %08x, expected %08x", verified.size, checksum, verified.checksum)
		}
	}
	return nil
}

func (r *relocator) chooseStripeLimits(cause device.Cause) (stripeLimits, error) {
	if r.usesReserve {
		cause = stripe.ReservedWriteCause
	}
	geometry, err := r.term.Stripes.ChooseGeometry(cause)
	return newStripeLimits(geometry, r.term.Maps.GetMap()), err
}

// WrittenStripe is a stripe whose chunks are durable. Its writer must pass it to finishStripe.
type WrittenStripe struct {
	stripe.Written
	record state.SegmentRecord
	tiles  []*liveTile
	// isRecorded is true for an adopted stripe whose record the state has already.
	isRecorded bool
}

func (r *relocator) writeStripe(tiles []*liveTile, geometry segment.Geometry, cause device.Cause, urgency stripe.Urgency) (*WrittenStripe, error) {
	return r.writeSegment(tiles, 0, geometry, cause, urgency)
}

// writeSegment is writeStripe for a segment that has flags in its ID.
func (r *relocator) writeSegment(
	tiles []*liveTile, flags uint64, geometry segment.Geometry, cause device.Cause, urgency stripe.Urgency,
) (*WrittenStripe, error) {
	// A leader that resumes after a pause could not commit the stripe.
	if err := r.term.Replica.ConfirmLeadership(r.term.Number).Wait(); err != nil {
		return nil, err
	}
	record := state.SegmentRecord{FirstKey: tiles[0].key, LastKey: tiles[0].key}
	members := listMembers(tiles)
	for _, member := range tiles {
		record.FirstKey, record.LastKey = min(record.FirstKey, member.key), max(record.LastKey, member.key)
	}
	id := chunkstore.SegmentID{Shard: r.term.ID, WriteID: r.runner.openFlaggedWrite(flags)}
	encodeTrailers(members, tiles, id)
	written, err := r.term.Stripes.Write(id, geometry, members, cause, urgency)
	if err != nil {
		r.runner.closeWrite(id.WriteID)
		return nil, err
	}
	// Damage at any time before the chunks were checksummed is still in memory, so this check is last.
	if err := verifyTiles(tiles); err != nil {
		r.chunks.abandonChunks(written.Layout)
		r.runner.closeWrite(id.WriteID)
		return nil, err
	}
	for index, member := range members {
		tiles[index].targetOffset = member.Offset
	}
	record.Layout = written.Layout
	return &WrittenStripe{Written: written, record: record, tiles: tiles}, nil
}

// writeStripes stores as many of tiles as fill stripes. It returns the tiles that fill none. After
// an error, the returned stripes are those that were written nevertheless.
func (r *relocator) writeStripes(tiles []*liveTile, cause device.Cause, urgency stripe.Urgency) (stripes []*WrittenStripe, rest []*liveTile, err error) {
	limits, err := r.chooseStripeLimits(cause)
	if err != nil {
		return nil, tiles, err
	}
	// A purge rewrites segments that are almost wholly live, so a second stripe for the rest would make each grow.
	limits.avoidsRest = r.onRewritten != nil && !r.isolatesRest
	packed, rest := packStripes(tiles, limits, func(int, int) bool { return false })
	// In staging, tiles that have long been sealed would not survive the loss of the SSDs.
	if cause != device.CauseSeal {
		if !hasLargeDirectory(rest) && !r.isolatesRest {
			packed, rest = packRest(packed, rest, limits)
		}
		// A rest that exceeds a stripe with whole keys needs partial ones.
		var small [][]*liveTile
		limits.allowsSmallStripe, limits.avoidsRest = true, r.onRewritten != nil
		small, rest = packStripes(rest, limits, func(int, int) bool { return false })
		packed = append(packed, small...)
	}
	stripes = make([]*WrittenStripe, len(packed))
	failures := make([]error, len(packed))
	var lacksNodes atomic.Bool
	sched.RunLimited(r.term.Scheduler, len(packed), stripeWriteConcurrency, func(index int) {
		// A client waits for an Immediate write, and each further stripe would wait for the same node.
		if urgency != stripe.Immediate || !lacksNodes.Load() {
			if stripes[index], failures[index] = r.writeStripe(packed[index], limits.geometry, cause, urgency); errors.Is(failures[index], stripe.ErrTooFewNodes) {
				lacksNodes.Store(true)
			}
		}
	})
	return slices.DeleteFunc(stripes, func(written *WrittenStripe) bool { return written == nil }), rest, errors.Join(failures...)
}

// finishStripe ends a stripe write. mayBeReferenced is false only if no log entry has its record.
func (r *relocator) finishStripe(written *WrittenStripe, mayBeReferenced bool) {
	if mayBeReferenced {
		r.chunks.recordPresence(written.Written, written.Layout.ID.WriteID)
	} else {
		r.chunks.abandonChunks(written.Layout)
	}
	r.runner.closeWrite(written.Layout.ID.WriteID)
}

// commitStripe relocates the stripe's tiles into it, and finishes it.
func (r *relocator) commitStripe(written *WrittenStripe, cause device.Cause) error {
	mayBeReferenced, err := r.commitMoves(written, cause, relocateSliceCount)
	r.finishStripe(written, mayBeReferenced)
	return err
}

// commitMoves adds the stripe's record to the state, and relocates its tiles into it, at first sliceCount in each log entry.
func (r *relocator) commitMoves(written *WrittenStripe, cause device.Cause, sliceCount int) (mayBeReferenced bool, err error) {
	// Key order compresses best, and is the order of the index.
	slices.SortFunc(written.tiles, func(a, b *liveTile) int { return strings.Compare(string(a.key), string(b.key)) })
	var added []state.SegmentRecord
	if !written.isRecorded {
		added = append(added, written.record)
	}
	for rest, count := written.tiles, sliceCount; len(rest) > 0; {
		tiles, putCount := rest[:min(count, len(rest))], r.term.Sequencer.GetStagedPutCount()
		relocation := &state.RelocateOperation{Cause: cause, Target: written.record.Layout.ID, Added: added, Moves: make([]state.Move, len(tiles))}
		for index, moved := range tiles {
			relocation.Moves[index] = state.Move{
				Key: moved.getRecordKey(), Source: moved.source, Offset: moved.targetOffset,
				Trailer: moved.trailer, TrailerHash: moved.trailer.HashFields(&moved.info),
			}
		}
		if err = r.term.CommitWithRetry(relocation, nil); err != nil {
			break
		}
		added, rest = nil, rest[len(tiles):]
		if cause == device.CauseSeal {
			// A slice takes as long to commit as a put, so a smaller one than the puts meanwhile falls behind.
			count = min(max(int(r.term.Sequencer.GetStagedPutCount()-putCount), relocateSliceCount), maxRelocateSliceCount)
		}
	}
	return added == nil || errors.Is(err, sequencer.ErrInterrupted), err
}

// restageTiles relocates tiles into new payloads.
func (r *relocator) restageTiles(tiles []*liveTile, cause device.Cause) error {
	for len(tiles) > 0 {
		relocation := &state.RelocateOperation{Cause: cause}
		var payload [][]byte
		for offset := 0; len(tiles) > 0 && offset < restageSliceBytes && len(payload) < relocateSliceCount; tiles = tiles[1:] {
			relocation.Moves = append(relocation.Moves, state.Move{Key: tiles[0].getRecordKey(), Source: tiles[0].source, Offset: offset})
			// The copy keeps the payload cache from retaining the larger buffer that data is part of.
			tiles[0].data = slices.Clone(tiles[0].data)
			if err := verifyTiles(tiles[:1]); err != nil {
				return err
			}
			payload = append(payload, tiles[0].data)
			offset += tiles[0].size
		}
		if err := r.term.CommitWithRetry(relocation, payload); err != nil {
			return err
		}
	}
	return nil
}

func (r *relocator) getRewriteUrgency() stripe.Urgency {
	if r.usesReserve {
		return stripe.Reserved
	}
	return stripe.Paced
}

// rewriteIntoStripes relocates tiles into full stripes, and returns those that fill none.
func (r *relocator) rewriteIntoStripes(tiles []*liveTile, cause device.Cause) ([]*liveTile, error) {
	stripes, rest, err := r.writeStripes(tiles, cause, r.getRewriteUrgency())
	for _, written := range stripes {
		commitErr := r.commitStripe(written, cause)
		if err = errors.Join(err, commitErr); commitErr == nil && r.onRewritten != nil {
			r.onRewritten(written.record)
		}
	}
	return rest, err
}
