package tileindex

import (
	"bytes"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
)

// StoredRecord is any record of a shard, as a checkpoint has it.
type StoredRecord struct {
	// Key starts with the record's kind.
	Key []byte
	// Value starts with its format version, so a checkpoint stays readable when that rises. It is nil for a delete.
	Value []byte
}

// IsEntry reports whether the record is a tile's entry, a version or a catalog record.
func (s StoredRecord) IsEntry() bool {
	return s.Key[0] == codec.IndexRecordKind || s.Key[0] == codec.VersionRecordKind
}

// GetCatalogBucket returns the bucket of a catalog record, and false for any other record.
func (s StoredRecord) GetCatalogBucket() (bucket string, isCatalog bool) {
	if s.Key[0] != codec.IndexRecordKind || !tile.RoutingKey(s.Key[1:]).IsCatalog() {
		return "", false
	}
	bucket, _ = tile.RoutingKey(s.Key[1:]).Split()
	return bucket, true
}

// Decode requires IsEntry.
func (s StoredRecord) Decode() (Record, error) {
	decoded := Record{Key: tile.RoutingKey(s.Key[1:])}
	if s.Value == nil {
		return decoded, nil
	}
	err := decoded.decodeValue(s.Value)
	return decoded, err
}

// Relocate returns the value with the location that locate returns for its tile. It requires IsEntry.
func (s StoredRecord) Relocate(locate func(entry *Entry) Location) ([]byte, error) {
	decoded, err := s.Decode()
	if err != nil || !decoded.Exists || decoded.Key.IsCatalog() {
		return s.Value, err
	}
	decoded.Entry.Location = locate(&decoded.Entry)
	return decoded.appendValue(nil), nil
}

// DescribesDeadTile reports whether the record has the key or the attributes of a tile that matches, and that
// current lacks. It is also true for a malformed record. It requires IsEntry.
func (s StoredRecord) DescribesDeadTile(current *Reader, matches func(tile.RoutingKey) bool) bool {
	if !matches(tile.RoutingKey(s.Key[1:]).GetTileKey()) {
		return false
	}
	stored, err := s.Decode()
	live := ReadRecord(current, stored.Key)
	return err != nil || !live.Exists ||
		stored.Exists && !bytes.Equal(stored.Entry.Info.Append(nil), live.Entry.Info.Append(nil))
}
