package stripe

import "sync"

const (
	// Duplicates of slow chunks add at most 2% to the chunks written, after a burst.
	writeHedgeCost    = 50
	maxWriteHedgeDebt = 32 * writeHedgeCost
)

// hedgeBudget limits duplicate requests to a share of the completed ones.
type hedgeBudget struct {
	mutex sync.Mutex
	debt  int
}

// earnCredit is called for each completed request.
func (b *hedgeBudget) earnCredit() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-1, 0)
}

// takeCredit reports whether the debt is below maxDebt, and charges cost if so.
func (b *hedgeBudget) takeCredit(cost, maxDebt int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.debt >= maxDebt {
		return false
	}
	b.debt += cost
	return true
}
