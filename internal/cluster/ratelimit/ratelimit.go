// Package ratelimit enforces the read rates of credentials across the cluster.
//
// Each credential has a token bucket on one node, its home, which the shard leaders ask. While the
// home does not answer, each leader uses a bucket of its own, so a failure never refuses a read that
// is within the rate.
package ratelimit

import (
	"context"
	"math"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

const (
	requestVersion = 1

	// burstTime of the rate can be saved up.
	burstTime   = time.Second
	takeTimeout = 100 * time.Millisecond
	// homeRetryDelay is how long a home is not asked after a failure.
	homeRetryDelay = 2 * time.Second
	// forgetInterval is the period at which the state of revoked credentials is dropped.
	forgetInterval = time.Minute
)

// Config is the dependencies of a Limiter.
type Config struct {
	Scheduler sched.Scheduler
	NodeID    clustermap.NodeID
	Maps      clustermap.Source
	Server    rpc.Server
	Transport rpc.Transport
}

// Limiter is one node's part of the rate limits. It is safe for concurrent use.
type Limiter struct {
	config Config

	mutex    sync.Mutex
	buckets  map[string]*bucket
	forgetAt time.Duration
}

// bucket is a node's state of one credential.
type bucket struct {
	// paidUntil is the time up to which the rate has been used.
	paidUntil time.Duration
	// refusedUntil is the home's last answer, and homeRetryAt follows its last failure.
	refusedUntil, homeRetryAt time.Duration
}

// take returns 0 and charges tileCount, or returns the time until it would. A batch of any size is
// granted while the bucket is not in debt.
func (b *bucket) take(tileCount int, rate int64, now time.Duration) time.Duration {
	if b.paidUntil > now {
		return b.paidUntil - now
	}
	b.paidUntil = max(b.paidUntil, now-burstTime) + time.Duration(tileCount)*time.Second/time.Duration(rate)
	return 0
}

// New returns a Limiter, and adds its method to config.Server.
func New(config Config) *Limiter {
	l := &Limiter{config: config, buckets: map[string]*bucket{}}
	config.Server.Handle(rpc.MethodTakeReadTokens, l.handleTake)
	return l
}

// updateBucket calls update with the mutex held.
func (l *Limiter) updateBucket(clusterMap *clustermap.Map, accessKey string, update func(b *bucket, now time.Duration)) {
	now := l.config.Scheduler.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now >= l.forgetAt {
		l.forgetAt = now + forgetInterval
		for other := range l.buckets {
			if clusterMap.Credentials[other].ReadRate == 0 {
				delete(l.buckets, other)
			}
		}
	}
	if l.buckets[accessKey] == nil {
		l.buckets[accessKey] = &bucket{paidUntil: now - burstTime}
	}
	update(l.buckets[accessKey], now)
}

func (l *Limiter) takeLocally(clusterMap *clustermap.Map, accessKey string, tileCount int) (delay time.Duration) {
	if rate := clusterMap.Credentials[accessKey].ReadRate; rate > 0 {
		l.updateBucket(clusterMap, accessKey, func(b *bucket, now time.Duration) { delay = b.take(tileCount, rate, now) })
	}
	return delay
}

func (l *Limiter) handleTake(request rpc.Request) ([][]byte, error) {
	reader := wire.NewReader(request.Body)
	if reader.Byte() != requestVersion {
		reader.Fail()
	}
	accessKey, tileCount := reader.Text(), reader.Int(math.MaxUint16)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return [][]byte{wire.AppendUvarint(nil, l.takeLocally(l.config.Maps.GetMap(), accessKey, tileCount))}, nil
}

// findHome returns the first node that is up from a position that accessKey selects, or nil.
func findHome(clusterMap *clustermap.Map, accessKey string) *clustermap.Node {
	start := uint64(wire.Checksum([]byte(accessKey)))
	for offset := range uint64(len(clusterMap.Nodes)) {
		if node := &clusterMap.Nodes[(start+offset)%uint64(len(clusterMap.Nodes))]; node.State == clustermap.NodeUp {
			return node
		}
	}
	return nil
}

func (l *Limiter) takeAtHome(home *clustermap.Node, accessKey string, tileCount int) (time.Duration, error) {
	request := wire.AppendUvarint(wire.AppendBytes([]byte{requestVersion}, accessKey), tileCount)
	response, err := l.config.Transport.Call(context.Background(), home.Address, rpc.MethodTakeReadTokens, takeTimeout, request)
	if err != nil {
		return 0, err
	}
	reader := wire.NewReader(response)
	delay := time.Duration(reader.Uvarint())
	return delay, reader.Err()
}

// AdmitRead reports whether the credential may read tileCount tiles now, and charges them if so. It
// blocks for a round trip if the credential has a rate.
func (l *Limiter) AdmitRead(clusterMap *clustermap.Map, accessKey string, tileCount int) bool {
	if clusterMap.Credentials[accessKey].ReadRate == 0 {
		return true
	}
	var isRefused, isHomeFailing bool
	l.updateBucket(clusterMap, accessKey, func(b *bucket, now time.Duration) {
		isRefused, isHomeFailing = now < b.refusedUntil, now < b.homeRetryAt
	})
	if isRefused {
		return false
	}
	if home := findHome(clusterMap, accessKey); home != nil && home.ID != l.config.NodeID && !isHomeFailing {
		delay, err := l.takeAtHome(home, accessKey, tileCount)
		if err == nil {
			l.updateBucket(clusterMap, accessKey, func(b *bucket, now time.Duration) { b.refusedUntil = max(b.refusedUntil, now+delay) })
			return delay == 0
		}
		l.updateBucket(clusterMap, accessKey, func(b *bucket, now time.Duration) { b.homeRetryAt = now + homeRetryDelay })
	}
	return l.takeLocally(clusterMap, accessKey, tileCount) == 0
}
