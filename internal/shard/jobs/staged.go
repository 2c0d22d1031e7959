package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
)

// listStagedTiles returns the live tiles of payloads, in arrival order and without their data.
func (r *relocator) listStagedTiles(payloadIndexes []uint64) ([]*liveTile, error) {
	keys, err := r.state.ReadPayloadKeys(payloadIndexes)
	if err != nil {
		return nil, err
	}
	var tiles []*liveTile
	hasVersions := r.HasVersions()
	err = r.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		// Only the index has the entries of a payload with a retained tile.
		var versionRanges []tile.Range
		isLookedUp := map[uint64]bool{}
		for position, payloadIndex := range payloadIndexes {
			previousCount := len(tiles)
			addTile := func(key tile.RoutingKey, entry tileindex.Entry) { tiles = append(tiles, newLiveTile(key, entry)) }
			if r.state.VisitStagedEntries(payloadIndex, keys[position], addTile) {
				continue
			}
			tiles, isLookedUp[payloadIndex] = tiles[:previousCount], true
			// A key can occur twice in a payload. Offsets rise, so the live one is listed once.
			listed := map[int]struct{}{}
			for _, key := range keys[position] {
				if hasVersions {
					versionRanges = append(versionRanges, tile.GetKeyRange(key))
				}
				entry, isFound := index.FindEntry(key)
				if _, isListed := listed[entry.Location.Offset]; isFound && !isListed && entry.Location.PayloadIndex == payloadIndex {
					tiles, listed[entry.Location.Offset] = append(tiles, newLiveTile(key, entry)), struct{}{}
				}
			}
		}
		isListed := func(location tileindex.Location) bool { return isLookedUp[location.PayloadIndex] }
		if retained := findRetainedTiles(index, versionRanges, isListed); len(retained) > 0 {
			tiles = append(tiles, retained...)
			slices.SortFunc(tiles, func(a, b *liveTile) int {
				return cmp.Or(cmp.Compare(a.source.PayloadIndex, b.source.PayloadIndex), a.source.Offset-b.source.Offset)
			})
		}
	})
	return tiles, err
}

// readStagedTiles sets the data of tiles, and returns those that it has read. It leaves out the
// tiles that have died, and with an error those that are unreadable.
func (r *relocator) readStagedTiles(tiles []*liveTile, cause device.Cause) ([]*liveTile, error) {
	var refs []replication.PayloadRef
	uncached := map[uint64][]*liveTile{}
	for _, staged := range tiles {
		if data := r.term.Payloads.Find(staged.source, staged.checksum); data != nil {
			staged.data = data
			continue
		}
		index := staged.source.PayloadIndex
		uncached[index] = append(uncached[index], staged)
		if len(uncached[index]) > 1 {
			continue
		}
		if ref, isStaged := r.findPayload(index); isStaged {
			refs = append(refs, ref)
		}
	}
	readWholePayloads(r.term.Replica, refs, uncached, cause)
	err := sequencer.VisitInParallel(r.term.Scheduler, refs, remoteReadConcurrency, func(ref replication.PayloadRef) error {
		if err := readPayloadRanges(r.term.Replica, ref, uncached[ref.Index], cause); err != nil {
			if _, isStaged := r.findPayload(ref.Index); isStaged {
				return fmt.Errorf("read payload %d: %w", ref.Index, err)
			}
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(tiles), func(staged *liveTile) bool { return staged.data == nil }), err
}

// readWholePayloads sets the data of tiles, which is keyed by payload index. It leaves out the
// payloads of which most would be discarded.
func readWholePayloads(replica replication.Replica, refs []replication.PayloadRef, tiles map[uint64][]*liveTile, cause device.Cause) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref replication.PayloadRef) bool { return 4*sumSizes(tiles[ref.Index]) < ref.Size })
	for position, content := range replica.ReadPayloads(refs, cause) {
		if content == nil {
			continue
		}
		for _, staged := range tiles[refs[position].Index] {
			staged.data = content[staged.source.Offset : staged.source.Offset+staged.size]
		}
	}
}

// readPayloadRanges reads those of a payload's tiles that have no data yet, one by one.
func readPayloadRanges(replica replication.Replica, ref replication.PayloadRef, tiles []*liveTile, cause device.Cause) (err error) {
	for _, staged := range tiles {
		if staged.data != nil {
			continue
		}
		staged.data, err = replica.ReadPayload(ref, staged.source.Offset, staged.size, staged.checksum, cause)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relocator) findPayload(index uint64) (ref replication.PayloadRef, isStaged bool) {
	r.state.RLock()
	defer r.state.RUnlock()
	return r.state.FindPayloadRef(index)
}

// restagePayloads moves the live tiles of payloads into new ones, which releases their dead bytes.
func (r *relocator) restagePayloads(payloadIndexes []uint64, cause device.Cause) error {
	const payloadsPerStep = 16
	for step := range slices.Chunk(payloadIndexes, payloadsPerStep) {
		tiles, err := r.listStagedTiles(step)
		if err != nil {
			return err
		}
		tiles, readErr := r.readStagedTiles(tiles, cause)
		if err := errors.Join(readErr, r.restageTiles(tiles, cause)); err != nil {
			return err
		}
	}
	return nil
}

// remoteReadConcurrency limits the reads of one job from other replicas.
const remoteReadConcurrency = 8
