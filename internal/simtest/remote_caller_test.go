package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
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
	roundTripTime  time.Duration
}

func (c *remoteCaller) GetLastContact() time.Duration { return c.lastContact }

func (c *remoteCaller) Confirm(since, _ time.Duration) error {
	switch {
	case since < c.lastContact:
	case c.hasLeft:
		return errors.New("the caller has reset the connection")
	default:
		c.lastContact = c.scheduler.Now() + 1
		sched.Sleep(c.scheduler, c.roundTripTime)
		c.roundTripCount++
	}
	return nil
}

// A gateway has three fast round trips, and three slow ones, for a request before it needs an interim response.
func TestRemoteCallersNeedFewRoundTrips(t *testing.T) {
	const writerCount, maxRoundTripCount = 50, 3
	runScenario(t, simcluster.Options{ShardCount: 20}, func(r *trial) {
		// The calls are not recorded: the checker cannot search so many concurrent puts.
		writer := r.observer.client
		call := func(name string, write func(ctx context.Context) error) {
			remote := &remoteCaller{scheduler: r.Main, roundTripTime: 5 * time.Millisecond}
			if err := write(router.WithCaller(background, remote)); err != nil || remote.roundTripCount > maxRoundTripCount {
				r.T.Errorf("%s has error %v after %d round trips, expected success after at most %d", name, err, remote.roundTripCount, maxRoundTripCount)
			}
		}
		var keys []string
		for index := range 200 {
			keys = append(keys, fmt.Sprintf("slide-%d/key", index))
		}
		call("DeleteBatch", func(ctx context.Context) error { return writer.DeleteBatch(ctx, simcluster.Bucket, keys)[0].Err })

		createdCount := 0
		sched.RunParallel(r.Main, writerCount, func(int) {
			call("conditional Put", func(ctx context.Context) error {
				source := r.newTile("hot/key", 100)
				source.Condition.IfAbsent = true
				_, err := writer.Put(ctx, simcluster.Bucket, source)
				if err == nil {
					createdCount++
				} else if errors.Is(err, client.ErrConditionFailed) {
					return nil
				}
				return err
			})
		})
		if createdCount != 1 {
			r.T.Errorf("%d conditional puts succeeded, expected 1", createdCount)
		}

		sched.RunParallel(r.Main, writerCount, func(int) {
			for range 10 {
				call("Put", func(ctx context.Context) error {
					_, err := writer.Put(ctx, simcluster.Bucket, r.newTile("hot/key", 100))
					return err
				})
			}
		})
		// A failed conditional write changes the key's fence, but supersedes nothing.
		sched.RunParallel(r.Main, writerCount, func(index int) {
			source := r.newTile("hot/key", 100)
			for range 10 {
				if source.Condition.IfAbsent = index%5 != 0; source.Condition.IfAbsent {
					_, _ = writer.Put(background, simcluster.Bucket, source)
					continue
				}
				call("Put among conditional puts", func(ctx context.Context) error {
					_, err := writer.Put(ctx, simcluster.Bucket, source)
					return err
				})
			}
		})
		r.Require(writer.Delete(background, simcluster.Bucket, "hot/key"))
	})
}
