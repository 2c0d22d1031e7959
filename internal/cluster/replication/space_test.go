package replication

import (
	"testing"

	"stripeseal/internal/storage/journal"
)

// The journal gets no new record, and its live payloads are too few to count.
func TestEveryRefusalCausesSealsOrALogTruncation(t *testing.T) {
	h := &Host{config: Config{TruncationLogSize: 64 << 20}}
	h.tick.period.Store(&tickPeriod{firstTick: idleLogTruncationTicks})
	for _, capacity := range []int64{64 << 20, 100 << 20, 128 << 20, 300 << 20, 2 << 30} {
		extentSize := min(journal.DefaultExtentSize, capacity/16)
		for used := extentSize; used <= capacity; used += extentSize {
			for logSize := int64(0); logSize <= used; logSize += extentSize {
				usage := journal.Usage{Capacity: capacity, Used: used, SinceLogRelease: logSize, ExtentSize: extentSize}
				space := packSpace(usage)
				if !space.hasCapacity(MaxPayloadSize, clientLimit) && !space.isUnderPressure() && !h.isLogTruncationDue(usage) {
					t.Errorf("usage %+v refuses a put, and causes no work", usage)
				}
				if used <= capacity/2 && space.isUnderPressure() {
					t.Errorf("usage %+v causes early seals", usage)
				}
			}
		}
	}
}
