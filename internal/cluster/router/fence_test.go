package router

import (
	"context"
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/protocol"
)

// testCaller calls isWaiting for each round trip.
type testCaller struct {
	lastContact time.Duration
	isWaiting   func() bool
}

func (c *testCaller) GetLastContact() time.Duration { return c.lastContact }

func (c *testCaller) GetTiming() CallerTiming { return CallerTiming{Deadline: sched.Forever} }

func (c *testCaller) Confirm(since, _ time.Duration) (time.Duration, error) {
	if since >= c.lastContact && !c.isWaiting() {
		return 0, errors.New("the caller has left")
	}
	return since + 1, nil
}

func withCallerCheck(ctx context.Context, isWaiting func() bool) context.Context {
	return WithCaller(ctx, &testCaller{isWaiting: isWaiting})
}

func TestDelayedRequestUsesFenceFromBeforeLastContact(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond} {
		runCluster(t, 1, func(c *testCluster) {
			writeFor := func(duration time.Duration) {
				for end := c.process.Now() + duration; c.process.Now() < end; sched.Sleep(c.process, 5*time.Millisecond) {
					if err := c.sendWrite(t.Context(), 0); err != nil {
						t.Error(err)
					}
				}
			}
			writeFor(2 * time.Second)
			caller, fenceAtContact := &testCaller{c.process.Now(), func() bool { return false }}, c.fence
			writeFor(delay)
			err := c.sendWrite(WithCaller(t.Context(), caller), 0)
			if sent := c.writes[len(c.writes)-1].Fence; err != nil || fenceAtContact.IsBefore(sent) {
				t.Errorf("delay %v: sent fence %v with error %v, expected at most %v without a round trip", delay, sent, err, fenceAtContact)
			}
			writeFor(3 * fenceSampleInterval)
			if err := c.sendWrite(WithCaller(t.Context(), caller), 0); describeOutcome(err) != describeStatus(protocol.StatusOverloaded) {
				t.Errorf("delay %v: error is %v once all cached fences are after the last contact, expected a refusal", delay, err)
			}
		})
	}
}

func TestRejectedFenceIsNotChosenAgain(t *testing.T) {
	var fences fenceCache
	for index := range uint64(3) {
		fences.add(protocol.Fence{Term: 2, Index: index}, 0, time.Duration(index+1))
	}
	fences.discard(protocol.Fence{Term: 2})
	fences.add(protocol.Fence{Term: 2, Index: 9}, 0, 10)
	if chosen := fences.choose(protocol.Fence{}, 0, 5); chosen != (fenceSample{protocol.Fence{Term: 2, Index: 2}, 0, 3}) {
		t.Fatalf("chose %v, expected the latest fence at the time of the rejection", chosen)
	}
}
