package replication

import (
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// Under overload, an election replaces one slow leader with another, and adds work. These rules keep a leader while an
// election would not help. See journal/decisions/avoidance-budget.md.

const (
	// A silence that ends raises its peer's margin by at most maxMarginStep ticks, up to maxMarginTicks. That limit keeps
	// a failover under 1.5 s.
	maxMarginStep, maxMarginTicks = 3, 6
	// marginDecayTicks lower a margin by one tick.
	marginDecayTicks = 20
	// A peer that has been silent for outageTicks has failed, and is not just slow.
	outageTicks = 20
)

// timeoutMargin is the ticks that the timeout would have needed beyond baseTimeoutTicks, to be twice a peer's recent silences.
type timeoutMargin struct{ expiryTick int64 }

func (m *timeoutMargin) getTicks(tick int64) int64 {
	return max(m.expiryTick-tick+marginDecayTicks-1, 0) / marginDecayTicks
}

func (m *timeoutMargin) addSilence(silentTicks, tick int64) {
	if neededTicks := 2*silentTicks - baseTimeoutTicks; neededTicks > 0 && silentTicks < outageTicks {
		m.expiryTick = max(m.expiryTick, tick+marginDecayTicks*min(neededTicks, m.getTicks(tick)+maxMarginStep, maxMarginTicks))
	}
}

// findCommonMargin returns a margin that more peers need than may fail. Fewer slow peers are replaced as fast as ever.
func findCommonMargin(margins []int64) int64 {
	if slices.Sort(margins); len(margins) > toleratedFailureCount {
		return margins[len(margins)-1-toleratedFailureCount]
	}
	return 0
}

// isIrreplaceable reports whether a leader without a live quorum waits for a silent follower, because the other voters
// have failed so that no successor could be elected. If one is, the live follower reports its term.
func (r *replica) isIrreplaceable(tick int64) bool {
	table := r.table.Load()
	live := table.getLiveSet()
	recent := live
	for index, p := range table.peers {
		if tick-p.livenessTick.Load() < outageTicks && !p.isUnreachable() {
			recent |= 1 << index
		}
	}
	return (live&table.voters).getCount() >= clustermap.QuorumSize-1 && table.hasQuorum(recent) && !table.hasQuorum(recent&^table.self)
}
