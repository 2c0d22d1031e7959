package state

import (
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// MoveChunksOperation is a ReplaceChunksOperation whose new chunks are charged to the write budget.
type MoveChunksOperation struct {
	Layout *segment.Layout
}

// Append implements Operation.
func (o *MoveChunksOperation) Append(buffer []byte) []byte {
	return o.Layout.Append(append(buffer, moveChunksKind))
}

func (o *MoveChunksOperation) loadRecords(*tileindex.Update) {}

func (o *MoveChunksOperation) apply(c *applyContext) WriteResult {
	if moved := c.findSegment(o.Layout.ID); moved != nil {
		for position, chunk := range o.Layout.Chunks[:min(len(o.Layout.Chunks), len(moved.Layout.Chunks))] {
			if chunk != moved.Layout.Chunks[position] {
				c.totals.Ledger.RecordCompaction(int64(o.Layout.ChunkDataSize + chunkstore.HeaderSize))
			}
		}
	}
	return (&ReplaceChunksOperation{Layout: o.Layout}).apply(c)
}
