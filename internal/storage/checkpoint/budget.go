package checkpoint

import "time"

const (
	// Checkpoints may spend budgetShare of what seals leave of budgetRatio.
	budgetRatio, budgetShare = 1.9, 0.75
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
	StagedBytes                    int64
	// Age is the time since the last run.
	Age time.Duration
	// IsLoadStopped lifts the limit of the turnover, which would never end.
	IsLoadStopped bool
}

// GetAllowance returns the bytes that the next run may store.
func (usage Usage) GetAllowance() int64 {
	computeEarned := func(logicalBytes int64) int64 {
		return int64(budgetShare * max(budgetRatio-usage.SealCost, 0) * float64(logicalBytes))
	}
	fundedBytes := computeEarned(usage.LogicalBytes) - usage.SpentBytes
	if !usage.IsLoadStopped {
		fundedBytes = min(fundedBytes, usage.TurnoverBalance+computeEarned(usage.StagedBytes))
	}
	return max(fundedBytes, 0) + minAllowance + allowanceRate*int64(usage.Age/time.Second)
}
