package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
)

// LoseOperation gives staged tiles no location, because their payloads can never be decoded. They still
// exist, and reading them gives an error.
type LoseOperation struct {
	// Tiles has only Moves, without offsets.
	Tiles RelocateOperation
}

// Append implements Operation.
func (o *LoseOperation) Append(buffer []byte) []byte { return o.Tiles.Append(append(buffer, loseKind)) }

func readLoseOperation(reader *wire.Reader) *LoseOperation {
	if reader.Byte() != relocateKind {
		reader.Fail()
	}
	return &LoseOperation{Tiles: *readRelocateOperation(reader)}
}

func (o *LoseOperation) loadRecords(records *tileindex.Update) { o.Tiles.loadRecords(records) }

func (o *LoseOperation) apply(c *applyContext) WriteResult {
	for index, lost := range o.Tiles.Moves {
		if target := o.Tiles.records[index]; target.Exists && target.Entry.Location == lost.Source {
			c.updateLiveTotals(&target.Entry, -1)
			target.Entry.Location, target.IsRelocated = tileindex.Location{}, true
			c.updateLiveTotals(&target.Entry, 1)
		}
	}
	return WriteResult{}
}
