package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/router"
	"stripeseal/internal/sched"
	"stripeseal/internal/simcluster"
)

// remoteCaller is a router.Caller whose FIN is lost: only a round trip shows that it has left.
type remoteCaller struct {
	scheduler      sched.Scheduler
	lastContact    time.Duration
	hasLeft        bool
	roundTripCount int
}

func (c *remoteCaller) GetLastContact() time.Duration { return c.lastContact }

func (c *remoteCaller) Confirm(since, _ time.Duration) error {
	switch {
	case since < c.lastContact:
	case c.hasLeft:
		return errors.New("the caller has reset the connection")
	default:
		c.lastContact = c.scheduler.Now()
		c.roundTripCount++
	}
	return nil
}

func TestConcurrentWritersOfOneKeyNeedFewRoundTrips(t *testing.T) {
	const writerCount, maxRoundTripCount = 50, 4
	runScenario(t, simcluster.Options{}, func(r *trial) {
		// The calls are not recorded: the checker cannot search so many concurrent puts.
		writer := r.observer.client
		sched.RunParallel(r.Main, writerCount, func(int) {
			remote := &remoteCaller{scheduler: r.Main}
			_, err := writer.Put(router.WithCaller(background, remote), simcluster.Bucket, r.newTile("hot/key", 100))
			if err != nil || remote.roundTripCount > maxRoundTripCount {
				r.T.Errorf("put has error %v after %d round trips, expected success after at most %d", err, remote.roundTripCount, maxRoundTripCount)
			}
		})
		r.Require(writer.Delete(background, simcluster.Bucket, "hot/key"))
	})
}
