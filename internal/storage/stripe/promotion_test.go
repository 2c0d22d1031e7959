package stripe

import (
	"testing"
	"time"

	"stripeseal/internal/base/sched"
)

func TestSlowCredentialChangesOnlyItsOwnWaits(t *testing.T) {
	const slow, fast = 1, 2
	s := New(Config{Scheduler: sched.Real{}}).(*store)
	for range 200 {
		s.latencies.recordFetch(flow{slow, shapeViewport}, time.Second)
		s.latencies.recordFetch(flow{fast, shapeViewport}, 20*time.Millisecond)
	}
	if own, other := s.latencies.getGatherDelay(slow), s.latencies.getGatherDelay(fast); own != maxSlowGatherDelay || other > maxGatherDelay {
		t.Errorf("the gather delays are %v and %v, expected %v and at most %v", own, other, maxSlowGatherDelay, maxGatherDelay)
	}
	for _, test := range []struct {
		waiting, claiming flow
		expected          time.Duration
	}{
		{flow{slow, shapeSample}, flow{slow, shapeSample}, maxPromotionInterval},
		{flow{fast, shapeSample}, flow{fast, shapeSample}, minPromotionInterval},
		{flow{slow, shapeViewport}, flow{fast, shapeViewport}, minPromotionInterval},
		{flow{slow, shapeSample}, flow{slow, shapeViewport}, 0},
	} {
		pending := []pendingTile{{parts: []extentPart{{extent: &extent{flow: test.claiming}}}}}
		if actual := s.getPromotionInterval(test.waiting, pending, 0); actual != test.expected {
			t.Errorf("%+v: the interval is %v", test, actual)
		}
	}
	own := []pendingTile{{parts: []extentPart{{extent: &extent{flow: flow{fast, shapeSample}}}}}}
	if interval := s.getPromotionInterval(flow{fast, shapeSample}, own, time.Second); interval < time.Second {
		t.Errorf("a read that has waited for 1 s in its own queue is classified again after %v", interval)
	}
}
