package bench

import "context"

// runTurnovers fills the target, which is turnover 0, and then replaces as many tiles in each turnover.
func (r *Runner) runTurnovers(ctx context.Context, phase *recorder, pace pacing, report *Report, first *Snapshot) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	runTurnover := r.newTurnover(ctx, phase, pace, abort)
	previous, previousCounts := first, TurnoverReport{}
	for number := range r.config.TurnoverCount + 1 {
		r.Log("turnover %d of %d", number, r.config.TurnoverCount)
		if number > 0 {
			runTurnover(int64(r.slideCount) * int64(r.config.SlideTileCount))
		} else if err := r.fillSlides(ctx, phase, r.config.Mode, pace); err != nil {
			return err
		}
		if sleep(ctx, r.config.SettleTime) != nil {
			return context.Cause(ctx)
		}
		current, err := r.monitor.TakeSnapshot(ctx)
		if err != nil {
			return err
		}
		counts := TurnoverReport{PutCount: phase.countTiles(operationPut), DeleteCount: countDeletes(phase)}
		report.Turnovers = append(report.Turnovers, TurnoverReport{
			PutCount: counts.PutCount - previousCounts.PutCount, DeleteCount: counts.DeleteCount - previousCounts.DeleteCount,
			Turnover: CompareSnapshots(previous, current, nil), Cumulative: CompareSnapshots(first, current, nil),
		})
		previous, previousCounts = current, counts
	}
	return nil
}

// newTurnover returns a function that writes tileCount tiles and removes as many, by Config.Pattern.
func (r *Runner) newTurnover(ctx context.Context, phase *recorder, pace pacing, abort context.CancelCauseFunc) func(tileCount int64) {
	puts := r.newFillStream(r.config.Mode, r.selectScanners(r.slides.createSlide), abort)
	runStreams := func(tileCount int64, streams ...*stream) {
		for _, s := range streams {
			s.weight, s.tileLimit = 1, tileCount
			s.issuedCount.Store(0)
		}
		r.runLoad(ctx, phase, pace, streams...)
	}
	var deletes *stream
	switch r.config.Pattern {
	case "overwrites":
		overwrites := r.newPutStream(r.config.Mode, selectRandomLive(&r.slides), r.putTiles)
		return func(tileCount int64) { runStreams(tileCount, overwrites) }
	case "waves":
		var refillCount int64
		return func(tileCount int64) {
			for tileCount > 0 && ctx.Err() == nil {
				if refillCount == 0 {
					deletedBefore := countDeletes(phase)
					r.runWave(ctx, phase, false)
					refillCount = max(1, countDeletes(phase)-deletedBefore)
				}
				putCount := min(refillCount, tileCount)
				runStreams(putCount, puts)
				refillCount, tileCount = refillCount-putCount, tileCount-putCount
			}
		}
	case "uniform":
		deletes = r.newDeleteStream(selectRandomLive(&r.slides))
	default:
		deletes = r.newExpiryStream(r.config.Expiry != "keys", func() *slide { return r.slides.takeOldest(0) })
	}
	var expectedDeleteCount int64
	return func(tileCount int64) {
		runStreams(tileCount, puts, deletes)
		// Deletes are skipped while no slide is complete, and when two requests select one tile.
		expectedDeleteCount += tileCount
		if missingCount := expectedDeleteCount - countDeletes(phase); missingCount > 0 {
			runStreams(missingCount, deletes)
		}
	}
}

func countDeletes(phase *recorder) int64 {
	return phase.countTiles(operationDelete) + phase.countTiles(operationPrefixDelete) + phase.countTiles(operationWaveDelete)
}
