package bench

import (
	"context"
	"sync"
	"time"
)

const (
	operationSample   = "sample"
	operationBulkScan = "bulk_scan"

	// bulkScanConcurrency is the requests in flight for each of Config.BulkScanCount.
	bulkScanConcurrency = 16
)

// selectSamples draws each tile independently from all complete slides, as a training job does.
func (r *Runner) selectSamples(w *worker, count int) {
	for range count {
		w.tiles = append(w.tiles, tileRef{r.drawCompleteSlide(w), w.random.IntN(r.config.SlideTileCount)})
	}
}

// newBulkStream reads through BulkTarget.
func (r *Runner) newBulkStream(operation string, selectTiles selector) *stream {
	reads := r.newGetStream(operation, r.config.Mode, selectTiles)
	reads.execute = func(ctx context.Context, w *worker) outcome {
		return r.getTilesFrom(ctx, r.BulkTarget, w, r.config.Mode)
	}
	return reads
}

// runBulkReaders runs the closed-loop samplers and scans that accompany a workload.
func (r *Runner) runBulkReaders(ctx context.Context, phase *recorder, duration time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for range r.config.BulkScanCount {
		scan := r.newBulkStream(operationBulkScan, selectInterleaved(1, r.drawCompleteSlide))
		readers.Go(func() { r.runLoad(ctx, phase, pacing{concurrency: bulkScanConcurrency, duration: duration}, scan) })
	}
	r.runLoad(ctx, phase, pacing{concurrency: r.config.SamplerCount, duration: duration}, r.newBulkStream(operationSample, r.selectSamples))
}
