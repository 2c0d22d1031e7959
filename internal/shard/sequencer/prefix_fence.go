package sequencer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
)

// A prefix delete changes only the keys that exist, so their fences do not stop a delayed put of a
// new key. Such a put is stopped by its locality's floor: the least fence that a put may have.
//
//   - A prefix delete raises the floor of each locality that it visits, and waits for the writes
//     that were accepted before.
//   - It does not visit a locality that is missing from the catalog. So the catalog's leader logs
//     the deleted prefixes, and tells a shard that adds a locality whether one of them has covered
//     it since a position in that log. The floor becomes the fence at which the shard learned the
//     position, or else the current fence, which costs the put one more attempt.

// AdvanceFence returns a sequence that is above every fence given out so far.
func (p *Sequencer) AdvanceFence() uint64 { return p.sequence.Add(1) }

// RaiseFloor rejects the puts to locality, or to the bucket of that name, whose fence is before sequence.
func (p *Sequencer) RaiseFloor(locality tile.RoutingKey, sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hash := xxh3.HashString(string(locality))
	previous, _ := p.floors.find(hash)
	p.floors.add(hash, max(previous, sequence), p.GetFence(), p.Scheduler.Now())
	p.maxFloor = max(p.maxFloor, sequence)
}

// isBelowFloor requires the mutex.
func (p *Sequencer) isBelowFloor(precondition *WritePrecondition) bool {
	fence := cmp.Or(precondition.TicketFence, precondition.Fence)
	return fence.Index < p.maxFloor && slices.ContainsFunc(precondition.PutLocalities, func(pinned *tileindex.WrittenLocality) bool {
		floor, _ := p.floors.find(xxh3.HashString(string(pinned.Key)))
		bucketFloor, _ := p.floors.find(xxh3.HashString(tile.GetOwnerBucket(precondition.Bucket)))
		return fence.Index < max(floor, bucketFloor) || !p.floors.covers(fence)
	})
}

// FenceLocalities returns once each put to localities with an earlier fence is applied or never will be.
func (p *Sequencer) FenceLocalities(localities ...tile.RoutingKey) {
	scheduler := p.Scheduler
	// A floor stops only puts. Two prefix deletes in one locality would otherwise wait for each other.
	isBlocking := func(held *reservation) bool {
		return !held.isPrefix && slices.ContainsFunc(localities, func(locality tile.RoutingKey) bool { return strings.HasPrefix(string(held.key), string(locality)) })
	}
	var floor uint64
	p.Reservations.RunWhenFree(scheduler, isBlocking, scheduler.Now()+AdmissionTimeout, func() { floor = p.AdvanceFence() })
	for _, locality := range localities {
		p.RaiseFloor(locality, floor)
	}
	for _, earlier := range p.listUnfinished() {
		earlier.done.Wait(context.Background(), scheduler, sched.Forever)
	}
}
