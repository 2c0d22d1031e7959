package s3

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// admissionQueue has the connections without an authenticated request, oldest first. It never refuses
// a new one, so unresponsive callers cannot exclude others or the probes.
type admissionQueue struct {
	mutex sync.Mutex
	// holders has a *queuedHolder for each connection, and sourceCounts their number for each source.
	holders      list.List
	sourceCounts map[netip.Prefix]int
}

type queuedHolder struct {
	holder
	source    netip.Prefix
	isRemoved bool
}

// getSourceNetwork returns the addresses that one machine can use: one with IPv4, and a /64 with IPv6.
func getSourceNetwork(remote net.Addr) netip.Prefix {
	address := remote.(*net.TCPAddr).AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// add returns the argument for remove. If there are limit connections, it evicts the oldest one of the sources
// that have at least the average number, so that a flood closes only its own.
func (q *admissionQueue) add(owner holder, source netip.Prefix, limit int) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.holders.Len() >= limit {
		entry := q.holders.Front()
		for q.sourceCounts[entry.Value.(*queuedHolder).source]*len(q.sourceCounts) < q.holders.Len() {
			entry = entry.Next()
		}
		q.removeLocked(entry)
		entry.Value.(*queuedHolder).evict()
	}
	if q.sourceCounts == nil {
		q.sourceCounts = map[netip.Prefix]int{}
	}
	q.sourceCounts[source]++
	return q.holders.PushBack(&queuedHolder{holder: owner, source: source})
}

// remove does nothing if entry has been removed or evicted.
func (q *admissionQueue) remove(entry *list.Element) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeLocked(entry)
}

func (q *admissionQueue) removeLocked(entry *list.Element) {
	queued := q.holders.Remove(entry).(*queuedHolder)
	if queued.isRemoved {
		return
	}
	queued.isRemoved = true
	if q.sourceCounts[queued.source]--; q.sourceCounts[queued.source] == 0 {
		delete(q.sourceCounts, queued.source)
	}
}
