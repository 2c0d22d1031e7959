// Package feed is a leader's part in the change feed. Every leader publishes its shard's outbox and describes slides.
// That of the first shard also serves the change log. See docs/internals/change-feed.md.
package feed
