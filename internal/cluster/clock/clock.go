// Package clock keeps the cluster time: the calendar time on which several machines agree, so that
// no two wrong clocks can expire a tile early. A node samples the wall clocks of its peers, and
// extrapolates with its monotonic clock. The package also keeps the verified time, which protects
// tiles when more clocks are wrong. See journal/decisions/cluster-time.md.
package clock

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	roundInterval = 5 * time.Second
	// A monotonic clock that runs fast gains less than maxMonotonicGain in one round.
	maxMonotonicGain = roundInterval / 2
	// retryInterval is the pause after a round that has failed, while a caller waits.
	retryInterval = 50 * time.Millisecond
)

// ErrNoAgreement means that too few nodes have reported their clocks.
var ErrNoAgreement = errors.New("fewer than 3 nodes have reported their clocks")

// Config is the dependencies of a Clock.
type Config struct {
	Scheduler sched.Scheduler
	Transport rpc.Transport
	NodeID    clustermap.NodeID
	Maps      clustermap.Source
	Server    *Server
}

// Clock is one node's estimate of the cluster time. It is safe for concurrent use.
type Clock struct {
	config Config
	// current is nil before the first successful round.
	current     atomic.Pointer[estimate]
	verified    *atomic.Pointer[verifiedOffset]
	roundSignal sched.Signal
	peerClocks  peerClocks
	// firstFreshEpoch, unless 0, is the least epoch that the control group can only have committed while this process runs.
	firstFreshEpoch atomic.Uint64
	// sampleSignal follows a change of peerClocks.samplerWakesAt.
	sampleSignal sched.Signal

	mutex sync.Mutex
	// nextEstimate is set and replaced when current changes.
	nextEstimate *sched.Event
}

// estimate is the result of one round.
type estimate struct {
	bounds
	// startedAt is the monotonic time at which the round began.
	startedAt time.Duration
	// outlierError is how far bounds.latest is ahead of the sample that most others agree with.
	outlierError time.Duration
	// localOffset is the offset from the monotonic clock to the local wall clock at startedAt.
	localOffset time.Duration
	dates       dateOffsets
	// isBehindVerified means that more verified times are ahead of bounds than fast monotonic clocks can explain.
	isBehindVerified bool
}

// Reading is the cluster time at one moment. Its bounds hold while at most two clocks are wrong.
type Reading struct {
	// ClusterTime is the time to compare with a client's. It is at most Tolerance before the true time. It is from
	// the local clock if that is right, so that it orders like the other times of this machine.
	ClusterTime time.Time
	// Timestamp is the time to store: ClusterTime, or the verified time if that is over Tolerance later.
	Timestamp time.Time
	// LikelyTime is Timestamp, unless that is too late because a wrong clock is among fewer than five samples. It is no
	// bound, so it may only order a change against a time that a user gives.
	LikelyTime time.Time
	// DateError is 0 if LikelyTime is right. Otherwise the true time is up to that much after EarliestTime.
	DateError    time.Duration
	EarliestTime time.Time
	// Elapsed is at least Tolerance before the true time. Use ExpiryTime to destroy anything by its age.
	Elapsed time.Time
	// LocalError is how far the local clock is ahead, or behind if negative. It is 0 within Tolerance.
	LocalError time.Duration
}

// Start returns a Clock that samples its peers in the background. They must call Serve.
func Start(config Config) *Clock {
	c := &Clock{config: config, roundSignal: config.Scheduler.NewSignal(), nextEstimate: &sched.Event{}}
	c.verified = &config.Server.verified
	c.sampleSignal = config.Scheduler.NewSignal()
	config.Scheduler.Go(c.runRounds)
	config.Scheduler.Go(c.runSampler)
	return c
}

// Read returns the cluster time without blocking. Before the first successful round it returns false,
// and only the local clock's time.
func (c *Clock) Read() (Reading, bool) {
	current := c.current.Load()
	if current == nil {
		local := c.config.Scheduler.WallTime()
		return Reading{ClusterTime: local, Timestamp: local, LikelyTime: local}, false
	}
	reading, isOutdated := c.readEstimate(current)
	if isOutdated {
		c.RequestRound()
	}
	return reading, true
}

// GetMajorityError returns how far the local clock is ahead of the sample that most others agree with, or behind if
// negative. Unlike Reading.LocalError, it blames a right clock only if most samples are wrong. It is 0 before the first round.
func (c *Clock) GetMajorityError() time.Duration {
	current, scheduler := c.current.Load(), c.config.Scheduler
	if current == nil {
		return 0
	}
	return scheduler.WallTime().Sub(convertToTime(current.latest-current.outlierError, scheduler.Now()))
}

// ReadSince returns the cluster time by a round that began at the monotonic time since or later, and that no jump of
// the local wall clock has outdated. It waits up to timeout for one. A machine that was suspended needs this, because
// its monotonic clock stood still.
func (c *Clock) ReadSince(since, timeout time.Duration) (Reading, error) {
	if reading, isValid := c.readValidEstimate(c.current.Load(), since); isValid {
		return reading, nil
	}
	scheduler := c.config.Scheduler
	for deadline := scheduler.Now() + timeout; ; {
		c.mutex.Lock()
		current, next := c.current.Load(), c.nextEstimate
		c.mutex.Unlock()
		if reading, isValid := c.readValidEstimate(current, since); isValid {
			return reading, nil
		}
		if scheduler.Now() >= deadline {
			return Reading{}, ErrNoAgreement
		}
		c.RequestRound()
		next.Wait(context.Background(), scheduler, min(retryInterval, deadline-scheduler.Now()))
	}
}

// RequestRound makes the next round start without a pause. It never blocks.
func (c *Clock) RequestRound() { c.roundSignal.Notify() }

func (c *Clock) readValidEstimate(current *estimate, since time.Duration) (reading Reading, isValid bool) {
	if current == nil || current.startedAt < since {
		return Reading{}, false
	}
	reading, isOutdated := c.readEstimate(current)
	return reading, !isOutdated
}

// readEstimate extrapolates current. It is outdated if the local wall clock has gained or lost more than Tolerance on the
// monotonic one since the round began: only peers can tell whether the first has jumped or the second has a wrong rate.
func (c *Clock) readEstimate(current *estimate) (reading Reading, isOutdated bool) {
	local, now := c.config.Scheduler.WallTime(), c.config.Scheduler.Now()
	earliest, latest := convertToTime(current.earliest, now), convertToTime(current.latest, now)
	reading = Reading{ClusterTime: latest, Elapsed: earliest.Add(-Tolerance)}
	switch {
	case local.Sub(latest).Abs() <= Tolerance:
		reading.ClusterTime = local
	case local.After(latest):
		reading.LocalError = local.Sub(latest)
	case local.Before(reading.Elapsed):
		reading.LocalError = local.Sub(earliest)
	}
	reading.Timestamp = reading.ClusterTime
	if verified := c.verified.Load(); verified != nil {
		if verifiedTime := convertToTime(verified.offset, now); verifiedTime.Sub(reading.ClusterTime) > Tolerance {
			reading.Timestamp = verifiedTime
		}
	}
	if reading.LikelyTime = reading.ClusterTime; current.latest-current.dates.likely > Tolerance {
		reading.LikelyTime = convertToTime(current.dates.likely, now)
	} else if current.isBehindVerified && reading.Timestamp.Sub(reading.ClusterTime) > maxMonotonicGain {
		reading.LikelyTime = reading.Timestamp
	}
	if possible := current.dates.possible; possible != (bounds{}) {
		reading.EarliestTime, reading.DateError = convertToTime(possible.earliest, now), possible.latest-possible.earliest
	}
	return reading, local.Sub(convertToTime(current.localOffset, now)).Abs() > Tolerance
}

func (c *Clock) runRounds() {
	scheduler := c.config.Scheduler
	for {
		startedAt := scheduler.Now()
		localOffset := time.Duration(scheduler.WallTime().UnixNano()) - scheduler.Now()
		if samples, peers := collectSamples(c.config, &c.peerClocks, c.verified.Load()); samples != nil {
			next := &estimate{bounds: combineSamples(samples), startedAt: startedAt, localOffset: localOffset}
			next.outlierError = next.latest - findLikelyOffset(samples)
			c.publishEstimate(next, samples, peers)
		} else {
			sched.Sleep(scheduler, retryInterval)
		}
		interval := roundInterval
		if c.verified.Load().needsEpoch(c.config.Maps.GetMap()) {
			interval = provisionalRoundInterval
		}
		c.roundSignal.Wait(context.Background(), interval)
	}
}

func (c *Clock) publishEstimate(next *estimate, samples []bounds, peers []verifiedSample) {
	clusterMap := c.config.Maps.GetMap()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peers = c.updateVerified(clusterMap, peers, next.bounds)
	if _, verified := selectLatestEpoch(c.verified.Load(), peers); len(verified) > 0 {
		next.isBehindVerified = combineSamples(verified).earliest-next.latest > Tolerance
	}
	next.dates = findDateOffsets(samples, c.verified.Load(), cmp.Or(c.current.Load(), next).dates)
	c.current.Store(next)
	c.nextEstimate.Set()
	c.nextEstimate = &sched.Event{}
}
