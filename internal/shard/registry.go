package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/replication"
	"stripeseal/internal/tile"
	"stripeseal/internal/wire"
)

const (
	// catalogLinger is how long a locality stays in the catalog after its last delete.
	catalogLinger  = 5 * time.Second
	catalogTimeout = 2 * time.Second
	// maxTrackedLocalities bounds each map of a catalogRegistry.
	maxTrackedLocalities = 1 << 15
	// catalogBatchCount bounds the records of one catalogOperation.
	catalogBatchCount = 1024
)

// catalogRegistry keeps this invariant: a locality that has a tile has a catalog record.
//
// A put pins its locality from before the record is added until the put is applied. The leader
// removes a record only if the locality was empty and unpinned throughout a check. Additions and
// removals carry rising generations, so a delayed removal cannot undo a later addition.
type catalogRegistry struct {
	mutex sync.Mutex
	// localities is keyed by tile.RoutingKey.GetLocality.
	localities     map[tile.RoutingKey]*registration
	shrunkAt       map[tile.RoutingKey]time.Duration
	lastGeneration uint64
	cursors        map[clustermap.ShardID]deletionCursor

	// cleanup is guarded by stateMachine.mutex.
	cleanup jobClass
}

type registration struct {
	locality     tile.RoutingKey
	isRegistered bool
	pinCount     int
	// useCount counts all pins so far.
	useCount int
	// attempt is the request in flight that adds the record, or nil. Concurrent puts share it, and
	// would otherwise flood the catalog's leader.
	attempt *pendingCall

	// These decide when the locality gets a keyFilter.
	unfilteredWriteCount atomic.Int64
	isTooLargeToScan     atomic.Bool
}

// pin returns the registration of a locality. The caller holds the mutex.
func (r *catalogRegistry) pin(locality tile.RoutingKey) *registration {
	pinned := r.localities[locality]
	if pinned == nil {
		pinned = &registration{locality: tile.RoutingKey(strings.Clone(string(locality)))}
		r.localities[pinned.locality] = pinned
	}
	pinned.pinCount++
	pinned.useCount++
	return pinned
}

func (r *catalogRegistry) unpin(registrations []*registration) {
	if len(registrations) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pinned := range registrations {
		if pinned.pinCount--; pinned.pinCount == 0 && (!pinned.isRegistered || len(r.localities) > maxTrackedLocalities) {
			delete(r.localities, pinned.locality)
		}
	}
}

// noteShrunk schedules a check of whether the localities are empty.
func (r *catalogRegistry) noteShrunk(localities []tile.RoutingKey, now time.Duration) {
	if len(localities) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, locality := range localities {
		if _, isTracked := r.shrunkAt[locality]; !isTracked && len(r.shrunkAt) < maxTrackedLocalities {
			r.shrunkAt[locality] = now
		}
	}
}

// takeGeneration returns a generation above all earlier ones. The caller holds the registry's mutex.
func (l *leader) takeGeneration() protocol.Fence {
	l.catalog.lastGeneration++
	return protocol.Fence{Term: l.getLineageTerm(), Index: l.catalog.lastGeneration}
}

// pinLocalities makes sure that the catalog has the localities of keys. The caller unpins the
// result, also after an error.
func (l *leader) pinLocalities(keys []tile.RoutingKey) ([]*registration, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	var pinned, unregistered []*registration
	var own *pendingCall
	var awaited []*pendingCall
	l.catalog.mutex.Lock()
	for _, key := range keys {
		if len(pinned) > 0 && strings.HasPrefix(string(key), string(pinned[len(pinned)-1].locality)) {
			continue
		}
		added := l.catalog.pin(key.GetLocality())
		pinned = append(pinned, added)
		switch {
		case added.isRegistered:
		case added.attempt != nil:
			awaited = append(awaited, added.attempt)
		default:
			if own == nil {
				own = &pendingCall{}
				awaited = append(awaited, own)
			}
			added.attempt, unregistered = own, append(unregistered, added)
		}
	}
	generation := l.takeGeneration()
	l.catalog.mutex.Unlock()
	if own != nil {
		own.finish(l.register(unregistered, generation))
	}
	for _, attempt := range awaited {
		if err := attempt.waitForResult(l.service.Scheduler); err != nil {
			return pinned, err
		}
	}
	return pinned, nil
}

// register adds the records of pinned localities, and ends their attempt.
func (l *leader) register(registrations []*registration, generation protocol.Fence) error {
	// A locality that has a tile needs no request, so a catalog outage stops only new ones.
	empty, err := l.selectEmpty(registrations)
	if err == nil {
		err = l.sendCatalogChange(empty, catalogOperation{generation: generation})
	}
	l.catalog.mutex.Lock()
	defer l.catalog.mutex.Unlock()
	for _, added := range registrations {
		added.isRegistered, added.attempt = err == nil, nil
	}
	return err
}

func getLocalityRange(locality tile.RoutingKey) tile.Range {
	return tile.Range{Start: locality, End: tile.GetPrefixEnd(locality)}
}

// selectEmpty returns the registrations whose locality has no tile in this node's index.
func (l *leader) selectEmpty(registrations []*registration) ([]*registration, error) {
	var empty []*registration
	for _, candidate := range registrations {
		err := l.readIndex(getLocalityRange(candidate.locality), func(index *indexReader) {
			if !index.seek(candidate.locality) {
				empty = append(empty, candidate)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return empty, nil
}

// sendCatalogChange commits change for the records of the registrations, in the shards that hold them.
func (l *leader) sendCatalogChange(registrations []*registration, change catalogOperation) error {
	keys := make([]tile.RoutingKey, len(registrations))
	for index, changed := range registrations {
		keys[index] = tile.NewCatalogKey(changed.locality.Split())
	}
	slices.Sort(keys)
	for keys = slices.Compact(keys); len(keys) > 0; keys = keys[len(change.keys):] {
		holder := l.service.Maps.GetMap().FindShard(keys[0])
		count := 1
		for count < min(len(keys), catalogBatchCount) && holder.Range.Contains(keys[count]) {
			count++
		}
		change.keys = keys[:count]
		err := l.commitCatalogChange(holder.ID, &change)
		if errors.Is(err, replication.ErrNotLeader) {
			return err
		}
		if err != nil {
			// The status of the catalog's shard must not be taken for the status of the caller's write.
			return protocol.NewError(protocol.StatusUnavailable, "update the catalog in shard %d: %v", holder.ID, err)
		}
	}
	return nil
}

// callCatalog sends a catalogOperation.
func (l *leader) callCatalog(holder clustermap.ShardID, body []byte) (*wire.Reader, error) {
	return runWhileLeading(l, func() (*wire.Reader, error) {
		return l.service.Router.CallAfterPing(background, holder, methodChangeCatalog, catalogTimeout, body)
	})
}

// scheduleCatalogCleanup starts the check of shrunk localities. The caller holds stateMachine.mutex.
func (l *leader) scheduleCatalogCleanup() {
	if !l.canStart(&l.catalog.cleanup, 1) {
		return
	}
	if due := l.catalog.takeShrunk(l.now() - catalogLinger); len(due) > 0 {
		l.startJob(&l.catalog.cleanup, "catalog cleanup", func() error {
			if _, err := l.unregisterEmpty(due); err != nil {
				l.catalog.noteShrunk(due, l.now())
				return fmt.Errorf("remove empty localities: %w", err)
			}
			return nil
		}, nil)
	}
}

// takeShrunk removes and returns the localities that were noted through deadline, in order.
func (r *catalogRegistry) takeShrunk(deadline time.Duration) []tile.RoutingKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var due []tile.RoutingKey
	for locality, shrunkAt := range r.shrunkAt {
		if shrunkAt <= deadline {
			due = append(due, locality)
			delete(r.shrunkAt, locality)
		}
	}
	slices.Sort(due)
	return due
}

// unregisterEmpty removes the catalog records of the localities that have no tile. isComplete is false
// if it has kept one of them because a put or another check had pinned it.
func (l *leader) unregisterEmpty(localities []tile.RoutingKey) (isComplete bool, err error) {
	var pinned []*registration
	owner, startedAt := caller{keys: l.getRange()}, l.now()
	useCounts := map[*registration]int{}
	l.catalog.mutex.Lock()
	for _, locality := range localities {
		// A locality that continues in another shard keeps its record.
		keys := getLocalityRange(locality)
		if owner.keys.Contains(keys.Start) && (owner.keys.End == "" || keys.End <= owner.keys.End) {
			candidate := l.catalog.pin(locality)
			if pinned = append(pinned, candidate); candidate.pinCount == 1 {
				useCounts[candidate] = candidate.useCount
			}
		}
	}
	l.catalog.mutex.Unlock()
	defer l.catalog.unpin(pinned)

	var empty []*registration
	err = l.readForCaller(owner, func() (err error) {
		empty, err = l.selectEmpty(pinned)
		return err
	})
	if err != nil {
		return false, err
	}
	emptyCount := len(empty)
	l.catalog.mutex.Lock()
	empty = slices.DeleteFunc(empty, func(candidate *registration) bool { return candidate.useCount != useCounts[candidate] })
	for _, removed := range empty {
		removed.isRegistered = false
	}
	generation := l.takeGeneration()
	l.catalog.mutex.Unlock()
	if err := l.sendCatalogChange(empty, catalogOperation{isRemoval: true, generation: generation}); err != nil {
		return false, err
	}
	l.catalog.cancelChecks(empty, startedAt)
	return len(empty) == emptyCount, nil
}

// cancelChecks forgets that removed localities have shrunk before removedAt. A second removal
// would write their names to the catalog's journal again, after a purge has erased them.
func (r *catalogRegistry) cancelChecks(removed []*registration, removedAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, candidate := range removed {
		if r.shrunkAt[candidate.locality] < removedAt {
			delete(r.shrunkAt, candidate.locality)
		}
	}
}
