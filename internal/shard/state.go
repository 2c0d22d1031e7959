package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// totals is the shard's replicated counters.
type totals struct {
	// position is that of the last applied command.
	position       protocol.Fence
	logicalWritten int64
	logicalSealed  int64
	tileCount      int64
	liveBytes      int64
	ledger         compaction.Ledger
	results        resultLog
	// minMapVersion is the latest map version with which a bucket was fenced.
	minMapVersion uint64
}

func (t *totals) append(buffer []byte) []byte {
	buffer = t.position.Append(append(buffer, formatVersion))
	for _, counter := range [...]int64{t.logicalWritten, t.logicalSealed, t.tileCount, t.liveBytes} {
		buffer = wire.AppendUvarint(buffer, counter)
	}
	return wire.AppendUvarint(t.results.append(t.ledger.Append(buffer)), t.minMapVersion)
}

func (t *totals) read(reader *wire.Reader) {
	t.position = protocol.ReadFence(reader)
	for _, counter := range [...]*int64{&t.logicalWritten, &t.logicalSealed, &t.tileCount, &t.liveBytes} {
		*counter = int64(reader.Uvarint())
	}
	t.ledger = compaction.ReadLedger(reader)
	// The record of an earlier release ends here.
	if t.results = (resultLog{floor: t.position, previousEnd: t.position}); reader.Len() > 0 {
		t.results = readResultLog(reader)
	}
	if reader.Len() > 0 {
		t.minMapVersion = reader.Uvarint()
	}
}

// stagedPayload is the payload of an applied entry that has live tiles.
type stagedPayload struct {
	ref       replication.PayloadRef
	liveBytes int
	liveCount int
	// entries is nil if only the index has them: after Load, a change of attributes, or large attributes.
	entries *stagedEntries

	isStored      bool
	isUsageStored bool
	isChanged     bool
}

// sealedSegment is a segment that has not been removed.
type sealedSegment struct {
	segmentRecord
	liveBytes int
	// shareBytes is the tiles, live or dead, that this shard answers for: all, unless it has split.
	shareBytes int
	// lender is the shard that the segment is borrowed from, or 0.
	lender    clustermap.ShardID
	loans     []loan
	isChanged bool

	// These times are from the local clock, and start again when the state is loaded.
	addedAt      time.Duration
	lastDeleteAt time.Duration
	// dueAt is when the segment became due for compaction, and storedDueAt its record. See reclaim_times.go.
	dueAt, storedDueAt int64
}

func (s *sealedSegment) isReferenced() bool { return s.liveBytes > 0 || len(s.loans) > 0 }

func (s *sealedSegment) isShared() bool { return s.lender != 0 || len(s.loans) > 0 }

// getShareOf returns this shard's part of a size that describes the whole segment.
func (s *sealedSegment) getShareOf(size int) int { return size * s.shareBytes / s.layout.TileBytes }

func (s *sealedSegment) appendUsage(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, formatVersion), s.liveBytes), s.shareBytes)
	return appendSlice(wire.AppendUvarint(buffer, s.lender), s.loans)
}

func (s *sealedSegment) readUsage(reader *wire.Reader) {
	s.liveBytes, s.shareBytes = int(reader.Uvarint()), int(reader.Uvarint())
	s.lender, s.loans = clustermap.ShardID(reader.Uvarint()), readSlice(reader, readLoan)
}

// stateMachine is one replica of a shard. It implements replication.StateMachine.
type stateMachine struct {
	service *Service
	id      clustermap.ShardID
	// initialKeys is the range until the shard has a lineage record.
	initialKeys tile.Range
	lineage     atomic.Pointer[lineage]
	replica     replication.Replica
	// leader is nil unless the replica leads.
	leader    atomic.Pointer[leader]
	changeLog changeLog

	// mutex guards the fields below, and the leader's bookkeeping of background jobs.
	mutex        sync.RWMutex
	appliedIndex uint64
	totals       totals
	reclaimTimes reclaimTimes
	payloads     map[uint64]*stagedPayload
	segments     map[chunkstore.SegmentID]*sealedSegment
	// slideSizes also counts the segments that were removed since the last isolateSlides.
	slideSizes slideSizes
	// stagedBytes and stagedCount are the live tiles of payloads; pinnedBytes is their whole size.
	stagedBytes int
	stagedCount int
	pinnedBytes int
	// hasDeadSegment is set when a segment loses its last tile, and cleared by the leader.
	hasDeadSegment bool
}

// Load implements replication.StateMachine.
func (m *stateMachine) Load(appliedIndex uint64) ([]replication.PayloadRef, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.changeLog.reset(m.service.Scheduler.Now())
	m.appliedIndex, m.totals = appliedIndex, totals{}
	m.payloads, m.segments = map[uint64]*stagedPayload{}, map[chunkstore.SegmentID]*sealedSegment{}
	m.stagedBytes, m.stagedCount, m.pinnedBytes = 0, 0, 0
	m.lineage.Store(&lineage{keys: m.initialKeys})

	span := getRecordSpan(m.id)
	iterator, err := m.service.Store.NewIterator(span)
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		key := iterator.Key()
		err = decodeVersioned("shard record", iterator.Value(), func(reader *wire.Reader) {
			m.loadRecord(key[recordKeyPrefixLength-1], key[recordKeyPrefixLength:], reader)
		})
	}
	if err := errors.Join(err, iterator.Close(), m.loadReclaimTimes()); err != nil {
		return nil, fmt.Errorf("load shard %d: %w", m.id, err)
	}

	m.isolateSlides()
	m.totals.results.startedAt = m.service.Scheduler.Now()
	refs := make([]replication.PayloadRef, 0, len(m.payloads))
	for _, payload := range m.listPayloads() {
		refs = append(refs, payload.ref)
		m.stagedBytes += payload.liveBytes
		m.stagedCount += payload.liveCount
		m.pinnedBytes += payload.ref.Size
	}
	return refs, nil
}

// loadRecord relies on the key order: a usage record follows the record that it describes.
func (m *stateMachine) loadRecord(kind byte, suffix []byte, reader *wire.Reader) {
	switch kind {
	case segmentRecordKind:
		if record := readSegmentRecord(reader); reader.Err() == nil {
			m.segments[record.layout.ID] = newSealedSegment(record, m.service.Scheduler.Now())
		}
	case segmentUsageRecordKind:
		if loaded := m.segments[chunkstore.ReadSegmentID(wire.NewReader(suffix))]; loaded != nil {
			loaded.readUsage(reader)
		} else {
			reader.Fail()
		}
	case payloadRecordKind:
		ref := readPayloadRef(reader, binary.BigEndian.Uint64(suffix))
		m.payloads[ref.Index] = &stagedPayload{ref: ref, liveBytes: ref.Size, liveCount: reader.Count(), isStored: true}
	case payloadUsageRecordKind:
		if loaded := m.payloads[binary.BigEndian.Uint64(suffix)]; loaded != nil {
			loaded.liveBytes, loaded.liveCount, loaded.isUsageStored = int(reader.Uvarint()), int(reader.Uvarint()), true
		} else {
			reader.Fail()
		}
	case lineageRecordKind:
		m.lineage.Store(new(readLineage(reader)))
	case totalsRecordKind:
		m.totals.read(reader)
	default:
		reader.Fail()
	}
}

func newSealedSegment(record segmentRecord, now time.Duration) *sealedSegment {
	return &sealedSegment{segmentRecord: record, shareBytes: record.layout.TileBytes, addedAt: now, lastDeleteAt: now}
}

func appendPayloadRecord(buffer []byte, ref replication.PayloadRef, keys []tile.RoutingKey) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, formatVersion), ref.Term), ref.Size)
	return appendRoutingKeys(wire.AppendUint32(buffer, ref.Checksum), keys)
}

func readPayloadRef(reader *wire.Reader, index uint64) replication.PayloadRef {
	return replication.PayloadRef{Index: index, Term: reader.Uvarint(), Size: int(reader.Uvarint()), Checksum: reader.Uint32()}
}

// listPayloads returns the payloads, oldest first. The caller holds the mutex.
func (m *stateMachine) listPayloads() []*stagedPayload {
	return slices.SortedFunc(maps.Values(m.payloads), func(a, b *stagedPayload) int { return cmp.Compare(a.ref.Index, b.ref.Index) })
}

// selectSegments returns the segments that match, oldest first. The caller holds the mutex.
func (m *stateMachine) selectSegments(matches func(candidate *sealedSegment) bool) []*sealedSegment {
	var selected []*sealedSegment
	for _, candidate := range m.segments {
		if matches(candidate) {
			selected = append(selected, candidate)
		}
	}
	slices.SortFunc(selected, func(a, b *sealedSegment) int {
		first, second := a.layout.ID, b.layout.ID
		return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Sequence, second.Sequence), cmp.Compare(first.Shard, second.Shard))
	})
	return selected
}

func (m *stateMachine) getRange() tile.Range { return m.lineage.Load().keys }

// getSealedLiveBytes returns the size of the live tiles in segments. The caller holds the mutex.
func (m *stateMachine) getSealedLiveBytes() int64 { return m.totals.liveBytes - int64(m.stagedBytes) }

// StartLeading implements replication.StateMachine.
func (m *stateMachine) StartLeading(term, _ uint64) { m.leader.Store(newLeader(m, term)) }

// StopLeading implements replication.StateMachine.
func (m *stateMachine) StopLeading() {
	if previous := m.leader.Swap(nil); previous != nil {
		previous.stop()
	}
}

// Close implements replication.StateMachine.
func (m *stateMachine) Close() {
	m.StopLeading()
	m.service.removeStateMachine(m)
}
