package catalog

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxDeletionLogCount bounds a DeletionLog.
	maxDeletionLogCount = 4096
	// cursorWaitTime bounds the delay of an upload by an outage of the catalog, which it may not need.
	cursorWaitTime = 250 * time.Millisecond
)

// DeletionLog is the latest prefixes whose deletes have read the catalog from this leader.
type DeletionLog struct {
	mutex    sync.Mutex
	prefixes []tile.RoutingKey
	// forgottenCount is the position of prefixes[0].
	forgottenCount uint64
}

// Add logs the catalog key of a deleted prefix.
func (d *DeletionLog) Add(prefix tile.RoutingKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.prefixes = append(d.prefixes, prefix)
	if len(d.prefixes) > maxDeletionLogCount {
		d.prefixes, d.forgottenCount = d.prefixes[1:], d.forgottenCount+1
	}
}

// FindOverlap compares catalog keys with the prefixes that were logged from position since, in term.
func (d *DeletionLog) FindOverlap(keys []tile.RoutingKey, since codec.DeletionPosition, term uint64) *Receipt {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	receipt := &Receipt{position: codec.DeletionPosition{Term: term, Index: d.forgottenCount + uint64(len(d.prefixes))}}
	receipt.mayBeDeleted = since.Term != term || since.Index < d.forgottenCount || since.Index > receipt.position.Index ||
		slices.ContainsFunc(d.prefixes[since.Index-d.forgottenCount:], func(prefix tile.RoutingKey) bool {
			return slices.ContainsFunc(keys, func(key tile.RoutingKey) bool {
				return strings.HasPrefix(string(key), string(prefix)) || strings.HasPrefix(string(prefix), string(key))
			})
		})
	return receipt
}

// Receipt is the response of MethodChangeCatalog.
type Receipt struct {
	mayBeDeleted bool
	position     codec.DeletionPosition
}

// Encode returns the response's slices.
func (r *Receipt) Encode() [][]byte {
	return [][]byte{r.position.Append(wire.AppendBool(nil, r.mayBeDeleted))}
}

// deletionCursor is a position in the DeletionLog of a catalog shard. Every fence from sequence on
// was given out after that position was read.
type deletionCursor struct {
	position codec.DeletionPosition
	sequence uint64
}

// commitCatalogChange commits change in holder, and sets the floors of the localities that it adds.
func (r *Registry) commitCatalogChange(holder clustermap.ShardID, change *state.CatalogOperation) error {
	r.mutex.Lock()
	cursor := r.cursors[holder]
	r.mutex.Unlock()
	reader, err := r.callCatalog(holder, cursor.position.Append(change.Append(nil)))
	if err != nil || change.IsRemoval {
		return err
	}
	receipt := Receipt{mayBeDeleted: reader.Bool(), position: codec.DeletionPosition(protocol.ReadFence(reader))}
	if reader.Err() != nil {
		return reader.Err()
	}
	if receipt.mayBeDeleted {
		cursor = r.advanceCursor(holder, receipt.position)
	}
	for _, key := range change.Keys {
		bucket, prefix := key.Split()
		r.term.Sequencer.RaiseFloor(tile.NewPositionKey(bucket, prefix, prefix), cursor.sequence)
	}
	return nil
}

// RefreshCursor reads the position of the first catalog shard of bucket, so that its new localities accept the fences
// from now on. It waits for at most cursorWaitTime. After a failure, the first put needs one more attempt.
func (r *Registry) RefreshCursor(bucket string) {
	holder, isDone := r.term.Maps.GetMap().FindShard(tile.NewCatalogKey(bucket, "")), r.term.Scheduler.NewSignal()
	r.term.Scheduler.Go(func() {
		defer isDone.Notify()
		_ = r.commitCatalogChange(holder.ID, &state.CatalogOperation{})
	})
	isDone.Wait(context.Background(), cursorWaitTime)
}

// advanceCursor returns a cursor at position. Concurrent registrations share the first one, because
// each new sequence would raise the floor again, and so reject the retries of the earlier puts.
func (r *Registry) advanceCursor(holder clustermap.ShardID, position codec.DeletionPosition) deletionCursor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cursors[holder].position != position {
		r.cursors[holder] = deletionCursor{position: position, sequence: r.term.Sequencer.AdvanceFence()}
	}
	return r.cursors[holder]
}
