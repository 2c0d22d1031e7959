package shard

import (
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/tile"
)

// A prefix delete leaves no trace in a shard that has no tile under the prefix. So it is committed in
// each catalog shard that it reads, and the leader of a delayed put asks those. The delete commits before
// it visits any locality, so a put that does not find it has a fence that prefix_fence.go rejects.

// logPrefixDelete precedes a prefix delete's read of this shard's catalog records.
func (l *leader) logPrefixDelete(clusterMap *clustermap.Map, key tile.RoutingKey) error {
	if clusterMap.HasLevel(clustermap.Level2) {
		if err := l.term.Sequencer.Commit(&state.PrefixDeleteOperation{Key: key}); err != nil {
			return err
		}
	}
	l.deletions.Add(key)
	return nil
}

// servePrefixQuery serves MethodFindPrefixDelete.
func (l *leader) servePrefixQuery(sender caller, request *catalog.PrefixQuery) (codec.Encodable, error) {
	if !sender.keys.Contains(request.Start) {
		return nil, codec.ErrWrongShard
	}
	var startedAt, coveredFrom time.Duration
	err := l.term.ReadInRange(sender.keys, func() error {
		startedAt, coveredFrom = l.changeLog.FindPrefixDelete(request.Keys)
		return nil
	})
	return &catalog.PrefixReport{DeleteAge: l.term.Now() - startedAt, CoveredAge: l.term.Now() - coveredFrom, End: sender.keys.End}, err
}
