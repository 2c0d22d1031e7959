package shard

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
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/transport/rpc"
)

// A leader's ChangeLog may be too short for a delayed write, because the replica has just restarted or
// the shard has just split. And only the replica that accepted a change knows when its call began.
// The leader then asks the other replicas, and those of the parent. Any one answer is enough.

const (
	historyTimeout = 500 * time.Millisecond
	// historyPollInterval is the pause before a replica that was behind is asked again.
	historyPollInterval = 10 * time.Millisecond
)

// historyQuery is the request of MethodReadHistory. The response is empty while the replica is behind, and
// otherwise the results of ChangeLog.Describe.
type historyQuery struct {
	shard clustermap.ShardID
	keys  []tile.RoutingKey
	// minAge is the age of the argument since.
	minAge time.Duration
	// The replica must have applied position, and have handed off the range from childStart, unless that is empty.
	position   replication.LogPosition
	childStart tile.RoutingKey
	// isAbsent is sequencer.HistoryQuery.IsAbsent. Version 2 neither sends nor reads it.
	isAbsent []bool
	// writeStarts is sequencer.History.WriteStarts, and is sent only after isAbsent. Its times are sent relative to now.
	writeStarts []sequencer.WriteStart
	now         time.Duration
}

func (q *historyQuery) encode() []byte {
	buffer := wire.AppendUvarint(codec.AppendRoutingKeys(wire.AppendUvarint(nil, q.shard), q.keys), uint64(q.minAge))
	buffer = wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(buffer, q.position.Term), q.position.Index), q.childStart)
	for _, isAbsent := range q.isAbsent {
		buffer = wire.AppendBool(buffer, isAbsent)
	}
	if len(q.isAbsent) > 0 {
		for _, start := range q.writeStarts {
			buffer = wire.AppendUvarint(wire.AppendUint64(buffer, start.RequestHash), uint64(q.now-start.StartedBy))
		}
	}
	return buffer
}

// Decode reads what encode wrote.
func (q *historyQuery) Decode(reader *wire.Reader) {
	q.shard, q.keys, q.minAge = clustermap.ShardID(reader.Uvarint()), codec.ReadRoutingKeys(reader), time.Duration(reader.Uvarint())
	q.position = replication.LogPosition{Term: reader.Uvarint(), Index: reader.Uvarint()}
	q.childStart = tile.RoutingKey(reader.Text())
	if reader.Len() > 0 {
		for range q.keys {
			q.isAbsent = append(q.isAbsent, reader.Bool())
		}
	}
	for reader.Len() > 0 && len(q.writeStarts) < sequencer.MaxWriteStartCount {
		q.writeStarts = append(q.writeStarts, sequencer.WriteStart{RequestHash: reader.Uint64(), StartedBy: sequencer.ConvertAge(time.Duration(reader.Uvarint()), q.now)})
	}
	if len(q.keys) == 0 {
		reader.Fail()
	}
}

// serveHistory serves MethodReadHistory.
func (s *Service) serveHistory(incoming rpc.Request) ([][]byte, error) {
	query := historyQuery{now: s.Scheduler.Now()}
	reader := wire.NewReader(incoming.Body)
	query.Decode(reader)
	if reader.Err() != nil {
		return nil, codec.ErrMalformedRequest
	}
	hosted := s.findReplica(query.shard)
	if hosted == nil {
		return nil, errors.New("node has no replica of the shard")
	}
	// Before the state is loaded, it has no range.
	if !hosted.raft.HasApplied(query.position) {
		return nil, nil
	}
	if query.childStart != "" {
		hosted.state.RLock()
		end := hosted.state.GetRange().End
		query.position.Index = hosted.state.GetTotals().AppliedIndex
		hosted.state.RUnlock()
		if end == "" || end > query.childStart || !hosted.raft.HasApplied(query.position) {
			return nil, nil
		}
	}
	hosted.changeLog.LowerStarts(query.writeStarts)
	since := s.Scheduler.Now() - query.minAge - queryDelayMargin
	history := hosted.changeLog.Describe(sequencer.HistoryQuery{Keys: query.keys, Since: since, IsAbsent: query.isAbsent})
	known := history.StartedBy
	// A parent that has just been split off itself asks its own parent.
	if query.childStart != "" && history.ImportedBy > since {
		search := &historySearch{service: s, history: history}
		known = search.run(0, hosted.state.GetRange().Start, historyTimeout/2)
	}
	var response []byte
	for _, startedBy := range s.correctStarts(known, since) {
		response = sequencer.AppendStartBound(response, startedBy, s.Scheduler.Now())
	}
	return [][]byte{response}, nil
}

// correctStarts precedes the conversion of startedBy to ages. It removes what this node's clock may have gained after since.
func (s *Service) correctStarts(startedBy []time.Duration, since time.Duration) []time.Duration {
	if s.Clock.HasRunFast(since) {
		for index := range startedBy {
			startedBy[index] += (s.Scheduler.Now() - startedBy[index]) / clock.MaxGainDivisor
		}
	}
	return startedBy
}

// historySearch is the queries that complete one History.
type historySearch struct {
	service *Service
	// done is set when the history is conclusive, no query is left, or the search has timed out.
	done sched.Event

	mutex        sync.Mutex
	history      *sequencer.History
	pendingCount int
}

// completeHistory returns the StartedBy of history, which is from the term's replica, with what other
// replicas add until it is conclusive.
func (s *Service) completeHistory(term *leadership.Term, history *sequencer.History) []time.Duration {
	search := &historySearch{service: s, history: history}
	local := slices.Clone(history.StartedBy)
	startedBy := search.run(term.ID, term.State.GetRange().Start, historyTimeout)
	// The gateway may have converted Since by a reading from before a stop of this clock.
	if !slices.Equal(startedBy, local) && s.Clock.HasLostTime(history.Query.Since) {
		return local
	}
	if hosted := s.findReplica(term.ID); hosted != nil {
		search.mutex.Lock()
		defer search.mutex.Unlock()
		hosted.changeLog.AdoptPeerBounds(history)
	}
	return startedBy
}

// run asks the replicas of shard, unless that is 0, and those of the parent that has handed off the range from start.
func (h *historySearch) run(shard clustermap.ShardID, start tile.RoutingKey, timeout time.Duration) []time.Duration {
	if h.history.IsConclusive() {
		return h.history.StartedBy
	}
	h.mutex.Lock()
	h.startQueries(historyQuery{shard: shard, position: h.history.Position, writeStarts: h.history.WriteStarts}, h.history.MergePeer)
	if h.history.ImportedBy > h.history.Query.Since {
		h.startQueries(historyQuery{shard: h.history.Parent, childStart: start}, h.history.MergeParent)
	}
	if h.pendingCount == 0 {
		h.done.Set()
	}
	h.mutex.Unlock()
	h.done.Wait(context.Background(), h.service.Scheduler, timeout)
	h.done.Set()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.history.StartedBy)
}

// startQueries requires the mutex.
func (h *historySearch) startQueries(query historyQuery, merge func(int, time.Duration)) {
	query.keys, query.isAbsent = h.history.Query.Keys, h.history.Query.IsAbsent
	clusterMap := h.service.Maps.GetMap()
	if query.shard == 0 || clusterMap.GetShard(query.shard) == nil {
		return
	}
	for _, nodeID := range clusterMap.GetShard(query.shard).Nodes {
		node := clusterMap.GetNode(nodeID)
		if node == nil {
			continue
		}
		h.pendingCount++
		h.service.Scheduler.Go(func() {
			answers := h.askReplica(node.Address, query)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			for index, answer := range answers {
				merge(index, answer)
			}
			h.pendingCount--
			if h.pendingCount == 0 || h.history.IsConclusive() {
				h.done.Set()
			}
		})
	}
}

// askReplica returns nil if the replica fails, or is behind until the search ends.
func (h *historySearch) askReplica(address string, query historyQuery) []time.Duration {
	scheduler := h.service.Scheduler
	for {
		sentAt, peers := scheduler.Now(), &h.service.unresponsivePeers
		query.minAge, query.now = sequencer.GetMinAge(h.history.Query.Since, sentAt), sentAt
		response, err := h.service.Transport.Call(context.Background(), address, rpc.MethodReadHistory, peers.getTimeout(address, sentAt), query.encode())
		peers.recordQuery(address, err, sentAt, scheduler.Now())
		if err != nil {
			return nil
		}
		var answers []time.Duration
		reader := wire.NewReader(response)
		for reader.Len() > 0 {
			answers = append(answers, sequencer.ReadStartBound(reader, scheduler.Now()))
		}
		if reader.Err() == nil && len(answers) == len(h.history.StartedBy) {
			return answers
		}
		if h.done.Wait(context.Background(), scheduler, historyPollInterval) {
			return nil
		}
	}
}
