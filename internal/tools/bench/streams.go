package bench

import (
	"context"
	"math"

	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/tools/bench/target"
)

const waveBatchTileCount = 256

func (r *Runner) getBatchTileCount(mode Mode) int {
	if mode == ModeSingle {
		return 1
	}
	return r.config.BatchTileCount
}

func (r *Runner) getPutTileCount(mode Mode) int {
	if mode == ModeUpload {
		return r.config.UploadTileCount
	}
	return r.getBatchTileCount(mode)
}

func bindMode(execute func(context.Context, *worker, Mode) outcome, mode Mode) executor {
	return func(ctx context.Context, w *worker) outcome { return execute(ctx, w, mode) }
}

// selectScanners interleaves the slides from createSlide.
func (r *Runner) selectScanners(createSlide func() *slide) selector {
	return selectInterleaved(r.config.ScannerCount, func(*worker) *slide { return createSlide() })
}

func (r *Runner) newPutStream(mode Mode, selectTiles selector, execute func(context.Context, *worker, Mode) outcome) *stream {
	return &stream{
		operation: operationPut, weight: peakPutRate, tilesPerRequest: r.getPutTileCount(mode), isMutation: true,
		selectTiles: selectTiles, execute: bindMode(execute, mode),
	}
}

func (r *Runner) newFillStream(mode Mode, selectTiles selector, abort context.CancelCauseFunc) *stream {
	return r.newPutStream(mode, selectTiles, func(ctx context.Context, w *worker, mode Mode) outcome { return r.fillTiles(ctx, w, mode, abort) })
}

func (r *Runner) newGetStream(operation string, mode Mode, selectTiles selector) *stream {
	return &stream{
		operation: operation, weight: peakGetRate, tilesPerRequest: r.getBatchTileCount(mode),
		selectTiles: selectTiles, execute: bindMode(r.getTiles, mode),
	}
}

func (r *Runner) newViewportStream() *stream {
	pyramid := r.dataset.GetPyramid()
	viewports := r.newGetStream(operationViewport, r.config.Mode,
		selectViewports(&r.slides, pyramid, r.config.ViewerCount, r.config.Distribution == "zipf"))
	viewports.tilesPerRequest = dataset.ViewportTileCount
	return viewports
}

func (r *Runner) newScanStream() *stream {
	return r.newGetStream(operationScan, r.config.Mode, selectInterleaved(r.config.ScanCount, r.drawCompleteSlide))
}

func (r *Runner) drawCompleteSlide(w *worker) *slide {
	complete := r.slides.getComplete()
	return complete[w.random.IntN(len(complete))]
}

// newVerifyStream reads a random share of the tiles for which a mutation was sent.
func (r *Runner) newVerifyStream(mode Mode, share float64) *stream {
	reads := r.newGetStream(operationGet, mode, selectInOrder(iterateSlides(r.slides.getAll()), func(w *worker, tile tileRef) bool {
		return tile.loadState() != 0 && w.random.Float64() < share
	}))
	reads.isFinite = true
	return reads
}

func (r *Runner) newListStream() *stream {
	keyOrder := r.sortIndexesByKey()
	pageCount := (len(keyOrder) + target.PageSize - 1) / target.PageSize
	return &stream{
		operation: operationList, weight: 1, tilesPerRequest: len(keyOrder) / pageCount,
		selectTiles: func(w *worker, _ int) { w.tiles = append(w.tiles, tileRef{slide: r.drawCompleteSlide(w)}) },
		execute:     func(ctx context.Context, w *worker) outcome { return r.listPage(ctx, w, keyOrder) },
	}
}

func (r *Runner) newDeleteStream(selectTiles selector) *stream {
	return &stream{
		operation: operationDelete, weight: peakDeleteRate, tilesPerRequest: r.getBatchTileCount(r.config.Mode), isMutation: true,
		selectTiles: selectTiles, execute: r.deleteTiles,
	}
}

// newExpiryStream deletes the slides from getSlide, by prefix or key by key.
func (r *Runner) newExpiryStream(isByPrefix bool, getSlide func() *slide) *stream {
	if !isByPrefix {
		return r.newDeleteStream(selectInOrder(getSlide, func(_ *worker, tile tileRef) bool { return tile.loadState().mayExist() }))
	}
	return &stream{
		operation: operationPrefixDelete, weight: peakDeleteRate, tilesPerRequest: r.config.SlideTileCount, isMutation: true,
		selectTiles: selectWholeSlide(getSlide), execute: r.deleteSlide,
	}
}

// runWave deletes a random share of the live tiles, or that share of the oldest studies.
func (r *Runner) runWave(ctx context.Context, phase *recorder, isByStudy bool) {
	share := r.config.WaveMinShare + r.newRandom().Float64()*(r.config.WaveMaxShare-r.config.WaveMinShare)
	var deletes *stream
	if isByStudy {
		studyCount := int(math.Round(share * float64(len(r.slides.getComplete()))))
		deletes = r.newExpiryStream(r.config.Expiry != "keys", limitSlides(studyCount, func() *slide { return r.slides.takeOldest(1) }))
	} else {
		deletes = r.newDeleteStream(selectInOrder(iterateSlides(r.slides.getAll()), func(w *worker, tile tileRef) bool {
			return tile.loadState().isLive() && w.random.Float64() < share
		}))
	}
	if deletes.operation == operationDelete {
		deletes.tilesPerRequest = waveBatchTileCount
	}
	deletes.operation, deletes.isFinite = operationWaveDelete, true
	r.Log("expiry wave of %.0f%%", 100*share)
	r.runLoad(ctx, phase, pacing{rate: r.config.WaveRate, concurrency: 4}, deletes)
}
