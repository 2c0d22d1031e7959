package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const (
	// catalogLinger is how long a locality stays in the catalog after its last delete.
	catalogLinger  = 5 * time.Second
	catalogTimeout = 2 * time.Second
	// maxTrackedLocalities bounds the registrations that no put has pinned.
	maxTrackedLocalities = 1 << 15
	// maxShrunkLocalities bounds the localities that wait for a check. From maxLingeringLocalities on, none lingers.
	maxShrunkLocalities    = 1 << 18
	maxLingeringLocalities = 1 << 14
	// catalogBatchCount bounds the records of one CatalogOperation.
	catalogBatchCount = 1024
)

// Registry keeps this invariant: a locality that has a tile has a catalog record.
//
// A put pins its locality from before the record is added until the put is applied. The leader
// removes a record only if the locality was empty and unpinned throughout a check. Additions and
// removals carry rising generations, so a delayed removal cannot undo a later addition.
type Registry struct {
	term    *leadership.Term
	routes  routeTable
	queries queryBatcher
	// isRebuilding is set while RegisterExisting scans the shard. A locality that has a tile may then lack its record.
	isRebuilding atomic.Bool

	mutex sync.Mutex
	// localities is keyed by tile.RoutingKey.GetLocality.
	localities     map[tile.RoutingKey]*registration
	shrunkAt       map[tile.RoutingKey]time.Duration
	lastGeneration uint64
	cursors        map[clustermap.ShardID]deletionCursor
	eventTimes     localityTimes
}

// NewRegistry returns the registry of one term.
func NewRegistry(term *leadership.Term, transport rpc.Transport) *Registry {
	r := &Registry{
		term:       term,
		routes:     routeTable{term: term, transport: transport, indirect: map[clustermap.ShardID]*indirectRoute{}},
		localities: map[tile.RoutingKey]*registration{},
		shrunkAt:   map[tile.RoutingKey]time.Duration{},
		cursors:    map[clustermap.ShardID]deletionCursor{},
	}
	r.queries = queryBatcher{term: term, runSearch: r.queryCatalog, queues: map[clustermap.ShardID][]*queryBatch{}}
	return r
}

type registration struct {
	locality     tileindex.WrittenLocality
	isRegistered bool
	pinCount     int
	// useCount counts all pins so far.
	useCount int
	// attempt is the request in flight that adds the record, or nil. Concurrent puts share it, and
	// would otherwise flood the catalog's leader.
	attempt *sequencer.PendingCall
}

// pin returns the registration of a locality. The caller holds the mutex.
func (r *Registry) pin(locality tile.RoutingKey) *registration {
	pinned := r.localities[locality]
	if pinned == nil {
		pinned = &registration{locality: tileindex.WrittenLocality{Key: tile.RoutingKey(strings.Clone(string(locality)))}}
		r.localities[pinned.locality.Key] = pinned
	}
	pinned.pinCount++
	pinned.useCount++
	return pinned
}

// Unpin releases the result of PinLocalities.
func (r *Registry) Unpin(localities []*tileindex.WrittenLocality) {
	if len(localities) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, locality := range localities {
		pinned := r.localities[locality.Key]
		pinned.pinCount--
		if pinned.pinCount == 0 && (!pinned.isRegistered || len(r.localities) > maxTrackedLocalities) {
			delete(r.localities, locality.Key)
		}
	}
}

// NoteShrunk schedules a check of whether the localities are empty.
func (r *Registry) NoteShrunk(localities []tile.RoutingKey, now time.Duration) {
	if len(localities) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, locality := range localities {
		if earlier, isTracked := r.shrunkAt[locality]; isTracked {
			r.shrunkAt[locality] = min(earlier, now)
		} else if len(r.shrunkAt) < maxShrunkLocalities {
			r.shrunkAt[locality] = now
		}
	}
}

// NoteEmpty makes the check of localities due at once.
func (r *Registry) NoteEmpty(localities []tile.RoutingKey) {
	r.NoteShrunk(localities, r.term.Now()-catalogLinger)
}

// takeGeneration returns a generation above all earlier ones. The caller holds the registry's mutex.
func (r *Registry) takeGeneration() codec.CatalogGeneration {
	r.lastGeneration++
	return codec.CatalogGeneration{Term: r.term.GetInheritedTerm(), Index: r.lastGeneration}
}

// PinLocalities makes sure that the catalog has the localities of keys. The caller unpins the
// result, also after an error.
func (r *Registry) PinLocalities(keys []tile.RoutingKey) ([]*tileindex.WrittenLocality, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	var pinned []*tileindex.WrittenLocality
	var unregistered []*registration
	var own *sequencer.PendingCall
	var awaited []*sequencer.PendingCall
	r.mutex.Lock()
	for _, key := range keys {
		if len(pinned) > 0 && strings.HasPrefix(string(key), string(pinned[len(pinned)-1].Key)) {
			continue
		}
		added := r.pin(key.GetLocality())
		pinned = append(pinned, &added.locality)
		switch {
		case added.isRegistered:
		case added.attempt != nil:
			awaited = append(awaited, added.attempt)
		default:
			if own == nil {
				own = &sequencer.PendingCall{}
				awaited = append(awaited, own)
			}
			added.attempt = own
			unregistered = append(unregistered, added)
		}
	}
	generation := r.takeGeneration()
	r.mutex.Unlock()
	if own != nil {
		own.Finish(r.register(unregistered, generation))
	}
	for _, attempt := range awaited {
		if err := attempt.WaitForResult(r.term.Scheduler); err != nil {
			return pinned, err
		}
	}
	return pinned, nil
}

// register adds the records of pinned localities, and ends their attempt.
func (r *Registry) register(registrations []*registration, generation codec.CatalogGeneration) (err error) {
	missing := registrations
	if !r.isRebuilding.Load() {
		// A locality that has a tile needs no request, so a catalog outage stops only new ones.
		missing, err = r.selectEmpty(registrations)
	}
	if err == nil {
		err = r.sendCatalogChange(missing, state.CatalogOperation{Generation: generation})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, added := range registrations {
		added.isRegistered, added.attempt = err == nil, nil
	}
	return err
}

// selectEmpty returns the registrations whose locality has no tile in this node's index.
func (r *Registry) selectEmpty(registrations []*registration) ([]*registration, error) {
	var empty []*registration
	for _, candidate := range registrations {
		if isEmpty, err := r.isEmpty(candidate.locality.Key); err != nil {
			return nil, err
		} else if isEmpty {
			empty = append(empty, candidate)
		}
	}
	return empty, nil
}

// sendCatalogChange commits change for the records of the registrations, in the shards that hold them.
func (r *Registry) sendCatalogChange(registrations []*registration, change state.CatalogOperation) error {
	keys, localities := make([]tile.RoutingKey, len(registrations)), make([]tile.RoutingKey, len(registrations))
	for index, changed := range registrations {
		keys[index] = tile.NewCatalogKey(changed.locality.Key.Split())
		localities[index] = changed.locality.Key
	}
	if !change.IsRemoval {
		defer r.noteLocalityEvent(localities...)
	}
	for keys = sortKeys(keys); len(keys) > 0; keys = keys[len(change.Keys):] {
		holder := r.term.Maps.GetMap().FindShard(keys[0])
		count := 1
		for count < min(len(keys), catalogBatchCount) && holder.Range.Contains(keys[count]) {
			count++
		}
		change.Keys = keys[:count]
		err := r.commitCatalogChange(holder.ID, &change)
		if errors.Is(err, replication.ErrNotLeader) {
			return err
		}
		if err != nil {
			return protocol.NewCatalogError(fmt.Sprint("update the catalog in shard ", holder.ID), err)
		}
	}
	return nil
}

// callCatalog sends a CatalogOperation.
func (r *Registry) callCatalog(holder clustermap.ShardID, body []byte) (*wire.Reader, error) {
	return r.routes.callShard(holder, rpc.MethodChangeCatalog, body)
}

// PrepareCleanup returns the check of the localities that have shrunk, or nil if none is due.
func (r *Registry) PrepareCleanup() func() error {
	due := r.takeShrunk(r.term.Now() - catalogLinger)
	if len(due) == 0 {
		return nil
	}
	return func() error {
		if _, err := r.UnregisterEmpty(due); err != nil {
			r.NoteShrunk(due, r.term.Now())
			return fmt.Errorf("remove empty localities: %w", err)
		}
		return nil
	}
}

// takeShrunk removes and returns the localities that were noted through deadline, in order.
func (r *Registry) takeShrunk(deadline time.Duration) []tile.RoutingKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var due []tile.RoutingKey
	isCrowded := len(r.shrunkAt) >= maxLingeringLocalities
	for locality, shrunkAt := range r.shrunkAt {
		if shrunkAt <= deadline || isCrowded {
			due = append(due, locality)
			delete(r.shrunkAt, locality)
		}
	}
	slices.Sort(due)
	return due
}

// UnregisterEmpty removes the catalog records of the localities that have no tile. isComplete is false
// if it has kept one of them because a put or another check had pinned it.
func (r *Registry) UnregisterEmpty(localities []tile.RoutingKey) (isComplete bool, err error) {
	var pinned []*registration
	var localitiesToUnpin []*tileindex.WrittenLocality
	ownKeys, startedAt := r.term.State.GetRange(), r.term.Now()
	useCounts := map[*registration]int{}
	r.mutex.Lock()
	for _, locality := range localities {
		// A locality that continues in another shard keeps its record.
		keys := tileindex.GetLocalityRange(locality)
		if ownKeys.Contains(keys.Start) && (ownKeys.End == "" || keys.End <= ownKeys.End) {
			candidate := r.pin(locality)
			pinned = append(pinned, candidate)
			localitiesToUnpin = append(localitiesToUnpin, &candidate.locality)
			if candidate.pinCount == 1 {
				useCounts[candidate] = candidate.useCount
			}
		}
	}
	r.mutex.Unlock()
	defer r.Unpin(localitiesToUnpin)

	var empty []*registration
	err = r.term.ReadInRange(ownKeys, func() (err error) {
		empty, err = r.selectEmpty(pinned)
		return err
	})
	if err != nil {
		return false, err
	}
	emptyCount := len(empty)
	r.mutex.Lock()
	empty = slices.DeleteFunc(empty, func(candidate *registration) bool { return candidate.useCount != useCounts[candidate] })
	for _, removed := range empty {
		removed.isRegistered = false
	}
	generation := r.takeGeneration()
	r.mutex.Unlock()
	if err := r.sendCatalogChange(empty, state.CatalogOperation{IsRemoval: true, Generation: generation}); err != nil {
		return false, err
	}
	r.cancelChecks(empty, startedAt)
	return len(empty) == emptyCount, nil
}

// cancelChecks forgets that removed localities have shrunk before removedAt. A second removal
// would write their names to the catalog's journal again, after a purge has erased them.
func (r *Registry) cancelChecks(removed []*registration, removedAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, candidate := range removed {
		if r.shrunkAt[candidate.locality.Key] < removedAt {
			delete(r.shrunkAt, candidate.locality.Key)
		}
	}
}
