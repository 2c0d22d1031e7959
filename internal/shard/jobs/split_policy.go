package jobs

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/tile"
)

const (
	defaultSplitTileCount = 1 << 24
	defaultSplitLoad      = 80_000
	// writeLoad is the load of writing a tile, where reading one has load 1.
	writeLoad = 5
	// leaderWriteLoad is the part of that which a follower does not have.
	leaderWriteLoad = 3
	// decodedTilesPerLoad splits a shard at about two thirds of the blocks of its slide index that its apply can decode.
	decodedTilesPerLoad = 48

	// crowdedShardCount is the number of shards for each node from which the limits of a split rise.
	crowdedShardCount = 64

	loadWindow = 2 * time.Second
	// A window ends early once its writes to flat directories equal flatWindowLoad at the limit. Two such
	// windows are more than the tiles of an ordinary slide.
	flatWindowLoad = 1250 * time.Millisecond
	maxPartCount   = 8
	// resplitFactor raises the limit of a shard that has only a part of its busiest locality. More parts
	// divide each batch further, and gain nothing unless the shard itself is the bottleneck.
	resplitFactor   = 3
	loadSampleCount = 512
	// samplesPerSecond is the rate at which keys are sampled at the limit.
	samplesPerSecond = 320
	// slideWindowCount is the number of windows after the first that must agree on a split inside a
	// slide. The upload of a large slide ends sooner.
	slideWindowCount = 3
)

// computeCrowding returns the factor of both limits. Shards never merge, and each costs its nodes staging
// space, so their number must grow more slowly than the load or the data, but never stop.
func computeCrowding(shardCount, nodeCount int) float64 {
	ratio := max(float64(shardCount)/float64(crowdedShardCount*max(nodeCount, 1)), 1)
	return ratio * ratio
}

// loadTracker finds keys that would divide a shard's sustained load.
type loadTracker struct {
	// limit is the load per second above which the shard splits.
	limit int64
	load  atomic.Int64
	// writeCount is not reset.
	writeCount atomic.Int64
	// crowding, if above 1, multiplies limit. Only the caller of findSplitKeys uses it.
	crowding float64
	// missedTileCount is the last argument of addDecodes, and decodeLoad what that has added to load.
	missedTileCount, decodeLoad int64

	mutex       sync.Mutex
	samples     []tile.RoutingKey
	sampleCount uint64
	// earlierLoad is that of the windows before windowStart.
	earlierLoad int64
	// flatWriteCount is the sampled writes to keys that are not in a slide.
	flatWriteCount uint64
	windowStart    time.Duration
	// candidates divided the load of the previous window, which was above the limit.
	candidates []tile.RoutingKey
	// agreedCount is the number of later windows that candidates have divided too.
	agreedCount int
}

// getLoadPerSample returns the load between two sampled keys. It is odd, so that it does not follow batches.
func (t *loadTracker) getLoadPerSample() int64 { return max(t.limit/samplesPerSecond|1, writeLoad) }

// isInSlide reports whether key has coordinate directories, unlike tiles/HASH.
func isInSlide(key tile.RoutingKey) bool {
	return strings.Contains(string(key[len(key.GetLocality()):]), "/")
}

func (t *loadTracker) record(key tile.RoutingKey, load int64, random func() uint64) {
	if t.load.Add(load)%t.getLoadPerSample() >= load {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if load == writeLoad && !isInSlide(key) {
		t.flatWriteCount++
	}
	t.sampleCount++
	if len(t.samples) < loadSampleCount {
		t.samples = append(t.samples, key)
	} else if index := random() % t.sampleCount; index < loadSampleCount {
		t.samples[index] = key
	}
}

// addDecodes takes the shard's total of tileindex.CachedBodies.MissedTileCount. Random keys of a flat directory whose
// blocks exceed the cache saturate a shard at a small part of the limit's requests.
func (t *loadTracker) addDecodes(missedTileCount int64) {
	added := (missedTileCount - t.missedTileCount) / decodedTilesPerLoad
	t.load.Add(added)
	t.missedTileCount, t.decodeLoad = missedTileCount, t.decodeLoad+added
}

// findSplitKeys returns ascending keys that have divided a load above the limit in
// consecutive windows, or nil. Load on one key, or on keys that keep moving, causes no split.
//
// Writes to one flat directory are divided into up to nodeCount parts at once, because every split
// copies them while they arrive. See journal/decisions/growth.md.
func (t *loadTracker) findSplitKeys(now time.Duration, keys tile.Range, nodeCount int) []tile.RoutingKey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed, flatLoad := now-t.windowStart, float64(t.flatWriteCount)*float64(t.getLoadPerSample())
	if elapsed <= 0 || elapsed < loadWindow && flatLoad < float64(t.limit)*flatWindowLoad.Seconds() {
		return nil
	}
	samples, previous, load := t.samples, t.candidates, float64(t.load.Swap(0))
	decodeLoad := float64(t.decodeLoad)
	t.earlierLoad, t.decodeLoad = t.earlierLoad+int64(load), 0
	t.samples, t.sampleCount, t.flatWriteCount, t.windowStart, t.candidates = nil, 0, 0, now, nil
	windowLimit := float64(t.limit) * max(t.crowding, 1) * elapsed.Seconds()
	if load < windowLimit || len(samples) == 0 {
		return nil
	}
	slices.Sort(samples)
	if busiest := samples[len(samples)/2].GetLocality(); keys.Start > busiest || strings.HasPrefix(string(keys.End), string(busiest)) {
		// Decodes do make the shard the bottleneck.
		windowLimit *= resplitFactor
		if load+(resplitFactor-1)*decodeLoad < windowLimit {
			return nil
		}
	}
	if len(previous) > 0 && isBalanced(samples, previous...) {
		t.agreedCount++
		if t.agreedCount >= slideWindowCount || !isInSlide(previous[0]) {
			return shortenSplitKeys(samples, previous)
		}
		t.candidates = previous
		return nil
	}
	t.agreedCount = 0
	partCount := 2
	if samples[len(samples)/8].GetLocality() == samples[len(samples)*7/8].GetLocality() {
		// The shard may be saturated, so each part gets a quarter of the limit.
		partCount = max(partCount, min(int(4*flatLoad/windowLimit), maxPartCount, nodeCount))
	}
	for part := 1; part < partCount; part++ {
		t.candidates = append(t.candidates, samples[part*len(samples)/partCount])
	}
	// A split between localities keeps each slide in one shard.
	if locality := t.candidates[0].GetLocality(); partCount == 2 && isBalanced(samples, locality) {
		t.candidates[0] = locality
	}
	return nil
}

// isBalanced reports whether the ascending keys leave each part half its share of the sorted samples.
func isBalanced(samples []tile.RoutingKey, keys ...tile.RoutingKey) bool {
	for index, start := 0, 0; index <= len(keys); index++ {
		end := len(samples)
		if index < len(keys) {
			end, _ = slices.BinarySearch(samples, keys[index])
		}
		if 2*(len(keys)+1)*(end-start) < len(samples) {
			return false
		}
		start = end
	}
	return true
}

// shortenSplitKeys returns boundaries for keys, which must satisfy isBalanced. Each may move an eighth
// of one part's share of the samples to the next part.
func shortenSplitKeys(samples, keys []tile.RoutingKey) []tile.RoutingKey {
	boundaries, toleratedCount := make([]tile.RoutingKey, len(keys)), len(samples)/(8*(len(keys)+1))
	for index, key := range keys {
		lowerCount, _ := slices.BinarySearch(samples, key)
		boundaries[index] = findSeparator(samples[lowerCount-1-toleratedCount], key)
	}
	return boundaries
}

// findSeparator returns a shortest string above low and not above high, or high if there is none.
// No purge erases a shard boundary, so it must hold as little of a tile's key as possible.
func findSeparator(low, high tile.RoutingKey) tile.RoutingKey {
	for length := 1; length < len(high); length++ {
		if high[:length] > low {
			return high[:length]
		}
	}
	if last := len(high) - 1; last >= 0 && high[last] > 0 {
		if lowered := high[:last] + tile.RoutingKey([]byte{high[last] - 1}); lowered > low {
			return lowered
		}
	}
	return high
}
