package jobs

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

const (
	// maxSealJobs limits the stripes that one shard seals at a time.
	maxSealJobs = 8
	// sealTileCount is the number of staged tiles from which a shard seals, whatever their size.
	sealTileCount = 1 << 14
	// planWindowStripes bounds the staged data that one plan considers, in multiples of the threshold.
	planWindowStripes = 4

	// A shard with more live staged data than this delays puts, and then refuses them.
	maxStagedBytes = 384 << 20
	maxStagedCount = 1 << 18
)

// Sealer decides when a shard seals. Apart from urgent tiles, nothing seals on a timer: a shard seals when it
// has staged threshold bytes, which is its sealWindow unless a journal is running out of space.
type Sealer struct {
	*environment
	// postponedUntil lets the final copy of a split finish although staging has a backlog.
	postponedUntil time.Duration
	// threshold is 0 until the first map has arrived.
	threshold int
	// activeThreshold is sealWindow.getActiveSize. A plan of an idle shard must cover that window, or it would cut each slide into parts that share stripes.
	activeThreshold int
	window          sealWindow
	delay           sealDelay
	stripeCapacity  int
	minStripeBytes  int
	isUnderPressure bool
	pressure        journalPressure
	// isBacklogBlocked means pressure that no seal can relieve.
	isBacklogBlocked bool
	// retryBytes is the unselected size that must be exceeded after a plan has filled no stripe.
	retryBytes int
	// extraStagingBytes raises maxStagedBytes; see updateStagingLimit.
	extraStagingBytes int
	// sealedBytesAtAuditSeal is the shard's LogicalSealed when this term last planned a stripe of audit records.
	sealedBytesAtAuditSeal int64

	selections sealSelections
	urgent     urgentSeals
	// progress is set and replaced whenever a seal or a split ends.
	progress *sched.Event
}

// updateSealThreshold lowers the threshold for as long as the pressure lasts, so that the shards
// with the most staged data seal first. The caller holds the runner's lock.
func (s *Sealer) updateSealThreshold(clusterMap *clustermap.Map, isUnderPressure bool, refusal error) {
	const pressureDivisor = 4
	geometry, err := s.term.Stripes.ChooseGeometry(device.CauseSeal)
	s.isBacklogBlocked = isUnderPressure && (err != nil || errors.Is(s.runner.getSealError(), stripe.ErrTooFewNodes))
	s.pressure.observe(refusal, err == nil && s.runner.getSealError() == nil && s.runner.countRunning(jobSeal) == 0, s.term.Now())
	if s.pressure.halvingCount > 0 {
		s.pressure.shareBytes = getJournalShare(clusterMap, s.term.Replica.GetJournalCapacity())
	}
	s.updateStagingLimit(errors.Is(err, stripe.ErrTooFewNodes) && !errors.Is(err, chunkstore.ErrFull))
	if err != nil {
		geometry, _ = segment.ChooseGeometry(len(clusterMap.Nodes), len(clusterMap.Nodes))
	}
	limits := newStripeLimits(geometry, clusterMap)
	s.minStripeBytes, s.stripeCapacity, s.isUnderPressure = limits.getMinBytes(), limits.getCapacity(), isUnderPressure
	s.window.recordActivity(s.state.GetTotals().LogicalWritten, isUnderPressure, s.term.Now())
	threshold := s.window.getSize(limits, s.term.Now())
	s.activeThreshold = s.window.getActiveSize(limits, s.term.Now())
	if isUnderPressure && s.threshold > 0 {
		threshold = max(s.threshold/pressureDivisor, s.pressure.getMinBytes(limits))
	}
	if threshold != s.threshold || !isSealDue(s.state.GetTotals().StagedBytes, s.state.GetTotals().StagedCount, threshold, s.stripeCapacity) {
		s.threshold, s.retryBytes = threshold, 0
		s.runner.clearLastError(jobSealPlan)
		s.runner.clearLastError(jobSeal)
	}
	s.scheduleRestage(max(threshold, s.stripeCapacity))
}

// isSealDue takes the staged tiles that no seal has selected. A window above stripeCapacity holds more tiles.
func isSealDue(size, count, threshold, stripeCapacity int) bool {
	countLimit := sealTileCount
	if threshold > stripeCapacity {
		countLimit *= 2
	}
	return size >= threshold || count >= countLimit
}

// areSealsPostponed is true during a split, while staging has space or until postponedUntil. A child seals the staged tiles
// that it has copied, so the parent would write them needlessly. The caller holds the runner's lock.
func (s *Sealer) areSealsPostponed() bool {
	return s.runner.countRunning(jobSplit) > 0 && (!s.hasBacklog() || s.term.Now() < s.postponedUntil)
}

// scheduleSeal starts planning stripes if enough is staged. The caller holds the runner's lock.
func (s *Sealer) scheduleSeal() {
	if s.threshold == 0 || s.areSealsPostponed() {
		return
	}
	totals := s.state.GetTotals()
	unselectedBytes := totals.StagedBytes - s.selections.sumBytes()
	if !isSealDue(unselectedBytes, totals.StagedCount-s.selections.sumCounts(), s.threshold, s.stripeCapacity) || unselectedBytes <= s.retryBytes {
		s.delay = sealDelay{}
		return
	}
	if !s.canStartPlan() {
		return
	}
	// Only a seal that is due by its size waits, and only while puts arrive and staging has space.
	mayWait := unselectedBytes >= s.threshold && s.term.Now() < s.window.idleAt && !s.hasBacklog()
	if mayWait && !s.delay.isOver(unselectedBytes-s.threshold, s.stripeCapacity, s.term.Now(), s.term.Scheduler.Random) {
		return
	}
	var payloadIndexes []uint64
	windowBytes, windowCount := 0, 0
	for _, payload := range s.state.ListPayloads() {
		if freeBytes := payload.LiveBytes - s.selections.sumPayloadBytes(payload.Ref.Index); freeBytes > 0 {
			payloadIndexes = append(payloadIndexes, payload.Ref.Index)
			windowBytes, windowCount = windowBytes+freeBytes, windowCount+payload.LiveCount
		}
		if windowBytes >= planWindowStripes*max(s.threshold, s.activeThreshold) || (windowCount >= planWindowStripes*sealTileCount && windowBytes >= s.minStripeBytes) {
			break
		}
	}
	s.runner.start(task{
		kind:   jobSealPlan,
		run:    func() error { return s.planSeals(payloadIndexes, unselectedBytes) },
		finish: func(error) { s.scheduleSeal() },
	})
}

func (s *Sealer) canStartPlan() bool {
	return s.runner.canStart(jobSealPlan) && s.runner.canStart(jobSeal) && s.runner.countRunning(jobSeal) < s.getJobLimit()
}

// listUnselectedTiles returns the tiles of listTiles that no running seal has.
func (s *Sealer) listUnselectedTiles(listTiles func() ([]*liveTile, error)) ([]*liveTile, error) {
	// Selections are read before the index, so that a tile which is sealed meanwhile is left out by one of them.
	s.runner.lockShared()
	selections := slices.Clone(s.selections)
	s.runner.unlockShared()
	staged, err := listTiles()
	return selections.removeSelected(staged), err
}

// planSeals packs the unselected tiles of payloads, and starts a job for each stripe.
func (s *Sealer) planSeals(payloadIndexes []uint64, unselectedBytes int) error {
	limits, err := s.relocator.chooseStripeLimits(device.CauseSeal)
	if err != nil {
		return err
	}
	staged, err := s.listUnselectedTiles(func() ([]*liveTile, error) { return s.relocator.listStagedTiles(payloadIndexes) })
	if err != nil {
		return err
	}
	stripes := s.packDueStripes(staged, limits)
	added := newSealSelections(stripes)

	s.runner.lock()
	defer s.runner.unlock()
	s.retryBytes = 0
	if len(stripes) == 0 {
		s.retryBytes = unselectedBytes + unselectedBytes/16
	}
	// A new seal can wait long for a node, and an outdated chunkstore.ErrFull would refuse puts meanwhile.
	if errors.Is(s.runner.getLastError(jobSeal), chunkstore.ErrFull) && !slices.ContainsFunc(s.term.Maps.GetMap().Nodes, isNearlyFull) {
		s.runner.clearLastError(jobSeal)
	}
	if s.getJobLimit() == 1 {
		stripes = stripes[:min(len(stripes), 1)] // The next plan takes the others.
	}
	s.startSeals(stripes, added, limits, func() {})
	return nil
}

// startSeals runs a job for each stripe, one after another if the job limit is 1. added has the selection of each stripe.
// The caller holds the runner's lock, and so does each job when it calls finishSeal.
func (s *Sealer) startSeals(stripes [][]*liveTile, added sealSelections, limits stripeLimits, finishSeal func()) {
	s.selections = append(s.selections, added[:len(stripes)]...)
	isSequential := s.getJobLimit() == 1
	var startJobs func(index int)
	startJobs = func(index int) {
		if index == len(stripes) {
			return
		}
		s.runner.start(task{kind: jobSeal, run: func() error {
			return s.term.RunWithoutHandover(func() error { return s.sealTiles(stripes[index], limits) })
		}, finish: func(error) {
			s.selections = slices.DeleteFunc(s.selections, func(selection *sealSelection) bool { return selection == added[index] })
			s.notifyProgress()
			s.retryBytes = 0
			finishSeal()
			if isSequential {
				startJobs(index + 1)
			}
			s.scheduleSeal()
		}})
		if !isSequential {
			startJobs(index + 1)
		}
	}
	startJobs(0)
}

// waitForPlannedSeals waits out the seals whose tiles are selected now, also those that have not started.
func (s *Sealer) waitForPlannedSeals() error {
	s.runner.lockShared()
	planned := slices.Clone(s.selections)
	s.runner.unlockShared()
	isPlanned := func(selection *sealSelection) bool { return slices.Contains(planned, selection) }
	return s.runner.waitUntil(func() bool { return !slices.ContainsFunc(s.selections, isPlanned) })
}

// notifyProgress wakes the puts that wait for staging capacity. The caller holds the runner's lock.
func (s *Sealer) notifyProgress() {
	s.progress.Set()
	s.progress = &sched.Event{}
}

// packDueStripes adapts the window to tiles, and packs them if they still exceed it. It seals a
// quarter of a wide window, because the cost of a plan follows the window's size.
func (s *Sealer) packDueStripes(tiles []*liveTile, limits stripeLimits) [][]*liveTile {
	identifySlides(tiles)
	interleavedCount := countInterleavedSlides(tiles)
	s.runner.lock()
	s.window.interleavedCount = interleavedCount
	activeThreshold := s.activeThreshold
	if !s.isUnderPressure {
		s.threshold = s.window.getSize(limits, s.term.Now())
	}
	threshold, pressureLimits := s.threshold, s.pressure.getLimits(limits)
	allowsPadding := s.isUnderPressure && s.pressure.getMinBytes(limits) < pressureLimits.getMinBytes()
	s.runner.unlock()
	if !isSealDue(sumSizes(tiles), len(tiles), threshold, limits.getCapacity()) {
		return nil
	}
	if sumSizes(tiles) < limits.getMinBytes() && threshold < limits.getMinBytes() {
		limits = pressureLimits
	}
	target := min(threshold, max(threshold*3/4, limits.getCapacity()))
	if activeThreshold > threshold {
		target = max(target, sumSizes(tiles)-planWindowStripes*threshold) // The next plan takes the others.
	}
	isEnough := func(restBytes, restCount int) bool { return !isSealDue(restBytes, restCount, target, target) }
	if stripes := s.packAuditSeparately(tiles, limits, isEnough); len(stripes) > 0 {
		return stripes
	}
	stripes := packOlderSlides(tiles, limits, isEnough)
	if len(stripes) == 0 && allowsPadding {
		stripes, _ = packRest(nil, tiles, limits)
	}
	return stripes
}

func (s *Sealer) sealTiles(tiles []*liveTile, limits stripeLimits) error {
	size := int64(sumSizes(tiles))
	s.term.SealMemory.Acquire(context.Background(), size, sched.Forever)
	defer s.term.SealMemory.Release(size)
	if s.term.IsStopped() {
		return replication.ErrNotLeader
	}
	readable, readErr := s.relocator.readStagedTiles(tiles, device.CauseSeal)
	if len(readable) < len(tiles) {
		// The stripe is packed again, so that it is still full.
		_, err := s.relocator.rewriteIntoStripes(readable, device.CauseSeal)
		return errors.Join(readErr, err)
	}
	written, err := s.relocator.writeStripe(readable, limits.geometry, device.CauseSeal, stripe.Paced)
	if err != nil {
		return err
	}
	return s.relocator.commitStripe(written, device.CauseSeal)
}

// scheduleRestage rewrites mostly dead payloads, whose few live tiles would otherwise pin journal
// space without ever filling a stripe. The caller holds the runner's lock.
func (s *Sealer) scheduleRestage(windowBytes int) {
	deadBytes := s.state.GetTotals().PinnedBytes - s.state.GetTotals().StagedBytes
	isDue := deadBytes > 2*windowBytes || (s.isUnderPressure && deadBytes > s.state.GetTotals().StagedBytes)
	if !isDue || !s.runner.canStart(jobRestage) {
		return
	}
	var sparse []uint64
	for _, payload := range s.state.ListPayloads() {
		if 4*payload.LiveBytes < payload.Ref.Size {
			sparse = append(sparse, payload.Ref.Index)
		}
	}
	if len(sparse) > 0 {
		s.runner.start(task{
			kind:   jobRestage,
			run:    func() error { return s.relocator.restagePayloads(sparse, device.CauseJournalMove) },
			finish: func(error) { s.scheduleSeal() },
		})
	}
}
