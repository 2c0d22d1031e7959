package sequencer

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// runningSet indexes running writes, so that the cost of a write of one key does not grow with their number.
// Its zero value is empty.
type runningSet struct {
	byID map[protocol.RequestID]*runningWrite
	// byKey has the last write of only that key, and batches all other writes.
	byKey   map[tile.RoutingKey]*runningWrite
	batches []*runningWrite
	// expiring includes each write whose expiresAt is not sched.Forever.
	expiring   []*runningWrite
	lastNumber uint64
	// overlapping is the last result of listOverlapping.
	overlapping []*runningWrite
}

func (s *runningSet) add(added *runningWrite) {
	if s.byID == nil {
		s.byID, s.byKey = map[protocol.RequestID]*runningWrite{}, map[tile.RoutingKey]*runningWrite{}
	}
	s.lastNumber++
	added.number, s.byID[added.id] = s.lastNumber, added
	if len(added.keys) == 1 {
		added.next, s.byKey[added.keys[0]] = s.byKey[added.keys[0]], added
	} else {
		s.batches = append(s.batches, added)
	}
}

func (s *runningSet) remove(removed *runningWrite) {
	delete(s.byID, removed.id)
	removed.expiresAt = sched.Forever // This takes it out of expiring.
	if len(removed.keys) != 1 {
		s.batches = slices.DeleteFunc(s.batches, func(batch *runningWrite) bool { return batch == removed })
		return
	}
	switch key := removed.keys[0]; {
	case s.byKey[key] != removed:
		later := s.byKey[key]
		for later.next != removed {
			later = later.next
		}
		later.next = removed.next
	case removed.next != nil:
		s.byKey[key] = removed.next
	default:
		delete(s.byKey, key)
	}
}

func (s *runningSet) addExpiring(expiring *runningWrite) { s.expiring = append(s.expiring, expiring) }

func (s *runningSet) removeExpired(now time.Duration) {
	s.expiring = slices.DeleteFunc(s.expiring, func(running *runningWrite) bool {
		if running.expiresAt <= now {
			s.remove(running)
		}
		return running.expiresAt == sched.Forever
	})
}

// listOverlapping returns the writes that have any of keys, in the order of their arrival. The result is valid until the next call.
func (s *runningSet) listOverlapping(keys []tile.RoutingKey) []*runningWrite {
	clear(s.overlapping)
	found := s.overlapping[:0]
	for _, key := range keys {
		for running := s.byKey[key]; running != nil; running = running.next {
			found = append(found, running)
		}
	}
	for _, batch := range s.batches {
		if slices.ContainsFunc(keys, batch.contains) {
			found = append(found, batch)
		}
	}
	slices.SortFunc(found, func(a, b *runningWrite) int { return cmp.Compare(a.number, b.number) })
	s.overlapping = found
	return found
}
