package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// leaderQueue is a leader that serves its requests in arrival order.
type leaderQueue struct {
	requests []queuedRequest
	// rate is in requests a millisecond, and credit is what has accrued of it.
	rate, credit              float64
	servedCount, refusedCount int
	longestTime               time.Duration
}

type queuedRequest struct {
	group     SlideGroup
	startedAt time.Duration
}

// runGateway offers offeredCount requests in each millisecond of 20 s. The counts of the leaders omit the first half.
func runGateway(offeredCount int, chooseSlide func() (slide int, leader *leaderQueue), leaders ...*leaderQueue) {
	const duration = 20 * time.Second
	var limiter SlideLimiter
	for now := time.Millisecond; now < duration; now += time.Millisecond {
		for range offeredCount {
			slide, leader := chooseSlide()
			if group := limiter.GetGroup(fmt.Sprintf("slide-%d/12/0_0.jpeg", slide)); limiter.IsFull() && !group.IsExempt(now) {
				leader.refusedCount++
			} else {
				group.StartRequest(now, 0)
				leader.requests = append(leader.requests, queuedRequest{group, now})
			}
		}
		for _, leader := range leaders {
			if now == duration/2 {
				leader.servedCount, leader.refusedCount, leader.longestTime = 0, 0, 0
			}
			for leader.credit = min(leader.credit, 1) + leader.rate; leader.credit >= 1 && len(leader.requests) > 0; leader.credit-- {
				oldest := leader.requests[0]
				oldest.group.FinishRequest(oldest.startedAt, now, true)
				leader.requests, leader.servedCount = leader.requests[1:], leader.servedCount+1
				leader.longestTime = max(leader.longestTime, now-oldest.startedAt)
			}
		}
	}
}

func TestSlowLeaderCausesNoRefusalOfOtherSlides(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	slow, healthy := &leaderQueue{rate: 1}, &leaderQueue{rate: 10}
	runGateway(3, func() (int, *leaderQueue) {
		if random.IntN(10) > 0 {
			return 0, slow
		}
		return 1 + random.IntN(20), healthy
	}, slow, healthy)
	if healthy.refusedCount > 0 || slow.refusedCount == 0 || slow.longestTime > 2*targetTime {
		t.Errorf("%d requests of the healthy leader were refused, and %d of the slow one, whose longest took %v", healthy.refusedCount, slow.refusedCount, slow.longestTime)
	}
}

func TestExemptionsKeepTheLimitOfAnOverloadedCluster(t *testing.T) {
	for _, slideCount := range []int{1, 4, 50, 5000} {
		random, cluster := rand.New(rand.NewPCG(1, 1)), &leaderQueue{rate: 2}
		runGateway(8, func() (int, *leaderQueue) { return random.IntN(slideCount), cluster }, cluster)
		if cluster.servedCount < 19_000 || cluster.longestTime > 2*targetTime {
			t.Errorf("with %d slides, %d requests were served in 10 s, and the longest took %v", slideCount, cluster.servedCount, cluster.longestTime)
		}
	}
}
