package codec

import (
	"fmt"

	"stripeseal/internal/base/wire"
)

// The kinds of all records of a shard, each with its key's suffix and its value. A replica loads the kinds
// below IndexRecordKind into memory when it opens; see GetRecordSpan.
const (
	SegmentRecordKind      = 'g'  // segment ID: segment.Layout, least and greatest routing key
	RangeStateRecordKind   = 'l'  // none: key range, and state in a split
	PayloadRecordKind      = 'p'  // log index: a staged payload's term, size, checksum and routing keys
	PayloadUsageRecordKind = 'q'  // log index: live bytes and tiles of a payload that is partly dead
	TotalsRecordKind       = 't'  // none: totals, the write budget's ledger, the result log's extent, map version
	SegmentUsageRecordKind = 'u'  // segment ID: live and attributed bytes, the owner shard, other shards' references
	IndexRecordKind        = 'x'  // routing key: a tile's location and tile.Info, or a catalog generation
	ResultRecordKind       = 'y'  // generation, number: hashed IDs and results of recent writes, ends of recent terms
	ReclaimTimeRecordKind  = 'z'  // segment ID: its DueAt; none: when the shard last had load
	BucketUsageRecordKind  = '~'  // bucket name: its tile count and bytes; none: the header
	CheckpointRecordKind   = 0xc0 // 'a': log indexes of the last changes; 'm': bytes spent, checkpoint.Manifest

	// Feature level 3.
	SegmentSummaryRecordKind = 0xc4 // see state/segment_store.go: totals, digests and classes of a large shard's segments
	SlideHeaderRecordKind    = 0xd0 // none: tileindex.SlideStatus, the migration's cursor, recent small localities
	SlideRecordKind          = 0xd1 // locality: tileindex.Slide
	SlidePartitionRecordKind = 0xd2 // locality, rest of the first key: tileindex.Partition
	BlockRecordKind          = 0xd8 // last routing key: tileindex.Block
	BlockBodyRecordKind      = 0xd9 // last routing key: the keys, locations and sizes of that block
	StaleTrailerRecordKind   = 0xda // segment ID: nothing; the segment has had a tileindex.TrailerStale
	VersionRecordKind        = 0xe8 // tile.NewVersionKey: tileindex.Version, and an index entry
	RetainedBlockRecordKind  = 0xec // version key of the last tile: tileindex.Block, with its tileindex.Version
	RetainedBodyRecordKind   = 0xed // the same key: the body of that block
	HistoryRecordKind        = 0xc8 // log, generation, offset: a part of the writehistory.History

	// The change feed, at feature level 3.
	OutboxRecordKind          = 0xe0 // log index: the keys that the entry has changed
	ChangeLogHeaderRecordKind = 0xe1 // 0: changelog.Extent
	PublisherRecordKind       = 0xe2 // shard ID: the term and the number of its last publication
	ChangeLogRecordKind       = 0xe3 // offset: changelog.Record

	// Feature level 4.
	RestoreLimitRecordKind = 0xe9 // state.RestoreLimit: nothing
)

// RecordVersion1 is the first version of every kind of record. A record's value starts with its version. To change
// a kind, raise its latestVersion, keep reading the earlier versions, and write the new one only at its feature level.
const RecordVersion1 = 1

// SliceEndResultVersion is that of a result record whose results have the end of a prefix delete's slice. It needs level 3.
const SliceEndResultVersion = 2

// recordFormats has every kind, so a duplicate does not compile.
var recordFormats = [256]struct {
	name          string
	latestVersion byte
}{
	SegmentRecordKind:      {"segment record", RecordVersion1},
	RangeStateRecordKind:   {"range state record", RecordVersion1},
	PayloadRecordKind:      {"payload record", RecordVersion1},
	PayloadUsageRecordKind: {"payload usage record", RecordVersion1},
	TotalsRecordKind:       {"totals record", RecordVersion1},
	SegmentUsageRecordKind: {"segment usage record", RecordVersion1},
	IndexRecordKind:        {"index record", RecordVersion1},
	ResultRecordKind:       {"result record", SliceEndResultVersion},
	ReclaimTimeRecordKind:  {"reclaim time record", RecordVersion1},
	BucketUsageRecordKind:  {"bucket usage record", RecordVersion1},
	CheckpointRecordKind:   {"checkpoint record", RecordVersion1},

	SegmentSummaryRecordKind: {"segment summary record", RecordVersion1},
	SlideHeaderRecordKind:    {"slide header", RecordVersion1},
	SlideRecordKind:          {"slide record", RecordVersion1},
	SlidePartitionRecordKind: {"slide partition record", RecordVersion1},
	BlockRecordKind:          {"block of a slide index", RecordVersion1},
	BlockBodyRecordKind:      {"block body of a slide index", RecordVersion1},
	StaleTrailerRecordKind:   {"stale trailer record", RecordVersion1},
	VersionRecordKind:        {"version record", RecordVersion1},
	RetainedBlockRecordKind:  {"retained block", RecordVersion1},
	RetainedBodyRecordKind:   {"body of a retained block", RecordVersion1},
	HistoryRecordKind:        {"history record", RecordVersion1},

	OutboxRecordKind:          {"outbox record", RecordVersion1},
	ChangeLogHeaderRecordKind: {"change log header", RecordVersion1},
	PublisherRecordKind:       {"publisher record", RecordVersion1},
	ChangeLogRecordKind:       {"change log record", RecordVersion1},

	RestoreLimitRecordKind: {"restore limit", RecordVersion1},
}

// GetRecordVersion returns the version of a value that DecodeRecord has accepted.
func GetRecordVersion(value []byte) byte { return value[0] }

// DecodeRecord checks the version of a shard's record, and passes the rest of its value to decode.
func DecodeRecord(kind byte, value []byte, decode func(reader *wire.Reader)) error {
	format := &recordFormats[kind]
	if format.latestVersion == 0 {
		return fmt.Errorf("record kind %#x is unknown to this release", kind)
	}
	return DecodeVersioned(format.name, format.latestVersion, value, decode)
}

// DecodeVersioned checks that value starts with a version up to latestVersion, and passes the rest to decode.
func DecodeVersioned(name string, latestVersion byte, value []byte, decode func(reader *wire.Reader)) error {
	reader := wire.NewReader(value)
	if version := reader.Byte(); version < RecordVersion1 || version > latestVersion {
		return fmt.Errorf("%s has format version %d, but this release reads 1 to %d", name, version, latestVersion)
	}
	decode(reader)
	if reader.Err() != nil {
		return fmt.Errorf("decode %s: %w", name, reader.Err())
	}
	return nil
}
