package s3

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
)

const (
	readinessPath = ExtraPathPrefix + "ready"
	// maxProbeInterval exceeds the time between the readiness probes of a load balancer.
	maxProbeInterval = 10 * time.Second
)

// loadBalancers recognizes the hosts that probe readinessPath. Nothing else shows a proxy that forwards TCP.
type loadBalancers struct {
	// expiries has a time.Duration for each callerSocket.clientHash.
	expiries [1 << 8]atomic.Int64
}

func (b *loadBalancers) recordProbe(socket *callerSocket) {
	b.expiries[socket.clientHash].Store(int64(sched.Real{}.Now() + maxProbeInterval))
}

// hasProbed is also true for the hosts that share a hash with one that has.
func (b *loadBalancers) hasProbed(socket *callerSocket) bool {
	expiresAt := time.Duration(b.expiries[socket.clientHash].Load())
	return expiresAt != 0 && sched.Real{}.Now() < expiresAt
}
