package shard

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/kv"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

const formatVersion = 1

const (
	shardKeySpace = 's'

	segmentRecordKind      = 'g'
	lineageRecordKind      = 'l'
	payloadRecordKind      = 'p'
	payloadUsageRecordKind = 'q'
	totalsRecordKind       = 't'
	segmentUsageRecordKind = 'u'
	indexRecordKind        = 'x'
	resultRecordKind       = 'y'

	recordKeyPrefixLength = 6
)

func getIndexSpan(id clustermap.ShardID, keys tile.Range) kv.Span {
	span := kv.Span{Start: append(getRecordKey(id, indexRecordKind), keys.Start...), End: getRecordKey(id, indexRecordKind+1)}
	if keys.End != "" {
		span.End = append(getRecordKey(id, indexRecordKind), keys.End...)
	}
	return span
}

func getRecordKey(id clustermap.ShardID, kind byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 96), shardKeySpace), uint32(id)), kind)
}

func getPayloadKey(id clustermap.ShardID, kind byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64(getRecordKey(id, kind), index)
}

// getRecordSpan returns the span of all records of a shard but its index and its result log.
func getRecordSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{Start: getRecordKey(id, 0), End: getRecordKey(id, indexRecordKind)}
}

func getShardSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{Start: getRecordKey(id, 0), End: getRecordKey(id, 0xff)}
}

// decodeVersioned checks the format version of value and passes the rest to decode.
func decodeVersioned(name string, value []byte, decode func(reader *wire.Reader)) error {
	reader := wire.NewReader(value)
	if version := reader.Byte(); version > formatVersion {
		return fmt.Errorf("%s has format version %d, but this release reads up to %d", name, version, formatVersion)
	}
	if decode(reader); reader.Err() != nil {
		return fmt.Errorf("decode %s: %w", name, reader.Err())
	}
	return nil
}

// location is where a tile's content is: in a staged payload, in a segment, or nowhere if the tile
// is empty. No two tiles ever have the same location, unless both are empty.
type location struct {
	payloadIndex uint64
	segment      chunkstore.SegmentID
	offset       int
}

const (
	locationNone = iota
	locationStaged
	locationSealed
)

func (l location) isStaged() bool { return l.payloadIndex != 0 }

func (l location) isSealed() bool { return l.segment.Term != 0 }

func (l location) append(buffer []byte) []byte {
	switch {
	case l.isStaged():
		buffer = wire.AppendUvarint(append(buffer, locationStaged), l.payloadIndex)
	case l.isSealed():
		buffer = l.segment.Append(append(buffer, locationSealed))
	default:
		return append(buffer, locationNone)
	}
	return wire.AppendUvarint(buffer, l.offset)
}

func readLocation(reader *wire.Reader) location {
	var result location
	switch reader.Int(locationSealed) {
	case locationStaged:
		result.payloadIndex = reader.Uvarint()
	case locationSealed:
		result.segment = chunkstore.ReadSegmentID(reader)
	default:
		return result
	}
	result.offset = int(reader.Uvarint())
	return result
}

// indexEntry is the index's value for a tile.
type indexEntry struct {
	location location
	info     tile.Info
}

func (e *indexEntry) append(buffer []byte) []byte {
	return e.info.Append(e.location.append(append(buffer, formatVersion)))
}

// computeChecksum detects damage to a copy of the entry in memory. It is never stored.
func (e *indexEntry) computeChecksum() uint32 {
	var buffer [128]byte
	fixed := indexEntry{location: e.location, info: e.info}
	fixed.info.Attributes = nil
	return uint32(xxh3.HashSeed(e.info.Attributes, xxh3.Hash(fixed.append(buffer[:0]))))
}

// decodeIndexEntry returns an entry that does not alias value.
func decodeIndexEntry(value []byte) (indexEntry, error) {
	reader := wire.NewReader(value)
	version := reader.Byte()
	entry := indexEntry{location: readLocation(reader), info: tile.ReadInfo(reader)}
	if version != formatVersion || reader.Err() != nil {
		return entry, fmt.Errorf("decode index entry of format version %d: %w", version, wire.ErrMalformed)
	}
	entry.info.Attributes = append([]byte(nil), entry.info.Attributes...)
	return entry, nil
}

var allKeys = tile.Range{}

// indexReader reads one state of the index. Its results count only if readIndex returns nil.
type indexReader struct {
	iterator kv.Iterator
	key      []byte
	err      error
}

// readIndex calls read with a reader of keys, and returns the first error of any of its calls.
func (m *stateMachine) readIndex(keys tile.Range, read func(index *indexReader)) error {
	iterator, err := m.service.Store.NewIterator(getIndexSpan(m.id, keys))
	if err != nil {
		return err
	}
	index := &indexReader{iterator: iterator, key: getRecordKey(m.id, indexRecordKind)}
	read(index)
	return errors.Join(index.err, iterator.Close())
}

func (r *indexReader) findValue(key tile.RoutingKey) ([]byte, bool) {
	r.key = append(r.key[:recordKeyPrefixLength], key...)
	return r.iterator.Find(r.key)
}

func (r *indexReader) findEntry(key tile.RoutingKey) (indexEntry, bool) {
	value, isFound := r.findValue(key)
	if !isFound {
		return indexEntry{}, false
	}
	return r.decodeEntry(value), true
}

func (r *indexReader) decodeEntry(value []byte) indexEntry {
	entry, err := decodeIndexEntry(value)
	if err != nil {
		r.err = err
	}
	return entry
}

func (r *indexReader) seek(key tile.RoutingKey) bool {
	r.key = append(r.key[:recordKeyPrefixLength], key...)
	return r.iterator.SeekGE(r.key)
}

func (r *indexReader) getKey() tile.RoutingKey {
	return tile.RoutingKey(r.iterator.Key()[recordKeyPrefixLength:])
}
