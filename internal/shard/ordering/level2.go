package ordering

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// At feature level 2 the write history is neither stored nor inherited, so it starts with a replica's restart or with
// a split. The leader then asks replicas whose history is longer about the keys, by the method of version 2.1.

// checkHistoryStart returns errPossibleCopy if the history has started too recently to have the first copy of a request
// with a fresh signature, and its keys may have changed in that time.
func (o *Orderer) checkHistoryStart(write *Write) error {
	since := write.GetStartedAt() - protocol.MaxFreshSignatureAge
	if write.Call.HasTicket || !o.history.HasStartedAfter(since) {
		return nil
	}
	times, err := o.findKeyTimes(writehistory.Query{Keys: write.Keys}, nil, since, writehistory.BeforeStart)
	if err == nil && times.getLatest() > since {
		return errPossibleCopy
	}
	return err
}

// queryLevel2History dates the writehistory.BeforeStart change at index by the last change of keys that a replica knows.
func (n *Node) queryLevel2History(term *leadership.Term, keys []tile.RoutingKey, times *changeTimes, index int, since time.Duration) {
	history := term.State.GetHistory()
	// The replica must have applied position, and have handed off the range from childStart, unless that is empty.
	queryShard := func(shard clustermap.ShardID, position replication.LogPosition, childStart tile.RoutingKey) {
		encode := func() []byte {
			buffer := codec.AppendRoutingKeys(wire.AppendUvarint(nil, shard), keys)
			buffer = wire.AppendUvarint(buffer, clock.GetMinAge(since, n.Scheduler.Now()))
			return wire.AppendBytes(protocol.Fence(position).Append(buffer), childStart)
		}
		n.queryReplicas(shard, rpc.MethodReadLevel2History, encode, func(reader *wire.Reader) bool {
			startedBy := clock.Never
			for reader.Len() > 0 {
				age, _, _ := time.Duration(reader.Uvarint()), reader.Uvarint(), reader.Uvarint()
				startedBy = max(startedBy, clock.ConvertAge(age, n.Scheduler.Now()))
			}
			times.adoptRemoteTime(index, startedBy, since)
			return startedBy <= since
		})
	}
	if depth := term.State.GetRangeState().Depth; depth > 0 {
		// The history names the parent only if it reaches back to the split.
		if parent := history.FindShard(writehistory.NewPosition(depth-1, protocol.Fence{})); parent != term.ID {
			queryShard(parent, replication.LogPosition{}, term.State.GetRange().Start)
			return
		}
	}
	term.State.RLock()
	appliedIndex := term.State.GetTotals().AppliedIndex
	term.State.RUnlock()
	queryShard(term.ID, replication.LogPosition{Term: term.Number, Index: appliedIndex}, "")
}

// serveLevel2History serves MethodReadLevel2History.
func (n *Node) serveLevel2History(incoming rpc.Request) ([][]byte, error) {
	reader := wire.NewReader(incoming.Body)
	replica, view := n.findReplica(clustermap.ShardID(reader.Uvarint()))
	keys, now := codec.ReadRoutingKeys(reader), n.Scheduler.Now()
	since := now - time.Duration(reader.Uvarint())
	position, childStart := replication.LogPosition(protocol.ReadFence(reader)), tile.RoutingKey(reader.Text())
	switch {
	case reader.Err() != nil || len(keys) == 0:
		return nil, codec.ErrMalformedRequest
	case replica == nil:
		return nil, errNoReplica
	case !replica.HasApplied(position), childStart != "" && !view.HasHandedOff(childStart):
		replica.ApplyDeferred()
		return nil, nil
	}
	history, answerCount := view.GetHistory(), len(keys)
	var changes []writehistory.Change
	if keys[0].IsCatalog() {
		changes, answerCount = history.FindPrefixDeletes(keys), 1
	} else {
		changes = history.FindChanges(&writehistory.Query{Keys: keys})
	}
	age := getAge(n.findLocalTimes(history, changes, since-queryDelayMargin, since).getLatest(), now)
	var response []byte
	for range answerCount {
		// Version 2.1 skips two fields after each age.
		response = append(wire.AppendUvarint(response, age), 0, 0)
	}
	return [][]byte{response}, nil
}
