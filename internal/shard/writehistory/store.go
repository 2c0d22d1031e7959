package writehistory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
)

// This file has the stored form of a History, which is also what the children of a split receive.

// summarizedOffset is the offset of the only record of a summarized generation.
const summarizedOffset = math.MaxUint32

// summaryID identifies the record of the summary. It is the last in key order, and completes a history.
var summaryID = generationID{log: logCount}

// Record is the bytes of a generation from an offset, the fingerprints of a summarized generation, or the summary.
type Record struct {
	id     generationID
	offset uint32
	// value starts with its format version.
	value []byte
}

func (id generationID) append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(id.log)), id.number)
}

func (r Record) appendKeySuffix(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(r.id.append(buffer), r.offset)
}

func readKeySuffix(reader *wire.Reader) Record {
	log, numbers := Log(reader.Int(int(logCount))), reader.Raw(8)
	if reader.Err() != nil {
		return Record{}
	}
	return Record{id: generationID{log, binary.BigEndian.Uint32(numbers)}, offset: binary.BigEndian.Uint32(numbers[4:])}
}

// Append appends the encoding of the record.
func (r Record) Append(buffer []byte) []byte {
	return wire.AppendBytes(r.appendKeySuffix(buffer), r.value)
}

// ReadRecord reads what Record.Append wrote.
func ReadRecord(reader *wire.Reader) Record {
	record := readKeySuffix(reader)
	record.value = reader.Bytes()
	return record
}

// GetSize returns the size of the record's value.
func (r Record) GetSize() int { return len(r.value) }

// appendRecords appends the records of the generation's bytes from offset, or that of its fingerprints.
func (g *generation) appendRecords(records []Record, offset int, limits Limits) []Record {
	if g.isSummarized {
		value := wire.AppendUvarint([]byte{codec.RecordVersion1}, g.last.ModifiedAt)
		for _, fingerprint := range g.fingerprints {
			value = wire.AppendUint32(value, fingerprint)
		}
		return append(records, Record{g.id, summarizedOffset, value})
	}
	for offset < len(g.encoded) {
		part := selectRecordWrites(g.encoded[offset:], limits.getRecordSize())
		records = append(records, Record{g.id, uint32(offset), slices.Concat([]byte{codec.RecordVersion1}, part)})
		offset += len(part)
	}
	return records
}

// selectRecordWrites returns the prefix of encoded that belongs in one record. It ends with a whole write, because a
// child can load its history between the imports of any two records.
func selectRecordWrites(encoded []byte, fullRecordSize int) []byte {
	if len(encoded) <= fullRecordSize {
		return encoded
	}
	var write Write
	var results []KeyResult
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		results = write.readNext(reader, results[:0])
		if size := len(encoded) - reader.Len(); size >= fullRecordSize {
			return encoded[:size]
		}
	}
	return encoded
}

func (s *summary) newRecord() Record {
	return Record{id: summaryID, value: s.append([]byte{codec.RecordVersion1})}
}

// storeState is the difference between a History and its records.
type storeState struct {
	// isEnabled is false until the first log entry of feature level 3.
	isEnabled bool
	// isCurrent is false if all records must be replaced.
	isCurrent bool
	changed   []*generation
	// removed is the generations whose records are outdated. The summary is then outdated too.
	removed []generationID
}

func (s *storeState) markChanged(changed *generation) {
	if s.isCurrent && !slices.Contains(s.changed, changed) {
		s.changed = append(s.changed, changed)
	}
}

func (s *storeState) markRemoved(id generationID) {
	if s.isCurrent {
		s.changed = slices.DeleteFunc(s.changed, func(changed *generation) bool { return changed.id == id })
		s.removed = append(s.removed, id)
	}
}

func (h *History) newKeyPrefix() []byte { return codec.GetRecordKey(h.shard, codec.HistoryRecordKind) }

func (h *History) getSpan() kv.Span {
	return kv.Span{Start: h.newKeyPrefix(), End: codec.GetRecordKey(h.shard, codec.HistoryRecordKind+1)}
}

// Store adds the changes since its last call to batch. It adds nothing before the first call with hasLevel3.
func (h *History) Store(batch kv.Batch, hasLevel3 bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.store.isEnabled && !hasLevel3 {
		return
	}
	var records []Record
	if !h.store.isCurrent {
		if h.store.isEnabled {
			batch.DeleteSpan(h.getSpan())
		}
		h.store.changed = slices.Concat(h.logs[:]...)
	}
	if !h.store.isCurrent || len(h.store.removed) > 0 {
		records = append(records, h.summary.newRecord())
	}
	for _, id := range h.store.removed {
		next := generationID{id.log, id.number + 1}
		batch.DeleteSpan(kv.Span{Start: id.append(h.newKeyPrefix()), End: next.append(h.newKeyPrefix())})
	}
	for _, changed := range h.store.changed {
		records, changed.storedSize = changed.appendRecords(records, changed.storedSize, h.limits), len(changed.encoded)
	}
	for _, record := range records {
		batch.Set(record.appendKeySuffix(h.newKeyPrefix()), record.value)
	}
	h.store = storeState{isEnabled: true, isCurrent: true, changed: h.store.changed[:0]}
}

// Load reads the history of a shard whose state is applied through position. now is on the monotonic clock.
// Without stored records, nothing is known about the changes through position.
func (h *History) Load(store kv.Reader, shard clustermap.ShardID, position Position, now time.Duration) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.shard, h.store = shard, storeState{}
	h.reset(position, now)
	span := h.getSpan()
	iterator, err := store.NewIterator(span)
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		suffix := wire.NewReader(iterator.Key()[codec.RecordKeyPrefixLength:])
		record := readKeySuffix(suffix)
		record.value = iterator.Value()
		err = cmp.Or(suffix.Err(), h.addRecord(record))
		h.store.isEnabled = true
	}
	for _, loaded := range slices.Concat(h.logs[:]...) {
		loaded.storedSize = len(loaded.encoded)
	}
	h.store.isCurrent = h.store.isEnabled
	return errors.Join(err, iterator.Close())
}

// Reset forgets all changes through position, which this replica had at receivedBy.
func (h *History) Reset(position Position, receivedBy time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.reset(position, receivedBy)
}

func (h *History) reset(position Position, receivedBy time.Duration) {
	h.logs, h.summary, h.store = [logCount][]*generation{}, newSummary(position), storeState{isEnabled: h.store.isEnabled}
	h.receipts, h.receiptLimit = timeline{{position, receivedBy, receivedBy}}, 0
}

// addRecord takes the records of each generation in order. A repeated record has no effect. It requires the mutex.
func (h *History) addRecord(record Record) error {
	return codec.DecodeRecord(codec.HistoryRecordKind, record.value, func(reader *wire.Reader) {
		if record.id.log == summaryID.log {
			h.summary = readSummary(reader)
			h.store.markRemoved(summaryID)
			if h.finishLoad() != nil {
				reader.Fail()
			}
			return
		}
		generations := &h.logs[record.id.log]
		index := slices.IndexFunc(*generations, func(candidate *generation) bool { return candidate.id == record.id })
		if index < 0 {
			index, *generations = len(*generations), append(*generations, &generation{id: record.id})
		}
		switch target := (*generations)[index]; {
		case record.offset == summarizedOffset:
			*target = generation{id: record.id, isSummarized: true, last: Write{ModifiedAt: int64(reader.Uvarint())}}
			for reader.Len() > 0 {
				target.fingerprints = append(target.fingerprints, reader.Uint32())
			}
			h.store.markRemoved(record.id)
			h.store.markChanged(target)
		case !target.isSummarized && int(record.offset) == len(target.encoded):
			target.encoded = append(target.encoded, reader.Rest()...)
			h.store.markChanged(target)
		}
	})
}

// finishLoad checks the encoding of the detailed generations, and counts their writes. It requires the mutex.
func (h *History) finishLoad() (err error) {
	for _, loaded := range slices.Concat(h.logs[:]...) {
		loaded.writeCount, loaded.keyCount = 0, 0
		err = cmp.Or(err, visitWrites(loaded.encoded, Write{}, loaded.countWrite))
	}
	return err
}

// ExportCursor is what a child has received from History.Export: the size of each generation, or summarizedOffset.
type ExportCursor map[generationID]int

// Export returns the records that cursor lacks, and advances it. With isFinal, which requires that the child's keys no
// longer change, the last record completes the child's history. depth is that of this shard.
func (h *History) Export(cursor ExportCursor, depth uint64, isFinal bool) (records []Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, exported := range slices.Concat(h.logs[:]...) {
		if cursor[exported.id] == summarizedOffset {
			continue
		}
		records, cursor[exported.id] = exported.appendRecords(records, cursor[exported.id], h.limits), len(exported.encoded)
		if exported.isSummarized {
			cursor[exported.id] = summarizedOffset
		}
	}
	if !isFinal {
		return records
	}
	inherited := h.summary
	inherited.ancestors = maps.Clone(inherited.ancestors)
	inherited.ancestors[depth] = h.shard
	return append(records, inherited.newRecord())
}

// Import takes the results of Export in order, after a Reset. They are in the log entry with position and receivedBy.
func (h *History) Import(records []Record, position Position, receivedBy time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.receipts = timeline{{position, receivedBy, receivedBy}}
	for _, record := range records {
		if h.addRecord(record) != nil {
			h.reset(position, receivedBy)
			return
		}
	}
}

// FinishImport follows the activation of a child at position. Unless the child has inherited a whole history, which needs
// feature level 3, nothing is known about the earlier changes.
func (h *History) FinishImport(parent clustermap.ShardID, position Position, receivedBy time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.summary.ancestors) == 0 {
		h.reset(position, receivedBy)
		h.summary.ancestors[position.GetDepth()-1] = parent
	}
}
