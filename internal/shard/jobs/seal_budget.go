package jobs

import "errors"

// A stripe is wasted if its leader, one of its nodes or its fence fails before it is committed. The
// write budget therefore limits the stripes in flight. Beyond that limit, uploads are staged, and a
// shard seals one stripe at a time. See journal/decisions/abandoned-stripes.md.

var errBudgetSpent = errors.New("abandoned stripes have spent the write budget")

// reserveSeal admits stripes with size content bytes until release is called, or returns errBudgetSpent.
func (b *Budget) reserveSeal(size int64) (release func(), err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.share.AdmitsSeals(b.sealingBytes + size) {
		return nil, errBudgetSpent
	}
	b.sealingBytes += size
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.sealingBytes -= size
	}, nil
}

// getJobLimit returns the number of stripes that a shard may seal at a time. The write budget does
// not limit a shard whose staging fills up, because that would refuse puts.
func (s *Sealer) getJobLimit() int {
	allowance, totals := s.node.Budget.getAvailable(), s.state.GetTotals()
	if s.hasBacklog() || allowance.AdmitsSeals(maxSealJobs*int64(s.stripeCapacity)) ||
		!allowance.IsAfterFailure && areSealsBehind(totals.StagedBytes, totals.StagedCount, max(s.threshold, s.stripeCapacity)) {
		return maxSealJobs
	}
	return 1
}

// areSealsBehind reports whether sequential seals have fallen behind the puts of tiny tiles. Their keys alone can
// spend most of the write budget, so that its limit would last as long as the load.
func areSealsBehind(stagedBytes, stagedCount, windowBytes int) bool {
	return stagedCount >= sealTileCount && stagedBytes >= 2*maxSealJobs*windowBytes
}
