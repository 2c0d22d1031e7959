package replication

import (
	"encoding/binary"
	"errors"
	"fmt"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// A group has two records in the store, at keyPrefix, its big-endian ID and one of these bytes.
// The applied record has the version and the term and index of the last applied entry.
const (
	keyPrefix        = 'r'
	appliedSuffix    = 'a'
	descriptorSuffix = 'd'
)

func getKey(shard clustermap.ShardID, suffix byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(make([]byte, 0, 6), keyPrefix), uint32(shard)), suffix)
}

type replicaState uint8

const (
	stateActive replicaState = iota
	// stateInstalling means that the group's spans hold part of a snapshot.
	stateInstalling
	// stateRemoved is a tombstone: no replica with this or a lower ID is created again.
	stateRemoved
)

// descriptor is encoded as the version and then its fields in order, up to membership.
type descriptor struct {
	shard      clustermap.Shard
	id         replicaID
	state      replicaState
	membership *membership
	// applied is zero in a replica that has not completed its first snapshot.
	applied entryID
}

func (d *descriptor) encode() []byte {
	buffer := wire.AppendUvarint([]byte{formatVersion}, d.shard.ID)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, d.shard.Range.Start), d.shard.Range.End)
	return d.membership.appendTo(append(wire.AppendUvarint(buffer, d.id), byte(d.state)))
}

func decodeDescriptor(content []byte) (descriptor, error) {
	reader, err := newVersionedReader(content)
	if err != nil {
		return descriptor{}, err
	}
	result := descriptor{
		shard: clustermap.Shard{ID: readShardID(reader), Range: tile.Range{Start: tile.RoutingKey(reader.Text()), End: tile.RoutingKey(reader.Text())}},
		id:    replicaID(reader.Uvarint()), state: replicaState(reader.Int(int(stateRemoved))), membership: readMembership(reader),
	}
	return result, reader.Err()
}

func (d *descriptor) writeApplied(batch kv.Batch) {
	batch.Set(getKey(d.shard.ID, appliedSuffix), appendUvarints([]byte{formatVersion}, d.applied.term, d.applied.index))
}

func (d *descriptor) writeAll(batch kv.Batch) {
	d.writeApplied(batch)
	batch.Set(getKey(d.shard.ID, descriptorSuffix), d.encode())
}

// readDescriptors returns the descriptors in span, in the order of their groups.
func readDescriptors(store kv.Reader, span kv.Span) (descriptors []descriptor, err error) {
	iterator, err := store.NewIterator(span)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var applied entryID
	for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		reader, err := newVersionedReader(iterator.Value())
		if err != nil {
			return nil, err
		}
		if key[len(key)-1] == appliedSuffix {
			applied = entryID{term: reader.Uvarint(), index: reader.Uvarint()}
			continue
		}
		decoded, err := decodeDescriptor(iterator.Value())
		if err != nil {
			return nil, fmt.Errorf("replica descriptor at key %x: %w", key, err)
		}
		decoded.applied = applied
		descriptors = append(descriptors, decoded)
	}
	return descriptors, nil
}

// readDescriptor returns the zero descriptor if the store has never had a replica of the group.
func readDescriptor(store kv.Reader, shard clustermap.ShardID) (descriptor, error) {
	descriptors, err := readDescriptors(store, kv.Span{Start: getKey(shard, appliedSuffix), End: getKey(shard, descriptorSuffix+1)})
	if err != nil || len(descriptors) == 0 {
		return descriptor{}, err
	}
	return descriptors[0], nil
}

// clearState atomically deletes the applied state of a group and replaces its descriptor.
func (h *Host) clearState(replacement *descriptor) error {
	batch := h.config.Store.NewBatch()
	for _, span := range h.config.Application.GetSpans(replacement.shard) {
		iterator, err := h.config.Store.NewIterator(span)
		if err != nil {
			return err
		}
		// A range tombstone slows all reads of its memtable, and keeps the tables of a snapshot in level 0.
		if iterator.SeekGE(span.Start) {
			batch.DeleteSpan(span)
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	replacement.writeAll(batch)
	return batch.Commit()
}
