package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// applyMargin covers the writes that are acknowledged at their commit, before they are applied.
const applyMargin = time.Second

// The widest geometry of a part while no stripe of tiles can be written.
const narrowDataCount, narrowParityCount = 2, 2

var (
	errOverAllowance   = errors.New("the checkpoint would exceed the write budget, because keys and attributes are large beside the tiles")
	errOverQuota       = errors.New("the run would take the space that is reserved for a base")
	errUnreadableChain = errors.New("the checkpoint is unreadable")
)

// checkpointRun is one task of a Checkpointer.
type checkpointRun struct {
	*environment
	checkpointPlan
	lastNumber *uint64
	sealer     *Sealer

	export MapExport
	limits stripeLimits
	parts  []*WrittenStripe
	// storedBytes is the size of the parts that were written, and measuredBytes that of the parts that were measured.
	storedBytes, measuredBytes int64
	// expansionBytes is checkpointSize.expansionBytes, once a base is encoded.
	expansionBytes int64
	// manifest is set once the run is committed.
	manifest *checkpoint.Manifest
}

// writeCheckpoint writes a run and commits it. A crash before the commit leaves orphan chunks.
func (r *checkpointRun) writeCheckpoint() error {
	write := r.writeMapRun
	if !r.isOnlyForMap {
		if err := r.waitForOtherShards(); err != nil {
			return fmt.Errorf("the checkpoint waits for that of another shard: %w", err)
		}
		if err := r.sealer.sealUrgentTiles(); err != nil {
			return err
		}
		write = r.writeRunOrBase
	}
	now, isAgreed := r.term.Clock.Read()
	if !isAgreed {
		now.Elapsed = now.Timestamp
	}
	if r.term.ID == checkpoint.MapShard {
		if err := r.exportMap(); err != nil {
			return err
		}
		if r.isOnlyForMap && r.previous.HasRuns() && r.previous.MapDigest == r.export.Digest {
			return nil
		}
	}
	return r.commitRun(func() (*checkpoint.Manifest, error) { return write(now.Elapsed.Add(-applyMargin).UnixMilli()) })
}

// commitRun commits the parts that write stores, and the manifest that it returns.
func (r *checkpointRun) commitRun(write func() (*checkpoint.Manifest, error)) (err error) {
	if r.limits, err = r.choosePartLimits(r.cause); err != nil {
		return err
	}
	if err := r.term.ReadConfirmed(func() error { return nil }); err != nil {
		return err
	}
	operation := &state.CheckpointOperation{Cause: r.cause}
	if operation.Manifest, err = write(); err == nil {
		for _, part := range r.parts {
			operation.Parts = append(operation.Parts, part.record)
		}
		if r.isUncharged() {
			operation.Cause = device.CauseRepair
		}
		err = r.term.CommitWithRetry(operation, nil)
	}
	for _, part := range r.parts {
		r.relocator.finishStripe(part, err == nil || errors.Is(err, sequencer.ErrInterrupted))
	}
	if err == nil {
		r.manifest = operation.Manifest
	}
	return err
}

// isUncharged reports whether the ledger omits the written run. As a debt, such runs would stop compaction for as long
// as the load lasts, and long after it.
func (r *checkpointRun) isUncharged() bool { return r.isPastDeadline && r.storedBytes > r.allowance }

// choosePartLimits gives parts fewer data chunks than a stripe of tiles may have if only three or four nodes take
// chunks, so that a shard with a quorum can replace its checkpoint.
func (e *environment) choosePartLimits(cause device.Cause) (stripeLimits, error) {
	limits, err := e.relocator.chooseStripeLimits(chunkstore.GetPartReserveCause(cause))
	if err == nil {
		return limits, nil
	}
	nodes := slices.DeleteFunc(slices.Clone(e.term.Maps.GetMap().Nodes), func(node clustermap.Node) bool {
		return node.State != clustermap.NodeUp || node.IsDraining || node.FillPercent >= 100
	})
	if len(nodes) <= narrowParityCount {
		return limits, err
	}
	limits.geometry = segment.Geometry{DataCount: min(len(nodes)-narrowParityCount, narrowDataCount), ParityCount: narrowParityCount}
	return limits, nil
}

// partStore receives the parts of a run.
type partStore func(part checkpoint.PartID, content []byte, isHead bool) error

// measurePart is a partStore that only adds to measuredBytes.
func (r *checkpointRun) measurePart(_ checkpoint.PartID, content []byte, _ bool) error {
	_, size := checkpoint.ChooseGeometry(r.limits.geometry, r.limits.maxChunkSize, len(content))
	r.measuredBytes += int64(size)
	if r.term.IsStopped() {
		return replication.ErrNotLeader
	}
	return nil
}

// checkMeasuredBytes returns errOverQuota or errOverAllowance if a run of measuredBytes must not be written.
func (r *checkpointRun) checkMeasuredBytes() error {
	if !r.isBase && r.measuredBytes > r.maxIncrementBytes {
		return errOverQuota
	}
	if !r.isAwaited && r.measuredBytes > r.allowance {
		return errOverAllowance
	}
	return nil
}

// writeWithinLimits writes no part of a run that checkMeasuredBytes refuses. To measure a run of several parts, it
// calls encode twice.
func (r *checkpointRun) writeWithinLimits(encode func(partStore) (*checkpoint.Manifest, error)) (*checkpoint.Manifest, error) {
	if quota := &r.node.CheckpointQuota; r.isBase && quota.GetNodeBytes() > 0 {
		quota.baseLock.Acquire(context.Background(), 1, sched.Forever)
		defer quota.baseLock.Release(1)
	}
	if r.isBase && r.growth.versionBytes == 0 && (r.isAwaited || r.allowance == math.MaxInt64) {
		return encode(r.storePart)
	}
	r.measuredBytes = 0
	manifest, err := encode(func(part checkpoint.PartID, content []byte, isHead bool) error {
		isOnlyPart := isHead && r.measuredBytes == 0
		if err := r.measurePart(part, content, isHead); err != nil || !isOnlyPart || r.checkMeasuredBytes() != nil {
			return err
		}
		return r.storePart(part, content, isHead)
	})
	if err != nil || len(r.parts) > 0 {
		return manifest, err
	}
	if err := r.checkMeasuredBytes(); err != nil {
		return nil, err
	}
	return encode(r.storePart)
}

func (r *checkpointRun) newWriter(encryptedMap []byte, store partStore) *checkpoint.Writer {
	first := checkpoint.PartID{Term: r.term.Number, Number: *r.lastNumber + 1}
	return checkpoint.NewWriter(first, checkpoint.GetPieceSize(r.limits.geometry, r.limits.maxChunkSize), encryptedMap, store)
}

// getMapTime returns Manifest.MapTime. It is long before startTime if the node is cut off from the control group.
func (r *checkpointRun) getMapTime(startTime int64) int64 {
	if r.export.ConfirmedAt == 0 {
		return cmp.Or(r.previous, &checkpoint.Manifest{}).MapTime
	}
	return startTime - max(r.term.Now()-r.export.ConfirmedAt-applyMargin, 0).Milliseconds()
}

// exportMap fails if the node's map may lack a legal hold that the last checkpoint has.
func (r *checkpointRun) exportMap() error {
	r.state.RLock()
	minVersion := r.state.GetTotals().MinMapVersion
	r.state.RUnlock()
	if r.export = r.node.ExportMap(); r.export.Version < minVersion {
		return fmt.Errorf("the node has map version %d, but the shard has used version %d", r.export.Version, minVersion)
	}
	return nil
}

// writeMapRun changes only the map of the checkpoint. It replaces the last runs without records.
func (r *checkpointRun) writeMapRun(startTime int64) (*checkpoint.Manifest, error) {
	manifest := r.copyManifest(func(last checkpoint.Run) bool { return last.RecordCount == 0 })
	manifest.MapDigest, manifest.MapTime = r.export.Digest, r.getMapTime(startTime)
	return r.newWriter(r.export.Encrypted, r.storePart).Finish(manifest, checkpoint.Run{HasMap: true})
}

// copyManifest returns the previous manifest for this term, without the last runs for which isReplaced is true.
func (r *checkpointRun) copyManifest(isReplaced func(last checkpoint.Run) bool) checkpoint.Manifest {
	manifest := checkpoint.Manifest{Keys: r.state.GetRange()}
	if r.previous.HasRuns() {
		manifest = *r.previous
	}
	for len(manifest.Runs) > 0 && isReplaced(manifest.Runs[len(manifest.Runs)-1]) {
		manifest.Runs = manifest.Runs[:len(manifest.Runs)-1]
	}
	manifest.Term = r.term.Number
	return manifest
}

func (r *checkpointRun) writeRunOrBase(startTime int64) (*checkpoint.Manifest, error) {
	manifest, err := r.writeRun(startTime)
	if errors.Is(err, errOverQuota) {
		r.isBase = true
		return r.writeRun(startTime)
	}
	return manifest, err
}

// writeRun writes the records that have changed, or all.
func (r *checkpointRun) writeRun(startTime int64) (*checkpoint.Manifest, error) {
	manifest := checkpoint.Manifest{
		Term: r.term.Number, Index: r.state.GetCommittedIndex(), Time: startTime,
		Keys: r.rangeState.Keys, Depth: r.rangeState.Depth, MapDigest: r.export.Digest, MapTime: r.getMapTime(startTime),
	}
	snapshot := r.state.NewSnapshot()
	defer snapshot.Close()
	if r.term.IsStopped() || r.state.GetRangeState() != r.rangeState {
		return nil, errors.New("the shard has split, or has another leader")
	}
	var keys []string
	var run checkpoint.Run
	if !r.isBase {
		var isComplete bool
		keys, isComplete = r.state.GetKeyLog().ListKeys(r.previous)
		r.isBase = !isComplete
	}
	if !r.isBase {
		var merged []checkpoint.Run
		manifest.OtherRecordCount = r.previous.OtherRecordCount
		manifest.Runs, merged, run.Tier = r.previous.PlanMerge()
		run.HasMap = r.export.Digest != r.previous.MapDigest || slices.ContainsFunc(merged, func(old checkpoint.Run) bool { return old.HasMap })
		err := r.visitRuns(merged, r.cause, func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	var encryptedMap []byte
	if run.HasMap = run.HasMap || r.isBase && r.term.ID == checkpoint.MapShard; run.HasMap {
		encryptedMap = r.export.Encrypted
	}
	return r.writeWithinLimits(func(store partStore) (*checkpoint.Manifest, error) {
		writer := r.newWriter(encryptedMap, store)
		if err := r.addRecords(snapshot, keys, writer); err != nil {
			return nil, err
		}
		// This run would replace an ancestor's for a new child too, whose released segments this shard has not kept.
		if !r.previous.HasRecords() && r.rangeState.Depth > 0 && r.state.GetRange() != r.rangeState.Keys {
			return nil, errors.New("the shard has split during its first checkpoint")
		}
		if r.isBase {
			manifest.OtherRecordCount = max(writer.GetRecordCount()-r.tileCount, 0)
		}
		return writer.Finish(manifest, run)
	})
}

// addRecords adds all records to a base, and otherwise the totals and those of keys.
func (r *checkpointRun) addRecords(snapshot state.Snapshot, keys []string, writer *checkpoint.Writer) error {
	hasLevel4 := r.term.Maps.GetMap().HasLevel(clustermap.Level4)
	snapshot.OmitsCatalog, writer.OmitsHashes = hasLevel4, hasLevel4
	if !r.isBase {
		return snapshot.ExportChanged(keys, writer.Add)
	}
	expandedBytes, err := snapshot.SumExpandedBytes()
	if err != nil {
		return err
	}
	r.expansionBytes = expandedBytes * int64(r.limits.geometry.GetWidth()) / int64(r.limits.geometry.DataCount)
	return snapshot.ExportAll(writer.Add)
}

// storePart writes one part as a stripe. Its write stays open until writeCheckpoint finishes it.
func (r *checkpointRun) storePart(part checkpoint.PartID, content []byte, isHead bool) error {
	geometry, storedBytes := checkpoint.ChooseGeometry(r.limits.geometry, r.limits.maxChunkSize, len(content))
	r.storedBytes += int64(storedBytes)
	if err := r.term.Sleep(r.term.Governor.Reserve(admission.Checkpoint, int64(len(content)))); err != nil {
		return err
	}
	r.term.BackgroundMemory.Acquire(context.Background(), int64(storedBytes), sched.Forever)
	defer r.term.BackgroundMemory.Release(int64(storedBytes))
	*r.lastNumber = part.Number
	id := checkpoint.MarkWideHead(chunkstore.SegmentID{Shard: r.term.ID, WriteID: part.GetWriteID(geometry, isHead)})
	if r.isDeferrable() {
		id.Sequence |= chunkstore.DeferrablePartFlag
	}
	r.runner.lock()
	r.locks.openWrites[id.WriteID] = r.term.Maps.GetMap()
	r.runner.unlock()
	written, err := r.term.Stripes.Write(id, geometry, []segment.Tile{{Size: len(content), Data: content}}, r.cause, stripe.Paced)
	if err != nil {
		r.runner.closeWrite(id.WriteID)
		return err
	}
	r.parts = append(r.parts, &WrittenStripe{Written: written, record: state.NewPartRecord(written.Layout)})
	return nil
}

// isDeferrable follows the measurement of the run.
func (r *checkpointRun) isDeferrable() bool {
	var replacedBytes int64
	if r.isBase {
		replacedBytes = r.size.chainBytes
	}
	return r.growth.isDeferrable(r.measuredBytes, replacedBytes)
}

// visitRuns reads runs of the shard's checkpoint.
func (e *environment) visitRuns(runs []checkpoint.Run, cause device.Cause, visit func(key, value []byte) error) error {
	layouts := map[checkpoint.PartID]*segment.Layout{}
	if len(runs) > 0 {
		e.state.RLock()
		for candidate := range e.state.GetSegments().VisitResident {
			if checkpoint.IsPart(candidate.Layout.ID) {
				layouts[checkpoint.GetPartID(candidate.Layout.ID)] = candidate.Layout
			}
		}
		e.state.RUnlock()
	}
	return checkpoint.VisitRecords(runs, func(part checkpoint.PartID) ([]byte, error) {
		layout := layouts[part]
		if layout == nil {
			return nil, fmt.Errorf("%w: part %v is freed", errUnreadableChain, part)
		}
		if err := e.term.Sleep(e.term.Governor.Reserve(admission.Checkpoint, int64(layout.TileBytes))); err != nil {
			return nil, err
		}
		reads := []stripe.TileRead{{Layout: layout, Size: layout.TileBytes, Checksum: checkpoint.PartChecksum}}
		if e.term.Stripes.ReadBackground(reads, cause); reads[0].Err != nil {
			return nil, fmt.Errorf("%w: %w", errUnreadableChain, reads[0].Err)
		}
		return reads[0].Data, nil
	}, visit)
}

// waitForOtherShards keeps every key in a checkpoint that the checkpointed map leads to. After a split, the
// parent's checkpoint stands in for those of its children until they and the map have theirs.
func (r *checkpointRun) waitForOtherShards() error {
	keys := r.rangeState.Keys
	isNarrowed := r.previous.HasRecords() && r.previous.Keys != keys
	if !isNarrowed && (r.previous.HasRecords() || r.rangeState.Depth > 0) {
		return nil
	}
	clusterMap := r.term.Maps.GetMap()
	if record := clusterMap.GetShard(r.term.ID); record == nil || record.Range != keys {
		return fmt.Errorf("map version %d does not have the shard's range yet", clusterMap.Version)
	}
	for start := keys.End; isNarrowed && start != "" && r.previous.Keys.Contains(start); {
		covered, err := waitForCheckpoint(r.term, clusterMap.FindShard(start).ID, CheckpointRequest{isAwaited: r.isAwaited || r.cause != device.CauseCheckpoint}, checkpointWaitTimeout)
		if err != nil {
			return err
		} else if !covered.Contains(start) {
			return fmt.Errorf("map version %d lacks a split of shard %d", clusterMap.Version, clusterMap.FindShard(start).ID)
		}
		start = covered.End
	}
	if r.term.ID == checkpoint.MapShard {
		return nil
	}
	_, err := waitForCheckpoint(r.term, checkpoint.MapShard, CheckpointRequest{mapVersion: clusterMap.Version}, checkpointWaitTimeout)
	return err
}
