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
	written, err := s.copyChunks(layout, writes, &placement{racks: newRackCounter(noRackLimit)}, write, cause)
	// A part of the moves could exceed the limit of a rack.
	if err != nil && written.Layout != nil {
		s.freeChunks(written.Layout, writes)
		return Written{}, err
	}
	return written, err
}

// copyChunks reads or decodes the chunks of writes, and stores them. Layout is nil if the reads fail.
func (s *store) copyChunks(layout *segment.Layout, writes []chunkWrite, spares *placement, write chunkstore.WriteID, cause device.Cause, copies ...ChunkCopy) (Written, error) {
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
		return Written{}, err
	}
	stripe := &stripeWrite{store: s, layout: layout, chunks: slices.Collect(slices.Chunk(chunks, 1)), placement: spares, id: write, cause: cause}
	return stripe.writeChunks(writes, 0, Immediate)
}
