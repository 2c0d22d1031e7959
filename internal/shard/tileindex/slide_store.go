package tileindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// This file has the keys and encodings of slide records.

// SlidePhase tells which tiles the slide records of a shard count.
type SlidePhase uint8

// A shard that has tiles from before feature level 3 passes through all phases.
const (
	SlidesNotStarted SlidePhase = iota
	SlidesMigrating
	SlidesKnown
)

// SlideStatus sums up the slide records of a shard. Its counts are complete only in the phase SlidesKnown.
type SlideStatus struct {
	Phase SlidePhase
	// SlideCount is the records with tiles, and TombstoneCount those without. Both leave out Ungrouped.
	SlideCount, TombstoneCount int64
	// ForgottenThrough is the latest change whose tombstone may be missing.
	ForgottenThrough Position
}

// slideHeader is the one record of a shard that has all but its slides.
type slideHeader struct {
	SlideStatus
	// cursor is the least key that is not counted in the phase SlidesMigrating.
	cursor     tile.RoutingKey
	candidates slideCandidates
}

// isCounted reports whether the totals of the records include key.
func (h *slideHeader) isCounted(key tile.RoutingKey) bool {
	return h.Phase == SlidesKnown || key < h.cursor
}

func (h *slideHeader) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(append(buffer, byte(h.Phase)), h.SlideCount), h.TombstoneCount)
	return h.candidates.append(wire.AppendBytes(h.ForgottenThrough.Append(buffer), h.cursor))
}

func (h *slideHeader) read(reader *wire.Reader) {
	h.Phase = SlidePhase(reader.Int(int(SlidesKnown)))
	h.SlideCount, h.TombstoneCount = int64(reader.Uvarint()), int64(reader.Uvarint())
	h.ForgottenThrough, h.cursor = ReadPosition(reader), tile.RoutingKey(reader.Text())
	h.candidates.read(reader)
}

// Append appends the encoding of the position.
func (p Position) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, p.Depth), p.Term)
	return wire.AppendUvarint(wire.AppendUvarint(buffer, p.Index), p.Operation)
}

// ReadPosition reads what Position.Append wrote.
func ReadPosition(reader *wire.Reader) Position {
	return Position{
		Depth: reader.Uvarint(), Term: reader.Uvarint(), Index: reader.Uvarint(), Operation: int(reader.Uvarint()),
	}
}

// appendSummary appends the fields that slides and partitions share.
func appendSummary(buffer []byte, totals *TileTotals, history *History) []byte {
	// The times are close to each other.
	for _, value := range [...]int64{
		totals.TileCount, totals.Bytes, totals.NewestAt,
		totals.OldestAt ^ totals.NewestAt, history.ChangedAt ^ totals.NewestAt,
	} {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return history.LastDelete.Append(history.LastChange.Append(buffer))
}

func readSummary(reader *wire.Reader) (totals TileTotals, history History) {
	for _, value := range [...]*int64{
		&totals.TileCount, &totals.Bytes, &totals.NewestAt, &totals.OldestAt, &history.ChangedAt,
	} {
		*value = int64(reader.Uvarint())
	}
	totals.OldestAt ^= totals.NewestAt
	history.ChangedAt ^= totals.NewestAt
	history.LastChange, history.LastDelete = ReadPosition(reader), ReadPosition(reader)
	return totals, history
}

// nestedSlidesFlag is the bit of Slide.HasNestedSlides in the stored count of partitions. With historyFlag, a CompletionHistory follows.
const nestedSlidesFlag, historyFlag = 1 << 30, 1 << 29

// appendFields appends all but the locality and the contents of the partitions.
func (s *Slide) appendFields(buffer []byte) []byte {
	buffer = s.Completion.Position.Append(appendSummary(buffer, &s.TileTotals, &s.History))
	countAndFlags := len(s.Partitions)
	if s.HasNestedSlides {
		countAndFlags |= nestedSlidesFlag
	}
	if buffer = wire.AppendUvarint(buffer, s.Completion.Time); len(s.CompletionHistory.Periods) > 0 {
		return s.CompletionHistory.append(wire.AppendUvarint(buffer, countAndFlags|historyFlag))
	}
	return wire.AppendUvarint(buffer, countAndFlags)
}

func (s *Slide) readFields(reader *wire.Reader) (partitionCount int) {
	s.TileTotals, s.History = readSummary(reader)
	s.Completion = Stamp{Position: ReadPosition(reader), Time: int64(reader.Uvarint())}
	countAndFlags := int(reader.Uvarint())
	if s.HasNestedSlides = countAndFlags&nestedSlidesFlag != 0; countAndFlags&historyFlag != 0 {
		s.CompletionHistory = readCompletionHistory(reader)
	}
	return countAndFlags &^ (nestedSlidesFlag | historyFlag)
}

func getSlideKey(id clustermap.ShardID, locality tile.RoutingKey) []byte {
	return append(codec.GetRecordKey(id, codec.SlideRecordKind), locality...)
}

// appendPartitionKey replaces all of key but its shard.
func appendPartitionKey(key []byte, locality, start tile.RoutingKey) []byte {
	key = append(key[:codec.RecordKeyPrefixLength-1], codec.SlidePartitionRecordKind)
	return append(wire.AppendBytes(key, locality), start[min(len(locality), len(start)):]...)
}

func getPartitionKey(id clustermap.ShardID, locality, start tile.RoutingKey) []byte {
	return appendPartitionKey(codec.GetRecordKey(id, 0), locality, start)
}

// parsePartitionKey takes what follows the kind.
func parsePartitionKey(suffix []byte) (locality, start tile.RoutingKey) {
	reader := wire.NewReader(suffix)
	if locality = tile.RoutingKey(reader.Text()); reader.Len() > 0 {
		start = locality + tile.RoutingKey(reader.Rest())
	}
	return locality, start
}

// getSlideSpan returns the span of the three kinds of record.
func getSlideSpan(id clustermap.ShardID) kv.Span {
	return kv.Span{
		Start: codec.GetRecordKey(id, codec.SlideHeaderRecordKind),
		End:   codec.GetRecordKey(id, codec.SlidePartitionRecordKind+1),
	}
}

// slideStore reads one state of a shard's slide records. Its results count only if close returns nil.
type slideStore struct {
	id       clustermap.ShardID
	iterator kv.Iterator
	key      []byte
	err      error
}

func (x Index) openSlideStore() (*slideStore, error) {
	iterator, err := x.store.NewIterator(getSlideSpan(x.id))
	if err != nil {
		return nil, err
	}
	return &slideStore{id: x.id, iterator: iterator, key: getSlideKey(x.id, "")}, nil
}

func (s *slideStore) close() error { return errors.Join(s.err, s.iterator.Close()) }

func (s *slideStore) decode(kind byte, value []byte, decode func(reader *wire.Reader)) {
	s.err = cmp.Or(s.err, codec.DecodeRecord(kind, value, decode))
}

func (s *slideStore) readHeader() (header slideHeader) {
	if value, isFound := s.iterator.Find(codec.GetRecordKey(s.id, codec.SlideHeaderRecordKind)); isFound {
		s.decode(codec.SlideHeaderRecordKind, value, header.read)
	}
	return header
}

// findSlide returns nil if locality has no record.
func (s *slideStore) findSlide(locality tile.RoutingKey) *Slide {
	s.key = append(s.key[:codec.RecordKeyPrefixLength], locality...)
	if value, isFound := s.iterator.Find(s.key); isFound {
		return s.decodeSlide(tile.RoutingKey(s.key[codec.RecordKeyPrefixLength:]), value)
	}
	return nil
}

// readUngrouped returns an empty record if there is none.
func (s *slideStore) readUngrouped() *Slide { return cmp.Or(s.findSlide(Ungrouped), &Slide{}) }

// decodeSlide moves the iterator if the slide has partitions.
func (s *slideStore) decodeSlide(locality tile.RoutingKey, value []byte) *Slide {
	slide, partitionCount := &Slide{Locality: locality}, 0
	s.decode(codec.SlideRecordKind, value, func(reader *wire.Reader) { partitionCount = slide.readFields(reader) })
	isValid := partitionCount > 0 && s.iterator.SeekGE(getPartitionKey(s.id, locality, ""))
	// Next would step over every version of a partition that the store has not flushed yet.
	for ; isValid; isValid = s.iterator.SeekGE(append(slices.Clone(s.iterator.Key()), 0)) {
		owner, start := parsePartitionKey(s.iterator.Key()[codec.RecordKeyPrefixLength:])
		if owner != locality {
			break
		}
		partition := Partition{Start: start}
		s.decode(codec.SlidePartitionRecordKind, s.iterator.Value(), func(reader *wire.Reader) {
			partition.TileTotals, partition.History = readSummary(reader)
		})
		slide.Partitions = append(slide.Partitions, partition)
	}
	if len(slide.Partitions) != partitionCount && s.err == nil {
		s.err = fmt.Errorf("a slide of shard %d has %d partitions, expected %d", s.id, len(slide.Partitions), partitionCount)
	}
	return slide
}
