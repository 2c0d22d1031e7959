package state

import (
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/checkpoint"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

// RelocationRun builds a run that changes only the locations of a checkpoint's tiles, and the live bytes of their
// segments. Each of its keys has changed after the checkpoint's index, so the next ordinary run replaces it.
type RelocationRun struct {
	// usages has the segments of the checkpoint, with the moves so far.
	usages map[chunkstore.SegmentID]*Segment
	// records is keyed from the kind on.
	records map[string][]byte
}

// NewRelocationRun returns an empty run.
func NewRelocationRun() *RelocationRun {
	return &RelocationRun{usages: map[chunkstore.SegmentID]*Segment{}, records: map[string][]byte{}}
}

// LoadRecord is called for the records of the checkpoint, oldest first, before AddMove.
func (r *RelocationRun) LoadRecord(key, value []byte) error {
	if key[0] != codec.SegmentUsageRecordKind {
		return nil
	}
	id := chunkstore.ReadSegmentID(wire.NewReader(key[1:]))
	if value == nil {
		delete(r.usages, id)
		return nil
	}
	r.usages[id] = &Segment{}
	return codec.DecodeVersioned("segment usage", value, r.usages[id].readUsage)
}

// AddMove gives the checkpoint's entry of key a location in target, a segment that the shard has sealed.
func (r *RelocationRun) AddMove(key tile.RoutingKey, entry tileindex.Entry, location tileindex.Location, target SegmentRecord) error {
	sourceID := entry.Location.Segment
	if source := r.usages[sourceID]; source == nil || source.LiveBytes < entry.Info.Size {
		return fmt.Errorf("the checkpoint has fewer than %d live bytes in segment %v", entry.Info.Size, sourceID)
	}
	if r.usages[location.Segment] == nil {
		r.usages[location.Segment] = newSealedSegment(target, 0)
		r.records[string(location.Segment.Append([]byte{codec.SegmentRecordKind}))] = target.Append([]byte{codec.FormatVersion})
	}
	r.addLiveBytes(sourceID, -entry.Info.Size)
	r.addLiveBytes(location.Segment, entry.Info.Size)
	entry.Location = location
	r.records[string(append([]byte{codec.IndexRecordKind}, key...))] = entry.Append(nil)
	return nil
}

func (r *RelocationRun) addLiveBytes(id chunkstore.SegmentID, size int) {
	r.usages[id].LiveBytes += size
	r.records[string(id.Append([]byte{codec.SegmentUsageRecordKind}))] = r.usages[id].appendUsage(nil)
}

// AddRecords adds the run's records to writer.
func (r *RelocationRun) AddRecords(writer *checkpoint.Writer) error {
	for _, key := range slices.Sorted(maps.Keys(r.records)) {
		if err := writer.Add([]byte(key), r.records[key]); err != nil {
			return err
		}
	}
	return nil
}
