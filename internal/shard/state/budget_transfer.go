package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/tileindex"
)

// TransferBudgetOperation is one shard's half of a transfer of write budget. It must not be committed twice.
type TransferBudgetOperation struct {
	Bytes   int64
	IsDonor bool
}

// MaxTransferBytes is the limit of TransferBudgetOperation.Bytes.
const MaxTransferBytes = 1 << 50

// Append implements Operation.
func (o *TransferBudgetOperation) Append(buffer []byte) []byte {
	return wire.AppendBool(wire.AppendUvarint(append(buffer, transferBudgetKind), o.Bytes), o.IsDonor)
}

func readTransferBudgetOperation(reader *wire.Reader) *TransferBudgetOperation {
	return &TransferBudgetOperation{Bytes: int64(reader.Int(MaxTransferBytes)), IsDonor: reader.Bool()}
}

func (o *TransferBudgetOperation) loadRecords(*tileindex.Update) {}

func (o *TransferBudgetOperation) apply(c *applyContext) WriteResult {
	if o.IsDonor {
		c.totals.Ledger.RecordTransfer(-o.Bytes)
	} else {
		c.totals.Ledger.RecordTransfer(o.Bytes)
	}
	return WriteResult{}
}
