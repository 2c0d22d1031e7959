package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is the memory of an entry apart from its data.
const entryOverhead = 160

// entryLog is a replica's log in memory, which includes the entries that the journal is still
// writing. It implements the log methods of raft.Storage.
type entryLog struct {
	// baseIndex and baseTerm identify the entry before the first.
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	// startOffsets[i] is the total size of all entries before entries[i]; endOffset of all entries.
	startOffsets []int64
	endOffset    int64
}

func (l *entryLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.entries)) }

// getTerm returns 0 for an index outside the log.
func (l *entryLog) getTerm(index uint64) uint64 {
	switch {
	case index == l.baseIndex:
		return l.baseTerm
	case index < l.baseIndex || index > l.getLastIndex():
		return 0
	}
	return l.entries[index-l.baseIndex-1].GetTerm()
}

func (l *entryLog) getLastID() entryID {
	return entryID{term: l.getTerm(l.getLastIndex()), index: l.getLastIndex()}
}

// getEntriesAfter requires an index from baseIndex to the last index.
func (l *entryLog) getEntriesAfter(index uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[index-l.baseIndex:])
}

func (l *entryLog) getSizeAfter(index uint64) int64 {
	if index = max(index, l.baseIndex); index >= l.getLastIndex() {
		return 0
	}
	return l.endOffset - l.startOffsets[index-l.baseIndex]
}

// anchorAt empties the log unless it has the given entry.
func (l *entryLog) anchorAt(index, term uint64) {
	if l.getTerm(index) != term {
		*l = entryLog{baseIndex: index, baseTerm: term}
	}
}

// appendEntries skips the entries that the log has, and returns those that a conflict removes.
func (l *entryLog) appendEntries(entries []*raftpb.Entry) (removed []*raftpb.Entry) {
	for _, entry := range entries {
		if index := entry.GetIndex(); index <= l.getLastIndex() {
			if index <= l.baseIndex || l.getTerm(index) == entry.GetTerm() {
				continue
			}
			keptCount := index - l.baseIndex - 1
			// Clipping makes the next append copy, because Raft may still refer to the removed entries.
			removed, l.entries = l.entries[keptCount:], slices.Clip(l.entries[:keptCount])
			l.endOffset, l.startOffsets = l.startOffsets[keptCount], l.startOffsets[:keptCount]
		}
		l.entries, l.startOffsets = append(l.entries, entry), append(l.startOffsets, l.endOffset)
		l.endOffset += int64(len(entry.GetData())) + entryOverhead
	}
	return removed
}

// findSuffixBase returns the least index after which the entries take at most size bytes.
func (l *entryLog) findSuffixBase(size int64) uint64 {
	count, _ := slices.BinarySearch(l.startOffsets, l.endOffset-size)
	return l.baseIndex + uint64(count)
}

func (l *entryLog) discardThrough(index uint64) {
	if index > l.baseIndex {
		count := index - l.baseIndex
		l.baseIndex, l.baseTerm = index, l.getTerm(index)
		l.entries, l.startOffsets = slices.Clone(l.entries[count:]), slices.Clone(l.startOffsets[count:])
	}
}

// limitEntries returns the longest prefix of at most maxSize data bytes, and at least one entry.
func limitEntries(entries []*raftpb.Entry, maxSize uint64) []*raftpb.Entry {
	var size uint64
	for count, entry := range entries {
		if size += uint64(len(entry.GetData())); size > maxSize && count > 0 {
			return slices.Clip(entries[:count])
		}
	}
	return slices.Clip(entries)
}

func (l *entryLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	return limitEntries(l.getEntriesAfter(low - 1)[:high-low], maxSize), nil
}

func (l *entryLog) Term(index uint64) (uint64, error) {
	if index < l.baseIndex {
		return 0, raft.ErrCompacted
	} else if index > l.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return l.getTerm(index), nil
}

func (l *entryLog) LastIndex() (uint64, error)  { return l.getLastIndex(), nil }
func (l *entryLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// Snapshot never has one: snapshots are sent outside Raft.
func (l *entryLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// raftStorage implements raft.Storage.
type raftStorage struct {
	*entryLog
	hardState *raftpb.HardState
	confState *raftpb.ConfState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.confState, nil
}

type entryID struct{ term, index uint64 }

func (id entryID) isBehind(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}
