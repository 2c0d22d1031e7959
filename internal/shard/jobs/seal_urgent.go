package jobs

import (
	"slices"
	"time"

	"stripeseal/internal/device"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/tile"
)

// The urgent tiles of state.View.ListUrgentKeys are sealed before each checkpoint, even if they fill no stripe.
// See journal/bug-staged-tile-loses-sealed-content.md.

const (
	// These seals may pad their stripes by one byte for each logicalBytesPerPaddingByte, and save up maxPaddingCredit.
	logicalBytesPerPaddingByte = 32
	maxPaddingCredit           = 1 << 20
	// urgentSealTimeout bounds the delay of a checkpoint.
	urgentSealTimeout = 2 * time.Second
	// urgentSealInterval is the time after which urgent tiles are sealed without a checkpoint that is due.
	urgentSealInterval = 30 * time.Second
)

// urgentSeals is the state of a Sealer for urgent tiles. The runner's lock guards it.
type urgentSeals struct {
	// spentPaddingBytes includes the credit that has exceeded maxPaddingCredit.
	spentPaddingBytes int64
	dueAt             time.Duration
	// taskCount is the number of running plans and seals.
	taskCount int
}

// scheduleUrgentSeal seals the urgent tiles that no checkpoint has waited for. The caller holds the runner's lock.
func (s *Sealer) scheduleUrgentSeal() {
	if now := s.term.Now(); s.urgent.dueAt == 0 || !s.state.HasUrgentKeys() {
		s.urgent.dueAt = now + urgentSealInterval
	} else if now >= s.urgent.dueAt {
		s.startUrgentSeal()
	}
}

// sealUrgentTiles returns once the tiles that are urgent now are sealed or cannot be, or after urgentSealTimeout.
func (s *Sealer) sealUrgentTiles() error {
	deadline, isStarted := s.term.Now()+urgentSealTimeout, false
	return s.runner.waitUntil(func() bool {
		isStarted = isStarted || s.startUrgentSeal()
		return isStarted && s.urgent.taskCount == 0 || s.term.Now() >= deadline
	})
}

// startUrgentSeal returns false if it must wait for another job. The caller holds the runner's lock.
func (s *Sealer) startUrgentSeal() bool {
	if !s.state.HasUrgentKeys() || s.areSealsPostponed() || slices.ContainsFunc(s.term.Maps.GetMap().Nodes, isNearlyFull) {
		return true
	}
	if s.urgent.taskCount > 0 || !s.canStartPlan() {
		return false
	}
	keys := s.state.ListUrgentKeys()
	s.urgent.dueAt, s.urgent.taskCount = s.term.Now()+urgentSealInterval, 1
	s.runner.start(task{kind: jobSealPlan, run: func() error { return s.planUrgentSeals(keys) }, finish: func(error) {
		s.urgent.taskCount--
		s.scheduleSeal()
	}})
	return true
}

// planUrgentSeals packs the unselected staged tiles of keys, and starts a job for each stripe.
func (s *Sealer) planUrgentSeals(keys []tile.RoutingKey) error {
	limits, err := s.relocator.chooseStripeLimits(device.CauseSeal)
	if err != nil {
		return err
	}
	slices.Sort(keys)
	tiles, err := s.listUnselectedTiles(func() (staged []*liveTile, err error) {
		err = s.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
			for _, key := range keys {
				if entry, isFound := index.FindEntry(key); isFound && entry.Location.IsStaged() {
					staged = append(staged, newLiveTile(key, entry))
				}
			}
		})
		return staged, err
	})
	if err != nil {
		return err
	}
	identifySlides(tiles)
	stripes, rest := packStripes(tiles, limits, func(int, int) bool { return false })

	s.runner.lock()
	defer s.runner.unlock()
	if len(rest) > 0 && s.spendPadding(int64(limits.geometry.GetWidth()*device.BlockSize)) {
		stripes, _ = packRest(stripes, rest, limits)
	}
	s.urgent.taskCount += s.startSeals(stripes, newSealSelections(stripes), limits, func() { s.urgent.taskCount-- })
	return nil
}

// spendPadding takes size bytes from the credit, if it has them. The caller holds the runner's lock.
func (s *Sealer) spendPadding(size int64) bool {
	totals := s.state.GetTotals()
	earnedBytes := max(totals.LogicalWritten, totals.LiveBytes) / logicalBytesPerPaddingByte
	spentBytes := max(s.urgent.spentPaddingBytes, earnedBytes-maxPaddingCredit) + size
	if spentBytes > earnedBytes {
		return false
	}
	s.urgent.spentPaddingBytes = spentBytes
	return true
}
