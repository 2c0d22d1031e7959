package jobs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// repairBatchCount bounds the segments of one repair job. Their order is reconsidered after it.
const repairBatchCount = 4

// repairer rebuilds lost chunks, and follows the layouts of the segments that other shards repair.
type repairer struct {
	*environment
	// sampleOffset is the start of the next samples of damaged segments. The runner's lock guards it.
	sampleOffset uint64
}

// repairTask is the chunks of one segment that need a new copy.
type repairTask struct {
	holder    *state.Segment
	positions []int
	// copies are read in place of the layout's chunks.
	copies []stripe.ChunkCopy
	// margin is how many more chunks the segment can lose.
	margin     int
	isDraining bool
	backoff    time.Duration
}

// startRepairs starts the work on damaged segments, and reports whether any can be repaired. The caller holds the
// runner's lock.
func (r *repairer) startRepairs(damaged []*state.Segment, clusterMap *clustermap.Map) bool {
	var repairs []repairTask
	var referenced []*state.Segment
	for _, holder := range damaged {
		found := repairTask{holder: holder, margin: holder.Layout.ParityCount, isDraining: true, backoff: r.chunks.getBackoff(holder.Layout.ID)}
		var lostPositions []int
		r.chunks.visitChunks(holder.Layout, clusterMap, func(position int, health chunkHealth) {
			switch health {
			case chunkOffline:
				found.margin--
			case chunkLost:
				lostPositions = append(lostPositions, position)
				found.positions = append(found.positions, position)
				found.margin--
				found.isDraining = false
			case chunkDraining:
				found.positions = append(found.positions, position)
			}
		})
		found.copies = r.chunks.listUsableCopies(holder.Layout, clusterMap)
		isReadable := found.margin+len(found.copies) >= 0
		if holder.OwnerShard != 0 && (len(found.positions) > 0 || found.margin < holder.Layout.ParityCount) {
			referenced = append(referenced, holder)
		} else if len(found.positions) > 0 && isReadable {
			repairs = append(repairs, found)
		}
		if isReadable {
			continue
		}
		if len(found.positions) > holder.Layout.ParityCount && checkpoint.IsPart(holder.Layout.ID) {
			r.requestBase(holder.Layout.ID)
		} else if len(lostPositions) > holder.Layout.ParityCount && holder.IsReferenced() {
			r.scheduleSalvage(holder, lostPositions)
		}
	}
	r.scheduleLayoutRefresh(referenced)
	slices.SortStableFunc(repairs, func(a, b repairTask) int {
		return cmp.Or(cmp.Compare(a.backoff, b.backoff), cmp.Compare(a.margin, b.margin))
	})
	for batch := range slices.Chunk(repairs, repairBatchCount) {
		if !r.runner.canStart(jobRepair) {
			break
		}
		r.startRepair(batch)
	}
	return len(repairs) > 0
}

func (r *repairer) startRepair(repairs []repairTask) {
	holders := make([]*state.Segment, len(repairs))
	for index, found := range repairs {
		holders[index] = found.holder
	}
	records := listRecords(holders)
	r.node.repairCount.Add(1)
	r.runner.start(task{kind: jobRepair, segments: records, run: func() error {
		failures := make([]error, len(repairs))
		for index, found := range repairs {
			if r.term.IsStopped() {
				break
			}
			r.runPacedRebuild(records[index].Layout.GetStoredBytes(), found.margin, func() {
				failures[index] = r.repairSegment(records[index], found)
			})
			if failures[index] != nil {
				r.chunks.recordRepairFailure(records[index].Layout.ID, failures[index])
			}
		}
		return cmp.Or(failures...)
	}, finish: func(error) {
		for _, record := range records {
			// The next orphan sweep reports the copies that are still needed.
			delete(r.chunks.unreferencedCopies, record.Layout.ID)
		}
		r.node.repairCount.Add(-1)
		r.scheduleRepair(r.term.Maps.GetMap())
	}})
}

func (r *repairer) repairSegment(record state.SegmentRecord, found repairTask) error {
	cause := device.CauseRepair
	if found.isDraining {
		cause = device.CauseRebalance
	}
	err := r.replaceChunks(record.Layout, func(write chunkstore.WriteID) (stripe.Written, state.Operation, error) {
		written, err := r.term.Stripes.Rebuild(record.Layout, found.positions, write, cause, found.copies...)
		return written, &state.ReplaceChunksOperation{Layout: written.Layout}, err
	})
	if errors.Is(err, stripe.ErrTooFewNodes) && r.isWiderThanCluster(record.Layout) && r.relocator.getLiveBytes(record.Layout) > 0 {
		return r.narrowSegment(record, cause)
	}
	return err
}

// isWiderThanCluster compares a stripe with the nodes that take chunks now or are expected back. A full node
// without a chunk of it counts only in a nearly full cluster, which has no space for narrower stripes.
func (r *repairer) isWiderThanCluster(layout *segment.Layout) bool {
	nodes := r.term.Maps.GetMap().Nodes
	fullSpares := slices.DeleteFunc(listFullNodes(nodes), func(id clustermap.NodeID) bool {
		return slices.ContainsFunc(layout.Chunks, func(chunk segment.Chunk) bool { return chunk.Node == id })
	})
	return clustermap.CountStorageNodes(nodes, fullSpares...) < layout.GetWidth()
}

// narrowSegment rewrites a reserved segment with the current geometry, if there is one.
func (r *repairer) narrowSegment(record state.SegmentRecord, cause device.Cause) error {
	if _, err := r.relocator.chooseStripeLimits(cause); err != nil {
		return err
	}
	return r.relocator.rewriteSegments([]state.SegmentRecord{record}, cause)
}

// chunkWriter stores new chunks under write, and returns the operation that puts them into the layout.
type chunkWriter func(write chunkstore.WriteID) (stripe.Written, state.Operation, error)

// replaceChunks commits the chunks that store writes, and frees those that they replace.
func (r *repairer) replaceChunks(layout *segment.Layout, store chunkWriter) error {
	committed, err := r.commitChunks(layout, store)
	if err != nil {
		return err
	}
	replaced := chunksByNode{}
	for position, chunk := range layout.Chunks {
		if committed.Chunks[position] != chunk {
			replaced[chunk.Node] = append(replaced[chunk.Node], layout.GetChunkID(position))
		}
	}
	r.freeReplacedChunks(layout.ID, replaced)
	return nil
}

// commitChunks returns the successor of layout.
func (r *repairer) commitChunks(layout *segment.Layout, store chunkWriter) (*segment.Layout, error) {
	size := int64(layout.GetStoredBytes())
	r.term.BackgroundMemory.Acquire(context.Background(), size, sched.Forever)
	defer r.term.BackgroundMemory.Release(size)
	write := r.runner.openWrite()
	defer r.runner.closeWrite(write)
	written, replacement, err := store(write)
	if err != nil {
		return nil, err
	}
	if err := r.term.CommitWithRetry(replacement, nil); err != nil {
		return nil, err
	}
	r.chunks.recordPresence(written, write)
	return written.Layout, nil
}
