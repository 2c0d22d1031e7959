package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// A heartbeat puts a node's new address into the map, but only if the members of the control group find
// each other. So a node whose address differs from its map announces it to the seeds, and a node that finds
// no leader asks the seeds for those announcements. They override the cached map, and are never stored.

const (
	addressExchangeInterval = 500 * time.Millisecond
	// addressLifetime is how long an announcement is used after it was last received.
	addressLifetime = 10 * time.Second
	// maxExchangeSeedCount is the number of seeds that take part, counted in the order of their addresses.
	maxExchangeSeedCount = 8
)

// announcement is the address of one incarnation of a node.
type announcement struct {
	clustermap.NodeIncarnation
	Address string `json:"address"`
}

// isNews reports whether current has another address for the incarnation.
func (n announcement) isNews(current *clustermap.Map) bool {
	node := current.GetNode(n.Node)
	return node != nil && node.Incarnation == n.Incarnation && node.Address != n.Address
}

type receivedAnnouncement struct {
	announcement
	lastReceivedAt time.Duration
	// isDirect means that the node itself has sent it. No other is passed on, so that each one expires.
	isDirect bool
}

// addressBook is the announcements that a node has received, and the map that results from them.
type addressBook struct {
	isInUse atomic.Bool

	mutex         sync.Mutex
	announcements map[clustermap.NodeID]receivedAnnouncement
	// overridden is the result for source, or nil.
	source, overridden *clustermap.Map
}

func (b *addressBook) overrideAddresses(current *clustermap.Map) *clustermap.Map {
	if !b.isInUse.Load() {
		return current
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.source != current {
		b.source, b.overridden = current, new(*current)
		b.overridden.Nodes = slices.Clone(current.Nodes)
		for id, received := range b.announcements {
			if received.isNews(current) {
				b.overridden.Nodes[id-1].Address = received.Address
			}
		}
	}
	return b.overridden
}

// update adds announcements, and removes those that have expired or that current agrees with.
func (b *addressBook) update(current *clustermap.Map, now time.Duration, isDirect bool, announcements ...announcement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, added := range announcements {
		previous := b.announcements[added.Node]
		if added.isNews(current) && (isDirect || !previous.isDirect) {
			b.announcements[added.Node] = receivedAnnouncement{announcement: added, lastReceivedAt: now, isDirect: isDirect}
			if previous.announcement != added {
				b.source = nil
			}
		}
	}
	for id, received := range b.announcements {
		if !received.isNews(current) || now-received.lastReceivedAt > addressLifetime {
			delete(b.announcements, id)
			b.source = nil
		}
	}
	b.isInUse.Store(len(b.announcements) > 0)
}

func (b *addressBook) listDirect() (announcements []announcement) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(b.announcements)) {
		if b.announcements[id].isDirect {
			announcements = append(announcements, b.announcements[id].announcement)
		}
	}
	return announcements
}

func (a *Agent) recordAnnouncements(isDirect bool, announcements ...announcement) {
	a.addresses.update(&a.state.Load().Map, a.config.Scheduler.Now(), isDirect, announcements...)
	if a.addresses.isInUse.Load() {
		a.exchangeSignal.Notify()
	}
}

func (a *Agent) handleAnnouncement(_ string, received announcement) ([]announcement, error) {
	a.recordAnnouncements(true, received)
	return a.addresses.listDirect(), nil
}

// runAddressExchange runs a round after each failed call of the leader, and while any address is overridden.
func (a *Agent) runAddressExchange() {
	own := announcement{NodeIncarnation: clustermap.NodeIncarnation{Node: a.identity.NodeID, Incarnation: a.identity.Incarnation}, Address: a.config.Location.Address}
	seeds := slices.Sorted(slices.Values(a.config.Seeds))
	seeds = seeds[:min(len(seeds), maxExchangeSeedCount)]
	for {
		a.recordAnnouncements(true, own)
		a.exchangeSignal.Wait(context.Background(), sched.Forever)
		sched.RunParallel(a.config.Scheduler, len(seeds), func(index int) {
			if answered, err := rpc.CallJSON[[]announcement](context.Background(), a.config.Transport, seeds[index], rpc.MethodAnnounce, refreshTimeout, own); err == nil {
				a.recordAnnouncements(false, answered...)
			}
		})
		sched.Sleep(a.config.Scheduler, addressExchangeInterval)
	}
}
