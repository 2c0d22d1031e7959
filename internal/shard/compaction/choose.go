package compaction

import (
	"cmp"
	"slices"
	"time"

	"stripeseal/internal/storage/device"
)

const (
	// PressureFillPercent is the fill level from which due segments are compacted over budget.
	PressureFillPercent = 85
	// CriticalFillPercent is the fill level from which that extends to segments that are at least
	// one fifth dead, and none is deferred.
	CriticalFillPercent = 90
	// MaxVictimCount is the largest number of segments in one job.
	MaxVictimCount = 32

	criticalDeadFraction = 0.2
	// maxSelfPayingFraction bounds dead space even if sealing alone exhausts the budget.
	maxSelfPayingFraction = 0.95
	// maxDeadFractionSpread keeps a job from spending the budget on poor victims to fill a stripe.
	maxDeadFractionSpread = 0.1

	// A segment that is remnantDeadFraction dead is cheap to compact by mistake, so it waits less.
	remnantDeadFraction = 0.9
	remnantQuietDivisor = 5

	minDeferral  = 2 * time.Second
	maxQuietTime = time.Minute
)

// Candidate is a segment that has both live and dead tiles.
type Candidate struct {
	// TileBytes is the size of all its tiles, and LiveBytes that of the live ones.
	TileBytes, LiveBytes int
	// StoredBytes is its size on capacity disks, and PaddingBytes the part of that which padding and its parity take.
	StoredBytes, PaddingBytes int
	// SinceLastDelete is the time since a tile of its slide was deleted, SinceDue the time since IsDue
	// became true, and Age the time since it was written.
	SinceLastDelete, SinceDue, Age time.Duration
}

// Conditions is the state of the shard and the cluster.
type Conditions struct {
	// BudgetBytes is the result of Ledger.GetBudget, and Cluster the node's part of a ClusterBudget.
	BudgetBytes int64
	Cluster     Allowance
	// BalanceBytes is the result of Ledger.GetBalance.
	BalanceBytes int64
	// StripeCapacity is the tile bytes that fit one stripe beside their directory. Survivors under
	// MinStripeBytes get a stripe with smaller chunks.
	StripeCapacity, MinStripeBytes int
	// MinJobBytes is the result of GetMinJobBytes.
	MinJobBytes int
	ReclaimTime time.Duration
	FillPercent int
}

// GetMinJobBytes returns the live bytes below which a job's fixed cost matters: the headers and padding of its chunks,
// and a checkpoint. A smaller job takes poorer victims too, and waits for the budget to fund them until it is overdue.
func GetMinJobBytes(stripeCapacity int) int { return min(stripeCapacity*3/4, 512<<10) }

// IsDue reports whether a segment is at least one third dead.
func IsDue(tileBytes, liveBytes int) bool {
	return tileBytes > 0 && 3*(tileBytes-liveBytes) >= tileBytes
}

func (c *Candidate) getDeadFraction() float64 { return 1 - float64(c.LiveBytes)/float64(c.TileBytes) }

// estimateCost returns the capacity-disk bytes that rewriting the live tiles takes.
func (c *Candidate) estimateCost() int64 {
	return int64(c.StoredBytes) * int64(c.LiveBytes) / int64(c.TileBytes)
}

// isSelfPaying reports whether the dead tiles have earned the cost of the whole segment, so that
// compacting only such segments keeps to the budget in the long run.
func (c *Candidate) isSelfPaying() bool {
	return c.isPaidBy(c.TileBytes-c.LiveBytes) || c.getDeadFraction() >= maxSelfPayingFraction
}

func (c *Candidate) isPaidBy(tileBytes int) bool {
	return computeEarned(int64(tileBytes)) >= int64(c.StoredBytes)
}

// getQuietTime returns the time without a delete after which a study's deletion counts as over.
func (c *Conditions) getQuietTime() time.Duration { return min(c.ReclaimTime/120, maxQuietTime) }

// isBeingDeleted reports whether a segment is deferred because its deletes continue. One that is not
// self-paying would spend the budget that its survivors need later. For the others the deferral is
// relative to the age, so that it ends at any rate of turnover. It covers a study whose deletion
// takes up to three times as long as the segment had existed before.
func (c *Conditions) isBeingDeleted(candidate *Candidate) bool {
	quietTime := c.getQuietTime()
	if candidate.getDeadFraction() >= remnantDeadFraction {
		quietTime /= remnantQuietDivisor
	}
	if candidate.SinceLastDelete >= quietTime || candidate.SinceDue >= c.ReclaimTime/4 {
		return false
	}
	isAvoidable := !candidate.isSelfPaying() && c.FillPercent < PressureFillPercent
	return isAvoidable || candidate.SinceDue < max(candidate.Age/2, minDeferral)
}

func (c *Conditions) isOverdue(candidate *Candidate) bool {
	return candidate.SinceDue >= c.ReclaimTime/2
}

// isUnavoidable reports whether the compaction of candidate waits neither for deletes nor for the cluster's budget.
func (c *Conditions) isUnavoidable(candidate *Candidate) bool {
	return c.isOverdue(candidate) && c.Cluster.IsLoadStopped
}

// isFunded reports whether a job that includes candidate may write jobCost bytes.
func (c *Conditions) isFunded(candidate *Candidate, jobCost int64) bool {
	isOverdue, isSelfPaying := c.isOverdue(candidate), candidate.isSelfPaying()
	switch {
	case c.isUnavoidable(candidate):
		// No further turnover repeats the padding, so the dead share that the manual states is enough.
		unpadded := *candidate
		unpadded.StoredBytes -= candidate.PaddingBytes
		return unpadded.isSelfPaying() || jobCost <= max(c.BudgetBytes, c.BalanceBytes)
	case jobCost > c.BudgetBytes && !isSelfPaying:
		return false
	case isOverdue && isSelfPaying:
		// A cluster that seals only segments which cost more than they earn never has a budget.
		return jobCost <= c.Cluster.OverdueBytes || !candidate.isPaidBy(candidate.TileBytes)
	}
	return jobCost <= c.Cluster.Bytes
}

// Choose returns the victims of the next job, as indexes in candidates, or none. Their live bytes
// fit one stripe unless there is only one. The cause is device.CausePressure if the job is forced
// over budget, and otherwise device.CauseCompaction. Candidates that are not due matter only from
// CriticalFillPercent up.
func Choose(candidates []Candidate, conditions Conditions) (indexes []int, cause device.Cause) {
	indexes = packJob(candidates, &conditions, func(candidate *Candidate) bool {
		return IsDue(candidate.TileBytes, candidate.LiveBytes) && !conditions.isBeingDeleted(candidate)
	}, conditions.isFunded)
	if len(indexes) > 0 || conditions.FillPercent < PressureFillPercent {
		return indexes, device.CauseCompaction
	}
	indexes = packJob(candidates, &conditions, func(candidate *Candidate) bool {
		if conditions.FillPercent >= CriticalFillPercent {
			return candidate.getDeadFraction() >= criticalDeadFraction
		}
		return IsDue(candidate.TileBytes, candidate.LiveBytes) && !conditions.isBeingDeleted(candidate)
	}, func(*Candidate, int64) bool { return true })
	if len(indexes) == 0 {
		return nil, device.CauseCompaction
	}
	return indexes, device.CausePressure
}

// packJob fills one stripe with eligible candidates, deadest first. jobCost includes the candidate.
func packJob(candidates []Candidate, conditions *Conditions, isEligible func(*Candidate) bool, isFunded func(candidate *Candidate, jobCost int64) bool) []int {
	var eligible []int
	for index := range candidates {
		if candidate := &candidates[index]; candidate.TileBytes > 0 && isEligible(candidate) && isFunded(candidate, candidate.estimateCost()) {
			eligible = append(eligible, index)
		}
	}
	slices.SortStableFunc(eligible, func(a, b int) int {
		return cmp.Compare(candidates[b].getDeadFraction(), candidates[a].getDeadFraction())
	})
	var victims []int
	var liveBytes int
	var cost int64
	var lacksBudget, hasOverdueVictim bool
	for _, index := range eligible {
		candidate := &candidates[index]
		// The next job would take an unavoidable candidate at once, and every stripe costs padding.
		isPoor := !conditions.isUnavoidable(candidate) && candidate.getDeadFraction() < candidates[eligible[0]].getDeadFraction()-maxDeadFractionSpread
		if len(victims) == MaxVictimCount || (isPoor && liveBytes >= max(conditions.MinStripeBytes, conditions.MinJobBytes) && len(victims) > 0) {
			break
		}
		switch {
		case len(victims) > 0 && liveBytes+candidate.LiveBytes > conditions.StripeCapacity:
		case len(victims) > 0 && !isFunded(candidate, cost+candidate.estimateCost()):
			lacksBudget = true
		default:
			victims, liveBytes, cost = append(victims, index), liveBytes+candidate.LiveBytes, cost+candidate.estimateCost()
			hasOverdueVictim = hasOverdueVictim || conditions.isOverdue(candidate)
		}
	}
	if lacksBudget && liveBytes < conditions.MinJobBytes && !hasOverdueVictim {
		return nil
	}
	return victims
}
