package simtest

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

const (
	// A gateway has probeCount round trips for a request, which take slowProbeTime to a distant caller.
	probeCount, slowProbeTime = 4, 40 * time.Millisecond
	// A gateway takes a caller to wait for minCallerTimeout after the earliest possible arrival of its
	// request. That is at least minWaitingTime after it has read the request.
	minCallerTimeout, minWaitingTime = 100 * time.Millisecond, 60 * time.Millisecond
)

// remoteCaller is a router.Caller whose FIN is lost: only a round trip shows that it has left.
type remoteCaller struct {
	scheduler      sched.Scheduler
	timing         router.CallerTiming
	lastContact    time.Duration
	hasLeft        bool
	roundTripCount int
	roundTripTime  time.Duration
	// isBehindProxy means that round trips succeed after the caller has left.
	isBehindProxy bool
}

// newRemoteCaller is the caller of a request that has just arrived on a connection of its own. Half of them may wait for an aligned round.
func newRemoteCaller(scheduler sched.Scheduler, roundTripTime time.Duration) *remoteCaller {
	timing := router.CallerTiming{StartedAt: scheduler.Now(), Deadline: scheduler.Now() + minWaitingTime, ConnectionID: scheduler.Random() | 1}
	timing.ConnectionIdleTime = time.Duration(timing.ConnectionID>>1&1) * time.Second
	return &remoteCaller{scheduler: scheduler, timing: timing, roundTripTime: roundTripTime}
}

func (c *remoteCaller) GetLastContact() time.Duration { return c.lastContact }

func (c *remoteCaller) GetTiming() router.CallerTiming { return c.timing }

func (c *remoteCaller) Confirm(since, _ time.Duration) (time.Duration, error) {
	switch {
	case since < c.lastContact, c.roundTripCount == probeCount:
	case c.hasLeft && !c.isBehindProxy:
		return 0, errors.New("the caller has reset the connection")
	default:
		c.lastContact = c.scheduler.Now() + 1
		c.roundTripCount++
		sched.Sleep(c.scheduler, c.roundTripTime)
	}
	return c.lastContact, nil
}

func TestRemoteCallersNeedFewRoundTrips(t *testing.T) {
	const writerCount, maxRoundTripCount = 50, 3
	runScenario(t, simcluster.Options{ShardCount: 20}, func(r *trial) {
		// The calls are not recorded: the checker cannot search so many concurrent puts.
		writer := r.observer.client
		call := func(name string, write func(ctx context.Context) error) {
			remote := newRemoteCaller(r.Main, 5*time.Millisecond)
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

// putThroughGateway is a put on a new S3 connection, which has the probes of s3.callerStream.
func (r *trial) putThroughGateway(gateway *client.Client, source client.Tile) error {
	_, err := gateway.Put(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), scratchBucket, source)
	return err
}

func TestGatewayPutWaitsWhileItsBucketIsClosed(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		gateway := r.dialWriter("writer:1")
		for _, duration := range []time.Duration{300 * time.Millisecond, 4 * time.Second} {
			closed := r.changeBucket(protocol.BucketRequest{Action: protocol.BucketClose, Name: scratchBucket}).Map.Buckets[scratchBucket]
			r.Sleep(100 * time.Millisecond)
			r.runParallel(func() { r.Require(r.putThroughGateway(gateway, r.newTile("slide/1", 100))) }, func() {
				r.Sleep(duration)
				r.changeBucket(protocol.BucketRequest{Action: protocol.BucketReopen, Name: scratchBucket, ClosedVersion: closed.ClosedVersion})
			})
		}
		r.Require(r.emptyScratchBucket())
	})
}

// runGatewayPuts calls event while gateways put to a few keys of scratchBucket, without a pause. No put may fail.
func (r *trial) runGatewayPuts(event func()) {
	const writerCount = 12
	gateways, isStopped := []*client.Client{r.dialWriter("writer:1"), r.Dial(r.Main, "writer:2")}, false
	sched.RunParallel(r.Main, writerCount+1, func(index int) {
		if index == writerCount {
			event()
			isStopped = true
		}
		for ; !isStopped; r.Sleep(r.drawDuration(100 * time.Millisecond)) {
			source := r.newTile(fmt.Sprintf("hot/k%d", r.random.IntN(2)), 16)
			source.Condition.IfAbsent = index%4 == 0
			err := r.putThroughGateway(gateways[index%2], source)
			if !errors.Is(err, client.ErrConditionFailed) {
				r.Require(err)
			}
		}
	})
	r.Require(r.emptyScratchBucket())
}

func TestGatewayPutsSurviveRepeatedPrefixDeletes(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		r.runGatewayPuts(func() {
			for range 300 {
				r.Require(r.emptyScratchBucket())
			}
		})
	})
}

// TestGatewayPutsSurviveTwoFailures runs one seed for every eight of TestRandomFaults.
func TestGatewayPutsSurviveTwoFailures(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		options := simcluster.Options{Seed: first + uint64(index), NodeCount: 5 + 2*(index%3), ShardCount: 1 + index%2}
		runSubtest(t, fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				r.runGatewayPuts(func() {
					for range 3 {
						r.failTwoMachines()
					}
				})
			})
		})
	})
}
