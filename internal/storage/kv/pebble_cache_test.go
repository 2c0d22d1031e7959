package kv

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestSmallExtensionOfTheCacheCanBeReleased(t *testing.T) {
	cache := pebble.NewCache(64 << 20)
	defer cache.Unref()
	var size int64
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("the release of %d bytes panicked: %v", size, cause)
		}
	}()
	for size = range 4096 {
		extendCache(cache, size)()
	}
}
