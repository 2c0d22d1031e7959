package ordering

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/transport/rpc"
)

// This file converts the positions of the write history to times. Only the leader that accepted a change, and its
// active followers, have received it at once. A leader whose own receipt is too late asks the other replicas, or those
// of the ancestor from which it has inherited the change. Any one answer is enough, because two more clocks confirm it.

const (
	historyTimeout = 500 * time.Millisecond
	// historyPollInterval is the pause before a replica that was behind is asked again.
	historyPollInterval = 10 * time.Millisecond
	// queryDelayMargin allows for the round trip of a query, which shortens the ages in its answer.
	queryDelayMargin = 20 * time.Millisecond
	// confirmationTolerance is the error of a confirmed time that is not worth a wait for further peers.
	confirmationTolerance = 2 * time.Millisecond
)

// changeTimes is changes, and for each a local time by which its call has started.
type changeTimes struct {
	changes   []writehistory.Change
	startedBy []time.Duration
	// remoteStartedBy is the greatest of those times that is converted from another node's age, or clock.Never.
	remoteStartedBy time.Duration
}

// getLatest returns the greatest time, or clock.Never.
func (t *changeTimes) getLatest() time.Duration {
	if len(t.startedBy) == 0 {
		return clock.Never
	}
	return slices.Max(t.startedBy)
}

// adoptRemoteTime replaces the time of the change at index, if that moves it to since or earlier.
func (t *changeTimes) adoptRemoteTime(index int, startedBy, since time.Duration) {
	if startedBy <= since && since < t.startedBy[index] {
		t.startedBy[index], t.remoteStartedBy = startedBy, max(t.remoteStartedBy, startedBy)
	}
}

// findLocalTimes dates changes by this replica's receipts. It may overstate a time up to limit, and any time after
// since. That of a position which the replica has not reached is sched.Forever.
func (n *Node) findLocalTimes(history *writehistory.History, changes []writehistory.Change, limit, since time.Duration) *changeTimes {
	times := &changeTimes{changes: changes, remoteStartedBy: clock.Never}
	for _, change := range changes {
		startedBy := sched.Forever
		switch receivedBy, isFound := history.FindReceipt(change.Position); {
		case isFound && receivedBy-change.Age <= since:
			confirmationLimit := min(max(limit+change.Age, receivedBy+confirmationTolerance), since+change.Age)
			startedBy = n.Clock.ConfirmTime(receivedBy, confirmationLimit) - change.Age
		case isFound:
			startedBy = max(n.Scheduler.Now(), since+1)
		}
		times.startedBy = append(times.startedBy, startedBy)
	}
	return times
}

// findTimes is findLocalTimes at a leader, which asks other replicas about the changes that seem to be after since.
func (n *Node) findTimes(term *leadership.Term, keys []tile.RoutingKey, changes []writehistory.Change, limit, since time.Duration) *changeTimes {
	history, ownTerm := term.State.GetHistory(), term.State.GetPosition(term.Sequencer.GetFence()).Term
	times := n.findLocalTimes(history, changes, limit, since)
	for index, change := range changes {
		if times.startedBy[index] <= since {
			continue
		}
		// A leader that was paused before it had sampled its peers cannot confirm its own receipt.
		receivedBy, isFound := history.FindReceipt(change.Position)
		if change.Position.Term != ownTerm || isFound && receivedBy-change.Age <= since {
			n.queryTimes(history, times, index, since)
		}
		if change.Certainty == writehistory.BeforeStart && times.startedBy[index] > since {
			n.queryLevel2History(term, keys, times, index, since)
		}
		if times.startedBy[index] > since {
			break
		}
	}
	return times
}

// queryTimes sends one MethodReadHistory for the change at first, and for the following ones of the same shard.
func (n *Node) queryTimes(history *writehistory.History, times *changeTimes, first int, since time.Duration) {
	query := historyQuery{shard: history.FindShard(times.changes[first].Position)}
	for _, change := range times.changes[first:] {
		if change.Position.GetDepth() == times.changes[first].Position.GetDepth() {
			query.changes = append(query.changes, change)
		}
	}
	encode := func() []byte { return query.encode(clock.GetMinAge(since, n.Scheduler.Now())) }
	n.queryReplicas(query.shard, rpc.MethodReadHistory, encode, func(reader *wire.Reader) bool {
		for offset := range query.changes {
			times.adoptRemoteTime(first+offset, clock.ConvertAge(time.Duration(reader.Uvarint()), n.Scheduler.Now()), since)
		}
		return slices.Max(times.startedBy[first:][:len(query.changes)]) <= since
	})
}

// queryReplicas sends a query to each replica of shard, and again while that is behind, which its empty response shows.
// It passes the other responses to merge, one at a time, until merge returns true or historyTimeout has passed.
func (n *Node) queryReplicas(shard clustermap.ShardID, method rpc.Method, encode func() []byte, merge func(*wire.Reader) bool) {
	clusterMap := n.Maps.GetMap()
	if clusterMap.GetShard(shard) == nil {
		return
	}
	var mutex sync.Mutex
	var done sched.Event
	queryReplica := func(address string) (isBehind bool) {
		sentAt, peers := n.Scheduler.Now(), &n.unresponsivePeers
		response, err := n.Transport.Call(context.Background(), address, method, peers.getTimeout(address, sentAt), encode())
		peers.recordQuery(address, err, sentAt, n.Scheduler.Now())
		mutex.Lock()
		defer mutex.Unlock()
		if len(response) > 0 && !done.IsSet() && merge(wire.NewReader(response)) {
			done.Set()
		}
		return err == nil && len(response) == 0
	}
	n.Scheduler.Go(func() {
		nodes := clusterMap.GetShard(shard).Nodes
		sched.RunParallel(n.Scheduler, len(nodes), func(index int) {
			for node := clusterMap.GetNode(nodes[index]); node != nil && queryReplica(node.Address); {
				if done.Wait(context.Background(), n.Scheduler, historyPollInterval) {
					return
				}
			}
		})
		done.Set()
	})
	done.Wait(context.Background(), n.Scheduler, historyTimeout)
	mutex.Lock()
	defer mutex.Unlock()
	done.Set()
}

// historyQuery is the request of MethodReadHistory. The response has the least age of each change's call.
type historyQuery struct {
	shard   clustermap.ShardID
	changes []writehistory.Change
	// minAge is the age that the sender needs.
	minAge time.Duration
}

func (q *historyQuery) encode(minAge time.Duration) []byte {
	buffer := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(nil, q.shard), minAge), len(q.changes))
	for _, change := range q.changes {
		buffer = wire.AppendUvarint(change.Position.Append(buffer), change.Age)
	}
	return buffer
}

// Decode reads what encode wrote.
func (q *historyQuery) Decode(reader *wire.Reader) {
	q.shard, q.minAge = clustermap.ShardID(reader.Uvarint()), time.Duration(reader.Uvarint())
	q.changes = codec.ReadSlice(reader, func(reader *wire.Reader) writehistory.Change {
		return writehistory.Change{Position: writehistory.ReadPosition(reader), Age: time.Duration(reader.Uvarint())}
	})
}

var errNoReplica = errors.New("node has no replica of the shard")

// serveHistory serves MethodReadHistory.
func (n *Node) serveHistory(incoming rpc.Request) ([][]byte, error) {
	var query historyQuery
	reader := wire.NewReader(incoming.Body)
	if query.Decode(reader); reader.Err() != nil {
		return nil, codec.ErrMalformedRequest
	}
	replica, view := n.findReplica(query.shard)
	if replica == nil {
		return nil, errNoReplica
	}
	now := n.Scheduler.Now()
	since := now - query.minAge
	times := n.findLocalTimes(view.GetHistory(), query.changes, since-queryDelayMargin, since)
	if times.getLatest() == sched.Forever {
		replica.ApplyDeferred()
		return nil, nil
	}
	var response []byte
	for _, startedBy := range times.startedBy {
		response = wire.AppendUvarint(response, getAge(startedBy, now))
	}
	return [][]byte{response}, nil
}

// getAge returns the age of a time that has been confirmed after now. The local clock may have gained since then.
func getAge(localTime, now time.Duration) time.Duration { return max(now-localTime, 0) }

// GetPrefixDeleteAge serves a catalog.PrefixQuery at a shard with the range shardKeys.
func (o *Orderer) GetPrefixDeleteAge(query *catalog.PrefixQuery, shardKeys tile.Range) (time.Duration, error) {
	var changes []writehistory.Change
	since := o.term.Now() - query.MinAge
	err := o.term.ReadInRange(shardKeys, func() error {
		changes = o.history.FindPrefixDeletes(query.Keys)
		return nil
	})
	if err != nil {
		return 0, err
	}
	now := o.term.Now()
	times := o.node.findTimes(o.term, query.Keys, changes, since-queryDelayMargin, since)
	return getAge(times.getLatest(), now), nil
}
