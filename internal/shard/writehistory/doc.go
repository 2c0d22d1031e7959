// Package writehistory keeps a shard's write history, which decides two questions:
//
//   - Has a key changed since the caller of a late write could have given up? See History.FindChanges.
//   - Has an earlier attempt of the same call been applied, and with what result? See History.FindCopies.
//
// The history is replicated state. Every replica derives it from the log, and stores it with the index, so it survives
// restarts, failovers and snapshots. The children of a split inherit it. It has hashes of keys, and no key.
//
// Each change has a log position. A replica also notes in memory when it has received each position, which is the only
// link between the history and a clock. See docs/internals/write-history.md.
package writehistory
