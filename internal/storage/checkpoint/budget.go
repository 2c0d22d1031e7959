package checkpoint

import "time"

const (
	// Checkpoints may spend budgetShare of what seals leave of budgetRatio.
	budgetRatio, budgetShare = 1.9, 0.75
	// reservePercent of a turnover can be saved for runs although compaction has spent the shard's ledger.
	reservePercent = 4
	// minAllowance and allowanceRate, in bytes a second, let a shard of empty tiles have checkpoints.
	minAllowance, allowanceRate = 64 << 10, 1 << 10
)

// Usage is the input of a Budget.
type Usage struct {
	// SealCost is the capacity bytes of a sealed byte.
	SealCost float64
	// LogicalBytes is all that was written, and SpentBytes what all runs have stored beyond SmallestRunSize each.
	LogicalBytes, SpentBytes int64
	// TurnoverBytes is the size of the last turnover, and TurnoverBalance what its seals have earned and nothing has spent.
	TurnoverBytes, TurnoverBalance int64
	LiveBytes, StagedBytes         int64
	// Age is the time since the last run.
	Age time.Duration
	// IsLoadStopped lifts the limit of the turnover, which would never end.
	IsLoadStopped bool
}

// Budget keeps seals and checkpoints together within the write budget of all time and of each turnover, even if keys
// and attributes outweigh the tiles. The zero value is ready, and belongs to one term.
type Budget struct {
	previous Usage
	// reserveBytes is what recent writes have earned for checkpoints, less recent runs.
	reserveBytes int64
	// inheritedBytes is a lower bound of the tiles that came from a split or a recovery, which Usage.LogicalBytes omits.
	inheritedBytes int64
}

// GetAllowance returns the bytes that the next run may store.
func (b *Budget) GetAllowance(usage Usage) int64 {
	// The turnover has the peak of the stored bytes, so deletes remove no earnings.
	b.inheritedBytes = max(b.inheritedBytes, max(usage.TurnoverBytes, usage.LiveBytes)-usage.LogicalBytes)
	usage.LogicalBytes += b.inheritedBytes
	computeEarned := func(logicalBytes int64) int64 {
		return int64(budgetShare * max(budgetRatio-usage.SealCost, 0) * float64(logicalBytes))
	}
	b.reserveBytes += computeEarned(max(usage.LogicalBytes-b.previous.LogicalBytes, 0)) - (usage.SpentBytes - b.previous.SpentBytes)
	b.reserveBytes, b.previous = min(b.reserveBytes, usage.TurnoverBytes*reservePercent/100), usage
	fundedBytes := computeEarned(usage.LogicalBytes) - usage.SpentBytes
	if !usage.IsLoadStopped {
		fundedBytes = min(fundedBytes, max(usage.TurnoverBalance+computeEarned(usage.StagedBytes), b.reserveBytes))
	}
	return max(fundedBytes, 0) + minAllowance + allowanceRate*int64(usage.Age/time.Second)
}
