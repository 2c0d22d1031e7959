package shard

import (
	"errors"
	"slices"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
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
	isKnown, err := l.proposer.precheck(checked)
	if err != nil {
		return writeResult{}, err
	}
	var stripes []*writtenStripe
	if !isKnown {
		stripes, err = runWhileLeading(l, func() ([]*writtenStripe, error) { return l.writeDirectStripes(write, checked.keys) })
		if err != nil {
			return writeResult{}, err
		}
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
			tiles = append(tiles, &liveTile{key: key, size: len(data), data: data})
		}
	}
	stripes, _, err := l.writeStripes(tiles, device.CauseSeal, stripe.Immediate)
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
