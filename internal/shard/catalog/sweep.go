package catalog

import (
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

const (
	// firstSweepDelay, or the reclaim time if that is shorter, is the time from the start of a term to its first pass.
	firstSweepDelay = time.Minute
	// minSweepPeriod is the least time between two passes.
	minSweepPeriod = 20 * time.Second
	// sweepStepInterval is the pause after catalogBatchCount records or localities.
	sweepStepInterval = time.Second
)

// Sweeper removes the catalog records that the Registry of their locality has forgotten: its leader
// failed after the last delete, or the first put never came. It also counts this shard's records.
// The caller serializes its methods and finish, and runs one step at a time.
type Sweeper struct {
	registry  *Registry
	startedAt time.Duration
	// steppedAt is the end of the last step, or 0. isPassFinished means that it was the last of its pass.
	steppedAt      time.Duration
	isPassFinished bool
	// keys is the shard's range during the pass, and rest what the pass has yet to read.
	keys, rest tile.Range
	// passCount is the records of the running pass so far, and lastCount those of the previous one.
	passCount, lastCount int64
}

// NewSweeper returns the sweeper of the registry's term.
func NewSweeper(registry *Registry, now time.Duration) *Sweeper {
	return &Sweeper{registry: registry, startedAt: now}
}

// GetRecordCount returns the records that the passes have found in the shard's present range.
func (s *Sweeper) GetRecordCount() int64 {
	if s.steppedAt == 0 || s.keys != s.registry.term.State.GetRange() {
		return 0
	}
	return max(s.passCount, s.lastCount)
}

// PrepareStep returns the next part of a pass, or nil if none is due. run does the I/O, and finish must follow it.
func (s *Sweeper) PrepareStep(reclaimTime time.Duration) (run func() error, finish func(error)) {
	term := s.registry.term
	if !s.isStepDue(term.Now(), reclaimTime) {
		return nil, nil
	}
	if keys := term.State.GetRange(); keys != s.keys {
		s.keys, s.rest, s.passCount, s.lastCount = keys, keys, 0, 0
	}
	var localities []tile.RoutingKey
	var next tile.RoutingKey
	rest := s.rest
	run = func() (err error) {
		if localities, next, err = readRecords(term.Index, rest); err != nil {
			return err
		}
		return s.registry.sendUnregister(localities)
	}
	// After an error the pass goes on, so that one unavailable shard holds up no other.
	return run, func(error) { s.finishStep(next, len(localities), term.Now()) }
}

// isStepDue compares elapsed times, because now+reclaimTime can overflow.
func (s *Sweeper) isStepDue(now, reclaimTime time.Duration) bool {
	period := max(reclaimTime, minSweepPeriod)
	switch {
	case s.steppedAt == 0:
		return now-s.startedAt >= min(firstSweepDelay, period)
	case s.isPassFinished:
		return now-s.steppedAt >= period
	}
	return now-s.steppedAt >= sweepStepInterval
}

// finishStep ends the pass if next is empty.
func (s *Sweeper) finishStep(next tile.RoutingKey, recordCount int, now time.Duration) {
	s.rest.Start, s.passCount, s.steppedAt, s.isPassFinished = next, s.passCount+int64(recordCount), now, next == ""
	if s.isPassFinished {
		s.rest, s.passCount, s.lastCount = s.keys, 0, s.passCount
	}
}

// readRecords returns the localities of the first catalog records in keys, and where to continue, or "" at
// the end. It skips each locality's tiles with one seek.
func readRecords(index tileindex.Index, keys tile.Range) (localities []tile.RoutingKey, next tile.RoutingKey, err error) {
	err = index.Read(keys, func(reader *tileindex.Reader) {
		next = keys.Start
		for range catalogBatchCount {
			if !reader.Seek(next) {
				next = ""
				return
			}
			if key := reader.GetKey(); key.IsCatalog() {
				localities, next = append(localities, getLocalityOfRecord(key)), key+"\x00"
			} else {
				next = tile.GetPrefixEnd(key.GetLocality())
			}
		}
	})
	return localities, next, err
}

func getLocalityOfRecord(key tile.RoutingKey) tile.RoutingKey {
	bucket, name := key.Split()
	return tile.NewPositionKey(bucket, name, name)
}
