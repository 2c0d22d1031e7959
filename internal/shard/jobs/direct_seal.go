package jobs

import (
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

// WriteDirectStripes stores full stripes of the write's puts, and sets its segments and placements.
func (j *Set) WriteDirectStripes(write *state.WriteOperation, keys []tile.RoutingKey) ([]*WrittenStripe, error) {
	var tiles []*liveTile
	mutationIndexes := make(map[tile.RoutingKey]int, len(keys))
	stagedBytes := 0
	for index, key := range keys {
		data := write.Mutations[index].Data
		stagedBytes += len(data)
		if _, isRepeated := mutationIndexes[key]; len(data) > 0 && !isRepeated {
			mutationIndexes[key] = index
			mutation := &write.Mutations[index]
			tiles = append(tiles, &liveTile{
				key: key, size: len(data), checksum: mutation.Info.Checksum, data: data, info: mutation.Info, isUndated: !mutation.IsBackdated,
			})
		}
	}
	var stripes []*WrittenStripe
	release, err := j.node.Budget.reserveSeal(int64(sumSizes(tiles)))
	if err == nil {
		stripes, _, err = j.relocator.writeStripes(tiles, device.CauseSeal, stripe.Immediate)
		release()
	}
	if j.term.IsStopped() {
		// Their nodes would find these orphans only later, and so would the write budget.
		j.FinishDirectStripes(stripes, false)
		return nil, replication.ErrNotLeader
	}
	write.Placements = make([]state.Placement, len(keys))
	for _, written := range stripes {
		write.Segments = append(write.Segments, written.record)
		stagedBytes -= written.record.Layout.TileBytes
		for _, placed := range written.tiles {
			write.Placements[mutationIndexes[placed.key]] = state.Placement{
				SegmentNumber: len(write.Segments), Offset: placed.targetOffset, Trailer: placed.trailer,
			}
		}
	}
	if stagedBytes <= protocol.MaxWriteBytes {
		write.DetachStagedData()
		write.IsDetached = err == nil && !slices.ContainsFunc(stripes, func(written *WrittenStripe) bool { return written.MayHoldTiles })
		return stripes, nil
	}
	j.FinishDirectStripes(stripes, false)
	if err == nil {
		return nil, protocol.NewError(protocol.StatusCannotSeal, "direct write has %d bytes under repeated keys; the limit is %d", stagedBytes, protocol.MaxWriteBytes)
	}
	if errors.Is(err, chunkstore.ErrFull) || errors.Is(err, chunkstore.ErrBusy) {
		return nil, j.Sealer.explainSealFailure(err)
	}
	return nil, protocol.NewError(protocol.StatusCannotSeal, "shard %d cannot seal: %v", j.term.ID, err)
}

// FinishDirectStripes ends the writes of WriteDirectStripes. mayBeReferenced is false only if no log entry has them.
func (j *Set) FinishDirectStripes(stripes []*WrittenStripe, mayBeReferenced bool) {
	for _, written := range stripes {
		j.relocator.finishStripe(written, mayBeReferenced)
	}
}
