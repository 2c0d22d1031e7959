package bench

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultMaxInFlight  = 4096
	maxInFlightTiles    = 1 << 18
	readBackRequestRate = 128 // One mutation request in this many is followed by a read of one of its tiles.
)

// stream is the requests of one operation.
type stream struct {
	operation string
	// weight is the stream's share of the tiles of a load, relative to the other streams.
	weight          float64
	tilesPerRequest int
	// tileLimit ends the stream after that many tiles. Zero is no limit.
	tileLimit int64
	// isFinite ends the stream when selectTiles selects nothing. Otherwise that request is skipped.
	isFinite    bool
	isMutation  bool
	selectTiles selector
	execute     executor

	issuedCount atomic.Int64
	isEnded     atomic.Bool
}

// claimTiles returns the tile count of the next request, or zero at the stream's limit.
func (s *stream) claimTiles() int {
	issuedCount := s.issuedCount.Add(int64(s.tilesPerRequest))
	if s.tileLimit == 0 || issuedCount < s.tileLimit {
		return s.tilesPerRequest
	}
	s.isEnded.Store(true)
	return max(0, s.tilesPerRequest-int(issuedCount-s.tileLimit))
}

// pacing is the arrival process of a load: open-loop if rate is positive, else closed-loop.
type pacing struct {
	rate float64
	// ramp is the time in which the rate rises from zero.
	ramp        time.Duration
	concurrency int
	// duration limits the time in which requests start. Zero is no limit.
	duration time.Duration
}

// runLoad runs streams until they end, the duration elapses or ctx is canceled, and waits for the
// requests in flight.
func (r *Runner) runLoad(ctx context.Context, phase *recorder, pace pacing, streams ...*stream) {
	start := time.Now()
	deadline := start.Add(cmp.Or(pace.duration, math.MaxInt64))
	var totalWeight float64
	for _, s := range streams {
		s.isEnded.Store(s.weight == 0)
		totalWeight += s.weight
	}
	var tasks sync.WaitGroup
	if pace.rate > 0 {
		for _, s := range streams {
			requestRate := pace.rate * s.weight / totalWeight / float64(s.tilesPerRequest)
			schedule := newArrivals(r.newRandom(), start, requestRate)
			schedule.rampSeconds = pace.ramp.Seconds()
			tasks.Go(func() { r.runOpenLoop(ctx, phase, s, schedule, deadline) })
		}
	} else {
		for range pace.concurrency {
			tasks.Go(func() { r.runClosedLoop(ctx, phase, streams, deadline) })
		}
	}
	tasks.Wait()
}

// runClosedLoop always issues the stream that is furthest behind its weight.
func (r *Runner) runClosedLoop(ctx context.Context, phase *recorder, streams []*stream, deadline time.Time) {
	w := &worker{random: r.newRandom()}
	for now := time.Now(); now.Before(deadline) && ctx.Err() == nil; now = time.Now() {
		var next *stream
		leastProgress := math.Inf(1)
		for _, s := range streams {
			if progress := float64(s.issuedCount.Load()) / s.weight; progress < leastProgress && !s.isEnded.Load() {
				next, leastProgress = s, progress
			}
		}
		if next == nil {
			return
		}
		if count := next.claimTiles(); count > 0 {
			r.runRequest(ctx, phase, w, next, count, now)
		}
	}
}

// runOpenLoop starts each request at its arrival time, on a pool of workers that grows on demand.
func (r *Runner) runOpenLoop(ctx context.Context, phase *recorder, s *stream, schedule *arrivals, deadline time.Time) {
	type request struct {
		intendedStart time.Time
		tileCount     int
	}
	maxInFlight := cmp.Or(r.config.MaxInFlight, min(defaultMaxInFlight, max(4, maxInFlightTiles/s.tilesPerRequest)))
	requests := make(chan request, maxInFlight)
	var inFlightCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer close(requests)
	for workerCount := int64(0); !s.isEnded.Load(); {
		intendedStart := schedule.drawNext(deadline)
		if sleep(ctx, time.Until(intendedStart)) != nil || !intendedStart.Before(deadline) {
			return
		}
		tileCount := s.claimTiles()
		if inFlightCount.Load() >= int64(maxInFlight) {
			phase.getOperation(s.operation).droppedCount.Add(int64(tileCount))
			continue
		}
		if inFlightCount.Add(1) > workerCount {
			workerCount++
			workers.Go(func() {
				w := &worker{random: r.newRandom()}
				for next := range requests {
					r.runRequest(ctx, phase, w, s, next.tileCount, next.intendedStart)
					inFlightCount.Add(-1)
				}
			})
		}
		requests <- request{intendedStart, tileCount}
	}
}

func (r *Runner) runRequest(ctx context.Context, phase *recorder, w *worker, s *stream, tileCount int, intendedStart time.Time) {
	w.tiles = w.tiles[:0]
	if s.selectTiles(w, tileCount); len(w.tiles) == 0 {
		if s.isFinite {
			s.isEnded.Store(true)
		} else {
			phase.getOperation(s.operation).skippedCount.Add(int64(tileCount))
		}
		return
	}
	start := time.Now()
	result := s.execute(ctx, w)
	phase.getOperation(s.operation).record(result, intendedStart, start)
	if s.isMutation && len(w.tiles) > 0 && w.random.IntN(readBackRequestRate) == 0 {
		w.tiles = append(w.tiles[:0], w.tiles[w.random.IntN(len(w.tiles))])
		start = time.Now()
		phase.getOperation(operationReadBack).record(r.getTiles(ctx, w, ModeSingle), start, start)
	}
}

// arrivals is a Poisson process conditioned on its count in each second, so requests arrive in
// bursts and the offered total is still exact.
type arrivals struct {
	random      *rand.Rand
	start       time.Time
	rate        float64
	rampSeconds float64

	second         int
	fraction       float64
	remainingCount int
}

func newArrivals(random *rand.Rand, start time.Time, rate float64) *arrivals {
	return &arrivals{random: random, start: start, rate: rate, second: -1}
}

// countBefore returns the number of arrivals before a second.
func (a *arrivals) countBefore(second int) int {
	elapsed := float64(second)
	if elapsed < a.rampSeconds {
		return int(math.Round(a.rate * elapsed * elapsed / (2 * a.rampSeconds)))
	}
	return int(math.Round(a.rate * (elapsed - a.rampSeconds/2)))
}

// drawNext returns the next arrival time, or deadline if that is earlier.
func (a *arrivals) drawNext(deadline time.Time) time.Time {
	getTime := func() time.Time {
		return a.start.Add(time.Duration((float64(a.second) + a.fraction) * float64(time.Second)))
	}
	for a.remainingCount == 0 && getTime().Before(deadline) {
		a.second, a.fraction = a.second+1, 0
		a.remainingCount = a.countBefore(a.second+1) - a.countBefore(a.second)
	}
	// The least of remainingCount uniform times in the rest of this second.
	a.fraction += (1 - a.fraction) * (1 - math.Pow(a.random.Float64(), 1/float64(a.remainingCount)))
	a.remainingCount--
	if next := getTime(); next.Before(deadline) {
		return next
	}
	return deadline
}

func sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
