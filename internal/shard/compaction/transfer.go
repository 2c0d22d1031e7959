package compaction

// A shard's balance can move to another shard. The sum of all balances stays the same, and so does the limit of all time.

// GetShortfall returns the bytes that conditions.BalanceBytes lacks for the candidates that wait for nothing else.
func GetShortfall(candidates []Candidate, conditions Conditions) int64 {
	var cost int64
	for index := range candidates {
		if candidate := &candidates[index]; IsDue(candidate.TileBytes, candidate.LiveBytes) && conditions.isUnavoidable(candidate) {
			cost += candidate.estimateCost()
		}
	}
	if cost == 0 {
		return 0
	}
	return max(cost-conditions.BalanceBytes, 0)
}

// GetSurplus returns the part of the balance that exceeds the cost of rewriting liveBytes.
func (l *Ledger) GetSurplus(liveBytes int64) int64 { return max(l.balance-maxCostFactor*liveBytes, 0) }

// RecordTransfer adds receivedBytes, which is negative for the donor, to the balance. No turnover's budget grows by it.
func (l *Ledger) RecordTransfer(receivedBytes int64) { l.balance += receivedBytes }
