package jobs

import (
	"errors"
	"math"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

const (
	// lostPayloadBatchCount bounds the payloads whose tiles are in memory at a time.
	lostPayloadBatchCount = 256
)

// prepareLossMarking returns the job that marks the tiles of lost payloads, or nil. Otherwise they would
// count as staged forever, and fail every seal, split and purge that selects them. It needs the runner's lock.
func (r *relocator) prepareLossMarking(lostPayloads []uint64) func() error {
	lostPayloads = slices.DeleteFunc(slices.Clone(lostPayloads), func(index uint64) bool {
		_, isStaged := r.state.FindPayloadRef(index)
		return !isStaged
	})
	if len(lostPayloads) == 0 {
		return nil
	}
	return func() error {
		for batch := range slices.Chunk(lostPayloads, lostPayloadBatchCount) {
			if err := r.markLostTiles(batch); err != nil {
				return err
			}
		}
		return nil
	}
}

// markLostTiles restages the tiles that can still be read, since a removed replica may have their parts.
func (r *relocator) markLostTiles(payloadIndexes []uint64) error {
	tiles, err := r.listStagedTiles(payloadIndexes)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(tiles, relocateSliceCount) {
		marking := &state.LoseOperation{}
		for _, staged := range batch {
			if r.isStagedTileUnreadable(staged) {
				marking.Tiles.Moves = append(marking.Tiles.Moves, state.Move{Key: staged.getRecordKey(), Source: staged.source})
			}
		}
		readable := slices.DeleteFunc(slices.Clone(batch), func(staged *liveTile) bool { return staged.data == nil })
		if err := errors.Join(r.restageTiles(readable, device.CauseRepair), r.term.CommitWithRetry(marking, nil)); err != nil {
			return err
		}
		r.term.Logger.Warn("marked staged tiles as lost; `stripeseal unreadable` lists them", "shard", r.term.ID, "count", len(marking.Tiles.Moves))
	}
	return nil
}

// isStagedTileUnreadable sets the tile's data if it can. It is false for a tile whose payload has been released.
func (r *relocator) isStagedTileUnreadable(staged *liveTile) bool {
	ref, isStaged := r.findPayload(staged.source.PayloadIndex)
	if !isStaged || readPayloadRanges(r.term.Replica, ref, []*liveTile{staged}, device.CauseRepair) == nil {
		return false
	}
	_, isStaged = r.findPayload(staged.source.PayloadIndex)
	return isStaged
}

// brokenSegment lacks more chunks than it has parity.
type brokenSegment struct {
	chunkDataSize int
	// isMissing is indexed by position.
	isMissing []bool
}

func (s *brokenSegment) hasLost(entry *tileindex.Entry) bool {
	return s.hasLostRange(entry.Location.Offset, entry.Info.Size)
}

func (s *brokenSegment) hasLostRange(offset, size int) bool {
	return slices.Contains(s.isMissing[offset/s.chunkDataSize:(offset+size-1)/s.chunkDataSize+1], true)
}

// findBrokenSegments returns an error while chunks that the leader has not asked about decide whether a segment is broken.
func (j *Set) findBrokenSegments(clusterMap *clustermap.Map) (map[chunkstore.SegmentID]*brokenSegment, error) {
	j.runner.lockShared()
	defer j.runner.unlockShared()
	broken, err := j.collectBrokenSegments(clusterMap)
	if len(broken) > 0 {
		err = j.checkAdoptionFinished(clusterMap)
	}
	return broken, err
}

// collectBrokenSegments is findBrokenSegments without the wait for an adoption. The caller holds the runner's lock.
func (j *Set) collectBrokenSegments(clusterMap *clustermap.Map) (map[chunkstore.SegmentID]*brokenSegment, error) {
	errVerifying := protocol.NewError(protocol.StatusUnavailable, "shard %d is still verifying its chunks", j.term.ID)
	suspects := slices.Collect(j.state.GetSegments().VisitResident)
	if unconfirmed := j.chunks.findDamage(clusterMap).selectChunks(chunkUnverified, chunkOffline, chunkLost); j.chunks.getMinMargin(unconfirmed) < 0 {
		placements := j.chunks.requirePlacements()
		if placements == nil {
			return nil, errVerifying
		}
		for id := range unconfirmed.countBySegment(placements).SelectByMargin(math.MinInt8, -1).VisitFrom(0) {
			suspect, err := j.state.FindSegment(id)
			if err != nil {
				return nil, err
			}
			if _, isKnown := j.checkSegment(suspect, clusterMap, chunkOffline); !isKnown {
				return nil, errVerifying
			}
			suspects = append(suspects, suspect)
		}
	}
	broken := map[chunkstore.SegmentID]*brokenSegment{}
	for _, visited := range suspects {
		switch found, isKnown := j.checkSegment(visited, clusterMap, chunkOffline); {
		case !isKnown:
			return nil, errVerifying
		case found != nil:
			broken[visited.Layout.ID] = found
		}
	}
	return broken, nil
}

// checkSegment returns nil unless the segment is known to be broken. A chunk counts as missing from minMissing on.
// The caller holds the runner's lock.
func (e *environment) checkSegment(checked *state.Segment, clusterMap *clustermap.Map, minMissing chunkHealth) (_ *brokenSegment, isKnown bool) {
	layout, missingCount, unverifiedCount := checked.Layout, 0, 0
	isMissing := make([]bool, len(layout.Chunks))
	e.chunks.visitChunks(layout, clusterMap, func(position int, health chunkHealth) {
		if health >= minMissing {
			isMissing[position] = true
			missingCount++
		} else if health == chunkUnverified {
			unverifiedCount++
		}
	})
	switch {
	case checked.LiveBytes == 0 || missingCount+unverifiedCount <= layout.ParityCount:
		return nil, true
	case unverifiedCount > 0:
		return nil, false
	}
	return &brokenSegment{chunkDataSize: layout.ChunkDataSize, isMissing: isMissing}, true
}

// verifyChunks asks about the chunks that decide whether a segment of ids is broken.
func (j *Set) verifyChunks(ids []chunkstore.SegmentID) error {
	clusterMap, unverified, isVisited := j.term.Maps.GetMap(), chunksByNode{}, map[chunkstore.SegmentID]bool{}
	err := j.VisitSegments(ids, func(_ int, holder *state.Segment) {
		if holder == nil || isVisited[holder.Layout.ID] {
			return
		}
		isVisited[holder.Layout.ID] = true
		if _, isKnown := j.checkSegment(holder, clusterMap, chunkOffline); !isKnown {
			j.chunks.visitChunks(holder.Layout, clusterMap, func(position int, health chunkHealth) {
				if node := holder.Layout.Chunks[position].Node; health == chunkUnverified {
					unverified[node] = append(unverified[node], holder.Layout.GetChunkID(position))
				}
			})
		}
	})
	j.chunks.queryChunkPresence(unverified)
	return err
}

// MarkLostItems makes protocol.Item.IsLost true for each item on a lost chunk that its stripe cannot decode, even after
// the nodes that are expected back have returned. It makes IsUnavailable true for any other sealed item that is not
// known to be readable.
func (j *Set) MarkLostItems(items []protocol.Item) error {
	ids := make([]chunkstore.SegmentID, len(items))
	for index := range items {
		ids[index] = items[index].Segment
	}
	if err := j.verifyChunks(ids); err != nil {
		return err
	}
	clusterMap := j.term.Maps.GetMap()
	return j.VisitSegments(ids, func(index int, holder *state.Segment) {
		if holder == nil {
			return
		}
		item := &items[index]
		entry := tileindex.Entry{Info: item.Info, Location: tileindex.Location{Segment: item.Segment, Offset: item.Offset}}
		if broken, _ := j.checkSegment(holder, clusterMap, chunkLost); broken != nil && broken.hasLost(&entry) {
			item.Segment, item.Offset = chunkstore.SegmentID{}, protocol.LostOffset
		} else if broken, _ := j.checkSegment(holder, clusterMap, chunkUnverified); broken != nil && broken.hasLost(&entry) {
			item.Segment, item.Offset = chunkstore.SegmentID{}, protocol.UnavailableOffset
		}
	})
}
