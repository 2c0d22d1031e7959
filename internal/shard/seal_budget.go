package shard

import "errors"

// A stripe is wasted if its leader, one of its nodes or its fence fails before it is committed. The
// write budget therefore limits the direct seals in flight. See journal/abandoned-stripes.md.

var errBudgetSpent = errors.New("abandoned stripes have spent the write budget")

// reserveSeal admits stripes with size content bytes until release is called, or returns errBudgetSpent.
func (b *nodeBudget) reserveSeal(size int64) (release func(), err error) {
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
