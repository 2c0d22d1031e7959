// Package changelog has the replicated records of the change feed: the outbox of each shard, and the change log
// of the first one. Checkpoints have neither. See docs/internals/change-feed.md.
package changelog
