package shard

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/kv"
	"stripeseal/internal/protocol"
	"stripeseal/internal/wire"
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
		recordCounts: [2]int{reader.Int(historyCapacity), reader.Int(historyCapacity)}, writeCount: int(reader.Uvarint()),
	}
}

// hashRequestID identifies a request in the result log. Only the retries that follow a change of
// leader are compared with it, so 64 bits are enough.
func hashRequestID(id protocol.RequestID) uint64 { return xxh3.Hash(id[:]) }

func (m *stateMachine) getResultKey(generation, number int) []byte {
	return binary.BigEndian.AppendUint32(append(getRecordKey(m.id, resultRecordKind), byte(generation)), uint32(number))
}

// storeResults adds the record of commands, which follow position.
func (c *change) storeResults(commands []command, results [][]writeResult, position protocol.Fence) {
	c.buffer = append(c.buffer[:0], formatVersion)
	writeCount, previousTime := 0, int64(0)
	for commandIndex, applied := range commands {
		for index, decoded := range applied.operations {
			if write, isWrite := decoded.(*writeOperation); isWrite {
				result := &results[commandIndex][index]
				c.buffer = result.append(wire.AppendUint64(c.buffer, hashRequestID(write.id)), previousTime)
				writeCount, previousTime = writeCount+1, result.modifiedAt
			}
		}
	}
	if writeCount == 0 {
		return
	}
	log := &c.totals.results
	if log.writeCount >= historyCapacity || c.now-log.startedAt >= resultDuration {
		log.floor, log.previousEnd, log.current = log.previousEnd, position, 1-log.current
		log.recordCounts[log.current], log.writeCount, log.startedAt = 0, 0, c.now
	}
	c.batch.Set(c.getResultKey(log.current, log.recordCounts[log.current]), c.buffer)
	log.recordCounts[log.current]++
	log.writeCount += writeCount
}

func (r *writeResult) append(buffer []byte, previousTime int64) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, r.modifiedAt^previousTime), r.deletedCount)
	buffer = wire.AppendUvarint(buffer, len(r.outcomes))
	for _, outcome := range r.outcomes {
		buffer = append(buffer, byte(outcome))
	}
	return buffer
}

func readWriteResult(reader *wire.Reader, previousTime int64) writeResult {
	result := writeResult{modifiedAt: int64(reader.Uvarint()) ^ previousTime, deletedCount: int(reader.Uvarint())}
	for _, outcome := range reader.Bytes() {
		result.outcomes = append(result.outcomes, protocol.Outcome(outcome))
	}
	return result
}

// storedResults is the content of the result log, keyed by hashRequestID.
type storedResults struct {
	floor   protocol.Fence
	results map[uint64]writeResult
}

func (s *storedResults) readRecord(reader *wire.Reader) {
	for previousTime := int64(0); reader.Len() > 0; {
		hash, result := reader.Uint64(), readWriteResult(reader, previousTime)
		s.results[hash], previousTime = result, result.modifiedAt
	}
}

// readResults reads the extent and the records from one state of the store, so it may race with Apply.
func (m *stateMachine) readResults() (*storedResults, error) {
	iterator, err := m.service.Store.NewIterator(getShardSpan(m.id))
	if err != nil {
		return nil, err
	}
	var stored totals
	if value, isFound := iterator.Find(getRecordKey(m.id, totalsRecordKind)); isFound {
		err = decodeVersioned("shard record", value, stored.read)
	}
	loaded := &storedResults{floor: stored.results.floor, results: map[uint64]writeResult{}}
	for generation, count := range stored.results.recordCounts {
		for isValid := count > 0 && iterator.SeekGE(m.getResultKey(generation, 0)); isValid && count > 0 && err == nil; isValid = iterator.Next() {
			err, count = decodeVersioned("result record", iterator.Value(), loaded.readRecord), count-1
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	return loaded, nil
}

// storeTermEnd records that the next command after the last applied one is from nextTerm.
func (c *change) storeTermEnd(nextTerm uint64) {
	c.buffer = wire.AppendUvarint(c.totals.position.Append(append(c.buffer[:0], formatVersion)), nextTerm)
	c.batch.Set(c.getResultKey(termEndGeneration, int(nextTerm%termEndCount)), c.buffer)
}

// isAfterTermEnd reports whether the term of fence is known to have no command after fence.
func (m *stateMachine) isAfterTermEnd(fence protocol.Fence) (isAfter bool, err error) {
	span := kv.Span{Start: m.getResultKey(termEndGeneration, 0), End: m.getResultKey(termEndGeneration, termEndCount)}
	iterator, err := m.service.Store.NewIterator(span)
	if err != nil {
		return false, err
	}
	for isValid := iterator.SeekGE(span.Start); isValid && !isAfter && err == nil; isValid = iterator.Next() {
		err = decodeVersioned("term end record", iterator.Value(), func(reader *wire.Reader) {
			end, nextTerm := protocol.ReadFence(reader), reader.Uvarint()
			isAfter = !fence.IsBefore(end) && fence.Term < nextTerm
		})
	}
	return isAfter, errors.Join(err, iterator.Close())
}
