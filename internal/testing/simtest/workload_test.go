package simtest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const (
	gatewayAddress = "gateway:1"
	hotPrefixCount = 4
	slideNameCount = 6
	// maxBulkBytes bounds the slides that one workload writes, and so the CPU time of a seed.
	maxBulkBytes = 8 << 20
	// maxFlatCallCount does so for the calls to a flat directory.
	maxFlatCallCount = 100
	// callTimeout cancels a purge, which has no timeout of its own.
	callTimeout = 20 * time.Second
)

// workload is concurrent clients that share a few hot keys and a few slides.
type workload struct {
	*trial
	callers       []*caller
	gateways      []*caller
	hasFaults     bool
	hotKeys       []string
	bulkBytes     int
	flatCallCount int
	isStopped     bool
	runningCount  int
}

func (r *trial) startWorkload() *workload {
	w := &workload{trial: r, hasFaults: true}
	for index := range choose(r.random, 4, 12) {
		w.hotKeys = append(w.hotKeys, fmt.Sprintf("hot/p%d/%d", index%hotPrefixCount, index))
	}
	for index := range 4 {
		added := r.newCaller(fmt.Sprintf("caller-%d:1", index+1))
		w.callers = append(w.callers, added)
		w.startLoop(added, 600*time.Millisecond, w.callHotKey)
	}
	w.startLoop(w.callers[0], 2*time.Second, w.callSlide)
	w.startLoop(w.callers[1], 2*time.Second, w.callSlide)
	w.startLoop(w.callers[2], 4*time.Second, w.raceWithBucketDeletion)
	if r.drawBool(0.5) {
		w.startLoop(w.callers[3], 400*time.Millisecond, w.callFlatDirectory)
	}
	gateway := r.newCaller(gatewayAddress)
	w.startLoop(r.observer, 4*time.Second, func(ctx context.Context, _ *caller) { w.writeThroughPausedGateway(ctx, gateway) })
	return w
}

// startLoop calls call repeatedly. It cancels some of the calls early.
func (w *workload) startLoop(sender *caller, maxPause time.Duration, call func(context.Context, *caller)) {
	w.runningCount++
	sender.process.Go(func() {
		for ; !w.isStopped; sched.Sleep(sender.process, w.drawDuration(maxPause)) {
			ctx, cancel := context.WithCancel(background)
			timeout := callTimeout
			if w.drawBool(0.2) {
				timeout = w.drawDuration(time.Second)
			}
			w.World.After(timeout, cancel)
			call(ctx, sender)
		}
		w.runningCount--
	})
}

func (w *workload) stopCallers() {
	for w.isStopped = true; w.runningCount > 0; {
		w.Sleep(100 * time.Millisecond)
	}
}

func (w *workload) stop() {
	w.stopCallers()
	w.waitUntil(w.emptyScratchBucket)
}

func (w *workload) drawCondition(key string) client.Condition {
	switch w.random.IntN(8) {
	case 0:
		return client.Condition{IfAbsent: true}
	case 1, 2:
		if digest, isKnown := w.lastPuts[key]; isKnown {
			return client.Condition{IfMD5: &digest}
		}
	}
	return client.Condition{}
}

func (w *workload) newHotTile(key string) client.Tile {
	return w.newTile(key, choose(w.random, 16, 16, 300, 300, 300, 4000, 9000, w.observer.client.GetMaxTileSize()))
}

// callHotKey ignores errors: the record has them.
func (w *workload) callHotKey(ctx context.Context, sender *caller) {
	key := choose(w.random, w.hotKeys...)
	prefix := key[:strings.LastIndex(key, "/")+1]
	switch draw := w.random.IntN(100); {
	case draw < 30:
		source := w.newHotTile(key)
		source.Condition = w.drawCondition(key)
		_ = sender.putTiles(ctx, source)
	case draw < 34:
		_ = sender.putTiles(ctx, w.newHotTile(key), w.newHotTile(choose(w.random, w.hotKeys...)))
	case draw < 35:
		_ = sender.putTiles(ctx, w.newTile(key, 0))
	case draw < 47:
		_ = sender.deleteTileIf(ctx, key, client.Condition{IfMD5: w.drawCondition(key).IfMD5})
	case draw < 50:
		_ = sender.deletePrefix(ctx, prefix)
	case draw < 75:
		_, _ = sender.getTiles(ctx, key)
	case draw < 80:
		_, _ = sender.getTiles(ctx, w.hotKeys...)
	case draw < 88:
		_ = sender.headTile(ctx, key)
	case draw < 94 && len(w.keys) > 0:
		// A write to a recent key races with its seal.
		recent := w.keys[max(0, len(w.keys)-1-w.random.IntN(100))]
		if w.drawBool(0.5) {
			_ = sender.putTiles(ctx, w.newTile(recent, 500))
		} else {
			_ = sender.deleteTiles(ctx, recent)
		}
	default:
		_ = sender.listTiles(ctx, client.ListOptions{Prefix: choose(w.random, "hot/", prefix), Delimiter: choose(w.random, "", "/"), Limit: choose(w.random, 0, 3)})
	}
}

// chooseKeys returns each key that was put under prefix with the given probability.
func (r *trial) chooseKeys(prefix string, probability float64) []string {
	return slices.DeleteFunc(slices.Clone(r.keys), func(key string) bool { return !strings.HasPrefix(key, prefix) || !r.drawBool(probability) })
}

// callSlide ignores errors: the record has them.
func (w *workload) callSlide(ctx context.Context, sender *caller) {
	name := fmt.Sprintf("slide-%d", w.random.IntN(slideNameCount))
	switch draw := w.random.IntN(100); {
	case draw < 45 && w.bulkBytes < maxBulkBytes:
		// Slides fill a few stripes of any chunk size.
		w.writeSlide(ctx, sender, w.newSlide(name, 10+w.random.IntN(60+sender.client.GetMaxTileSize()>>10)))
	case draw < 62:
		_ = sender.deleteTiles(ctx, w.chooseKeys(name, choose(w.random, 0.2, 0.45, 0.7))...)
	case draw < 67:
		_ = sender.deletePrefix(ctx, name+"/")
	case draw < 71:
		_, _ = sender.purgePrefix(ctx, choose(w.random, name, "hot/", ""))
	case draw < 90:
		_, _ = sender.getTiles(ctx, w.chooseKeys(name, 0.3)...)
	case draw < 95:
		_ = sender.listTiles(ctx, client.ListOptions{Prefix: name, Limit: 40})
	default:
		_ = sender.listTiles(ctx, client.ListOptions{Delimiter: "/"})
	}
}

// callFlatDirectory loads one locality so much that its shard may split into several parts at once.
func (w *workload) callFlatDirectory(ctx context.Context, sender *caller) {
	if w.flatCallCount++; w.flatCallCount > maxFlatCallCount {
		return
	}
	var keys []string
	var tiles []client.Tile
	for _, number := range w.random.Perm(120)[:30] {
		keys = append(keys, fmt.Sprintf("flat/%03x", number))
		tiles = append(tiles, w.newTile(keys[len(keys)-1], choose(w.random, 16, 1000)))
	}
	switch draw := w.random.IntN(20); {
	case draw < 13:
		_ = sender.putTiles(ctx, tiles...)
	case draw < 16:
		_ = sender.deleteTiles(ctx, keys...)
	case draw < 18:
		_, _ = sender.getTiles(ctx, keys...)
	case draw < 19:
		_ = sender.listTiles(ctx, client.ListOptions{Prefix: "flat/", Limit: 25})
	default:
		_ = sender.deletePrefix(ctx, choose(w.random, "flat/", "flat/03"))
	}
}

func (w *workload) writeSlide(ctx context.Context, sender *caller, tiles []client.Tile) {
	for _, source := range tiles {
		w.bulkBytes += len(source.Data)
	}
	if w.drawBool(0.35) {
		_ = sender.uploadTiles(ctx, tiles...)
		return
	}
	for batch := range slices.Chunk(tiles, choose(w.random, 4, 16, 32)) {
		if sender.putTiles(ctx, batch...) != nil {
			return
		}
		// A second writer changes some of the tiles while they are sealed.
		if key := choose(w.random, tiles...).Key; w.drawBool(0.5) {
			w.runningCount++
			sender.process.Go(func() {
				sched.Sleep(sender.process, w.drawDuration(20*time.Millisecond))
				_ = sender.putTiles(ctx, w.newTile(key, 200))
				w.runningCount--
			})
		}
	}
}

// writeThroughPausedGateway pauses a process that holds a put, or delays its request. The put's caller gives up and
// writes the key again through another client, before the process resumes. A proxy usually hides that.
func (w *workload) writeThroughPausedGateway(ctx context.Context, gateway *caller) {
	key := choose(w.random, w.hotKeys...)
	if w.drawBool(0.3) {
		key = fmt.Sprintf("new/p%d/0", len(w.keys))
	}
	source := w.newHotTile(key)
	w.notePuts(source)
	remote, err := newRemoteCaller(gateway.process, 0), errNoResponse
	remote.lastContact = gateway.process.Now()
	var finished sched.Event
	calledAt := w.observer.beginCall()
	w.Network.SetExtraLatency(gatewayAddress, choose(w.random, 0, w.drawDuration(500*time.Millisecond)))
	gateway.process.Go(func() {
		_, err = gateway.client.Put(router.WithCaller(background, remote), simcluster.Bucket, source)
		finished.Set()
	})
	w.Sleep(time.Duration(w.random.Int64N(int64(time.Millisecond))) * time.Duration(w.random.IntN(3)))
	gateway.process.Pause()
	timeout := w.drawDuration(500 * time.Millisecond)
	w.Sleep(timeout)
	remote.hasLeft, remote.isBehindProxy = true, timeout >= minCallerTimeout || w.drawBool(0.5)
	var recorded sched.Event
	outcome := err
	recordPut := func() {
		w.recordOperation(describeWrite(history.Put, "paused Put", source), calledAt, outcome)
		recorded.Set()
	}
	if remote.isBehindProxy && timeout < minCallerTimeout && !finished.IsSet() {
		// The put may replace the writes that start within minCallerTimeout of its arrival, and no others.
		w.World.After(minCallerTimeout-timeout, recordPut)
	} else {
		recordPut()
	}
	switch w.random.IntN(3) {
	case 0:
		_ = w.observer.putTiles(ctx, w.newHotTile(key))
	case 1:
		_ = w.observer.deleteTiles(ctx, key)
	default:
		_ = w.observer.deletePrefix(ctx, key[:strings.LastIndex(key, "/")+1])
	}
	gateway.process.Resume()
	finished.Wait(background, w.Main, sched.Forever)
	_ = w.observer.headTile(ctx, source.Key)
	recorded.Wait(background, w.Main, sched.Forever)
}
