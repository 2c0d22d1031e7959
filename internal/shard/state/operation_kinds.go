package state

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

// The kinds of all operations of a shard's log. The kind is the first byte of an encoded operation. Each has a case
// in ReadOperation, so a duplicate number does not compile. A released number is never reused.
const (
	// Feature level 1.
	writeKind          = 1
	relocateKind       = 2
	replaceChunksKind  = 3
	removeSegmentsKind = 4
	CatalogKind        = 5
	splitKind          = 6
	importKind         = 7
	inheritBudgetKind  = 8
	growReferencesKind = 9
	mapVersionKind     = 10
	insertKind         = 11

	// Feature level 2.
	prefixDeleteKind = 50
	loseKind         = 60
	checkpointKind   = 71
	adoptKind        = 72
	moveChunksKind   = 75

	// Feature level 3.
	slideKind            = 90
	versionedImportKind  = 91
	writeWithOriginKind  = 80
	insertWithOriginKind = 81
	indexKind            = 100
	expandKind           = 101
	movePagesKind        = 102
	dropBlocksKind       = 103
	expireHistoryKind    = 105
	slideDeleteKind      = 104
	inheritHistoryKind   = 82
	feedKind             = 95
	versionedWriteKind   = 110
	removeVersionsKind   = 111
	blockRestoreKind     = 112
	removeBlocksKind     = 113
	transferBudgetKind   = 120

	// Feature level 4.
	restoreLimitsKind = 114
)

// ReadOperation reads what Operation.Append wrote.
func ReadOperation(reader *wire.Reader) Operation {
	switch kind := reader.Byte(); kind {
	case writeKind, insertKind, writeWithOriginKind, insertWithOriginKind:
		return readWriteOperation(reader, kind)
	case inheritHistoryKind:
		return readInheritHistoryOperation(reader)
	case indexKind:
		return readIndexOperation(reader)
	case expandKind:
		return &ExpandOperation{Export: tileindex.ReadExport(reader, false)}
	case movePagesKind:
		return readMovePagesOperation(reader)
	case dropBlocksKind:
		return readDropBlocksOperation(reader)
	case expireHistoryKind:
		return &ExpireHistoryOperation{Before: int64(reader.Uvarint()), Time: int64(reader.Uvarint())}
	case slideDeleteKind:
		return readSlideDeleteOperation(reader)
	case versionedWriteKind:
		return readVersionedWrite(reader)
	case blockRestoreKind:
		return readBlockRestore(reader)
	case removeBlocksKind:
		return &RemoveBlocksOperation{Keys: codec.ReadRoutingKeys(reader), Time: int64(reader.Uvarint())}
	case removeVersionsKind:
		return readRemoveVersionsOperation(reader)
	case restoreLimitsKind:
		return readRestoreLimitsOperation(reader)
	case relocateKind:
		return readRelocateOperation(reader)
	case replaceChunksKind:
		return &ReplaceChunksOperation{Layout: segment.ReadLayout(reader)}
	case moveChunksKind:
		return &MoveChunksOperation{Layout: segment.ReadLayout(reader)}
	case removeSegmentsKind:
		return &RemoveSegmentsOperation{IDs: codec.ReadSlice(reader, chunkstore.ReadSegmentID)}
	case CatalogKind:
		return ReadCatalogOperation(reader)
	case splitKind:
		return readSplitOperation(reader)
	case importKind, versionedImportKind:
		return readImportOperation(reader, kind)
	case slideKind:
		return readSlideOperation(reader)
	case feedKind:
		return readFeedOperation(reader)
	case prefixDeleteKind:
		return &PrefixDeleteOperation{Key: tile.RoutingKey(reader.Text())}
	case checkpointKind:
		return readCheckpointOperation(reader)
	case adoptKind:
		return readAdoptOperation(reader)
	case loseKind:
		return readLoseOperation(reader)
	case mapVersionKind:
		return &MapVersionOperation{Version: reader.Uvarint()}
	case inheritBudgetKind:
		return readInheritBudgetOperation(reader)
	case transferBudgetKind:
		return readTransferBudgetOperation(reader)
	case growReferencesKind:
		return &GrowReferencesOperation{References: codec.ReadSlice(reader, ReadSegmentReference)}
	}
	reader.Fail()
	return nil
}
