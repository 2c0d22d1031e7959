package jobs

import (
	"testing"
	"time"
)

func TestPurgeRetriesSeparateFailuresAndEndsLastingOnes(t *testing.T) {
	for attemptTime, expectedCount := range map[time.Duration]int{time.Second: 20, 15 * time.Second: 2, time.Minute: 3} {
		var retry purgeRetry
		now, restartCount := time.Hour, 0
		for retry.recordFailure(now); restartCount < 100 && retry.startAttempt(now); retry.recordFailure(now) {
			now, restartCount = now+attemptTime, restartCount+1
		}
		if restartCount != expectedCount {
			t.Errorf("attempts that fail after %v are restarted %d times, expected %d", attemptTime, restartCount, expectedCount)
		}
		if retry.recordFailure(now + time.Minute); retry.startAttempt(now + time.Minute) {
			t.Errorf("with attempts of %v, a late poll restarts a purge that has ended", attemptTime)
		}
	}
}
