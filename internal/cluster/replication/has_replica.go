package replication

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// HasReplica reports whether Open will start a replica of shard from store.
func HasReplica(store kv.Reader, shard clustermap.ShardID) (bool, error) {
	stored, err := readDescriptor(store, shard)
	return stored.id != 0 && stored.state != stateRemoved, err
}

// HasCompleteState reports whether the spans of shard in store hold an applied state. They hold only a
// part of one while a snapshot is installed or the replica is removed.
func HasCompleteState(store kv.Reader, shard clustermap.ShardID) (bool, error) {
	stored, err := readDescriptor(store, shard)
	return stored.id != 0 && stored.state == stateActive, err
}
