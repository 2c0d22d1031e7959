package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// Totals is the shard's replicated counters.
type Totals struct {
	// position is that of the last applied command.
	position       protocol.Fence
	LogicalWritten int64
	LogicalSealed  int64
	TileCount      int64
	LiveBytes      int64
	Ledger         compaction.Ledger
	results        resultLog
	// MinMapVersion is the latest map version with which a bucket was fenced.
	MinMapVersion uint64
	Indexed       IndexTotals
	Versions      VersionTotals

	// The fields below are not stored.
	AppliedIndex uint64
	// StagedBytes and StagedCount are the live tiles of payloads; PinnedBytes is their whole size.
	StagedBytes, StagedCount, PinnedBytes int
}

// GetSealedLiveBytes returns the size of the live tiles in segments.
func (t Totals) GetSealedLiveBytes() int64 { return t.LiveBytes - int64(t.StagedBytes) }

// GetCompactionBudget returns the capacity bytes that compaction may still write.
func (t Totals) GetCompactionBudget() int64 { return t.Ledger.GetBudget(t.GetSealedLiveBytes()) }

func (t *Totals) append(buffer []byte) []byte {
	buffer = t.position.Append(append(buffer, codec.RecordVersion1))
	for _, counter := range [...]int64{t.LogicalWritten, t.LogicalSealed, t.TileCount, t.LiveBytes} {
		buffer = wire.AppendUvarint(buffer, counter)
	}
	buffer = wire.AppendUvarint(t.results.append(t.Ledger.Append(buffer)), t.MinMapVersion)
	// The remaining fields need feature level 3, and are zero before it.
	if t.Indexed != (IndexTotals{}) || t.Versions.Count > 0 {
		buffer = t.Indexed.append(buffer)
	}
	if t.Versions.Count > 0 {
		buffer = t.Versions.append(buffer)
	}
	return buffer
}

func (t *Totals) read(reader *wire.Reader) {
	t.position = protocol.ReadFence(reader)
	for _, counter := range [...]*int64{&t.LogicalWritten, &t.LogicalSealed, &t.TileCount, &t.LiveBytes} {
		*counter = int64(reader.Uvarint())
	}
	t.Ledger = compaction.ReadLedger(reader)
	// The record of an earlier release ends here.
	t.results = (resultLog{floor: t.position, previousEnd: t.position})
	if reader.Len() > 0 {
		t.results = readResultLog(reader)
	}
	if reader.Len() > 0 {
		t.MinMapVersion = reader.Uvarint()
	}
	if reader.Len() > 0 {
		t.Indexed = readIndexTotals(reader)
	}
	if reader.Len() > 0 {
		t.Versions = readVersionTotals(reader)
	}
}

// Payload is the payload of an applied entry that has live tiles.
type Payload struct {
	Ref       replication.PayloadRef
	LiveBytes int
	LiveCount int
	// entries is nil if only the index has them: after Load, a change of attributes, or large attributes.
	entries *tileindex.StagedEntries

	isStored      bool
	isUsageStored bool
	isChanged     bool
}

// Segment is a segment that has not been removed.
type Segment struct {
	SegmentRecord
	LiveBytes int
	// AttributedBytes is the tiles, live or dead, that are attributed to this shard: all, unless it has split.
	AttributedBytes int
	// OwnerShard is the shard that holds the segment for this one after a split, or 0.
	OwnerShard clustermap.ShardID
	References []SegmentReference

	// These times are from the local clock, and start again when the state is loaded.
	AddedAt      time.Duration
	LastDeleteAt time.Duration
	// DueAt is when the segment became due for compaction. See reclaim_times.go.
	DueAt int64
	// VacatedIndex is at least the last log index that moved or overwrote a tile of the segment. It is not stored.
	VacatedIndex uint64
	tableState
}

// tableState is what a segmentTable and an apply note about a loaded segment.
type tableState struct {
	// counted is the version that the summary has.
	counted     countedSegment
	storedDueAt int64
	// isChanged, isPinned and isQueued mean that applyContext.changedSegments, segmentTable.pinned and
	// segmentTable.evictionQueue have the segment.
	isChanged, isPinned, isQueued bool
	wasPinned, isRemoved          bool
}

// IsData reports a data segment: one that is referenced, and is no part of a checkpoint.
func (s *Segment) IsData() bool { return newCountedSegment(s).isData() }

// IsReferenced reports whether this shard or another has a live tile in the segment.
func (s *Segment) IsReferenced() bool { return s.LiveBytes > 0 || len(s.References) > 0 }

// IsShared reports whether more than one shard refers to the segment.
func (s *Segment) IsShared() bool { return s.OwnerShard != 0 || len(s.References) > 0 }

// GetAttributedPart returns this shard's part of a size that describes the whole segment.
func (s *Segment) GetAttributedPart(size int) int {
	return size * s.AttributedBytes / s.Layout.TileBytes
}

func (s *Segment) appendUsage(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, codec.RecordVersion1), s.LiveBytes), s.AttributedBytes)
	return codec.AppendSlice(wire.AppendUvarint(buffer, s.OwnerShard), s.References)
}

func (s *Segment) readUsage(reader *wire.Reader) {
	s.LiveBytes, s.AttributedBytes = int(reader.Uvarint()), int(reader.Uvarint())
	s.OwnerShard, s.References = clustermap.ShardID(reader.Uvarint()), codec.ReadSlice(reader, ReadSegmentReference)
}

// Machine is the replicated state of one replica of a shard. Only Load and Apply change it, one
// call at a time. Everything else gets a View.
type Machine struct {
	// SegmentCacheCount is the number of segments above which only some are in memory. It may be set before Load.
	SegmentCacheCount int
	// Bodies.Cache may be set before Load.
	Bodies tileindex.CachedBodies

	scheduler sched.Scheduler
	store     kv.Store
	id        clustermap.ShardID
	// initialRangeState has the range of the cluster map. It applies until the shard has a range state record.
	initialRangeState RangeState
	rangeState        atomic.Pointer[RangeState]
	history           writehistory.History

	// applyMutex is held while the index and usage change together. It is taken before mutex.
	applyMutex sync.Mutex
	// mutex guards the fields below.
	mutex           sync.RWMutex
	totals          Totals
	reclaimTimes    reclaimTimes
	payloads        map[uint64]*Payload
	segments        *segmentTable
	isIndexIsolated bool
	checkpoints     checkpointState
	usage           usageTable
	slides          *tileindex.SlideTable
	feed            feedState
	// urgentKeys is described in urgent_tiles.go.
	urgentKeys map[tile.RoutingKey]struct{}
}

// NewMachine returns a Machine that is empty until Load.
func NewMachine(scheduler sched.Scheduler, store kv.Store, shard clustermap.Shard) *Machine {
	return &Machine{
		scheduler: scheduler, store: store, id: shard.ID, initialRangeState: RangeState{Keys: shard.Range},
		SegmentCacheCount: DefaultSegmentCacheCount, segments: newSegmentTable(segmentStore{store, shard.ID}, 0, 0),
		feed: feedState{outbox: changelog.NewOutbox(store, shard.ID), log: changelog.NewLog(store, shard.ID)},
	}
}

// Load is described at replication.StateMachine.
func (m *Machine) Load(appliedIndex uint64) ([]replication.PayloadRef, error) {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.totals, m.urgentKeys = Totals{}, map[tile.RoutingKey]struct{}{}
	m.payloads = map[uint64]*Payload{}
	m.rangeState.Store(&m.initialRangeState)

	span := codec.GetRecordSpan(m.id)
	iterator, err := m.store.NewIterator(span)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; {
		kind, suffix := iterator.Key()[codec.RecordKeyPrefixLength-1], iterator.Key()[codec.RecordKeyPrefixLength:]
		if kind == codec.SegmentRecordKind || kind == codec.SegmentUsageRecordKind {
			isValid = iterator.SeekGE(codec.GetRecordKey(m.id, kind+1))
			continue
		}
		err = codec.DecodeRecord(kind, iterator.Value(), func(reader *wire.Reader) { m.loadRecord(kind, suffix, reader) })
		isValid = iterator.Next()
	}
	if err == nil {
		m.segments, err = loadSegmentTable(m.segments.store, m.SegmentCacheCount, m.scheduler.Now())
	}
	m.segments.err = err
	if err := errors.Join(err, iterator.Close(), m.loadHistory(), m.loadReclaimTimes(), m.loadBucketUsage()); err != nil {
		return nil, fmt.Errorf("load shard %d: %w", m.id, err)
	}

	if m.slides, err = m.GetView().GetIndex().LoadSlideTable(); err != nil {
		return nil, fmt.Errorf("load the slide records of shard %d: %w", m.id, err)
	}

	m.totals.AppliedIndex = appliedIndex
	m.isolateSlides()
	m.totals.results.startedAt = m.scheduler.Now()
	refs := make([]replication.PayloadRef, 0, len(m.payloads))
	for _, payload := range m.GetView().ListPayloads() {
		refs = append(refs, payload.Ref)
		m.totals.StagedBytes += payload.LiveBytes
		m.totals.StagedCount += payload.LiveCount
		m.totals.PinnedBytes += payload.Ref.Size
	}
	return refs, errors.Join(m.loadCheckpoints(appliedIndex), m.loadFeed(appliedIndex), m.pruneLoadedUrgentKeys())
}

// loadRecord relies on the key order: a usage record follows the record that it describes.
func (m *Machine) loadRecord(kind byte, suffix []byte, reader *wire.Reader) {
	switch kind {
	case codec.PayloadRecordKind:
		ref := readPayloadRef(reader, binary.BigEndian.Uint64(suffix))
		keys := codec.ReadRoutingKeys(reader)
		m.payloads[ref.Index] = &Payload{Ref: ref, LiveBytes: ref.Size, LiveCount: len(keys), isStored: true}
		for _, key := range keys {
			m.urgentKeys[key] = struct{}{}
		}
	case codec.PayloadUsageRecordKind:
		if loaded := m.payloads[binary.BigEndian.Uint64(suffix)]; loaded != nil {
			loaded.LiveBytes, loaded.LiveCount, loaded.isUsageStored = int(reader.Uvarint()), int(reader.Uvarint()), true
		} else {
			reader.Fail()
		}
	case codec.RangeStateRecordKind:
		m.rangeState.Store(new(readRangeState(reader)))
	case codec.TotalsRecordKind:
		m.totals.read(reader)
	default:
		reader.Fail()
	}
}

func newSealedSegment(record SegmentRecord, now time.Duration) *Segment {
	return &Segment{SegmentRecord: record, AttributedBytes: record.Layout.TileBytes, AddedAt: now, LastDeleteAt: now}
}

func appendPayloadRecord(buffer []byte, ref replication.PayloadRef, keys []tile.RoutingKey) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, codec.RecordVersion1), ref.Term), ref.Size)
	return codec.AppendRoutingKeys(wire.AppendUint32(buffer, ref.Checksum), keys)
}

func readPayloadRef(reader *wire.Reader, index uint64) replication.PayloadRef {
	return replication.PayloadRef{Index: index, Term: reader.Uvarint(), Size: int(reader.Uvarint()), Checksum: reader.Uint32()}
}
