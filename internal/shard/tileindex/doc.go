// Package tileindex reads a shard's index, and has the caches that a leader keeps of it.
package tileindex
