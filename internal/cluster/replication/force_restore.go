package replication

import (
	"errors"
	"fmt"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// stateWriter writes a group's applied state in bounded batches, and waits while the store is overloaded.
type stateWriter struct {
	host      *Host
	batch     kv.Batch
	batchSize int
}

// beginState replaces the applied state of a group by nothing, under an incomplete replica with the identity of forced.
func (h *Host) beginState(forced descriptor) (*stateWriter, error) {
	forced.state, forced.applied = stateInstalling, entryID{}
	if err := h.checkStorage(h.clearState(&forced)); err != nil {
		return nil, err
	}
	return &stateWriter{host: h, batch: h.config.Store.NewBatch()}, nil
}

// putRecord deletes key if value is nil.
func (w *stateWriter) putRecord(key, value []byte) error {
	if value == nil {
		w.batch.Delete(key)
	} else {
		w.batch.Set(key, value)
	}
	w.batchSize += len(key) + len(value)
	if w.batchSize < w.host.config.SnapshotChunkSize {
		return nil
	}
	for w.host.config.Store.IsOverloaded() {
		sched.Sleep(w.host.scheduler, overloadPause)
	}
	full := w.batch
	w.batch, w.batchSize = w.host.config.Store.NewBatch(), 0
	return w.host.checkStorage(full.Commit())
}

func (w *stateWriter) finish() error { return w.host.checkStorage(w.batch.Commit()) }

// ReadStore is SetAsideState.ReadStore for the live replicas.
func (h *Host) ReadStore(read func(store kv.Reader) error) error {
	return h.checkStorage(read(h.config.Store))
}

// RestoreGeneration is ForceGeneration for a group of which no node has a replica. restore passes all its
// records to put, which deletes a key if the value is nil. They have the effect of the entries through lastIndex.
func (h *Host) RestoreGeneration(bootstrap *clustermap.Map, lastIndex uint64, restore func(put func(key, value []byte) error) error) error {
	return h.forceGeneration(bootstrap, nil, func(forced descriptor) (descriptor, raftState, error) {
		writer, err := h.beginState(forced)
		if err != nil {
			return forced, raftState{}, err
		}
		if err := errors.Join(restore(writer.putRecord), writer.finish()); err != nil {
			return forced, raftState{}, fmt.Errorf("restore shard %d: %w", forced.shard.ID, err)
		}
		forced.applied.index = lastIndex
		return forced, raftState{log: entryLog{baseIndex: lastIndex}}, nil
	})
}
