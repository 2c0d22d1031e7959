package simtest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/faulttest/history"
)

const (
	retentionSeedCount = 8
	randomRetention    = 8 * time.Second
	randomGraceTime    = time.Second
	// graceMargin covers the differences between the clocks of two leaders.
	graceMargin = 3 * time.Second
)

// timeSpan is from a call to its return, or the time in which a setting is known to be in force.
type timeSpan struct{ start, end time.Duration }

// tileObservation is a read, or an acknowledged put.
type tileObservation struct {
	timeSpan
	value history.Value
}

// retentionWorkload sets and removes a retention, while clients and a lifecycle rule try to destroy every tile.
type retentionWorkload struct {
	*workload
	keys []string
	// periods is the times in which the retention was in force.
	periods []timeSpan
	// putCalledAt has the start of the only call that put each value.
	putCalledAt  map[history.Value]time.Duration
	observations map[string][]tileObservation
}

func (w *retentionWorkload) putTile(ctx context.Context, sender *caller, key string) error {
	source := w.newTile(key, choose(w.random, 300, 6000))
	if w.drawBool(0.3) {
		source.ModifiedAt = time.Unix(1000, 0)
	}
	value, calledAt, periodIndex := history.HashContent(source.Data), sender.beginCall(), len(w.periods)-1
	w.putCalledAt[value] = calledAt
	// An imported time counts, unless the whole put is under the retention.
	if !source.ModifiedAt.IsZero() {
		w.putCalledAt[value] = math.MinInt64
	}
	err := choose(w.random, sender.client.PutBatch, sender.client.Upload)(ctx, heldBucket, []client.Tile{source})[0].Err
	if err == nil {
		if periodIndex >= 0 && w.periods[periodIndex].end == math.MaxInt64 {
			w.putCalledAt[value] = calledAt
		}
		w.observations[key] = append(w.observations[key], tileObservation{timeSpan{calledAt, w.World.Now()}, value})
	}
	return err
}

func (w *retentionWorkload) readTile(ctx context.Context, sender *caller, key string) {
	calledAt := sender.beginCall()
	data, _, err := sender.client.Get(ctx, heldBucket, key)
	observed := tileObservation{timeSpan{calledAt, w.World.Now()}, history.Absent}
	if err == nil {
		observed.value = history.HashContent(data)
	}
	if err == nil || errors.Is(err, client.ErrNotFound) {
		w.observations[key] = append(w.observations[key], observed)
	}
}

func (w *retentionWorkload) callKey(ctx context.Context, sender *caller) {
	key := w.keys[w.random.IntN(len(w.keys))]
	var err error
	switch draw := w.random.IntN(10); {
	case draw < 4:
		w.readTile(ctx, sender, key)
	case draw < 7:
		err = w.putTile(ctx, sender, key)
	case draw < 9:
		err = sender.client.Delete(ctx, heldBucket, key)
	default:
		_, err = sender.client.DeletePrefix(ctx, heldBucket, choose(w.random, key, strings.Split(key, "/")[0]), time.Time{})
	}
	if errors.Is(err, client.ErrRetention) {
		w.coverage["retention: denied write"]++
	}
}

// setRetention reports false if the workload has stopped first.
func (w *retentionWorkload) setRetention(sender *caller, retention, graceTime time.Duration) bool {
	settings := client.BucketSettings{Retention: &retention, MetadataGraceTime: &graceTime}
	for ; !w.isStopped; sched.Sleep(sender.process, 100*time.Millisecond) {
		if sender.client.SetBucketSettings(background, heldBucket, settings) == nil {
			return true
		}
	}
	return false
}

func (w *retentionWorkload) runPeriod(_ context.Context, sender *caller) {
	if !w.setRetention(sender, randomRetention, randomGraceTime) {
		return
	}
	w.periods = append(w.periods, timeSpan{w.World.Now(), math.MaxInt64})
	sched.Sleep(sender.process, w.drawDuration(2*randomRetention))
	w.periods[len(w.periods)-1].end = w.World.Now()
	w.setRetention(sender, 0, 0)
}

// checkKey requires that a value which is seen under the retention stays, until its age or the end of the period permit a change.
func (w *retentionWorkload) checkKey(key string, period timeSpan) {
	observations := w.observations[key]
	for _, earlier := range observations {
		if earlier.value == history.Absent || earlier.start < period.start {
			continue
		}
		protectedUntil := min(period.end, w.putCalledAt[earlier.value]+randomRetention)
		for _, later := range observations {
			if later.start <= earlier.end || later.end >= protectedUntil {
				continue
			}
			w.coverage["retention: checked pair"]++
			isInGraceTime := strings.HasSuffix(key, "zarr.json") && later.value != history.Absent &&
				(w.putCalledAt[later.value] < earlier.end+randomGraceTime+graceMargin)
			if later.value != earlier.value && !isInGraceTime {
				w.Fatalf("%s had %+v, put at %v, and then %+v, under the retention of %+v", key, earlier, w.putCalledAt[earlier.value], later, period)
			}
		}
	}
}

func TestRetentionHoldsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runLatestLevelSeeds(t, retentionSeedCount, 3, func(r *trial, faults []fault) {
		owner := r.observer.client
		r.Require(owner.CreateBucket(background, heldBucket))
		r.Require(owner.SetBucketLifecycle(background, heldBucket, []client.LifecycleRule{{IsEnabled: true, Prefix: "expiring", Age: time.Millisecond}}))
		r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
		w := &retentionWorkload{workload: r.startWorkload(), putCalledAt: map[history.Value]time.Duration{}, observations: map[string][]tileObservation{}}
		for _, name := range []string{"kept-1", "kept-2", "expiring"} {
			for index := range 3 {
				w.keys = append(w.keys, fmt.Sprintf("%s/%d", name, index))
			}
			w.keys = slices.Concat(w.keys, []string{name + "/zarr.json", name + "/labels/zarr.json"})
		}
		w.startLoop(w.callers[0], time.Second, w.runPeriod)
		for _, sender := range w.callers {
			w.startLoop(sender, 100*time.Millisecond, w.callKey)
		}
		r.Sleep(3 * time.Second)
		r.runRound(faults, w.callers)
		w.stop()
		r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
		r.WaitUntilHealthy()
		for _, period := range w.periods {
			for _, key := range w.keys {
				w.checkKey(key, period)
			}
		}
		r.waitUntil(func() error { return r.setRetention(heldBucket, 0) })
		r.waitUntil(r.removeHeldTiles)
		r.verifyCluster()
		r.T.Logf("%d periods, %d denied writes, %d checked pairs", len(w.periods), r.coverage["retention: denied write"], r.coverage["retention: checked pair"])
	})
}
