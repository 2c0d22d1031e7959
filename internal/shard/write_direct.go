package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/stripe"
	"stripeseal/internal/tile"
)

// writeDirect serves protocol.MethodWriteDirect.
func (l *leader) writeDirect(sender caller, request *protocol.WriteRequest) (encodable, error) {
	return l.serveWrite(sender, request, protocol.MaxDirectWriteBytes, func(write *writeOperation, checked *guard) (writeResult, error) {
		finish, err := l.replica.DeferHandover(l.term, true)
		if err != nil {
			return writeResult{}, err
		}
		defer finish()
		result, err := l.sealWrite(write, checked)
		if err == nil && write.isDetached {
			rpc.RecycleBody(sender.body)
		}
		return result, err
	})
}

// sealWrite commits a write whose puts go straight into stripes. What fills no stripe is staged.
func (l *leader) sealWrite(write *writeOperation, checked *guard) (writeResult, error) {
	defer l.uploads.lockKeys(l.service.Scheduler, checked.keys)()
	if result, isKnown, err := l.proposer.waitForAttempt(checked); isKnown || err != nil {
		return result, err
	}
	if _, err := l.proposer.precheck(checked); err != nil {
		return writeResult{}, err
	}
	if err := dropFailedPuts(&l.proposer, write, checked); err != nil {
		return writeResult{}, err
	}
	stripes, err := runWhileLeading(l, func() ([]*writtenStripe, error) { return l.writeDirectStripes(write, checked.keys) })
	if err != nil {
		return writeResult{}, err
	}
	result, isDuplicate, err := l.submitWrite(write, checked)
	for _, written := range stripes {
		l.finishStripe(written, !isDuplicate && (err == nil || errors.Is(err, errInterrupted)))
	}
	return result, err
}

// writeDirectStripes stores full stripes of the write's puts, and sets its segments and placements.
func (l *leader) writeDirectStripes(write *writeOperation, keys []tile.RoutingKey) ([]*writtenStripe, error) {
	var tiles []*liveTile
	mutationIndexes := make(map[tile.RoutingKey]int, len(keys))
	stagedBytes := 0
	for index, key := range keys {
		data := write.mutations[index].Data
		stagedBytes += len(data)
		if _, isRepeated := mutationIndexes[key]; len(data) > 0 && !isRepeated {
			mutationIndexes[key] = index
			tiles = append(tiles, &liveTile{key: key, size: len(data), checksum: write.mutations[index].Info.Checksum, data: data})
		}
	}
	var stripes []*writtenStripe
	release, err := l.service.budget.reserveSeal(int64(sumSizes(tiles)))
	if err == nil {
		stripes, _, err = l.writeStripes(tiles, device.CauseSeal, stripe.Immediate)
		release()
	}
	if l.stopped.IsSet() {
		// Their nodes would find these orphans only later, and so would the write budget.
		for _, written := range stripes {
			l.finishStripe(written, false)
		}
		return nil, replication.ErrNotLeader
	}
	write.placements = make([]placement, len(keys))
	for _, written := range stripes {
		write.segments = append(write.segments, written.record)
		stagedBytes -= written.record.layout.TileBytes
		for _, placed := range written.tiles {
			write.placements[mutationIndexes[placed.key]] = placement{segmentNumber: len(write.segments), offset: placed.targetOffset}
		}
	}
	if stagedBytes <= protocol.MaxWriteBytes {
		write.detachStagedData()
		write.isDetached = err == nil && !slices.ContainsFunc(stripes, func(written *writtenStripe) bool { return written.MayHoldTiles })
		return stripes, nil
	}
	for _, written := range stripes {
		l.finishStripe(written, false)
	}
	if err == nil {
		return nil, protocol.NewError(protocol.StatusCannotSeal, "direct write has %d bytes under repeated keys; the limit is %d", stagedBytes, protocol.MaxWriteBytes)
	}
	if errors.Is(err, chunkstore.ErrFull) || errors.Is(err, chunkstore.ErrBusy) {
		return nil, l.explainSealFailure(err)
	}
	return nil, protocol.NewError(protocol.StatusCannotSeal, "shard %d cannot seal: %v", l.id, err)
}

// detachStagedData copies the puts that have no placement, which the payload cache will retain.
func (o *writeOperation) detachStagedData() {
	for index := range o.mutations {
		if o.getPlacement(index).segmentNumber == 0 {
			o.mutations[index].Data = slices.Clone(o.mutations[index].Data)
		}
	}
}
