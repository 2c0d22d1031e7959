// Package codec has what the packages of a shard share of its formats: the kinds, keys and versions of stored
// records, and lists.
//
// A node's key-value store has these keys, apart from those of package replication:
//
//	'b'                     this node's compaction.ClusterBudget
//	'b' 't'                 its compaction.Ledger with forced writes; optional
//	's' shard kind suffix   a record of a shard; see record_kinds.go
package codec
