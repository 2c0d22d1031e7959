package clustermap

// GetChangeLogShard returns the shard that has the change log. It never changes, because a shard that splits keeps the
// start of its range.
func (m *Map) GetChangeLogShard() ShardID { return m.Shards[0].ID }
