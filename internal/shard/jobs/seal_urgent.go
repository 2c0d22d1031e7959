package jobs

import (
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
)

// The urgent tiles of state.View.ListUrgentKeys are sealed before each checkpoint, even if they fill no stripe.
// The pacing of checkpoints thus bounds the padding. See journal/bugs/space/staged-tile-loses-sealed-content.md.

const (
	// urgentSealTimeout bounds the delay of a checkpoint.
	urgentSealTimeout = 2 * time.Second
	// Without a checkpoint, urgent tiles are sealed after urgentSealInterval, or after maxUrgentSealInterval while one is pending.
	urgentSealInterval    = 30 * time.Second
	maxUrgentSealInterval = checkpoint.MaxDelay + urgentSealInterval
)

// urgentSeals is the state of a Sealer for urgent tiles. The runner's lock guards it.
type urgentSeals struct {
	// waitingSince is the last time without urgent tiles, or the start of the last plan.
	waitingSince time.Duration
	// taskCount is the number of unfinished plans and seals.
	taskCount int
}

// scheduleUrgentSeal seals the urgent tiles that no checkpoint has waited for. The caller holds the runner's lock.
func (s *Sealer) scheduleUrgentSeal() {
	interval := urgentSealInterval
	if s.state.GetCheckpointStatus().UrgentIndex > s.retention.getCheckpointedIndex() {
		interval = maxUrgentSealInterval
	}
	if now := s.term.Now(); s.urgent.waitingSince == 0 || !s.state.HasUrgentKeys() {
		s.urgent.waitingSince = now
	} else if now >= s.urgent.waitingSince+interval {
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
	if !s.state.HasUrgentKeys() {
		return true
	}
	if s.urgent.taskCount > 0 || !s.canStartPlan() {
		return false
	}
	keys := s.state.ListUrgentKeys()
	s.urgent.waitingSince, s.urgent.taskCount = s.term.Now(), 1
	s.runner.start(task{kind: jobSealPlan, run: func() error { return s.planUrgentSeals(keys) }, finish: func(error) {
		s.urgent.taskCount--
		s.scheduleSeal()
	}})
	return true
}

// planUrgentSeals packs the unselected staged tiles of keys, and starts the seals of all their stripes.
func (s *Sealer) planUrgentSeals(keys []tile.RoutingKey) error {
	limits, err := s.relocator.chooseStripeLimits(device.CauseSeal)
	if err != nil {
		return nil // No seal is due, so puts must not be refused for it.
	}
	slices.Sort(keys)
	tiles, err := s.listUnselectedTiles(func() (staged []*liveTile, err error) {
		err = s.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
			for _, key := range keys {
				if entry, isFound := index.FindEntry(key); isFound && entry.Location.IsStaged() && !isOnlyPiece(index, s.state.GetRange(), key) {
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
	if len(rest) > 0 {
		stripes, _ = packRest(stripes, rest, limits)
	}

	s.runner.lock()
	defer s.runner.unlock()
	s.urgent.taskCount += len(stripes)
	s.startSeals(stripes, newSealSelections(stripes), limits, func() { s.urgent.taskCount-- })
	return nil
}

// isOnlyPiece reports whether key is a piece whose upload has no other and no table. A completion copies it into a
// tile, so a seal would write its content twice.
func isOnlyPiece(index *tileindex.Reader, keys tile.Range, key tile.RoutingKey) bool {
	upload := key.GetLocality()
	if !tile.IsObjectContent(key.Split()) || !keys.Contains(upload) || !keys.Contains(tile.GetPrefixEnd(upload)) {
		return false
	}
	for isValid := index.Seek(upload); isValid && strings.HasPrefix(string(index.GetKey()), string(upload)); isValid = index.Next() {
		if other := index.GetKey(); other != key && tile.IsObjectContent(other.Split()) {
			return false
		}
	}
	return true
}
