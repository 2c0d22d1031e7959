package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

// A journal record has the version, one of these kinds, and the fields that are listed here.
const (
	// recordLog: shard, replica ID, term, vote, commit, the term and index of the entry that
	// precedes the entries, and the entries. A log without the preceding entry restarts from it.
	recordLog = iota
	// recordPositions: any number of (node, journal position).
	recordPositions
	// recordFlushed: any number of (shard, replica ID, applied index) that the store has flushed.
	recordFlushed
)

// emptyRecord has no effect on a replay.
var emptyRecord = []byte{formatVersion, recordFlushed}

type hardState struct{ term, vote, commit uint64 }

type replicaKey struct {
	shard clustermap.ShardID
	id    replicaID
}

func (k replicaKey) appendTo(buffer []byte) []byte {
	return appendUvarints(buffer, uint64(k.shard), uint64(k.id))
}

func readReplicaKey(reader *wire.Reader) replicaKey {
	return replicaKey{shard: readShardID(reader), id: replicaID(reader.Uvarint())}
}

func encodeLogRecord(key replicaKey, state hardState, previous entryID, entries []*raftpb.Entry) []byte {
	size := 48
	for _, entry := range entries {
		size += len(entry.GetData()) + 8
	}
	buffer := key.appendTo(append(make([]byte, 0, size), formatVersion, recordLog))
	return appendEntries(appendUvarints(buffer, state.term, state.vote, state.commit, previous.term, previous.index), entries)
}

func (h *Host) encodePositionsRecord() []byte {
	h.hasUnsavedPositions.Store(false)
	buffer := []byte{formatVersion, recordPositions}
	for _, p := range h.peers.list() {
		for _, recorded := range p.getPositions() {
			buffer = recorded.appendTo(wire.AppendUvarint(buffer, p.node))
		}
	}
	return buffer
}

// raftState is the part of a replica that the journal holds.
type raftState struct {
	hardState
	log entryLog
}

type flushedState struct {
	key          replicaKey
	appliedIndex uint64
}

type peerPosition struct {
	node            clustermap.NodeID
	journalPosition journalPosition
}

// recovery is the result of replaying the journal. The replay can start before the last complete
// log truncation, whose records then replace what is incomplete.
type recovery struct {
	states    map[replicaKey]*raftState
	positions []peerPosition
	flushed   []flushedState
}

func (r *recovery) replayRecord(sequence journal.Sequence, content []byte) error {
	reader, err := newVersionedReader(content)
	if err != nil {
		return fmt.Errorf("%w: journal record %d: %w", device.ErrNewerFormat, sequence, err)
	}
	switch reader.Byte() {
	case recordLog:
		r.replayLog(reader)
	case recordPositions:
		for r.positions = nil; reader.Len() > 0; {
			r.positions = append(r.positions, peerPosition{node: readNodeID(reader), journalPosition: readPosition(reader)})
		}
	case recordFlushed:
		for reader.Len() > 0 {
			r.flushed = append(r.flushed, flushedState{key: readReplicaKey(reader), appliedIndex: reader.Uvarint()})
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		return fmt.Errorf("%w: journal record %d is intact, but of an unknown kind or layout", device.ErrNewerFormat, sequence)
	}
	return nil
}

func (r *recovery) replayLog(reader *wire.Reader) {
	key := readReplicaKey(reader)
	state := r.states[key]
	if state == nil {
		state = &raftState{}
		r.states[key] = state
	}
	state.hardState = hardState{term: reader.Uvarint(), vote: reader.Uvarint(), commit: reader.Uvarint()}
	previous := entryID{term: reader.Uvarint(), index: reader.Uvarint()}
	if previous.term == 0 {
		reader.Fail()
		return
	}
	state.log.anchorAt(previous.index, previous.term)
	state.log.appendEntries(readEntries(reader, previous.index))
}

// checkStore detects a store that has lost state that the journal no longer has.
func (r *recovery) checkStore(descriptors []descriptor) error {
	stored := map[clustermap.ShardID]descriptor{}
	for _, d := range descriptors {
		stored[d.shard.ID] = d
	}
	for _, flushed := range r.flushed {
		d := stored[flushed.key.shard]
		if d.id < flushed.key.id || d.id == flushed.key.id && d.state != stateRemoved && d.applied.index < flushed.appliedIndex {
			return fmt.Errorf("%w: the store has shard %d at index %d, but index %d was flushed",
				ErrRolledBack, flushed.key.shard, d.applied.index, flushed.appliedIndex)
		}
	}
	// A descriptor is flushed before its replica's first log record, and outlives the replica.
	missingCount := 0
	for key := range r.states {
		if stored[key.shard].id < key.id {
			missingCount++
		}
	}
	if missingCount > 0 {
		return fmt.Errorf("%w: the store lacks %d replicas that have log records", ErrRolledBack, missingCount)
	}
	return nil
}

// anchorAt makes the state consistent with applied state that ends at the given entry.
func (s *raftState) anchorAt(applied entryID) {
	s.log.anchorAt(applied.index, applied.term)
	if s.term < applied.term {
		s.term, s.vote = applied.term, 0
	}
	s.commit = min(max(s.commit, applied.index), s.log.getLastIndex())
}
