package state

import (
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// RestoreLimit records that the index no longer tells some past states of the keys of a selection. It has only a hash
// of the prefix, because a purge erases that. It needs feature level 4. Its times are in Unix milliseconds, or 0.
type RestoreLimit struct {
	Bucket string
	HashedSelection
	// DirectoryHashes is HashDirectories of the prefix of a purge.
	DirectoryHashes string
	// PurgedThrough bounds the times of the changes whose versions a purge has erased. No erased tile existed before PurgedFrom.
	PurgedFrom, PurgedThrough int64
	// UndatedThrough bounds the ModifiedAt of the tiles that may be older than that says, without a version to tell it.
	UndatedThrough int64
}

// HashedSelection is a tile.Selection without its name.
type HashedSelection struct {
	PrefixLength int
	PrefixHash   uint32
	IsPartial    bool
}

// HashSelection returns the hashed form of selection.
func HashSelection(selection tile.Selection) HashedSelection {
	return HashedSelection{len(selection.Prefix), uint32(xxh3.HashString(selection.Prefix)), selection.IsPartial}
}

// maxDirectoryHashBytes bounds RestoreLimit.DirectoryHashes.
const maxDirectoryHashBytes = 16 * 4

// HashDirectories returns the concatenated hashes of the directories that prefix starts with, outermost first.
func HashDirectories(prefix string) string {
	var hashes []byte
	for index := 0; index < len(prefix) && len(hashes) < maxDirectoryHashBytes; index++ {
		if prefix[index] == '/' {
			hashes = wire.AppendUint32(hashes, uint32(xxh3.HashString(prefix[:index+1])))
		}
	}
	return string(hashes)
}

// MayOverlap reports whether the limit may select one of keys, or a key that starts with one of prefixes. Except for hash
// collisions, it is exact for keys and for directories up to a depth of 16.
func (l RestoreLimit) MayOverlap(keys, prefixes []string) bool {
	findSelection := func(name string) (own tile.Selection, isFound bool) {
		own = tile.Selection{Prefix: name[:min(l.PrefixLength, len(name))], IsPartial: l.IsPartial}
		return own, HashSelection(own) == l.HashedSelection
	}
	isSelected := func(key string) bool {
		own, isFound := findSelection(key)
		return isFound && own.Contains(key)
	}
	return slices.ContainsFunc(keys, isSelected) || slices.ContainsFunc(prefixes, func(prefix string) bool {
		if len(prefix) < l.PrefixLength {
			return strings.HasPrefix(l.DirectoryHashes, HashDirectories(prefix))
		}
		own, isFound := findSelection(prefix)
		return isFound && (own.Contains(prefix) ||
			slices.ContainsFunc(slices.Concat(own.Expand()), func(name string) bool { return strings.HasPrefix(name, prefix) }))
	})
}

// Append appends the encoding, which is also the suffix of the record's key. So a repeated operation has no effect.
func (l RestoreLimit) Append(buffer []byte) []byte {
	buffer = wire.AppendUint32(wire.AppendUvarint(wire.AppendBytes(buffer, l.Bucket), l.PrefixLength), l.PrefixHash)
	if buffer = wire.AppendBool(buffer, l.IsPartial); l.DirectoryHashes != "" || l.PurgedFrom != 0 {
		buffer[len(buffer)-1] |= purgeBoundsFlag
		buffer = wire.AppendUvarint(wire.AppendBytes(buffer, l.DirectoryHashes), l.PurgedFrom)
	}
	return wire.AppendUvarint(wire.AppendUvarint(buffer, l.PurgedThrough), l.UndatedThrough)
}

// The flags of an encoded RestoreLimit. With purgeBoundsFlag, it has DirectoryHashes and PurgedFrom.
const partialPrefixFlag, purgeBoundsFlag = 1, 2

func readRestoreLimit(reader *wire.Reader) RestoreLimit {
	limit := RestoreLimit{Bucket: reader.Text(), HashedSelection: HashedSelection{PrefixLength: reader.Int(tile.MaxKeyLength), PrefixHash: reader.Uint32()}}
	flags := reader.Int(partialPrefixFlag | purgeBoundsFlag)
	if limit.IsPartial = flags&partialPrefixFlag != 0; flags&purgeBoundsFlag != 0 {
		limit.DirectoryHashes, limit.PurgedFrom = reader.Text(), int64(reader.Uvarint())
	}
	limit.PurgedThrough, limit.UndatedThrough = int64(reader.Uvarint()), int64(reader.Uvarint())
	return limit
}

// MaxChangedRestoreLimitCount bounds each slice of a RestoreLimitsOperation.
const MaxChangedRestoreLimitCount = 1024

// RestoreLimitsOperation removes limits, and then adds others.
type RestoreLimitsOperation struct {
	Removed, Added []RestoreLimit
}

// Append implements Operation.
func (o *RestoreLimitsOperation) Append(buffer []byte) []byte {
	return codec.AppendSlice(codec.AppendSlice(append(buffer, restoreLimitsKind), o.Removed), o.Added)
}

func readRestoreLimitsOperation(reader *wire.Reader) *RestoreLimitsOperation {
	return &RestoreLimitsOperation{Removed: codec.ReadSlice(reader, readRestoreLimit), Added: codec.ReadSlice(reader, readRestoreLimit)}
}

func (o *RestoreLimitsOperation) loadRecords(*tileindex.Update) {}

func (o *RestoreLimitsOperation) apply(c *applyContext) WriteResult {
	for _, limit := range o.Removed {
		c.batch.Delete(limit.Append(codec.GetRecordKey(c.id, codec.RestoreLimitRecordKind)))
	}
	for _, limit := range o.Added {
		c.batch.Set(limit.Append(codec.GetRecordKey(c.id, codec.RestoreLimitRecordKind)), []byte{codec.RecordVersion1})
	}
	return WriteResult{}
}

// ListRestoreLimits returns those of all buckets. It needs no lock.
func ListRestoreLimits(v View) (limits []RestoreLimit, err error) {
	start := codec.GetRecordKey(v.machine.id, codec.RestoreLimitRecordKind)
	iterator, err := v.machine.store.NewIterator(kv.Span{Start: start, End: codec.GetRecordKey(v.machine.id, codec.RestoreLimitRecordKind+1)})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(start); isValid && err == nil; isValid = iterator.Next() {
		reader := wire.NewReader(iterator.Key()[codec.RecordKeyPrefixLength:])
		limits = append(limits, readRestoreLimit(reader))
		err = reader.Err()
	}
	return limits, errors.Join(err, iterator.Close())
}
