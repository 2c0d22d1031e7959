package s3

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

// pausingScheduler advances both clocks before their reading number pausedRead.
type pausingScheduler struct {
	sched.Real
	now                   time.Duration
	readCount, pausedRead int
}

func (s *pausingScheduler) Now() time.Duration {
	if s.readCount++; s.readCount == s.pausedRead {
		s.now += 5 * time.Second
	}
	return s.now
}

func (s *pausingScheduler) WallTime() time.Time { return time.Unix(100, 0).Add(s.Now()) }

func TestPauseBetweenClockReadsDoesNotChangeWallTime(t *testing.T) {
	for pausedRead := range 4 {
		actual := convertToWallTime(&pausingScheduler{now: 2 * time.Second, pausedRead: pausedRead}, time.Second)
		if expected := time.Unix(101, 0); !actual.Equal(expected) {
			t.Errorf("convertToWallTime returned %v with a pause before read %d, expected %v", actual, pausedRead, expected)
		}
	}
}
