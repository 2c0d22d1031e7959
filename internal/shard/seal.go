package shard

import (
	"errors"
	"slices"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/device"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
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

// sealState is a leader's bookkeeping of seals. Nothing seals on a timer: a shard seals when it has
// staged threshold bytes, which is its sealWindow unless a journal is running out of room.
type sealState struct {
	planning  jobClass
	jobs      jobClass
	restaging jobClass

	// threshold is 0 until the first map has arrived.
	threshold       int
	window          sealWindow
	stripeCapacity  int
	minStripeBytes  int
	isUnderPressure bool
	// retryBytes is the unclaimed size that must be exceeded after a plan has filled no stripe.
	retryBytes int

	claims sealClaims
	// progress is set and replaced whenever a seal ends.
	progress *sched.Event
}

// updateSealThreshold lowers the threshold for as long as the pressure lasts, so that the shards
// with the most staged data seal first. The caller holds the mutex.
func (l *leader) updateSealThreshold(clusterMap *clustermap.Map, isUnderPressure bool) {
	const pressureDivisor = 4
	s := &l.sealing
	geometry, err := l.service.Stripes.ChooseGeometry(device.CauseSeal)
	if err != nil {
		geometry, _ = segment.ChooseGeometry(len(clusterMap.Nodes), len(clusterMap.Nodes))
	}
	limits := newStripeLimits(geometry, clusterMap)
	s.minStripeBytes, s.stripeCapacity, s.isUnderPressure = limits.getMinBytes(), limits.getCapacity(), isUnderPressure
	s.window.recordActivity(l.totals.logicalWritten, isUnderPressure, l.now())
	threshold := s.window.getSize(limits, l.now())
	if isUnderPressure && s.threshold > 0 {
		threshold = max(s.threshold/pressureDivisor, s.minStripeBytes)
	}
	if threshold != s.threshold || !s.isDue(l.stagedBytes, l.stagedCount) {
		s.threshold, s.retryBytes, s.planning.lastError, s.jobs.lastError = threshold, 0, nil, nil
	}
	l.scheduleRestage(max(threshold, s.stripeCapacity))
}

func (s *sealState) isDue(unclaimedBytes, unclaimedCount int) bool {
	countLimit := sealTileCount
	if s.threshold > s.stripeCapacity {
		countLimit *= 2
	}
	return unclaimedBytes >= s.threshold || unclaimedCount >= countLimit
}

// areSealsPostponed is true during a split, while staging has room. A child seals the staged tiles
// that it has copied, so the parent would write them in vain. The caller holds the mutex.
func (l *leader) areSealsPostponed() bool {
	return l.splitting.jobs.runningCount > 0 && !l.sealing.isUnderPressure && l.stagedBytes < maxStagedBytes/2 && l.stagedCount < maxStagedCount/2
}

// scheduleSeal starts planning stripes if enough is staged. The caller holds the mutex.
func (l *leader) scheduleSeal() {
	s := &l.sealing
	// A tile that is restaged during its seal is not relocated, and must be sealed again.
	if s.restaging.runningCount > 0 || l.areSealsPostponed() {
		return
	}
	unclaimedBytes := l.stagedBytes - s.claims.sumBytes()
	if s.threshold == 0 || !s.isDue(unclaimedBytes, l.stagedCount-s.claims.sumCounts()) || unclaimedBytes <= s.retryBytes ||
		!l.canStart(&s.planning, 1) || !l.canStart(&s.jobs, s.getJobLimit(&l.service.budget, l.stagedBytes, l.stagedCount)) {
		return
	}
	var payloadIndexes []uint64
	windowBytes, windowCount := 0, 0
	for _, payload := range l.listPayloads() {
		if freeBytes := payload.liveBytes - s.claims.sumPayloadBytes(payload.ref.Index); freeBytes > 0 {
			payloadIndexes = append(payloadIndexes, payload.ref.Index)
			windowBytes, windowCount = windowBytes+freeBytes, windowCount+payload.liveCount
		}
		if windowBytes >= planWindowStripes*s.threshold || (windowCount >= planWindowStripes*sealTileCount && windowBytes >= s.minStripeBytes) {
			break
		}
	}
	l.startJob(&s.planning, "seal", func() error { return l.planSeals(payloadIndexes, unclaimedBytes) }, l.scheduleSeal)
}

// planSeals packs the unclaimed tiles of payloads, and starts a job for each stripe.
func (l *leader) planSeals(payloadIndexes []uint64, unclaimedBytes int) error {
	limits, err := l.chooseStripeLimits(device.CauseSeal)
	if err != nil {
		return err
	}
	s := &l.sealing
	// Claims are read before the index, so that a tile which is sealed meanwhile is left out by one of them.
	l.mutex.RLock()
	claims := slices.Clone(s.claims)
	l.mutex.RUnlock()
	staged, err := l.listStagedTiles(payloadIndexes)
	if err != nil {
		return err
	}
	stripes := l.packDueStripes(claims.removeClaimed(staged), limits)
	added := make([]*sealClaim, len(stripes))
	for index, tiles := range stripes {
		added[index] = newSealClaim(tiles)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.retryBytes = 0
	if len(stripes) == 0 {
		s.retryBytes = unclaimedBytes + unclaimedBytes/16
	}
	// A new seal can wait long for a node, and an outdated chunkstore.ErrFull would refuse puts meanwhile.
	if errors.Is(s.jobs.lastError, chunkstore.ErrFull) && !slices.ContainsFunc(l.service.Maps.GetMap().Nodes, isNearlyFull) {
		s.jobs.lastError = nil
	}
	if s.getJobLimit(&l.service.budget, l.stagedBytes, l.stagedCount) == 1 {
		stripes = stripes[:min(len(stripes), 1)]
	}
	s.claims = append(s.claims, added[:len(stripes)]...)
	for index, tiles := range stripes {
		l.startJob(&s.jobs, "seal", func() error {
			return l.runWithoutHandover(func() error { return l.sealTiles(tiles, limits) })
		}, func() {
			s.claims = slices.DeleteFunc(s.claims, func(claim *sealClaim) bool { return claim == added[index] })
			s.progress.Set()
			s.progress, s.retryBytes = &sched.Event{}, 0
			l.scheduleSeal()
		})
	}
	return nil
}

func isNearlyFull(node clustermap.Node) bool {
	return node.State == clustermap.NodeUp && node.FillPercent >= compaction.PressureFillPercent
}

// packDueStripes adapts the window to tiles, and packs them if they still exceed it. It seals a
// quarter of a wide window, because the cost of a plan follows the window's size.
func (l *leader) packDueStripes(tiles []*liveTile, limits stripeLimits) [][]*liveTile {
	s := &l.sealing
	identifySlides(tiles)
	interleavedCount := countInterleavedSlides(tiles)
	l.mutex.Lock()
	s.window.interleavedCount = interleavedCount
	if !s.isUnderPressure {
		s.threshold = s.window.getSize(limits, l.now())
	}
	due := sealState{threshold: s.threshold, stripeCapacity: limits.getCapacity()}
	l.mutex.Unlock()
	if !due.isDue(sumSizes(tiles), len(tiles)) {
		return nil
	}
	target := sealState{threshold: min(due.threshold, max(due.threshold*3/4, due.stripeCapacity))}
	target.stripeCapacity = target.threshold
	return packOlderSlides(tiles, limits, func(restBytes, restCount int) bool { return !target.isDue(restBytes, restCount) })
}

func (l *leader) sealTiles(tiles []*liveTile, limits stripeLimits) error {
	size := int64(sumSizes(tiles))
	l.service.sealMemory.Acquire(background, size, sched.Forever)
	defer l.service.sealMemory.Release(size)
	if l.stopped.IsSet() {
		return replication.ErrNotLeader
	}
	readable, readErr := l.readStagedTiles(tiles, device.CauseSeal)
	if len(readable) < len(tiles) {
		// The stripe is packed again, so that it is still full.
		_, err := l.rewriteIntoStripes(readable, device.CauseSeal)
		return errors.Join(readErr, err)
	}
	written, err := l.writeStripe(readable, limits.geometry, device.CauseSeal, stripe.Paced)
	if err != nil {
		return err
	}
	return l.commitStripe(written, device.CauseSeal)
}

// rewriteIntoStripes relocates tiles into full stripes, and returns those that fill none.
func (l *leader) rewriteIntoStripes(tiles []*liveTile, cause device.Cause) ([]*liveTile, error) {
	stripes, rest, err := l.writeStripes(tiles, cause, stripe.Paced)
	for _, written := range stripes {
		err = errors.Join(err, l.commitStripe(written, cause))
	}
	return rest, err
}

// scheduleRestage rewrites mostly dead payloads, whose few live tiles would otherwise pin journal
// space without ever filling a stripe. The caller holds the mutex.
func (l *leader) scheduleRestage(windowBytes int) {
	s := &l.sealing
	deadBytes := l.pinnedBytes - l.stagedBytes
	isDue := deadBytes > 2*windowBytes || (s.isUnderPressure && deadBytes > l.stagedBytes)
	if !isDue || s.planning.runningCount > 0 || s.jobs.runningCount > 0 || !l.canStart(&s.restaging, 1) {
		return
	}
	var sparse []uint64
	for _, payload := range l.listPayloads() {
		if 4*payload.liveBytes < payload.ref.Size {
			sparse = append(sparse, payload.ref.Index)
		}
	}
	if len(sparse) > 0 {
		l.startJob(&s.restaging, "restage", func() error { return l.restagePayloads(sparse, device.CauseJournalMove) }, l.scheduleSeal)
	}
}

// waitForStagingRoom returns nil once the shard may stage more, or a refusal at deadline.
func (l *leader) waitForStagingRoom(deadline time.Duration) error {
	for {
		l.mutex.RLock()
		s := &l.sealing
		hasRoom := l.hasStagingRoom()
		// Staging bridges an outage, but must not accept what the capacity disks will never take.
		isFull := l.isFull()
		progress := s.progress
		l.mutex.RUnlock()
		if hasRoom && !isFull {
			return nil
		}
		if isFull || !progress.Wait(background, l.service.Scheduler, deadline-l.now()) {
			return l.explainFullStaging()
		}
	}
}

// isFull reports whether puts are refused for lack of capacity. The caller holds the mutex.
func (l *leader) isFull() bool {
	s := &l.sealing
	return l.stagedBytes >= min(s.threshold, s.stripeCapacity) && errors.Is(s.getLastError(), chunkstore.ErrFull)
}

func (s *sealState) getLastError() error {
	if s.planning.lastError != nil {
		return s.planning.lastError
	}
	return s.jobs.lastError
}

// explainFullStaging returns the refusal for a put that staging has no room for.
func (l *leader) explainFullStaging() error {
	l.mutex.RLock()
	err := l.sealing.getLastError()
	l.mutex.RUnlock()
	if err == nil {
		// Other shards may have filled the journals, before this one has tried a seal.
		_, err = l.service.Stripes.ChooseGeometry(device.CauseSeal)
	}
	if err == nil {
		return protocol.NewError(protocol.StatusOverloaded, "staging of shard %d is full: writes arrive faster than they are sealed", l.id)
	}
	return l.explainSealFailure(err)
}

func (l *leader) explainSealFailure(err error) error {
	status := protocol.StatusUnavailable
	if errors.Is(err, chunkstore.ErrFull) {
		status = protocol.StatusFull
	} else if errors.Is(err, chunkstore.ErrBusy) {
		status = protocol.StatusOverloaded
	}
	return protocol.NewError(status, "shard %d cannot seal: %v", l.id, err)
}
