package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/tools/bench/target"
)

const (
	reportFormatVersion = 1
	uploadByteCount     = 32_000_000
	maxUploadTileCount  = 32768
	sampleTileCount     = 10_000
	maxWrongAnswerCount = 10
)

// ErrWrongAnswer reports that the target contradicted its acknowledged writes.
var ErrWrongAnswer = errors.New("wrong answer")

// Runner generates the load of one run and holds its model. Call one method at a time.
type Runner struct {
	// Log, if set, receives one line as each phase starts.
	Log func(format string, arguments ...any)
	// BulkTarget serves the readers of Config.SamplerCount and Config.BulkScanCount. It defaults to the target.
	BulkTarget target.Target

	config  Config
	target  target.Target
	monitor *Monitor
	dataset *dataset.Dataset
	slides  population
	// slideCount is the number of slides in the preload.
	slideCount  int
	randomCount atomic.Uint64

	mutex            sync.Mutex
	wrongAnswerCount int64
	wrongAnswers     []string
}

// NewRunner validates config. monitor is nil if the target's counters are not available.
func NewRunner(config Config, store target.Target, monitor *Monitor) (*Runner, error) {
	if err := config.checkValues(); err != nil {
		return nil, err
	}
	if monitor == nil && config.Workload == "reclaim" {
		return nil, errors.New("the reclaim workload requires --dir or --address")
	}
	if monitor == nil && config.PeakMultiple > 0 && config.NodeCount == 0 {
		return nil, errors.New("--peak-multiple requires --nodes, --dir or --address")
	}
	config.Seed = cmp.Or(config.Seed, 1+rand.Uint64N(1e12))
	generator, err := dataset.New(dataset.Options{
		Seed: config.Seed, Layout: config.Layout, SlideTileCount: config.SlideTileCount, TileSize: int(config.TileSize),
	})
	if err != nil {
		return nil, err
	}
	const maxPreloadTileCount = 1 << 32
	slideSize := int64(config.SlideTileCount) * int64(generator.GetMeanTileSize())
	slideCount := int((int64(config.Size)-1)/slideSize + 1)
	if slideCount > maxPreloadTileCount/config.SlideTileCount {
		return nil, fmt.Errorf("--size %v exceeds the limit of %d tiles for one process", config.Size, maxPreloadTileCount)
	}
	config.UploadTileCount = cmp.Or(config.UploadTileCount, min(uploadByteCount/generator.GetMeanTileSize(), maxUploadTileCount))
	return &Runner{
		Log: func(string, ...any) {}, BulkTarget: store, config: config, target: store, monitor: monitor, dataset: generator,
		slides: population{slideTileCount: config.SlideTileCount}, slideCount: slideCount,
	}, nil
}

// Run runs the workload and the final verification. With an error it also returns the part of the
// report that is complete. Refusals and errors during the workload are reported, not returned.
func (r *Runner) Run(ctx context.Context) (*Report, error) {
	report := &Report{FormatVersion: reportFormatVersion}
	err := r.runPhases(ctx, report)
	report.Config, report.WrongAnswerCount, report.WrongAnswers = r.config, r.wrongAnswerCount, r.wrongAnswers
	return report, errors.Join(err, r.CheckAnswers())
}

func (r *Runner) runPhases(ctx context.Context, report *Report) (err error) {
	if err := r.target.CreateBucket(ctx); err != nil {
		return fmt.Errorf("create the bucket: %w", err)
	}
	if workload := r.config.Workload; workload != "put" && workload != "turnover" {
		if report.Preload, err = r.Preload(ctx); err != nil {
			return err
		}
	}
	if r.config.Workload == "get" && !r.config.IsCold {
		r.Log("reading every tile once")
		r.readTiles(ctx, 1)
	}
	before, err := r.monitor.TakeSnapshot(ctx)
	if err != nil {
		return err
	}
	if r.config.PeakMultiple > 0 {
		if r.config.NodeCount == 0 {
			r.config.NodeCount = len(before.status.Nodes)
		}
		r.config.Rate = r.config.PeakMultiple * float64(r.config.NodeCount) * r.config.getPeakShare()
	}
	r.Log("running %s with seed %d", r.config.Workload, r.config.Seed)
	phase, cpuTimeBefore := newRecorder(), getOwnCPUTime()
	err = r.runWorkload(ctx, phase, report, before)
	report.Run = phase.buildReport()
	report.GeneratorCPUPerTile = divide((getOwnCPUTime() - cpuTimeBefore).Microseconds(), report.Run.TileCount)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	if r.config.Workload != "turnover" { // Each turnover has its own settle time.
		if err := sleep(ctx, r.config.SettleTime); err != nil {
			return err
		}
	}
	after, err := r.monitor.TakeSnapshot(ctx)
	if err != nil {
		return err
	}
	report.Cluster = CompareSnapshots(before, after, report.Run)
	if r.config.Workload == "verify" {
		return checkCompleteness(report.Run)
	}
	if r.config.Verify != "none" {
		report.Verification, err = r.Verify(ctx)
	}
	return err
}

// Preload writes Config.Size of slides, or with Config.IsPreloaded only adds them to the model.
func (r *Runner) Preload(ctx context.Context) (*PhaseReport, error) {
	if r.config.IsPreloaded {
		for range r.slideCount {
			created := r.slides.createSlide()
			for index := range created.states {
				tileRef{created, index}.storeState(preloadedState)
			}
			r.slides.markWritten(created, len(created.states))
		}
		return nil, nil
	}
	r.Log("preloading %d slides of %d tiles", r.slideCount, r.config.SlideTileCount)
	phase := newRecorder()
	err := r.fillSlides(ctx, phase, r.config.PreloadMode, pacing{concurrency: r.config.PreloadMode.getDefaultConcurrency()})
	return phase.buildReport(), err
}

// Verify reads the tiles that Config.Verify selects from all that were written, deleted or refused.
func (r *Runner) Verify(ctx context.Context) (*PhaseReport, error) {
	r.Log("verifying (%s)", r.config.Verify)
	share := 1.0
	if r.config.Verify == "sample" {
		var touchedCount int64
		for _, existing := range r.slides.getAll() {
			touchedCount += int64(len(existing.states)) - existing.unwrittenCount.Load()
		}
		share = divide(sampleTileCount, touchedCount)
	}
	report := r.readTiles(ctx, share)
	if ctx.Err() != nil {
		return report, context.Cause(ctx)
	}
	return report, checkCompleteness(report)
}

// ExpireStudy deletes the oldest slide by its prefix.
func (r *Runner) ExpireStudy(ctx context.Context) (deletedCount int, err error) {
	oldest := r.slides.takeOldest(0)
	if oldest == nil {
		return 0, errors.New("no complete slide is left to expire")
	}
	result := r.deleteSlide(ctx, &worker{tiles: []tileRef{{slide: oldest}}})
	return result.successCount, result.firstError
}

func (r *Runner) readTiles(ctx context.Context, share float64) *PhaseReport {
	phase, concurrency := newRecorder(), 16
	if r.config.PreloadMode == ModeSingle {
		concurrency = ModeSingle.getDefaultConcurrency()
	}
	r.runLoad(ctx, phase, pacing{concurrency: concurrency}, r.newVerifyStream(r.config.PreloadMode, share))
	return phase.buildReport()
}

func checkCompleteness(report *PhaseReport) error {
	if failureCount := report.RefusalCount + report.ErrorCount + report.DroppedCount; failureCount > 0 {
		return fmt.Errorf("verification could not read %d tiles: %s", failureCount, cmp.Or(report.Operations[operationGet].FirstError, "dropped"))
	}
	return nil
}

func (r *Runner) recordWrongAnswer(description string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.wrongAnswerCount++; len(r.wrongAnswers) < maxWrongAnswerCount {
		r.wrongAnswers = append(r.wrongAnswers, description)
	}
}

// CheckAnswers returns ErrWrongAnswer if any answer so far was wrong.
func (r *Runner) CheckAnswers() error {
	if r.wrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%w (%d in total), the first: %s", ErrWrongAnswer, r.wrongAnswerCount, r.wrongAnswers[0])
}

func (r *Runner) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, r.randomCount.Add(1)*0x9e3779b97f4a7c15))
}

// divide returns 0 unless denominator is positive, because JSON has no NaN or infinity.
func divide(numerator, denominator int64) float64 {
	if denominator <= 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
