package tileindex

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// In a bucket with an undelete period, a change of a key leaves a version: the state that the change has ended. It is
// a Record under a tile.NewVersionKey, which only ReadRecord and the methods of this file return.
// See docs/internals/undelete.md.

// VersionKind is zero for a record that is no version.
type VersionKind uint8

// The kinds of version.
const (
	// VersionTile is a retained tile. Its Entry is that of a live tile.
	VersionTile VersionKind = iota + 1
	// VersionAlias is a tile whose content a later state of its key has. Its Entry has only ModifiedAt and Attributes.
	VersionAlias
	// VersionAbsent precedes a tile whose ModifiedAt is not the time of its creation.
	VersionAbsent
	// VersionGap is a delete at AbsentSince that the change has undone. Before that time, the key had its next state.
	VersionGap
)

// Version is what a version has beside its Entry.
type Version struct {
	Kind VersionKind
	// ChangedAt is the likely time of the change, and LatestAt an upper bound, from which the undelete period counts.
	// They are in Unix milliseconds, and differ only if clocks disagree.
	ChangedAt, LatestAt int64
	// DateError is the milliseconds by which the change may be after ChangedAt and AbsentSince, because no clocks
	// could be told to be right. It needs feature level 4.
	DateError int64
	// IsNextPostdated means that the change has left a tile whose ModifiedAt is after ChangedAt, up to LatestAt.
	IsNextPostdated bool
	// ContentAfter is set for a VersionAlias. It is the ID of the change after which the live tile had the content.
	ContentAfter string
	// AbsentSince is set for a VersionGap, in Unix milliseconds.
	AbsentSince int64
}

// NewVersionID returns an ID that sorts like its sequence of numbers.
func NewVersionID(numbers ...uint64) string {
	var buffer [8]byte
	id := make([]byte, 0, 32)
	for _, number := range numbers {
		size := (bits.Len64(number) + 7) / 8
		binary.BigEndian.PutUint64(buffer[:], number)
		id = append(append(id, byte(size)), buffer[len(buffer)-size:]...)
	}
	return string(id)
}

// The flags of a stored version.
const postdatedFlag, dateErrorFlag = 1, 2

func (v Version) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, byte(v.Kind)), v.ChangedAt), v.LatestAt-v.ChangedAt)
	buffer = wire.AppendBool(buffer, v.IsNextPostdated)
	if v.DateError > 0 {
		buffer[len(buffer)-1] |= dateErrorFlag
		buffer = wire.AppendUvarint(buffer, v.DateError)
	}
	if buffer = wire.AppendBytes(buffer, v.ContentAfter); v.Kind == VersionGap {
		buffer = wire.AppendUvarint(buffer, v.AbsentSince)
	}
	return buffer
}

func readVersion(reader *wire.Reader) Version {
	version := Version{Kind: VersionKind(reader.Int(int(VersionGap))), ChangedAt: int64(reader.Uvarint())}
	version.LatestAt = version.ChangedAt + int64(reader.Uvarint())
	flags := reader.Int(postdatedFlag | dateErrorFlag)
	if version.IsNextPostdated = flags&postdatedFlag != 0; flags&dateErrorFlag != 0 {
		version.DateError = int64(reader.Uvarint())
	}
	if version.ContentAfter = reader.Text(); version.Kind == VersionGap {
		version.AbsentSince = int64(reader.Uvarint())
	}
	if version.Kind == 0 {
		reader.Fail()
	}
	return version
}

// MayFollow reports whether the change may be after the Unix milliseconds asOf.
func (v Version) MayFollow(asOf int64) bool { return v.ChangedAt+v.DateError > asOf }

// isUndecidedAt reports whether a change of the version may be on either side of asOf.
func (v Version) isUndecidedAt(asOf int64) bool {
	changedAt := v.GetLastChangeAt(asOf)
	return changedAt != 0 && changedAt+v.DateError > asOf
}

// GetLastChangeAt returns the time of the version's last change through asOf, or 0.
func (v Version) GetLastChangeAt(asOf int64) int64 {
	for _, changedAt := range [...]int64{v.ChangedAt, v.AbsentSince} {
		if changedAt <= asOf {
			return changedAt
		}
	}
	return 0
}

// IsVersion reports whether the record is a version. It is valid only if the record exists.
func (r *Record) IsVersion() bool { return r.Version.Kind != 0 }

// getRecordKind returns the kind under which the record of key is stored.
func getRecordKind(key tile.RoutingKey) byte {
	if key.IsVersion() {
		return codec.VersionRecordKind
	}
	return codec.IndexRecordKind
}

// getVersionSpan returns the span of the versions of the tiles in keys.
func getVersionSpan(id clustermap.ShardID, keys tile.Range) kv.Span {
	return getKindSpan(id, codec.VersionRecordKind, tile.GetVersionBound(keys.Start), tile.GetVersionBound(keys.End))
}

// versionCursor is the position of a Reader among the versions. Most scans continue where the last one has ended, and
// need no seek.
type versionCursor struct {
	// iterator is nil until a version is read.
	iterator kv.Iterator
	key      []byte
	// With isPositioned, current is the first version that is not below from, or nil.
	isPositioned bool
	from         tile.RoutingKey
	current      *Record
}

func (c *versionCursor) close() error {
	if c.iterator == nil {
		return nil
	}
	return c.iterator.Close()
}

// openVersions returns the cursor, and the stored form of the version key.
func (r *Reader) openVersions(key tile.RoutingKey) (*versionCursor, []byte) {
	c := &r.versions
	if c.iterator == nil {
		c.iterator, c.key = r.iterator.Clone(getVersionSpan(r.id, r.keys)), codec.GetRecordKey(r.id, codec.VersionRecordKind)
	}
	c.key = append(c.key[:codec.RecordKeyPrefixLength], key...)
	return c, c.key
}

// moveVersionCursor follows a move of the iterator to the first version that is not below from.
func (r *Reader) moveVersionCursor(from tile.RoutingKey, isValid bool) {
	c := &r.versions
	if c.isPositioned, c.from, c.current = true, from, nil; isValid {
		found := &Record{Key: tile.RoutingKey(c.iterator.Key()[codec.RecordKeyPrefixLength:])}
		if err := found.decodeValue(c.iterator.Value()); err != nil {
			r.err = err
			return
		}
		c.current = found
	}
}

// VisitVersions yields the versions of the tiles in keys, which is within the reader's range. Those of one tile are in
// the order of their changes. The loop's body must read no other version, and change none.
func (r *Reader) VisitVersions(keys tile.Range) iter.Seq[*Record] {
	return r.VisitVersionsFrom(tile.GetVersionBound(keys.Start), keys)
}

// VisitVersionsFrom is VisitVersions without those below the version key start, which is of a tile in keys.
func (r *Reader) VisitVersionsFrom(start tile.RoutingKey, keys tile.Range) iter.Seq[*Record] {
	end := tile.GetVersionBound(keys.End)
	return func(yield func(*Record) bool) {
		c, storedKey := r.openVersions(start)
		if !c.isPositioned || start < c.from || c.current != nil && c.current.Key < start {
			r.moveVersionCursor(start, c.iterator.SeekGE(storedKey))
		}
		for from := start; ; {
			stored := c.current
			if stored != nil && end != "" && stored.Key >= end {
				stored = nil
			}
			next := cmp.Or(r.findIndexedVersion(from, stored, keys), stored)
			if next == nil || !yield(next) {
				return
			}
			if from = next.Key + "\x00"; next == stored {
				r.moveVersionCursor(from, c.iterator.Next())
			}
		}
	}
}

// findIndexedVersion returns the first version of VisitVersionsFrom that is in a retained block, or nil. Unless stored is nil,
// the result precedes it, and no later block is decoded.
func (r *Reader) findIndexedVersion(start tile.RoutingKey, stored *Record, keys tile.Range) *Record {
	if r.ignoresIndexedTiles || r.retained.isEmptyFrom(keys.Start) {
		return nil
	}
	var minID string
	if keys.Start = max(keys.Start, r.keys.Start); start.IsVersion() {
		if key, id := start.SplitVersion(); key >= keys.Start {
			keys.Start, minID = key, id
		}
	}
	if stored != nil {
		keys.End = tile.GetKeyRange(stored.Key.GetTileKey()).End
	}
	// The versions of other tiles than the reader's are not visible.
	if keys.End == "" || r.keys.End != "" && r.keys.End < keys.End {
		keys.End = r.keys.End
	}
	if found := r.retained.findFirstVersion(keys, minID); found != nil && (stored == nil || found.Key < stored.Key) {
		return found
	}
	return nil
}

// FindVersionedKey returns the first key of a tile in keys that has a version.
func (r *Reader) FindVersionedKey(keys tile.Range) (key tile.RoutingKey, isFound bool) {
	for version := range r.VisitVersions(keys) {
		return version.Key.GetTileKey(), true
	}
	return "", false
}

func (r *Reader) readVersion(key tile.RoutingKey) Record {
	found := r.retained.readRecord(key)
	if found.Exists {
		return found
	}
	c, storedKey := r.openVersions(key)
	c.isPositioned = false
	if value, isFound := c.iterator.Find(storedKey); isFound {
		r.err = cmp.Or(r.err, found.decodeValue(value))
	}
	return found
}
