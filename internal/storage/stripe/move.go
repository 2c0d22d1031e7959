package stripe

import (
	"fmt"
	"slices"

	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
)

func (s *store) Move(layout *segment.Layout, moves []ChunkMove, write chunkstore.WriteID, cause device.Cause) (Written, error) {
	writes := make([]chunkWrite, len(moves))
	for index, move := range moves {
		node := s.getMap().GetNode(move.Node)
		if node == nil || s.health.getWriteRank(node, cause) > rankDemoted {
			return Written{}, fmt.Errorf("%w: node %d takes no chunk now", ErrTooFewNodes, move.Node)
		}
		writes[index] = chunkWrite{position: move.Position, node: node}
	}
	stripe, err := s.readForCopy(layout, writes, &placement{racks: newRackCounter(noRackLimit)}, write, cause)
	if err != nil {
		return Written{}, err
	}
	// A part of the moves could exceed the limit of a rack, so a refusal wastes the others. Nodes that were full go first.
	storedCount := 0
	for index, next := range writes {
		if !next.node.IsFileSystemFull && !s.health.wasFull(next.node, cause) {
			continue
		}
		writes[index] = writes[storedCount]
		writes[storedCount] = stripe.storeChunk(next.position, next.node, stripe.placement)
		if storedCount++; writes[storedCount-1].err != nil {
			writes = writes[:storedCount]
			break
		}
	}
	written, err := stripe.writeChunks(writes, storedCount, Immediate)
	if err != nil {
		s.freeChunks(written.Layout, writes)
		return Written{}, err
	}
	return written, nil
}

// readForCopy reads or decodes the chunks of writes, and returns the stripeWrite that stores them.
func (s *store) readForCopy(layout *segment.Layout, writes []chunkWrite, spares *placement, write chunkstore.WriteID, cause device.Cause, copies ...ChunkCopy) (*stripeWrite, error) {
	source := *layout
	source.Chunks = slices.Clone(layout.Chunks)
	for _, stored := range copies {
		source.Chunks[stored.Position].Node, source.Chunks[stored.Position].Write = stored.Node, stored.Write
	}
	request := fetchRequest{
		layout: &source, length: layout.ChunkDataSize, isVerified: true, priority: chunkstore.PriorityBackground, cause: cause,
		sourceInterval: s.pacer.getSourceInterval(layout.ChunkDataSize),
	}
	for _, write := range writes {
		request.targets = append(request.targets, write.position)
	}
	request.sourceCosts = s.GetGroups().estimateSharedStripes(layout, request.targets)
	chunks, _, err := s.fetchRanges(request)
	if err != nil {
		return nil, err
	}
	return &stripeWrite{store: s, layout: layout, chunks: slices.Collect(slices.Chunk(chunks, 1)), placement: spares, id: write, cause: cause}, nil
}
