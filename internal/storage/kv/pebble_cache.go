package kv

import "github.com/cockroachdb/pebble/v2"

// extendCache raises the capacity of cache by at least size, until release is called. Pebble divides a reservation
// among its shards, and takes -1 byte for each as the mark of a released one, so size is rounded up to whole MiB.
func extendCache(cache *pebble.Cache, size int64) (release func()) {
	const unit = 1 << 20
	return cache.Reserve(-int((size + unit - 1) / unit * unit))
}
