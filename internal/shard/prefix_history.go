package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/codec"
)

// A prefix delete leaves no trace in a shard that has no tile under the prefix. So it is committed in
// each catalog shard that it reads, and the leader of a delayed put asks those, unless the delete would have visited
// the put's locality. The delete commits before it visits any, so a put that does not find it has a fence that prefix_fence.go rejects.

// logPrefixDelete precedes a prefix delete's read of this shard's catalog records.
func (l *leader) logPrefixDelete(key tile.RoutingKey) error {
	if err := l.writer.orderer.LogPrefixDelete(key); err != nil {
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
	age, err := l.writer.orderer.GetPrefixDeleteAge(request, sender.keys)
	return &catalog.PrefixReport{Age: age, End: sender.keys.End}, err
}
