package replication

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// receipt is when the log took the entries from firstIndex to that of the next receipt.
type receipt struct {
	firstIndex uint64
	receivedAt time.Duration
}

// receiptTimes has the receipts of the entries that are not applied yet, in log order. A follower defers its applies, and
// the last entries of a failed leader are applied only after the election, so the time of an apply says little.
type receiptTimes []receipt

func (t *receiptTimes) noteAppend(entries []*raftpb.Entry, now time.Duration) {
	firstIndex := entries[0].GetIndex()
	for len(*t) > 0 && (*t)[len(*t)-1].firstIndex >= firstIndex {
		*t = (*t)[:len(*t)-1]
	}
	*t = append(*t, receipt{firstIndex, now})
}

// takeBound returns a time by which the log had the entry at index, and forgets the earlier entries. now serves for
// replayed entries.
func (t *receiptTimes) takeBound(index uint64, now time.Duration) time.Duration {
	for len(*t) > 1 && (*t)[1].firstIndex <= index {
		*t = (*t)[1:]
	}
	if len(*t) == 0 || index < (*t)[0].firstIndex {
		return now
	}
	return (*t)[0].receivedAt
}
