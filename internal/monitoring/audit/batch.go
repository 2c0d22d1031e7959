package audit

import (
	"errors"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

// A batch is a version byte, the node's ID and a time in Unix milliseconds, and then records. Each is its
// event, its owner and its digests, all compressed against the previous record, the milliseconds from its first event
// to the batch's time and to its last event, and its count.
const batchVersion = 1

// Batch is encoded records of one node.
type Batch struct {
	Data []byte
	// FirstAt is the time of its earliest event.
	FirstAt time.Time
}

// appendEvent puts the slide last, so that sorted events share long prefixes.
func appendEvent(buffer []byte, event *Event) []byte {
	for _, field := range [...]string{
		string(event.Action), string(event.Outcome), string(event.Protocol), event.AccessKey, event.Bucket,
		event.Source, event.ForwardedFor, event.Subject, event.Detail,
	} {
		buffer = wire.AppendBytes(buffer, field)
	}
	return append(wire.AppendBool(wire.AppendBool(buffer, event.IsPrefix), event.IsSummary), event.Slide...)
}

func decodeEvent(record storedRecord) (event Event, err error) {
	reader := wire.NewReader([]byte(record.event))
	if len(record.digests)%digestSize != 0 {
		reader.Fail()
	}
	event.Digests = record.digests
	event.Action, event.Outcome, event.Protocol = Action(reader.Text()), Outcome(reader.Text()), Protocol(reader.Text())
	event.AccessKey, event.Bucket = reader.Text(), reader.Text()
	event.Source, event.ForwardedFor, event.Subject, event.Detail = reader.Text(), reader.Text(), reader.Text(), reader.Text()
	event.IsPrefix, event.IsSummary, event.Slide = reader.Bool(), reader.Bool(), string(reader.Rest())
	return event, reader.Err()
}

// storedRecord has an event from appendEvent, and times in milliseconds.
type storedRecord struct {
	event, owner, digests string
	age, duration, count  int64
}

type batchEncoder struct {
	data     []byte
	previous storedRecord
}

func newBatchEncoder(node clustermap.NodeID, unixMilliseconds int64) *batchEncoder {
	return &batchEncoder{data: wire.AppendUvarint(wire.AppendUvarint([]byte{batchVersion}, node), unixMilliseconds)}
}

func (e *batchEncoder) addRecord(record storedRecord) {
	e.data = wire.AppendKey(wire.AppendKey(e.data, e.previous.event, record.event), e.previous.owner, record.owner)
	e.data = wire.AppendKey(e.data, e.previous.digests, record.digests)
	e.data = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(e.data, record.age), record.duration), record.count)
	e.previous = record
}

type storedBatch struct {
	node    clustermap.NodeID
	time    int64
	records []storedRecord
}

func decodeStoredBatch(data []byte) (storedBatch, error) {
	data, err := decompressBatch(data)
	if err != nil {
		return storedBatch{}, err
	}
	reader := wire.NewReader(data)
	if reader.Byte() != batchVersion {
		return storedBatch{}, errors.New("the batch of audit records has an unsupported version")
	}
	batch := storedBatch{node: clustermap.NodeID(reader.Uvarint()), time: int64(reader.Uvarint())}
	for record := (storedRecord{}); reader.Len() > 0; {
		record = storedRecord{
			event: reader.Key(record.event), owner: reader.Key(record.owner), digests: reader.Key(record.digests),
			age: int64(reader.Uvarint()), duration: int64(reader.Uvarint()), count: int64(reader.Uvarint()),
		}
		batch.records = append(batch.records, record)
	}
	return batch, reader.Err()
}

// Cut is the records that a Recorder has handed over.
type Cut struct {
	counters map[string]*counter
}

// Encode returns the records in batches that end with the record that reaches batchSize bytes. now is the
// monotonic time at the calendar time wallTime.
func (c Cut) Encode(node clustermap.NodeID, now time.Duration, wallTime time.Time, batchSize int) (batches []Batch) {
	for events := slices.Sorted(maps.Keys(c.counters)); len(events) > 0; {
		encoder, maxAge := newBatchEncoder(node, wallTime.UnixMilli()), time.Duration(0)
		for ; len(events) > 0 && len(encoder.data) < batchSize; events = events[1:] {
			counted := c.counters[events[0]]
			age := max(now-counted.firstAt, 0)
			maxAge = max(maxAge, age)
			encoder.addRecord(storedRecord{
				event: events[0], owner: counted.owner, age: age.Milliseconds(), duration: (counted.lastAt - counted.firstAt).Milliseconds(), count: counted.count,
			})
		}
		batches = append(batches, Batch{Data: encoder.data, FirstAt: wallTime.Add(-maxAge)})
	}
	return batches
}

// EncodeRecord returns the Batch.Data of one record.
func EncodeRecord(record Record) []byte {
	encoder, duration := newBatchEncoder(record.Node, record.LastAt.UnixMilli()), record.LastAt.Sub(record.FirstAt).Milliseconds()
	encoder.addRecord(storedRecord{event: string(appendEvent(nil, &record.Event)), owner: record.Owner, age: duration, duration: duration, count: record.Count})
	return encoder.data
}

// DecodeBatch returns the records of Batch.Data.
func DecodeBatch(data []byte) ([]Record, error) {
	stored, err := decodeStoredBatch(data)
	if err != nil {
		return nil, err
	}
	records := make([]Record, len(stored.records))
	for index, record := range stored.records {
		event, err := decodeEvent(record)
		if err != nil {
			return nil, err
		}
		firstAt := time.UnixMilli(stored.time - record.age).UTC()
		lastAt := firstAt.Add(time.Duration(record.duration) * time.Millisecond)
		records[index] = Record{FirstAt: firstAt, LastAt: lastAt, Node: stored.node, Owner: record.owner, Event: event, Count: record.count}
	}
	return records, nil
}
