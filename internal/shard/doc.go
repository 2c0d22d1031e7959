// Package shard hosts the replicas of a node's data shards, and serves the requests to their leaders.
//
// Every change is an operation in the shard's Raft log. The index has an entry for a tile from the
// moment its put is applied, which names a range of a staged payload or of a segment.
//
// Each piece of state has one owner: packages state, tileindex, sequencer, catalog and jobs.
// docs/internals/architecture.md has their lock order.
package shard
