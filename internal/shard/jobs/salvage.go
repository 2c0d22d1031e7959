package jobs

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
)

// salvageDelay is the time without a delete after which a broken segment's tiles are looked up again.
const salvageDelay = 2 * time.Second

// salvageAttempt changes when a tile of a segment is deleted. A retained tile stays in its live bytes.
type salvageAttempt struct {
	liveBytes    int
	lastDeleteAt time.Duration
}

// scheduleSalvage moves the tiles out of a segment that has lost the chunks at positions, which exceed its parity. It waits until
// none of them is on those chunks: until then the chunks may return, or an operator has yet to replace the unreadable tiles.
// The caller holds the runner's lock.
func (r *repairer) scheduleSalvage(holder *state.Segment, lostPositions []int) {
	id, attempt := holder.Layout.ID, salvageAttempt{liveBytes: holder.LiveBytes}
	if r.state.GetTotals().Versions.Count > 0 {
		attempt.lastDeleteAt = holder.LastDeleteAt
	}
	if holder.LiveBytes == 0 || r.chunks.failedSalvages[id] == attempt || r.term.Now()-holder.LastDeleteAt < salvageDelay ||
		r.chunks.getBackoff(id) > 0 || !r.runner.canStart(jobRepair) {
		return
	}
	broken := &brokenSegment{chunkDataSize: holder.Layout.ChunkDataSize, isMissing: make([]bool, len(holder.Layout.Chunks))}
	for _, position := range lostPositions {
		broken.isMissing[position] = true
	}
	records := listRecords([]*state.Segment{holder})
	var hasLostTile bool
	r.runner.start(task{kind: jobRepair, segments: records, run: func() (err error) {
		if id.IsListingTable() {
			if err = r.salvageTable(records[0]); err != nil {
				r.chunks.recordFailure(id)
			}
			return err
		}
		var tiles []*liveTile
		tiles, hasLostTile, err = r.listIntactTiles(records[0], broken)
		if err != nil || hasLostTile {
			return err
		}
		return r.relocator.rewriteTiles([]segmentTiles{{records[0].Layout, tiles}}, device.CauseRepair)
	}, finish: func(error) {
		if hasLostTile {
			r.chunks.failedSalvages[id] = attempt
		}
	}})
}

// listIntactTiles scans the index, because the segment's directory may be lost. It stops at the first tile on a missing chunk.
func (r *repairer) listIntactTiles(record state.SegmentRecord, broken *brokenSegment) (tiles []*liveTile, hasLostTile bool, err error) {
	keys := tile.Range{Start: record.FirstKey, End: record.LastKey + "\x00"}
	hasLostVersion := false
	err = r.term.Index.Read(keys, func(index *tileindex.Reader) {
		for isValid := index.Seek(keys.Start); isValid && !hasLostTile; isValid = index.Next() {
			key := index.GetKey()
			if key.IsCatalog() {
				continue
			}
			if entry := index.GetEntry(); entry.Location.Segment == record.Layout.ID {
				if isLost := broken.hasLost(&entry); isLost && r.mayBeRetainedPiece(key) {
					hasLostVersion = true
				} else {
					hasLostTile, tiles = isLost, append(tiles, newLiveTile(key, entry))
				}
			}
		}
		isMember := func(location tileindex.Location) bool { return location.Segment == record.Layout.ID }
		for _, retained := range findRetainedTiles(index, []tile.Range{keys}, isMember) {
			// A lost tile that is retained must not keep the others without redundancy for the undelete period.
			if broken.hasLostRange(retained.source.Offset, retained.size) {
				hasLostVersion = true
			} else {
				tiles = append(tiles, retained)
			}
		}
	})
	slices.SortFunc(tiles, func(a, b *liveTile) int { return a.source.Offset - b.source.Offset })
	return tiles, hasLostTile || hasLostVersion && len(tiles) == 0, err
}

// mayBeRetainedPiece reports whether key may be a piece of a retained large object, which no operator can replace. Only the shard
// of the object knows.
func (r *repairer) mayBeRetainedPiece(key tile.RoutingKey) bool {
	bucket, _ := key.Split()
	return tile.IsInternalBucket(bucket) && r.term.Maps.GetMap().LegalHolds.GetPolicy(bucket).UndeletePeriod > 0
}
