package state

import (
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/tileindex"
)

// This file keeps the write budget and the reclaim bound across splits. The budget follows the
// sealed tiles. Every byte of a shared segment is in the share of a holder that has live tiles in
// it, so the segment is within the bound if each share is.

// InheritBudgetOperation gives an importing child the part of its parent's ledger that corresponds
// to the tiles that it has copied. The parent gives that part up in keepOwnBudget.
type InheritBudgetOperation struct {
	Ledger compaction.Ledger
	// SealedLiveBytes is the parent's.
	SealedLiveBytes int64
}

// Append implements Operation.
func (o *InheritBudgetOperation) Append(buffer []byte) []byte {
	return wire.AppendUvarint(o.Ledger.Append(append(buffer, inheritBudgetKind)), o.SealedLiveBytes)
}

func readInheritBudgetOperation(reader *wire.Reader) *InheritBudgetOperation {
	return &InheritBudgetOperation{Ledger: compaction.ReadLedger(reader), SealedLiveBytes: int64(reader.Uvarint())}
}

func (o *InheritBudgetOperation) loadRecords(*tileindex.Update) {}

func (o *InheritBudgetOperation) apply(c *applyContext) WriteResult {
	if c.rangeState.Load().Phase == PhaseImporting {
		c.totals.Ledger = o.Ledger.GetPart(c.totals.GetSealedLiveBytes(), o.SealedLiveBytes)
	}
	return WriteResult{}
}

// keepOwnBudget is called at a handoff, while the live bytes still include the referenced ones.
func (c *applyContext) keepOwnBudget(references []SegmentReference) {
	if len(references) > 0 {
		c.totals.Ledger = c.totals.Ledger.GetPart(c.totals.GetSealedLiveBytes()-int64(sumReferences(references)), c.totals.GetSealedLiveBytes())
	}
}

func sumReferences(references []SegmentReference) (total int) {
	for _, reference := range references {
		total += reference.Bytes
	}
	return total
}

// GrowReferencesOperation moves dead bytes from an owner's share to a referencing shard's. The referencing shard applies it
// first, and then the owner. It has the new sizes of the references, so it can be repeated.
type GrowReferencesOperation struct {
	References []SegmentReference
}

// Append implements Operation.
func (o *GrowReferencesOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(append(buffer, growReferencesKind), o.References)
}

func (o *GrowReferencesOperation) loadRecords(*tileindex.Update) {}

func (o *GrowReferencesOperation) apply(c *applyContext) WriteResult {
	for _, grown := range o.References {
		holder := c.findSegment(grown.Segment)
		if holder == nil {
			continue
		}
		if grown.ReferencingShard == c.id {
			holder.AttributedBytes = max(holder.AttributedBytes, grown.Bytes-sumReferences(holder.References))
		} else if index := slices.IndexFunc(holder.References, func(reference SegmentReference) bool {
			return reference.ReferencingShard == grown.ReferencingShard && reference.Bytes < grown.Bytes
		}); index >= 0 {
			holder.AttributedBytes -= grown.Bytes - holder.References[index].Bytes
			holder.References = slices.Clone(holder.References)
			holder.References[index] = grown
		}
		c.markChanged(holder)
	}
	return WriteResult{}
}
