package protocol

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// This file has the messages of the change feed. See docs/internals/change-feed.md.

const (
	// MaxChangeWait bounds ReadChangesRequest.Wait, and so the time for which a revoked credential is served.
	MaxChangeWait = 3 * time.Second
	// MaxDescribedSlideCount bounds DescribeSlidesRequest.Slides.
	MaxDescribedSlideCount = 1024
)

// Event is the state of a slide after a change.
type Event uint8

// The events. They are stored.
const (
	EventChanged Event = iota
	EventCompleted
	EventDeleted
	// EventPurged replaces the changes of a purged slide. Its Slide is the directory that had the purged name.
	// It also replaces the deleted slides for which an outbox had no room.
	EventPurged
)

// KeyRange is the keys from First through Last. An empty bound is open.
type KeyRange struct {
	First string `json:"first,omitempty"`
	Last  string `json:"last,omitempty"`
}

// Change sums up one or more changes of a slide.
type Change struct {
	Bucket, Slide string
	Event         Event
	// Time is the cluster time of the last of them, in Unix milliseconds.
	Time int64
	// Ranges is ascending, and has every changed key. If it is empty, any key may have changed.
	Ranges []KeyRange
}

// Changes has one encoding in messages and in the change log.
type Changes []Change

// Append appends the encoding of the changes.
func (c Changes) Append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(buffer, len(c))
	var previous Change
	for _, change := range c {
		buffer = wire.AppendKey(wire.AppendKey(buffer, previous.Bucket, change.Bucket), previous.Slide, change.Slide)
		buffer = wire.AppendUvarint(append(buffer, byte(change.Event)), change.Time^previous.Time)
		buffer = wire.AppendUvarint(buffer, len(change.Ranges))
		previousKey := change.Slide
		for _, keys := range change.Ranges {
			buffer = wire.AppendKey(wire.AppendKey(buffer, previousKey, keys.First), keys.First, keys.Last)
			previousKey = keys.Last
		}
		previous = change
	}
	return buffer
}

// ReadChanges reads what Changes.Append wrote.
func ReadChanges(reader *wire.Reader) (changes Changes) {
	var previous Change
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		change := Change{Bucket: reader.Key(previous.Bucket), Slide: reader.Key(previous.Slide)}
		change.Event, change.Time = Event(reader.Int(int(EventPurged))), int64(reader.Uvarint())^previous.Time
		keys := KeyRange{Last: change.Slide}
		for rangeCount := reader.Count(); rangeCount > 0 && reader.Err() == nil; rangeCount-- {
			keys.First = reader.Key(keys.Last)
			keys.Last = reader.Key(keys.First)
			change.Ranges = append(change.Ranges, keys)
		}
		changes, previous = append(changes, change), change
	}
	return changes
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (c Changes) MarshalBinary() ([]byte, error) { return c.Append(nil), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Changes) UnmarshalBinary(encoded []byte) error {
	reader := wire.NewReader(encoded)
	*c = ReadChanges(reader)
	return reader.Err()
}

// GetSize returns an upper bound of the change's encoded size.
func (c *Change) GetSize() int {
	size := 32 + len(c.Bucket) + len(c.Slide)
	for _, keys := range c.Ranges {
		size += 8 + len(keys.First) + len(keys.Last)
	}
	return size
}

// FeedIdentity names the history that a position in the change log belongs to.
type FeedIdentity struct {
	// Cluster is a hash of the cluster's ID.
	Cluster uint64 `cbor:"1,keyasint,omitempty"`
	// BucketCreatedAt is in Unix nanoseconds.
	BucketCreatedAt int64 `cbor:"2,keyasint,omitempty"`
	// Recoveries changes with each forced recovery.
	Recoveries int64 `cbor:"3,keyasint,omitempty"`
}

// FeedPosition is a position in the change log.
type FeedPosition struct {
	Identity FeedIdentity `cbor:"1,keyasint"`
	Offset   uint64       `cbor:"2,keyasint,omitempty"`
}

// ReadChangesRequest reads the change log, which the first shard has.
type ReadChangesRequest struct {
	Filter ChangeFilter `cbor:"1,keyasint"`
	// From is nil for the end of the log.
	From *FeedPosition `cbor:"2,keyasint,omitempty"`
	// IsPositionOnly only validates and returns the position.
	IsPositionOnly bool `cbor:"3,keyasint,omitempty"`
	// Wait is how long the response waits for a first change.
	Wait time.Duration `cbor:"4,keyasint,omitempty"`
	// IsSynced makes all shards publish their changes, if the read reaches the end of the log.
	IsSynced bool `cbor:"5,keyasint,omitempty"`
	// IsSmallPage ends the page before the record with which it would exceed SmallPageSize. Earlier releases ignore it.
	IsSmallPage bool `cbor:"6,keyasint,omitempty"`
	// Age moves a nil From back to the first record of at most this age. Earlier releases ignore it.
	Age time.Duration `cbor:"9,keyasint,omitempty"`
}

// ReadChangesResponse is one page of the change log.
type ReadChangesResponse struct {
	// Refusal, unless empty, says why the request's position is no longer valid.
	Refusal string       `cbor:"1,keyasint,omitempty"`
	Changes Changes      `cbor:"2,keyasint"`
	Next    FeedPosition `cbor:"3,keyasint"`
	HasMore bool         `cbor:"4,keyasint,omitempty"`
	// CompleteUntil, unless 0, is Unix milliseconds. All changes that were acknowledged by then precede Next.
	CompleteUntil int64 `cbor:"5,keyasint,omitempty"`
	// Scope is the ChangeFilter.Scope that the leader has applied.
	Scope tile.Scope `cbor:"6,keyasint,omitempty"`
}

// DescribeSlidesRequest asks for the present state of slides. Any shard answers it, and asks the others as needed.
type DescribeSlidesRequest struct {
	Filter ChangeFilter `cbor:"1,keyasint"`
	// Slides is locality prefixes.
	Slides []string `cbor:"2,keyasint"`
	// NestedFrom, unless empty, asks instead for the nested slides of the only locality, from this key on. The shard
	// must have that key.
	NestedFrom string `cbor:"3,keyasint,omitempty"`
	// StateSlides, unless empty, asks instead for the States of these directories. The shard must have their markers' keys.
	StateSlides []string `cbor:"4,keyasint,omitempty"`
}

// DescribeSlidesResponse leaves out the slides without a selected tile.
type DescribeSlidesResponse struct {
	Changes Changes `cbor:"1,keyasint"`
	// Parents is those of the request's Slides that may have nested slides.
	Parents []string `cbor:"2,keyasint,omitempty"`
	// NestedFrom is that of the next request, or empty.
	NestedFrom string `cbor:"3,keyasint,omitempty"`
	// States is empty, or has a zero element, if a leader of version 3.0 has a part of a slide.
	States []tile.SlideState `cbor:"4,keyasint,omitempty"`
}

// CBORMessage makes a struct with CBOR keys a request or a response of a shard.
type CBORMessage[T any] struct{ Value T }

// Encode returns the message's slices.
func (m *CBORMessage[T]) Encode() [][]byte { return [][]byte{wire.AppendCBOR(nil, &m.Value)} }

// Decode reads what Encode wrote.
func (m *CBORMessage[T]) Decode(reader *wire.Reader) { reader.CBOR(&m.Value) }
