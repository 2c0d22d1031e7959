package shard

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
)

// A prefix delete leaves no trace in a shard that has no tile under the prefix. So it is committed in
// each catalog shard that it reads, and the leader of a delayed put asks those. The delete commits before
// it visits any locality, so a put that does not find it has a fence that prefix_fence.go rejects.

// queryDelayMargin allows for the round trip of a query, which shortens the ages in its answer.
const queryDelayMargin = 20 * time.Millisecond

// logPrefixDelete precedes a prefix delete's read of this shard's catalog records.
func (l *leader) logPrefixDelete(key tile.RoutingKey) error {
	if err := l.term.Sequencer.Commit(&state.PrefixDeleteOperation{Key: key}); err != nil {
		return err
	}
	l.deletions.Add(key)
	return nil
}

// servePrefixQuery serves MethodFindPrefixDelete.
func (l *leader) servePrefixQuery(sender caller, request *catalog.PrefixQuery) (codec.Encodable, error) {
	if !sender.keys.Contains(request.Start) {
		return nil, codec.ErrWrongShard
	}
	var startedAt time.Duration
	var history *sequencer.History
	since := l.term.Now() - request.MinAge - queryDelayMargin
	err := l.term.ReadInRange(sender.keys, func() error {
		startedAt, history = l.changeLog.FindPrefixDelete(request.Keys), l.changeLog.Describe(sequencer.HistoryQuery{Keys: request.Keys, Since: since})
		return nil
	})
	if err != nil {
		return nil, err
	}
	startedBy := l.service.correctStarts(l.service.completeHistory(l.term, history), since)[0]
	return &catalog.PrefixReport{DeleteAge: l.term.Now() - min(startedAt, startedBy), BoundAge: l.term.Now() - startedBy, End: sender.keys.End}, nil
}
