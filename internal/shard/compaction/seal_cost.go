package compaction

// GetSealCost returns the capacity bytes that recent seals have written for each logical byte, or 0 without any.
func (l *Ledger) GetSealCost() float64 {
	var logicalBytes, sealBytes int64
	for _, past := range l.intervals[:l.count] {
		logicalBytes += past.logicalBytes
		sealBytes += past.sealBytes
	}
	return float64(sealBytes) / float64(max(logicalBytes, 1))
}

// GetTurnover returns the logical bytes of one turnover, and GetBudget without the allowance for a first wave.
func (l *Ledger) GetTurnover(storedLogicalBytes int64) (logicalBytes, balance int64) {
	return l.getWindowSize(storedLogicalBytes), l.getWindowBudget(storedLogicalBytes)
}
