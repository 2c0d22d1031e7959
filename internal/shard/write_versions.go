package shard

import (
	"context"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file prepares the writes to a bucket with an undelete period.

// keepsVersions reports whether a write to bucket leaves versions. A retained large object keeps its pieces live.
func keepsVersions(holds *clustermap.LegalHolds, bucket string) bool {
	return holds.GetPolicy(bucket).UndeletePeriod > 0 && !tile.IsInternalBucket(bucket) && bucket != tile.AuditBucket
}

// prepareWrite sets the IsInsert and the Versioning of write. The caller releases pins after the commit.
func (w *tileWriter) prepareWrite(write *state.WriteOperation, precondition *sequencer.WritePrecondition, pins *writePins) error {
	if !keepsVersions(precondition.LegalHolds, write.Bucket) {
		w.checkInsert(write, precondition)
		return nil
	}
	if write.Versioning == nil {
		write.Versioning = &state.Versioning{}
	}
	// The delete of blocks has locked its slide, and names no indexed tile.
	if len(write.DeletedBlocks) == 0 {
		if err := w.pinVersionedWrite(write.Versioning, precondition.Keys, pins); err != nil {
			return err
		}
	}
	// The sequencer refuses the write if it has accepted another one of its keys since the sender's fence, which is earlier.
	write.Versioning.ID = w.term.GetVersionID()
	if len(write.DeletedBlocks) > 0 {
		return nil
	}
	if w.checkInsert(write, precondition); write.IsInsert && !write.IsRestore() || !w.jobs.Details.HasIndexedTiles() {
		return nil
	}
	keys, err := w.listExpandedKeys(write, precondition.Keys)
	if err == nil && len(keys) > 0 && (!write.IsRestore() || deletesAnyKey(write, keys)) {
		err = admitExpansion(w, len(keys), pins)
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	_, err = leadership.RunWhileLeading(w.term, func() ([]tileindex.Record, error) {
		return w.jobs.Details.Expand(keys, caller{clusterMap: w.term.Maps.GetMap()}.getDetailsAccess())
	})
	return err
}

// dateVersions gives write its final times, after all its waits. The term has a cluster time.
func (w *tileWriter) dateVersions(write *state.WriteOperation) {
	now, _ := w.term.Clock.Read()
	write.ModifiedAt = now.Timestamp.UnixMilli()
	changedAt := now.LikelyTime
	if write.Versioning.DateError = 0; now.DateError > 0 && w.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		changedAt, write.Versioning.DateError = now.EarliestTime, now.DateError.Milliseconds()
	}
	write.Versioning.ClockError = max(write.ModifiedAt-changedAt.UnixMilli(), 0)
}

// deletesAnyKey reports whether write has a delete of one of the sorted keys.
func deletesAnyKey(write *state.WriteOperation, keys []tile.RoutingKey) bool {
	return slices.ContainsFunc(write.Mutations, func(mutation protocol.Mutation) bool {
		_, isFound := slices.BinarySearch(keys, tile.NewRoutingKey(write.Bucket, mutation.Key))
		return isFound && mutation.Kind == protocol.MutationDelete
	})
}

// listExpandedKeys returns the sorted keys of the indexed tiles and versions that write changes one by one. It removes the
// attributes from the puts of restored blocks, whose pages have them.
func (w *tileWriter) listExpandedKeys(write *state.WriteOperation, tileKeys []tile.RoutingKey) (keys []tile.RoutingKey, err error) {
	mutations := map[tile.RoutingKey]*protocol.Mutation{}
	for index, key := range tileKeys {
		if write.Mutations[index].Condition != protocol.ConditionAbsent && !write.IsInsert {
			keys = append(keys, key)
		}
		if write.IsRestore() && write.Versioning.Holders[index] != "" {
			holder := tile.NewVersionKey(key, write.Versioning.Holders[index])
			keys, mutations[holder] = append(keys, holder), &write.Mutations[index]
		}
	}
	slices.Sort(keys)
	records, err := w.jobs.Details.ReadRecords(keys)
	keys = keys[:0]
	for index := range records {
		if block := records[index].Entry.GetBlock(); block != nil && slices.Contains(write.Versioning.RestoredBlocks, block.GetKey()) {
			mutations[records[index].Key].Info.Attributes = nil
		} else if block != nil {
			keys = append(keys, records[index].Key)
		}
	}
	return keys, err
}

const (
	// restoreSpaceFactor is the SSD space that a restore may take, in units of state.VersionTotals.EntryBytes: the live
	// entry, its alias, and what the store has not reclaimed yet.
	restoreSpaceFactor = 3
	// maxExpandingTileCount bounds the indexed tiles that a node's leaders have admitted, and that no total has yet.
	maxExpandingTileCount = 2 * deleteSliceCount
)

// admitExpansion refuses a change of tileCount indexed tiles, unless this node's SSD could still take the restore of all
// its retained tiles. Their versions are 15 times as large as their blocks. The admission ends with pins.
func admitExpansion(w *tileWriter, tileCount int, pins *writePins) error {
	window, weight := w.service.expansionWindow, int64(min(tileCount, maxExpandingTileCount))
	if !window.Acquire(context.Background(), weight, sequencer.AdmissionTimeout) {
		return protocol.NewError(protocol.StatusOverloaded, "too many tiles of slide indexes are being deleted or overwritten")
	}
	releaseKeys := pins.release
	pins.release = func() {
		releaseKeys()
		window.Release(weight)
	}
	var requiredSize int64
	for _, view := range w.service.listViews() {
		view.RLock()
		requiredSize += restoreSpaceFactor * view.GetTotals().Versions.EntryBytes
		view.RUnlock()
	}
	if w.term.Replica.GetSpareSSDSize() >= requiredSize && w.term.Replica.HasSSDSpace() {
		return nil
	}
	return protocol.NewError(protocol.StatusFull, "the SSDs of shard %d have no space to retain more deleted or overwritten tiles; "+
		"restore or purge the retained ones, or wait for the end of their undelete period", w.term.ID)
}
