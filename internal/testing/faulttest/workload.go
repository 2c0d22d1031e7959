package faulttest

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	// Contended keys are replaced after each period, which bounds the length of one key's history.
	contendedKeyPeriod         = 20 * time.Second
	contendedDirectoryCount    = 8
	contendedKeysPerDirectory  = 3
	sparseDirectoryCount       = 48
	maxSlidesPerCaller         = 24
	minSlideTileCount          = 100
	maxSlideTileCount          = 900
	viewportTileCount          = 35
	gatewayChangeRequestCount  = 50
	maxShortTimeout            = 400 * time.Millisecond
	contendedRequestInterval   = 10 * time.Millisecond
	sparseRequestInterval      = 150 * time.Millisecond
	slideOperationInterval     = 200 * time.Millisecond
	backgroundPurgeInterval    = 10 * time.Second
	contendedCallerCountPerAPI = 5
)

// startWorkload starts all callers. The returned function stops them and waits for their last replies.
func (s *session) startWorkload() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	callerCount := 0
	startCallers := func(count int, interval time.Duration, newStep func(c *caller, index int) func()) {
		for index := range count {
			callerCount++
			current := s.newCaller(callerCount)
			step := newStep(current, index)
			group.Go(func() {
				defer current.selectGateway(0)
				for sleep(ctx, interval) {
					step()
				}
			})
		}
	}
	startCallers(contendedCallerCountPerAPI, contendedRequestInterval, func(c *caller, _ int) func() {
		c.digests = map[string][md5.Size]byte{}
		return c.runClientStep
	})
	startCallers(contendedCallerCountPerAPI, contendedRequestInterval, func(c *caller, _ int) func() {
		c.digests = map[string][md5.Size]byte{}
		c.changeGateway()
		return c.runS3Step
	})
	startCallers(2, contendedRequestInterval, func(c *caller, _ int) func() { return c.runShortTimeoutStep })
	startCallers(1, sparseRequestInterval, func(c *caller, _ int) func() { return c.runSparseStep })
	startCallers(2, slideOperationInterval, func(c *caller, index int) func() {
		return (&slideWriter{caller: c, prefix: fmt.Sprintf("slides/scanner-%d/", index)}).runStep
	})
	startCallers(1, backgroundPurgeInterval, func(c *caller, _ int) func() { return c.runPurgeStep })
	if s.supportsProxy() {
		startCallers(1, contendedRequestInterval, func(c *caller, _ int) func() {
			c.isBehindProxy = true
			return c.runShortTimeoutStep
		})
	}
	startCallers(2, archiveRequestInterval, func(c *caller, _ int) func() { return c.runArchiveStep })
	startCallers(1, feedRequestInterval, func(c *caller, _ int) func() { return c.runFeedStep })
	return func() {
		cancel()
		group.Wait()
	}
}

// sleep reports whether duration passed before ctx was done.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (c *caller) changeGateway() { c.selectGateway(1 + c.random.IntN(len(c.target.S3Addresses))) }

func (c *caller) getContendedPrefix() string {
	return fmt.Sprintf("contended/period-%04d/", c.recorder.getTime()/contendedKeyPeriod)
}

// chooseContendedKey prefers low directory numbers, so that a few keys get most requests.
func (c *caller) chooseContendedKey() (directory, key string) {
	directory = fmt.Sprintf("%sd%d/", c.getContendedPrefix(), min(c.random.IntN(contendedDirectoryCount), c.random.IntN(contendedDirectoryCount)))
	return directory, fmt.Sprintf("%sk%d", directory, c.random.IntN(contendedKeysPerDirectory))
}

// runContendedRequest sends one request that both APIs support, on a key that all callers share.
func (c *caller) runContendedRequest() history.Outcome {
	directory, key := c.chooseContendedKey()
	condition := client.Condition{}
	if digest, isKnown := c.digests[key]; isKnown && c.random.IntN(3) == 0 {
		condition.IfMD5 = &digest
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 35:
		tile := c.generateTile(key)
		tile.Condition = condition
		tile.Condition.IfAbsent = condition.IfMD5 == nil && c.random.IntN(5) == 0
		return c.putTile(tile)
	case percentile < 50:
		return c.deleteTile(key, condition)
	case percentile < 85:
		return c.getTile(key)
	case percentile < 93:
		return c.headTile(key)
	case percentile < 97:
		return c.listTiles(client.ListOptions{Prefix: directory, Limit: 1 + c.random.IntN(contendedKeysPerDirectory)})
	default:
		return c.listTiles(client.ListOptions{Prefix: c.getContendedPrefix(), Limit: 5 + c.random.IntN(30)})
	}
}

func (c *caller) runClientStep() {
	var keys []string
	directory, _ := c.chooseContendedKey()
	for range 4 {
		if _, key := c.chooseContendedKey(); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	switch percentile := c.random.IntN(100); {
	case percentile < 4:
		c.putBatch(c.generateTiles(keys), percentile == 0)
	case percentile < 8:
		c.getBatch(keys)
	case percentile < 10:
		c.deleteBatch(keys)
	case percentile < 11:
		c.deletePrefix(directory)
	default:
		c.runContendedRequest()
	}
}

func (c *caller) runS3Step() {
	if isFailure(c.runContendedRequest()) || c.random.IntN(gatewayChangeRequestCount) == 0 {
		c.changeGateway()
	}
}

// runShortTimeoutStep puts a tile with a short timeout. After a failure it has closed its
// connection, retries on another gateway, and deletes the tile, which must then stay deleted.
// Half of the keys are contended. The others are rarely overwritten, so that a later read finds a
// put that was applied too late.
func (c *caller) runShortTimeoutStep() {
	_, key := c.chooseContendedKey()
	if c.random.IntN(2) == 0 {
		key = fmt.Sprintf("timeouts/d%d/k%d", c.random.IntN(contendedDirectoryCount), c.random.IntN(100))
	}
	c.selectGateway(c.random.IntN(len(c.target.S3Addresses) + 1))
	c.timeout = maxShortTimeout
	c.getTile(key)
	c.timeout = maxShortTimeout >> c.random.IntN(10)
	if !isFailure(c.putTile(c.generateTile(key))) {
		return
	}
	c.timeout = maxShortTimeout
	c.changeGateway()
	c.putTile(c.generateTile(key))
	if c.random.IntN(2) == 0 {
		c.deleteTile(key, client.Condition{})
	}
}

// runSparseStep fills and empties directories of one tile every few seconds, and lists their parent.
func (c *caller) runSparseStep() {
	key := fmt.Sprintf("sparse/d%d/tile", c.random.IntN(sparseDirectoryCount))
	if c.random.IntN(2) == 0 {
		c.putTile(c.generateTile(key))
	} else {
		c.deleteTile(key, client.Condition{})
	}
	c.listTiles(client.ListOptions{Prefix: "sparse/", Delimiter: []string{"", "/"}[c.random.IntN(2)], Limit: 10 + c.random.IntN(sparseDirectoryCount)})
}

// runPurgeStep purges a prefix while its tiles are read and written.
func (c *caller) runPurgeStep() {
	directory, _ := c.chooseContendedKey()
	c.purgePrefix([]string{directory, fmt.Sprintf("slides/scanner-0/slide-%d", c.random.IntN(10))}[c.random.IntN(2)])
}

type slide struct {
	prefix string
	keys   []string
}

// newSlide returns the DeepZoom keys of a slide.
func newSlide(name string, tileCount int) slide {
	created := slide{prefix: name + "_files/"}
	for index := range tileCount {
		created.keys = append(created.keys, fmt.Sprintf("%s%d/%d_%d.jpeg", created.prefix, 14+index%3, index/32, index%32))
	}
	return created
}

// slideWriter keeps seals, compaction and freeing busy. It expires slides at random, so that some
// outlive many faults, and reads a whole slide before it deletes it.
type slideWriter struct {
	*caller
	prefix       string
	slides       []slide
	createdCount int
}

func (w *slideWriter) runStep() {
	percentile := w.random.IntN(100)
	if percentile < 20 || len(w.slides) == 0 {
		if len(w.slides) >= maxSlidesPerCaller {
			w.expireSlide()
		}
		if len(w.slides) < maxSlidesPerCaller {
			w.createSlide()
		}
		return
	}
	chosen := w.slides[w.random.IntN(len(w.slides))]
	switch {
	case percentile < 35:
		w.deleteBatch(w.sampleKeys(chosen.keys, 0.7*w.random.Float64()))
	case percentile < 45:
		w.putBatch(w.generateTiles(w.sampleKeys(chosen.keys, 0.3*w.random.Float64())), w.random.IntN(2) == 0)
	case percentile < 52:
		w.listTiles(client.ListOptions{Prefix: chosen.prefix, Limit: 100 + w.random.IntN(pageLimit-100)})
	case percentile < 65:
		w.getBatch(chosen.keys)
	default:
		first := w.random.IntN(len(chosen.keys) - viewportTileCount)
		w.getBatch(chosen.keys[first : first+viewportTileCount])
	}
}

func (w *slideWriter) createSlide() {
	w.createdCount++
	name := fmt.Sprintf("%sslide-%d-%d", w.prefix, w.createdCount%10, w.createdCount)
	created := newSlide(name, minSlideTileCount+w.random.IntN(maxSlideTileCount-minSlideTileCount))
	w.slides = append(w.slides, created)
	w.putBatch(w.generateTiles(created.keys), w.random.IntN(2) == 0)
	w.putTile(w.generateTile(created.prefix + "_SUCCESS"))
}

func (w *slideWriter) expireSlide() {
	index := w.random.IntN(len(w.slides))
	w.getBatch(w.slides[index].keys)
	if w.deletePrefix(w.slides[index].prefix) == history.OK {
		w.slides = slices.Delete(w.slides, index, index+1)
	}
}

// sampleKeys returns each of keys with the given probability.
func (c *caller) sampleKeys(keys []string, probability float64) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(string) bool { return c.random.Float64() >= probability })
}
