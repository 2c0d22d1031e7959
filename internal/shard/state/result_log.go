package state

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
)

// The result log has the results of recent writes, so that a leader can answer for the attempts
// that its predecessors accepted. It is in the store, so it survives restarts and is part of
// snapshots. Only a leader reads it, when it first gets a fence of an earlier term.
//
// Each call to Apply adds one record. Like a history, the log has two generations. A new generation
// reuses the keys of the oldest, so most records are overwritten before the store flushes them.
// Replicas group and drop their records independently.
//
// A leader that resumes after a long pause gives out fences that are older than both generations.
// The log therefore also has the position at which each recent term ended: no write follows it.

// The results of writes are remembered for ResultDuration, or until there are ResultCapacity later ones.
const (
	ResultDuration = 30 * time.Second
	ResultCapacity = 1 << 18
)

const (
	// termEndGeneration takes the place of a generation in the keys of the termEndCount term ends.
	termEndGeneration = 2
	termEndCount      = 64
)

// resultLog is the extent of the result log. It is stored with the totals.
type resultLog struct {
	// floor is the position through which results may have been dropped, and previousEnd that at
	// which the current generation began.
	floor, previousEnd protocol.Fence
	// current is the index of the current generation in recordCounts and in keys.
	current      int
	recordCounts [2]int
	// writeCount is the number of results in the current generation.
	writeCount int
	// startedAt is from the local clock, and starts again when the state is loaded.
	startedAt time.Duration
}

func (r *resultLog) append(buffer []byte) []byte {
	buffer = r.previousEnd.Append(r.floor.Append(buffer))
	for _, value := range [...]int{r.current, r.recordCounts[0], r.recordCounts[1], r.writeCount} {
		buffer = wire.AppendUvarint(buffer, value)
	}
	return buffer
}

func readResultLog(reader *wire.Reader) resultLog {
	return resultLog{
		floor: protocol.ReadFence(reader), previousEnd: protocol.ReadFence(reader), current: reader.Int(1),
		recordCounts: [2]int{reader.Int(ResultCapacity), reader.Int(ResultCapacity)}, writeCount: int(reader.Uvarint()),
	}
}

// HashRequestID identifies a request in the result log. Only the retries that follow a change of
// leader are compared with it, so 64 bits are enough.
func HashRequestID(id protocol.RequestID) uint64 { return xxh3.Hash(id[:]) }

func (m *Machine) getResultKey(generation, number int) []byte {
	return binary.BigEndian.AppendUint32(append(codec.GetRecordKey(m.id, codec.ResultRecordKind), byte(generation)), uint32(number))
}

// storeResults adds the record of commands, which follow position.
func (c *applyContext) storeResults(commands []Command, results [][]WriteResult, position protocol.Fence) {
	version := byte(codec.RecordVersion1)
	hasSliceEnd := func(result WriteResult) bool { return len(result.SliceEnd) > 0 }
	if slices.ContainsFunc(results, func(entryResults []WriteResult) bool { return slices.ContainsFunc(entryResults, hasSliceEnd) }) {
		version = codec.SliceEndResultVersion
	}
	c.buffer = append(c.buffer[:0], version)
	writeCount, previousTime := 0, int64(0)
	for commandIndex, applied := range commands {
		for index, decoded := range applied.Operations {
			if write, isWrite := decoded.(*WriteOperation); isWrite {
				result := &results[commandIndex][index]
				c.buffer = result.append(wire.AppendUint64(c.buffer, HashRequestID(write.ID)), previousTime)
				if version == codec.SliceEndResultVersion {
					c.buffer = wire.AppendBytes(c.buffer, result.SliceEnd)
				}
				writeCount, previousTime = writeCount+1, result.ModifiedAt
			}
		}
	}
	if writeCount == 0 {
		return
	}
	log := &c.totals.results
	if log.writeCount >= ResultCapacity || c.now-log.startedAt >= ResultDuration {
		log.floor, log.previousEnd, log.current = log.previousEnd, position, 1-log.current
		log.recordCounts[log.current], log.writeCount, log.startedAt = 0, 0, c.now
	}
	c.batch.Set(c.getResultKey(log.current, log.recordCounts[log.current]), c.buffer)
	log.recordCounts[log.current]++
	log.writeCount += writeCount
}

func (r *WriteResult) append(buffer []byte, previousTime int64) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, r.ModifiedAt^previousTime), r.DeletedCount)
	buffer = wire.AppendUvarint(buffer, len(r.Outcomes))
	for _, outcome := range r.Outcomes {
		buffer = append(buffer, byte(outcome))
	}
	return buffer
}

func readWriteResult(reader *wire.Reader, previousTime int64) WriteResult {
	result := WriteResult{ModifiedAt: int64(reader.Uvarint()) ^ previousTime, DeletedCount: int(reader.Uvarint())}
	for _, outcome := range reader.Bytes() {
		result.Outcomes = append(result.Outcomes, protocol.Outcome(outcome))
	}
	return result
}

// StoredResults is the content of the result log, keyed by HashRequestID.
type StoredResults struct {
	Floor   protocol.Fence
	Results map[uint64]WriteResult
}

func (s *StoredResults) addRecord(value []byte) error {
	return codec.DecodeRecord(codec.ResultRecordKind, value, func(reader *wire.Reader) {
		for previousTime := int64(0); reader.Len() > 0; {
			hash, result := reader.Uint64(), readWriteResult(reader, previousTime)
			if codec.GetRecordVersion(value) == codec.SliceEndResultVersion {
				result.SliceEnd = append(result.SliceEnd, reader.Bytes()...)
			}
			s.Results[hash], previousTime = result, result.ModifiedAt
		}
	})
}

// ReadResults reads the extent and the records from one state of the store, so it may race with Apply.
func (v View) ReadResults() (*StoredResults, error) {
	m := v.machine
	iterator, err := m.store.NewIterator(codec.GetShardSpan(m.id))
	if err != nil {
		return nil, err
	}
	var stored Totals
	if value, isFound := iterator.Find(codec.GetRecordKey(m.id, codec.TotalsRecordKind)); isFound {
		err = codec.DecodeRecord(codec.TotalsRecordKind, value, stored.read)
	}
	loaded := &StoredResults{Floor: stored.results.floor, Results: map[uint64]WriteResult{}}
	for generation, count := range stored.results.recordCounts {
		for isValid := count > 0 && iterator.SeekGE(m.getResultKey(generation, 0)); isValid && count > 0 && err == nil; isValid = iterator.Next() {
			err, count = loaded.addRecord(iterator.Value()), count-1
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	return loaded, nil
}

// storeTermEnd records that the next command after the last applied one is from nextTerm.
func (c *applyContext) storeTermEnd(nextTerm uint64) {
	c.buffer = wire.AppendUvarint(c.totals.position.Append(append(c.buffer[:0], codec.RecordVersion1)), nextTerm)
	c.batch.Set(c.getResultKey(termEndGeneration, int(nextTerm%termEndCount)), c.buffer)
}

// IsAfterTermEnd reports whether the term of fence is known to have no command after fence.
func (v View) IsAfterTermEnd(fence protocol.Fence) (isAfter bool, err error) {
	m := v.machine
	span := kv.Span{Start: m.getResultKey(termEndGeneration, 0), End: m.getResultKey(termEndGeneration, termEndCount)}
	iterator, err := m.store.NewIterator(span)
	if err != nil {
		return false, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && !isAfter && err == nil; isValid = iterator.Next() {
		err = codec.DecodeRecord(codec.ResultRecordKind, iterator.Value(), func(reader *wire.Reader) {
			end, nextTerm := protocol.ReadFence(reader), reader.Uvarint()
			isAfter = !fence.IsBefore(end) && fence.Term < nextTerm
		})
	}
	return isAfter, errors.Join(err, iterator.Close())
}
