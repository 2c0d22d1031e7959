package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"
)

func (r *Runner) runWorkload(ctx context.Context, phase *recorder, report *Report, before *Snapshot) (err error) {
	config := &r.config
	pace := pacing{rate: config.Rate, concurrency: cmp.Or(config.Concurrency, config.Mode.getDefaultConcurrency())}
	timed := pace
	timed.duration, timed.ramp = config.Duration, config.Ramp
	var bulkReaders sync.WaitGroup
	defer bulkReaders.Wait()
	if config.HasBulkReaders() {
		bulkReaders.Go(func() { r.runBulkReaders(ctx, phase, config.Duration) })
	}
	switch config.Workload {
	case "peak":
		r.runPeak(ctx, phase, timed)
	case "put":
		r.runPuts(ctx, phase, timed)
	case "get":
		r.runLoad(ctx, phase, timed, r.newAccessStream())
	case "list":
		r.runLoad(ctx, phase, timed, r.newListStream())
	case "delete", "prefix-delete":
		deletes := r.newExpiryStream(config.Workload == "prefix-delete", func() *slide { return r.slides.takeOldest(0) })
		deletes.isFinite = true
		r.runLoad(ctx, phase, timed, deletes)
	case "verify":
		r.runLoad(ctx, phase, pace, r.newVerifyStream(config.Mode, 1))
	case "turnover":
		err = r.runTurnovers(ctx, phase, pace, report, before)
	case "reclaim":
		report.Reclaim, err = r.runReclaim(ctx, phase)
	default:
		err = fmt.Errorf("unknown workload %q", config.Workload)
	}
	return err
}

// fillSlides writes Config.Size of complete slides.
func (r *Runner) fillSlides(ctx context.Context, phase *recorder, mode Mode, pace pacing) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	puts := r.newFillStream(mode, r.selectScanners(limitSlides(r.slideCount, r.slides.createSlide)), abort)
	puts.isFinite = true
	r.runLoad(ctx, phase, pace, puts)
	return context.Cause(ctx)
}

func (r *Runner) newAccessStream() *stream {
	switch r.config.Access {
	case "viewports":
		return r.newViewportStream()
	case "scans":
		return r.newScanStream()
	case "samples":
		return r.newGetStream(operationSample, r.config.Mode, r.selectSamples)
	default:
		return r.newGetStream(operationGet, r.config.Mode, selectPopular(r.slides.getComplete(), r.config.Distribution == "zipf"))
	}
}

// runPeak keeps at least one complete slide, so that viewers and scans always have one to open.
func (r *Runner) runPeak(ctx context.Context, phase *recorder, pace pacing) {
	var wave sync.WaitGroup
	defer wave.Wait()
	if r.config.Wave != "none" {
		wave.Go(func() {
			if sleep(ctx, pace.duration/2) == nil {
				r.runWave(ctx, phase, r.config.Wave == "studies")
			}
		})
	}
	viewports, scans := r.newViewportStream(), r.newScanStream()
	viewports.weight *= 1 - r.config.ScanShare
	scans.weight *= r.config.ScanShare
	r.runLoad(ctx, phase, pace, viewports, scans,
		r.newPutStream(r.config.Mode, r.selectScanners(r.slides.createSlide), r.putTiles),
		r.newExpiryStream(r.config.Expiry != "keys", func() *slide { return r.slides.takeOldest(1) }))
	phase.end = time.Now()
}

func (r *Runner) runPuts(ctx context.Context, phase *recorder, pace pacing) {
	puts := r.newPutStream(r.config.Mode, r.selectScanners(r.slides.createSlide), r.putTiles)
	puts.tileLimit = r.config.PutTileCount
	if r.config.IdleGap == 0 {
		r.runLoad(ctx, phase, pace, puts)
		return
	}
	for deadline := time.Now().Add(pace.duration); ; {
		pace.duration = max(1, min(r.config.Burst, time.Until(deadline)))
		r.runLoad(ctx, phase, pace, puts)
		if puts.isEnded.Load() || time.Until(deadline) <= r.config.IdleGap || sleep(ctx, r.config.IdleGap) != nil {
			return
		}
	}
}

// runReclaim deletes one wave, and then waits without traffic until the dead share has fallen.
func (r *Runner) runReclaim(ctx context.Context, phase *recorder) (*ReclaimReport, error) {
	const pollInterval = time.Second
	report := &ReclaimReport{}
	snapshot, err := r.monitor.TakeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	report.BeforeWave = snapshot.getSpace()
	r.runWave(ctx, phase, r.config.Wave == "studies")
	phase.end = time.Now()
	r.Log("waiting until at most %.0f%% is dead", 100*r.config.ReclaimShare)
	for start := time.Now(); ; {
		if snapshot, err = r.monitor.TakeSnapshot(ctx); err != nil {
			return report, err
		}
		report.Seconds, report.Timeline = time.Since(start).Seconds(), append(report.Timeline, snapshot.getSpace())
		report.IsReclaimed = snapshot.hasAllShards() && snapshot.getSpace().DeadShare <= r.config.ReclaimShare
		if report.IsReclaimed || time.Since(start) >= r.config.ReclaimLimit {
			return report, nil
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return report, err
		}
	}
}
