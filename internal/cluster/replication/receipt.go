package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// receiptTimes is when the log last took entries of its two latest terms. The last entries of a failed
// leader are applied only after the election, so the time of their apply says little about their age.
type receiptTimes struct {
	latestTerm       uint64
	latest, previous time.Duration
}

func (t *receiptTimes) noteAppend(entries []*raftpb.Entry, now time.Duration) {
	if lastTerm := entries[len(entries)-1].GetTerm(); lastTerm > t.latestTerm {
		t.latestTerm, t.previous = lastTerm, t.latest
	}
	if entries[0].GetTerm() < t.latestTerm {
		t.previous = now
	}
	t.latest = now
}

// getBound returns a time by which the log had all its entries of term. now serves for replayed entries.
func (t *receiptTimes) getBound(term uint64, now time.Duration) time.Duration {
	switch {
	case term == t.latestTerm:
		return t.latest
	case term < t.latestTerm && t.previous != 0:
		return t.previous
	default:
		return now
	}
}
