package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/tile"
)

const (
	defaultSplitTileCount = 1 << 24
	defaultSplitLoad      = 80_000
	// writeLoad is the load of writing a tile, where reading one has load 1.
	writeLoad = 5

	loadWindow      = 2 * time.Second
	loadSampleCount = 256
	// loadPerSample is the load between two sampled keys.
	loadPerSample = 251
)

// loadTracker finds a key that would divide a shard's sustained load.
type loadTracker struct {
	load atomic.Int64

	mutex       sync.Mutex
	samples     []tile.RoutingKey
	sampleCount uint64
	windowStart time.Duration
	// candidate divided the load of the previous window, which was above the limit.
	candidate tile.RoutingKey
}

func (t *loadTracker) record(key tile.RoutingKey, load int64, random func() uint64) {
	if t.load.Add(load)%loadPerSample >= load {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sampleCount++; len(t.samples) < loadSampleCount {
		t.samples = append(t.samples, key)
	} else if index := random() % t.sampleCount; index < loadSampleCount {
		t.samples[index] = key
	}
}

// findSplitKey returns a key that has divided a load above limit (per second) in two consecutive
// windows, or "". Load on one key, or on keys that keep moving, causes no split.
func (t *loadTracker) findSplitKey(now time.Duration, limit int64) tile.RoutingKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := now - t.windowStart
	if elapsed < loadWindow {
		return ""
	}
	samples, previous := t.samples, t.candidate
	t.samples, t.sampleCount, t.windowStart, t.candidate = nil, 0, now, ""
	if float64(t.load.Swap(0)) < float64(limit)*elapsed.Seconds() || len(samples) == 0 {
		return ""
	}
	slices.Sort(samples)
	isBalanced := func(key tile.RoutingKey) bool {
		below, _ := slices.BinarySearch(samples, key)
		return 4*below >= len(samples) && 4*below <= 3*len(samples)
	}
	if previous != "" && isBalanced(previous) {
		return previous
	}
	// A split between localities keeps each slide in one shard.
	if t.candidate = samples[len(samples)/2]; isBalanced(t.candidate.GetLocality()) {
		t.candidate = t.candidate.GetLocality()
	}
	return ""
}

// findMiddleKey returns a key near the middle of the index: the start of a locality if one is near.
func (l *leader) findMiddleKey(tileCount int64) (tile.RoutingKey, error) {
	var middle, locality tile.RoutingKey
	var position int64
	isFound := false
	err := l.visitKeySlices(l.getRange(), func(keys []tile.RoutingKey) error {
		for _, key := range keys {
			if isFound {
				break
			}
			previous := locality
			position, locality = position+1, key.GetLocality()
			if position == tileCount/2 {
				middle = key
			}
			if 5*position > 2*tileCount && locality != previous {
				middle, isFound = locality, true
			}
			isFound = isFound || 5*position > 3*tileCount
		}
		return nil
	})
	return middle, err
}
