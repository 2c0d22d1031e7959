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
)

// Version is what a version has beside its Entry.
type Version struct {
	Kind VersionKind
	// ChangedAt is the likely time of the change, and LatestAt an upper bound, from which the undelete period counts.
	// They are in Unix milliseconds, and differ only if clocks disagree.
	ChangedAt, LatestAt int64
	// IsNextPostdated means that the change has left a tile whose ModifiedAt is after ChangedAt, up to LatestAt.
	IsNextPostdated bool
	// ContentAfter is set for a VersionAlias. It is the ID of the change after which the live tile had the content.
	ContentAfter string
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

func (v Version) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, byte(v.Kind)), v.ChangedAt), v.LatestAt-v.ChangedAt)
	return wire.AppendBytes(wire.AppendBool(buffer, v.IsNextPostdated), v.ContentAfter)
}

func readVersion(reader *wire.Reader) Version {
	version := Version{Kind: VersionKind(reader.Int(int(VersionAbsent))), ChangedAt: int64(reader.Uvarint())}
	version.LatestAt = version.ChangedAt + int64(reader.Uvarint())
	version.IsNextPostdated, version.ContentAfter = reader.Bool(), reader.Text()
	if version.Kind == 0 {
		reader.Fail()
	}
	return version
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
		for c.current != nil && (end == "" || c.current.Key < end) && yield(c.current) {
			r.moveVersionCursor(c.current.Key+"\x00", c.iterator.Next())
		}
	}
}

// FindVersionedKey returns the first key of a tile in keys that has a version.
func (r *Reader) FindVersionedKey(keys tile.Range) (key tile.RoutingKey, isFound bool) {
	for version := range r.VisitVersions(keys) {
		return version.Key.GetTileKey(), true
	}
	return "", false
}

func (r *Reader) readVersion(key tile.RoutingKey) Record {
	c, storedKey := r.openVersions(key)
	found := Record{Key: key}
	c.isPositioned = false
	if value, isFound := c.iterator.Find(storedKey); isFound {
		r.err = cmp.Or(r.err, found.decodeValue(value))
	}
	return found
}

// PastState is the state that a key had at some time.
type PastState struct {
	// Exists is false if the key had no tile. Info is then zero.
	Exists bool
	Info   tile.Info
	// Holder is the key of the version that has the content. It is empty if the live tile has it.
	Holder tile.RoutingKey
	// Location is that of Holder, if there is one.
	Location Location
	// IsLost means that no record has the content.
	IsLost bool
}

// ResolveState returns the state of the key of live at the Unix milliseconds asOf. Each change after asOf must have
// left its version. If live is indexed, the result lacks the details that it takes from live.
func (r *Reader) ResolveState(live *Record, asOf int64) PastState {
	// previous is the last change through asOf, and first the state that has followed it.
	var previous Version
	first, holder, contentAfter := live, live, ""
	for version := range r.VisitVersions(tile.GetKeyRange(live.Key)) {
		if version.Version.ChangedAt <= asOf {
			previous, first, holder, contentAfter = version.Version, live, live, ""
			continue
		}
		if first == live {
			first = version
		}
		if _, id := version.Key.SplitVersion(); holder == live && id > contentAfter {
			if contentAfter = version.Version.ContentAfter; version.Version.Kind != VersionAlias {
				holder = version
			}
		}
	}
	// Only the put of a new key leaves no version, and ModifiedAt is then its time.
	modifiedAt := first.Entry.Info.ModifiedAt
	isCreatedLater := modifiedAt > asOf && (!previous.IsNextPostdated || modifiedAt > previous.LatestAt)
	if !first.Exists || first.Version.Kind == VersionAbsent || isCreatedLater {
		return PastState{}
	}
	past := PastState{Exists: true, Info: holder.Entry.Info}
	past.Info.ModifiedAt, past.Info.Attributes = modifiedAt, first.Entry.Info.Attributes
	past.IsLost = holder != first && (!holder.Exists || holder.Version.Kind == VersionAbsent) ||
		holder != live && holder.Entry.IsLost()
	if holder != live {
		past.Holder, past.Location = holder.Key, holder.Entry.Location
	}
	return past
}
