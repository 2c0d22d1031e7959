package admission

import (
	"sync"
	"time"
)

// Avoidance is one kind of extra work by which a node avoids waiting for a live node. Work that replaces a dead
// node is not optional, and is not charged.
type Avoidance int

const (
	// AvoidByPrecaution stages copies because followers have been slow, or when copies would wait for a late one too.
	AvoidByPrecaution Avoidance = iota
	// AvoidByDecode reads other chunks or fragments in place of a late one.
	AvoidByDecode
	// AvoidByBulkDecode is AvoidByDecode for a scan or a sample.
	AvoidByBulkDecode
	// AvoidByTransfer moves a leadership that could stay.
	AvoidByTransfer
	// AvoidByCopy stages a payload as copies, or a second time, because a follower is late.
	AvoidByCopy
	// AvoidanceCount is the number of kinds.
	AvoidanceCount
)

const (
	// RequestCost is the cost of one request to a peer or a disk, without its bytes. Costs are in bytes.
	RequestCost = 16 << 10
	// TransferCost is the cost of one leadership transfer.
	TransferCost = 64 * RequestCost
	// Ordinary work earns its cost divided by avoidanceShareDivisor.
	avoidanceShareDivisor = 4
	// avoidanceBaseRate is the credit per second that needs no ordinary work.
	avoidanceBaseRate = 64 * RequestCost
	// maxAvoidanceCredit covers the requests that are in flight when a node becomes slow.
	maxAvoidanceCredit = 2048 * RequestCost
)

// avoidanceReserves is the credit that each kind leaves to the later ones, so that frequent decodes cannot starve them.
var avoidanceReserves = [AvoidanceCount]int64{
	AvoidByPrecaution: maxAvoidanceCredit * 7 / 8, AvoidByBulkDecode: maxAvoidanceCredit * 7 / 8,
	AvoidByDecode: maxAvoidanceCredit / 2, AvoidByTransfer: maxAvoidanceCredit / 4,
}

var avoidanceNames = [AvoidanceCount]string{"precaution", "decode", "bulk_decode", "transfer", "copy"}

func (a Avoidance) String() string { return avoidanceNames[a] }

// AvoidanceCounts has the cost that each kind was granted and denied since the node started.
type AvoidanceCounts struct{ Granted, Denied [AvoidanceCount]int64 }

// AvoidanceBudget bounds a node's extra work to a share of its ordinary work, so that overload, which makes every
// node seem slow, does not multiply the load. The zero value has all its credit, and a nil budget grants everything.
// Its lock is a leaf. See journal/decisions/avoidance-budget.md.
type AvoidanceBudget struct {
	mutex sync.Mutex
	// debt is maxAvoidanceCredit minus the credit at updatedAt.
	debt      int64
	updatedAt time.Duration
	counts    AvoidanceCounts
}

// EarnCredit records ordinary work for clients: requestCount requests with size bytes in all.
func (b *AvoidanceBudget) EarnCredit(requestCount, size int) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.debt = max(b.debt-int64(requestCount*RequestCost+size)/avoidanceShareDivisor, 0)
}

// TakeCredit reports whether kind has any credit at the monotonic time now, and charges all of cost if so.
func (b *AvoidanceBudget) TakeCredit(kind Avoidance, cost int, now time.Duration) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now > b.updatedAt {
		b.debt, b.updatedAt = max(b.debt-int64((now-b.updatedAt).Seconds()*avoidanceBaseRate), 0), now
	}
	if maxAvoidanceCredit-b.debt <= avoidanceReserves[kind] {
		b.counts.Denied[kind] += int64(cost)
		return false
	}
	b.debt += int64(cost)
	b.counts.Granted[kind] += int64(cost)
	return true
}

// GetCounts returns the budget's counters.
func (b *AvoidanceBudget) GetCounts() AvoidanceCounts {
	if b == nil {
		return AvoidanceCounts{}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.counts
}
