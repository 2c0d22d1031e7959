package shard

import (
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/device"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// readPayloadKeys returns the keys of all tiles, live or not, of each payload that is still staged.
func (l *leader) readPayloadKeys(payloadIndexes []uint64) ([][]tile.RoutingKey, error) {
	iterator, err := l.service.Store.NewIterator(getRecordSpan(l.id))
	if err != nil {
		return nil, err
	}
	keys := make([][]tile.RoutingKey, len(payloadIndexes))
	for position, index := range payloadIndexes {
		if value, isFound := iterator.Find(getPayloadKey(l.id, payloadRecordKind, index)); isFound && err == nil {
			err = decodeVersioned("payload record", value, func(reader *wire.Reader) {
				readPayloadRef(reader, index)
				keys[position] = readRoutingKeys(reader)
			})
		}
	}
	return keys, errors.Join(err, iterator.Close())
}

// listStagedTiles returns the live tiles of payloads, in arrival order and without their data.
func (l *leader) listStagedTiles(payloadIndexes []uint64) ([]*liveTile, error) {
	keys, err := l.readPayloadKeys(payloadIndexes)
	if err != nil {
		return nil, err
	}
	var tiles []*liveTile
	err = l.readIndex(allKeys, func(index *indexReader) {
		for position, payloadIndex := range payloadIndexes {
			var isInMemory bool
			if tiles, isInMemory = l.appendTilesFromMemory(tiles, payloadIndex, keys[position]); isInMemory {
				continue
			}
			// A key can occur twice in a payload. Offsets rise, so the live one is listed once.
			listed := map[int]struct{}{}
			for _, key := range keys[position] {
				entry, isFound := index.findEntry(key)
				if _, isListed := listed[entry.location.offset]; isFound && !isListed && entry.location.payloadIndex == payloadIndex {
					tiles, listed[entry.location.offset] = append(tiles, newLiveTile(key, entry)), struct{}{}
				}
			}
		}
	})
	return tiles, err
}

// readStagedTiles sets the data of tiles, and returns those that it has read. It leaves out the
// tiles that have died, and with an error those that are unreadable.
func (l *leader) readStagedTiles(tiles []*liveTile, cause device.Cause) ([]*liveTile, error) {
	var refs []replication.PayloadRef
	uncached := map[uint64][]*liveTile{}
	for _, staged := range tiles {
		if data := l.cache.find(staged.source, staged.checksum); data != nil {
			staged.data = data
			continue
		}
		index := staged.source.payloadIndex
		if uncached[index] = append(uncached[index], staged); len(uncached[index]) > 1 {
			continue
		}
		if ref, isStaged := l.findPayload(index); isStaged {
			refs = append(refs, ref)
		}
	}
	readWholePayloads(l.replica, refs, uncached, cause)
	err := visitInParallel(l.service.Scheduler, refs, stagedReadConcurrency, func(ref replication.PayloadRef) error {
		if err := readPayloadRanges(l.replica, ref, uncached[ref.Index], cause); err != nil {
			if _, isStaged := l.findPayload(ref.Index); isStaged {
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
			staged.data = content[staged.source.offset : staged.source.offset+staged.size]
		}
	}
}

// readPayloadRanges reads those of a payload's tiles that have no data yet, one by one.
func readPayloadRanges(replica replication.Replica, ref replication.PayloadRef, tiles []*liveTile, cause device.Cause) (err error) {
	for _, staged := range tiles {
		if staged.data != nil {
			continue
		}
		if staged.data, err = replica.ReadPayload(ref, staged.source.offset, staged.size, staged.checksum, cause); err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) findPayload(index uint64) (ref replication.PayloadRef, isStaged bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if payload := l.payloads[index]; payload != nil {
		return payload.ref, true
	}
	return ref, false
}

// restagePayloads moves the live tiles of payloads into new ones, which releases their dead bytes.
func (l *leader) restagePayloads(payloadIndexes []uint64, cause device.Cause) error {
	const payloadsPerStep = 16
	for step := range slices.Chunk(payloadIndexes, payloadsPerStep) {
		tiles, err := l.listStagedTiles(step)
		if err != nil {
			return err
		}
		tiles, readErr := l.readStagedTiles(tiles, cause)
		if err := errors.Join(readErr, l.restageTiles(tiles, cause)); err != nil {
			return err
		}
	}
	return nil
}
