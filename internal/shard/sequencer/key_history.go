package sequencer

import (
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
)

// HistoryQuery asks whether a change of Keys has started after Since, which is on this node's monotonic clock.
type HistoryQuery struct {
	Keys  []tile.RoutingKey
	Since time.Duration
	// IsAbsent is nil, or has an element for each key. An absent key has changed only if it has been deleted.
	IsAbsent []bool
	// IsEarlier, unless nil, reports whether a change may precede the write, whenever it started.
	IsEarlier func(ChangeOrigin) bool
}

func (q *HistoryQuery) excludes(origin ChangeOrigin) bool {
	return q.IsEarlier != nil && q.IsEarlier(origin)
}

// AppendStartBound appends startedBy as an age, which means the same on another node. Version 2 reads two
// more fields, whose values here say that the change supersedes no write.
func AppendStartBound(buffer []byte, startedBy, now time.Duration) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(now-startedBy)), uint64(now-Never)), 0)
}

// ReadStartBound reads what another node has appended before receivedAt.
func ReadStartBound(reader *wire.Reader, receivedAt time.Duration) time.Duration {
	age, _, _ := reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
	return ConvertAge(time.Duration(age), receivedAt)
}

// ConvertAge returns the latest time of an event whose age another node has measured before receivedAt.
func ConvertAge(age, receivedAt time.Duration) time.Duration {
	return receivedAt - age + age.Abs()/router.ClockDriftDivisor
}

// GetMinAge returns an age that ConvertAge does not place after since.
func GetMinAge(since, now time.Duration) time.Duration {
	age := max(now-since, 0)
	return age + 2*age/router.ClockDriftDivisor
}

// History is what a replica knows about the changes of some keys, and what other replicas have added.
type History struct {
	// Query is what to ask other replicas. Its IsAbsent is false for the keys whose delete this replica knows.
	Query HistoryQuery
	// StartedBy has, for each key, a time by which the call of every change has started.
	StartedBy []time.Duration
	// A replica of the same shard describes the same changes once it has applied the log through Position.
	Position replication.LogPosition
	// WriteStarts lets those replicas improve their answers.
	WriteStarts []WriteStart
	// Parent, unless 0, is the shard that had the keys before a split. Its changes of them started by ImportedBy.
	Parent     clustermap.ShardID
	ImportedBy time.Duration
	// own is StartedBy for the changes since that split.
	own []time.Duration
	// lastChanges is keyReport.last of each key, and peerBounds the least bound that MergePeer has added for it.
	lastChanges []loggedChange
	peerBounds  map[int]time.Duration
	// coveredFrom is that of the keyLog.
	coveredFrom time.Duration
	// isChanged is keyReport.isChanged of any key.
	isChanged bool
}

func (h *History) add(own, importedBy time.Duration) {
	h.own, h.ImportedBy = append(h.own, own), max(h.ImportedBy, importedBy)
	h.StartedBy = append(h.StartedBy, max(own, importedBy))
}

// IsUnchanged reports whether all changes are known to have started by Query.Since.
func (h *History) IsUnchanged() bool { return slices.Max(h.StartedBy) <= h.Query.Since }

// IsConclusive reports whether no other replica can change the result of IsUnchanged.
func (h *History) IsConclusive() bool { return h.isChanged || h.IsUnchanged() }

// MergePeer adds the bound for the key at index from a replica of the same shard.
func (h *History) MergePeer(index int, startedBy time.Duration) {
	if startedBy < h.StartedBy[index] {
		h.StartedBy[index], h.peerBounds[index] = startedBy, startedBy
	}
}

// MergeParent adds the bound for the key at index from a replica of Parent that has handed it off.
func (h *History) MergeParent(index int, startedBy time.Duration) {
	h.StartedBy[index] = min(h.StartedBy[index], max(h.own[index], startedBy))
}
