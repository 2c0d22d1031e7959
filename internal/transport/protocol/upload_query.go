package protocol

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// UploadQueryKind selects the fields of UploadState that a leader sets.
type UploadQueryKind uint8

// The kinds of UploadQuery. The zero value means no query.
const (
	// QueryOverwrites goes to the shard of the object's key. RequiredIndex is at least that of its last overwrite.
	QueryOverwrites UploadQueryKind = iota + 1
	// QueryCommit goes to that shard too. It makes the fence of every commit in flight stale.
	QueryCommit
	// QueryPieces goes to the shard of the upload's pieces. RequiredIndex is that of its last change.
	QueryPieces
	// QueryPiecesAndCheckpoint is QueryPieces, and makes a checkpoint due.
	QueryPiecesAndCheckpoint
	// QueryOverwritesAndCheckpoint is QueryOverwrites, and makes a checkpoint due. It needs level 4.
	QueryOverwritesAndCheckpoint
)

// UploadQuery asks about an upload to Key, and needs the verb write. It travels in a ScanRequest without selections.
type UploadQuery struct {
	Kind          UploadQueryKind
	Key, UploadID string
}

// GetRoutingKey returns a key of the shard that answers the query.
func (q *UploadQuery) GetRoutingKey(bucket string) tile.RoutingKey {
	if q.Kind == QueryPieces || q.Kind == QueryPiecesAndCheckpoint {
		return tile.NewRoutingKey(bucket+tile.PiecesSuffix, tile.NewUploadKey(q.Key, q.UploadID)+"/")
	}
	return tile.NewRoutingKey(bucket, q.Key)
}

func (q *UploadQuery) append(buffer []byte) []byte {
	if q.Kind == 0 {
		return buffer
	}
	return wire.AppendBytes(wire.AppendBytes(append(buffer, byte(q.Kind)), q.Key), q.UploadID)
}

func readUploadQuery(reader *wire.Reader) UploadQuery {
	if reader.Len() == 0 {
		return UploadQuery{}
	}
	kind := UploadQueryKind(reader.Int(int(QueryOverwritesAndCheckpoint)))
	if kind == 0 {
		return UploadQuery{}
	}
	return UploadQuery{kind, reader.Text(), reader.Text()}
}

// UploadState is the answer to an UploadQuery.
type UploadState struct {
	// IsAnswered is false in the response to a scan without a query.
	IsAnswered bool
	KeyExists  bool
	// IsCommitted reports that the upload has written its key, which may have been replaced or deleted since.
	IsCommitted bool
	// IsRemovedInEarlierTerm means that the object was removed before the leader's term, so that a leader in between may not have known it.
	IsRemovedInEarlierTerm bool
	// HistoryID differs between two answers if the second may lack a removal that has followed the first.
	HistoryID uint64
	// The change is in a checkpoint, or no free waits for one, once CoveredIndex has reached RequiredIndex.
	RequiredIndex, CoveredIndex uint64
}

func (s *UploadState) append(buffer []byte) []byte {
	if !s.IsAnswered {
		return buffer
	}
	buffer = wire.AppendBool(wire.AppendBool(buffer, s.KeyExists), s.IsCommitted)
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, s.IsRemovedInEarlierTerm), s.HistoryID)
	return wire.AppendUvarint(wire.AppendUvarint(buffer, s.RequiredIndex), s.CoveredIndex)
}

func readUploadState(reader *wire.Reader) UploadState {
	if reader.Len() == 0 {
		return UploadState{}
	}
	return UploadState{true, reader.Bool(), reader.Bool(), reader.Bool(), reader.Uvarint(), reader.Uvarint(), reader.Uvarint()}
}
