package s3

import (
	"net/netip"
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
)

// movingHolder is a connection whose caller never stalls.
type movingHolder struct{ isEvicted bool }

func (*movingHolder) getStallTime(time.Duration) time.Duration { return 0 }

func (h *movingHolder) evict() { h.isEvicted = true }

func (*movingHolder) getAccount() poolAccount { return poolAccount{accessKey: adminKey} }

// Behind a TCP proxy, all callers have one address.
func TestKnownBugFloodClosesConnectionsOfItsOwnAddress(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "the flood has closed", func(t *testing.T) {
		const limit = 8
		var queue admissionQueue
		other, proxy := &movingHolder{}, netip.MustParsePrefix("192.0.2.1/32")
		queue.add(other, proxy, limit)
		for range limit {
			queue.add(&movingHolder{}, proxy, limit)
		}
		if other.isEvicted {
			t.Error("the flood has closed another caller's connection before its first request")
		}
	})
}

// Both callers also have the same address.
func TestKnownBugBodiesExcludeCallersOfTheSameCredential(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "gets no memory", func(t *testing.T) {
		const limit = 100
		var pool resourcePool
		for range 2 * limit {
			pool.acquire(&movingHolder{}, 1, limit, 0)
		}
		if !pool.acquire(&movingHolder{}, 1, limit, 2*poolPollInterval) {
			t.Error("another caller with the same credential gets no memory")
		}
	})
}
