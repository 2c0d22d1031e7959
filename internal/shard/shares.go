package shard

import (
	"fmt"
	"slices"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/wire"
)

// This file keeps the write budget and the reclaim bound across splits. The budget follows the
// sealed tiles. Every byte of a shared segment is in the share of a holder that has live tiles in
// it, so the segment is within the bound if each share is.

// inheritBudgetOperation gives an importing child the part of its parent's ledger that corresponds
// to the tiles that it has copied. The parent gives that part up in keepOwnBudget.
type inheritBudgetOperation struct {
	ledger compaction.Ledger
	// sealedLiveBytes is the parent's.
	sealedLiveBytes int64
}

func (o *inheritBudgetOperation) append(buffer []byte) []byte {
	return wire.AppendUvarint(o.ledger.Append(append(buffer, inheritBudgetKind)), o.sealedLiveBytes)
}

func readInheritBudgetOperation(reader *wire.Reader) *inheritBudgetOperation {
	return &inheritBudgetOperation{ledger: compaction.ReadLedger(reader), sealedLiveBytes: int64(reader.Uvarint())}
}

func (o *inheritBudgetOperation) loadCells(*cellSet) {}

func (o *inheritBudgetOperation) apply(c *change) writeResult {
	if c.lineage.Load().phase == phaseImporting {
		c.totals.ledger = o.ledger.GetPart(c.getSealedLiveBytes(), o.sealedLiveBytes)
	}
	return writeResult{}
}

// sendBudget is called once child has copied its range.
func (l *leader) sendBudget(child clustermap.ShardID) error {
	l.mutex.RLock()
	inherited := &inheritBudgetOperation{ledger: l.totals.ledger, sealedLiveBytes: l.getSealedLiveBytes()}
	l.mutex.RUnlock()
	return l.sendShare(child, inherited)
}

// keepOwnBudget is called at a handoff, while the live bytes still include the lent ones.
func (c *change) keepOwnBudget(loans []loan) {
	if len(loans) > 0 {
		c.totals.ledger = c.totals.ledger.GetPart(c.getSealedLiveBytes()-int64(sumLoans(loans)), c.getSealedLiveBytes())
	}
}

func sumLoans(loans []loan) (total int) {
	for _, lent := range loans {
		total += lent.bytes
	}
	return total
}

// growLoansOperation moves dead bytes from a lender's share to a borrower's. The borrower applies it
// first, and then the lender. It has the new sizes of the loans, so it can be repeated.
type growLoansOperation struct {
	loans []loan
}

func (o *growLoansOperation) append(buffer []byte) []byte {
	return appendSlice(append(buffer, growLoansKind), o.loans)
}

func (o *growLoansOperation) loadCells(*cellSet) {}

func (o *growLoansOperation) apply(c *change) writeResult {
	for _, grown := range o.loans {
		holder := c.segments[grown.segment]
		if holder == nil {
			continue
		}
		if grown.borrower == c.id {
			holder.shareBytes = max(holder.shareBytes, grown.bytes-sumLoans(holder.loans))
		} else if index := slices.IndexFunc(holder.loans, func(lent loan) bool { return lent.borrower == grown.borrower && lent.bytes < grown.bytes }); index >= 0 {
			holder.shareBytes -= grown.bytes - holder.loans[index].bytes
			holder.loans = slices.Clone(holder.loans)
			holder.loans[index] = grown
		}
		c.markChanged(holder)
	}
	return writeResult{}
}

// scheduleLoanGrowth passes on the share of each lent segment in which this shard has no live tile.
// It always goes to the first borrower, which may have it from an earlier attempt. The caller holds
// the mutex.
func (l *leader) scheduleLoanGrowth() {
	if l.lineage.Load().phase != phaseActive || !l.canStart(&l.freeing.loanGrowths, 1) {
		return
	}
	emptied := l.selectSegments(func(candidate *sealedSegment) bool {
		return len(candidate.loans) > 0 && candidate.liveBytes == 0 && candidate.shareBytes > 0 && !l.isFilling(candidate)
	})
	if len(emptied) == 0 {
		return
	}
	// One job serves one borrower. The random choice keeps an unreachable one from blocking the others.
	borrower := emptied[l.service.Scheduler.Random()%uint64(len(emptied))].loans[0].borrower
	growth := &growLoansOperation{}
	for _, holder := range emptied {
		if grown := holder.loans[0]; grown.borrower == borrower && len(growth.loans) < freeBatchCount {
			grown.bytes += holder.shareBytes
			growth.loans = append(growth.loans, grown)
		}
	}
	l.startJob(&l.freeing.loanGrowths, "loan growth", func() error {
		if err := l.sendShare(borrower, growth); err != nil {
			return err
		}
		return l.proposer.commit(growth)
	}, nil)
}

// sendShare commits an operation of this file in another shard.
func (l *leader) sendShare(shard clustermap.ShardID, shared operation) error {
	if _, err := l.service.Router.Call(background, shard, methodShare, splitCallTimeout, shared.append(nil)); err != nil {
		return fmt.Errorf("send a share to shard %d: %w", shard, err)
	}
	return nil
}

// shareRequest is the request of methodShare.
type shareRequest struct{ operation }

// Decode reads what sendShare wrote.
func (r *shareRequest) Decode(reader *wire.Reader) {
	switch r.operation = readOperation(reader); r.operation.(type) {
	case *inheritBudgetOperation, *growLoansOperation:
	default:
		reader.Fail()
	}
}

// serveShare serves methodShare.
func (l *leader) serveShare(_ caller, request *shareRequest) (encodable, error) {
	return nil, l.proposer.commit(request.operation)
}
