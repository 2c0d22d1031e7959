package shard

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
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

// maxLoggedPrefixCount bounds a deletionLog.
const maxLoggedPrefixCount = 4096

// advanceFence returns a sequence that is above every fence given out so far.
func (p *proposer) advanceFence() uint64 { return p.sequence.Add(1) }

// raiseFloor rejects the puts to locality, or to the bucket of that name, whose fence is before sequence.
func (p *proposer) raiseFloor(locality tile.RoutingKey, sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hash := xxh3.HashString(string(locality))
	previous, _ := p.floors.find(hash)
	p.floors.add(hash, max(previous, sequence), p.getFence(), p.machine.service.Scheduler.Now())
	p.maxFloor = max(p.maxFloor, sequence)
}

// isBelowFloor requires the mutex.
func (p *proposer) isBelowFloor(checked *guard) bool {
	return checked.fence.Index < p.maxFloor && slices.ContainsFunc(checked.putLocalities, func(pinned *registration) bool {
		floor, _ := p.floors.find(xxh3.HashString(string(pinned.locality)))
		bucketFloor, _ := p.floors.find(xxh3.HashString(checked.bucket))
		return checked.fence.Index < max(floor, bucketFloor) || !p.floors.covers(checked.fence)
	})
}

// fenceLocalities returns once each put to localities with an earlier fence is applied or never will be.
func (p *proposer) fenceLocalities(localities ...tile.RoutingKey) {
	scheduler := p.machine.service.Scheduler
	// A floor stops only puts. Two prefix deletes in one locality would otherwise wait for each other.
	isBlocking := func(held *reservation) bool {
		return !held.isPrefix && slices.ContainsFunc(localities, func(locality tile.RoutingKey) bool { return strings.HasPrefix(string(held.key), string(locality)) })
	}
	var floor uint64
	p.reservations.runWhenFree(scheduler, isBlocking, scheduler.Now()+admissionTimeout, func() { floor = p.advanceFence() })
	for _, locality := range localities {
		p.raiseFloor(locality, floor)
	}
	for _, earlier := range p.listUnfinished() {
		earlier.done.Wait(background, scheduler, sched.Forever)
	}
}

// deletionLog is the latest prefixes whose deletes have read the catalog from this leader.
type deletionLog struct {
	mutex    sync.Mutex
	prefixes []tile.RoutingKey
	// forgottenCount is the position of prefixes[0].
	forgottenCount uint64
}

func (d *deletionLog) add(prefix tile.RoutingKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.prefixes = append(d.prefixes, prefix); len(d.prefixes) > maxLoggedPrefixCount {
		d.prefixes, d.forgottenCount = d.prefixes[1:], d.forgottenCount+1
	}
}

// findOverlap compares catalog keys with the prefixes that were logged from position since, in term.
func (d *deletionLog) findOverlap(keys []tile.RoutingKey, since protocol.Fence, term uint64) *catalogReceipt {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	receipt := &catalogReceipt{position: protocol.Fence{Term: term, Index: d.forgottenCount + uint64(len(d.prefixes))}}
	receipt.mayBeDeleted = since.Term != term || since.Index < d.forgottenCount || since.Index > receipt.position.Index ||
		slices.ContainsFunc(d.prefixes[since.Index-d.forgottenCount:], func(prefix tile.RoutingKey) bool {
			return slices.ContainsFunc(keys, func(key tile.RoutingKey) bool {
				return strings.HasPrefix(string(key), string(prefix)) || strings.HasPrefix(string(prefix), string(key))
			})
		})
	return receipt
}

// catalogReceipt is the response of methodChangeCatalog.
type catalogReceipt struct {
	mayBeDeleted bool
	position     protocol.Fence
}

// Encode returns the response's slices.
func (r *catalogReceipt) Encode() [][]byte {
	return [][]byte{r.position.Append(wire.AppendBool(nil, r.mayBeDeleted))}
}

// deletionCursor is a position in the deletionLog of a catalog shard. Every fence from sequence on
// was given out after that position was read.
type deletionCursor struct {
	position protocol.Fence
	sequence uint64
}

// commitCatalogChange commits change in holder, and sets the floors of the localities that it adds.
func (l *leader) commitCatalogChange(holder clustermap.ShardID, change *catalogOperation) error {
	l.catalog.mutex.Lock()
	cursor := l.catalog.cursors[holder]
	l.catalog.mutex.Unlock()
	reader, err := l.callCatalog(holder, cursor.position.Append(change.append(nil)))
	if err != nil || change.isRemoval {
		return err
	}
	receipt := catalogReceipt{mayBeDeleted: reader.Bool(), position: protocol.ReadFence(reader)}
	if reader.Err() != nil {
		return reader.Err()
	}
	if receipt.mayBeDeleted {
		cursor = l.advanceCursor(holder, receipt.position)
	}
	for _, key := range change.keys {
		bucket, prefix := key.Split()
		l.proposer.raiseFloor(tile.NewPositionKey(bucket, prefix, prefix), cursor.sequence)
	}
	return nil
}

// advanceCursor returns a cursor at position. Concurrent registrations share the first one, because
// each new sequence would raise the floor again, and so reject the retries of the earlier puts.
func (l *leader) advanceCursor(holder clustermap.ShardID, position protocol.Fence) deletionCursor {
	l.catalog.mutex.Lock()
	defer l.catalog.mutex.Unlock()
	if l.catalog.cursors[holder].position != position {
		l.catalog.cursors[holder] = deletionCursor{position: position, sequence: l.proposer.advanceFence()}
	}
	return l.catalog.cursors[holder]
}
