package admission

import (
	"testing"
	"time"
)

func TestAvoidanceIsBoundedByOrdinaryWork(t *testing.T) {
	const requestCount, duration, decodeCost = 100_000, 100 * time.Second, 8 * RequestCost
	var budget AvoidanceBudget
	for index := range requestCount {
		now := duration / requestCount * time.Duration(index)
		budget.EarnCredit(1, 0)
		budget.TakeCredit(AvoidByDecode, decodeCost, now)
		if index%1000 == 0 && !budget.TakeCredit(AvoidByTransfer, TransferCost, now) {
			t.Fatalf("decodes have starved a transfer at %v", now)
		}
		if index%100 == 0 && !budget.TakeCredit(AvoidByCopy, RequestCost, now) {
			t.Fatalf("decodes have starved a copy at %v", now)
		}
	}
	var granted int64
	for _, cost := range budget.GetCounts().Granted {
		granted += cost
	}
	const earned = requestCount*RequestCost/avoidanceShareDivisor + int64(duration/time.Second)*avoidanceBaseRate
	if granted < earned || granted > earned+maxAvoidanceCredit {
		t.Errorf("granted cost %d; expected from %d to %d", granted, earned, earned+maxAvoidanceCredit)
	}
}
