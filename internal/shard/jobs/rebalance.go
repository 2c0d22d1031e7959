package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

const (
	// maxNodeRebalanceCount bounds the tasks of all leaders of a node.
	maxNodeRebalanceCount = 2
	// maxSkippedStepCount bounds the steps that one search finds to be not ready.
	maxSkippedStepCount = 64
	// levelingPlanInterval is the pause between two searches for chunks to level, for each levelingPlanSegmentCount
	// segments of the shard.
	levelingPlanInterval     = 10 * time.Second
	levelingPlanSegmentCount = 8192
	// All shards together level at most levelingRate of a mean node's capacity in a second. Otherwise they
	// would overshoot before the map has the new fill levels.
	levelingRate = 0.1
	// Leveling leaves compaction a write budget of the sealed live bytes divided by levelingReserveDivisor.
	levelingReserveDivisor = 8
)

// Rebalancer moves old stripes to the present placement groups, and widens them. It does so on an
// operator's request, after the return of a lost rack, or within the write budget if fill levels are uneven. It stores nothing: a new
// leader finds the remaining work in the layouts. See journal/decisions/rebalance.md.
type Rebalancer struct {
	*environment
	checkpointer *Checkpointer
	repairer     *repairer
	sealer       *Sealer
	// mode is what steps were planned for, if isPlanned.
	mode      clustermap.Rebalance
	isPlanned bool
	plannedAt time.Duration
	// nextRepairMoveAt is the earliest time of the next search of startMoveForRepair.
	nextRepairMoveAt time.Duration
	// steps includes those of the running task.
	steps []rebalanceStep
	// completedNumber is the last request that the shard has nothing left to do for.
	completedNumber atomic.Uint64
}

// GetCompletedNumber returns the clustermap.Rebalance.Number that this leader has completed, or 0. It never blocks.
func (r *Rebalancer) GetCompletedNumber() uint64 { return r.completedNumber.Load() }

// Estimate returns the work of a request with goal.
func (r *Rebalancer) Estimate(goal clustermap.RebalanceGoal) (RebalanceEstimate, error) {
	steps, err := r.planSteps(&goal)
	return sumEstimates(steps), err
}

func (r *Rebalancer) newPlanner(goal *clustermap.RebalanceGoal) rebalancePlanner {
	return newRebalancePlanner(r.term.Stripes.GetGroups(), r.term.Maps.GetMap(), goal)
}

func (r *Rebalancer) planSteps(goal *clustermap.RebalanceGoal) (steps []rebalanceStep, err error) {
	planner := r.newPlanner(goal)
	err = r.state.GetSegments().VisitPages(func(page []*state.Segment) error {
		steps = append(steps, planner.planSegments(page)...)
		return nil
	})
	// The segments of a slide are rewritten together.
	slices.SortFunc(steps, func(a, b rebalanceStep) int {
		return cmp.Or(cmp.Compare(a.locality, b.locality), state.CompareSegmentIDs(a.id, b.id))
	})
	return steps, err
}

// getRemainingBytes returns the writes that a request still needs, or nil before it is planned. The caller
// holds the runner's lock.
func (r *Rebalancer) getRemainingBytes(mode clustermap.Rebalance) *int64 {
	if !mode.IsRequested || !r.isPlanned || r.mode.Number != mode.Number || !r.mode.IsRequested {
		return nil
	}
	return new(sumEstimates(r.steps).WrittenBytes)
}

// scheduleRebalance starts the next task. The caller holds the runner's lock.
func (r *Rebalancer) scheduleRebalance(clusterMap *clustermap.Map) {
	if r.runner.countRunning(jobRebalance) > 0 || r.startMoveForRepair(clusterMap) {
		return
	}
	mode := clusterMap.Settings.Rebalance
	mode.IsLeveling = mode.IsLeveling && !mode.IsRequested
	planInterval := levelingPlanInterval * time.Duration(1+r.state.GetSegments().GetTotals().Count/levelingPlanSegmentCount)
	if mode != r.mode || mode.IsLeveling && len(r.steps) == 0 && r.term.Now() >= r.plannedAt+planInterval {
		r.mode, r.isPlanned, r.steps = mode, false, nil
	}
	if !mode.IsRequested && !mode.IsLeveling || !r.runner.canStart(jobRebalance) || r.retention.areFreesSuspended(clusterMap) {
		return
	}
	var goal *clustermap.RebalanceGoal
	if mode.IsRequested {
		goal = &mode.Goal
	}
	switch {
	case !r.isPlanned && goal != nil && goal.IsRackRepair && r.hasWriteWithoutRackLimit():
	case !r.isPlanned:
		r.startPlanning(goal)
	case len(r.steps) == 0 && mode.IsRequested:
		r.completedNumber.Store(mode.Number)
	case r.node.repairCount.Load() == 0 && r.term.Governor.GetPause(admission.Rebalance) == 0:
		r.startSteps(clusterMap, goal)
	}
}

// hasWriteWithoutRackLimit reports whether a seal or a repair may still commit a stripe that a rack repair must move.
func (r *Rebalancer) hasWriteWithoutRackLimit() bool {
	for _, writeMap := range r.locks.openWrites {
		if _, isLiftedByLoss := stripe.CheckRackLimit(writeMap.Nodes); isLiftedByLoss {
			return true
		}
	}
	return false
}

func (r *Rebalancer) startPlanning(goal *clustermap.RebalanceGoal) {
	var steps []rebalanceStep
	r.runner.start(task{kind: jobRebalance, run: func() (err error) {
		steps, err = r.planSteps(goal)
		return err
	}, finish: func(err error) {
		r.steps, r.isPlanned, r.plannedAt = steps, err == nil, r.term.Now()
	}})
}

// isReady reports that no task uses the segment, and that all its chunks are present. Otherwise a repair
// or a drain goes first.
func (r *Rebalancer) isReady(holder *state.Segment, clusterMap *clustermap.Map) bool {
	isReady := r.locks.isIdle(holder)
	r.chunks.visitChunks(holder.Layout, clusterMap, func(_ int, health chunkHealth) { isReady = isReady && health == chunkPresent })
	return isReady
}

// selectBatch returns the segments of the first steps: one to move, or those whose rewrite fills a stripe.
// It first drops the steps of segments that are gone, and puts those that are not ready last.
func (r *Rebalancer) selectBatch(clusterMap *clustermap.Map) (holders []*state.Segment) {
	for skippedCount := 0; holders == nil && skippedCount < min(len(r.steps), maxSkippedStepCount); {
		holder, err := r.state.FindSegment(r.steps[0].id)
		switch {
		case err != nil:
			return nil
		case holder == nil || !holder.IsReferenced():
			r.steps = r.steps[1:]
		case r.isReady(holder, clusterMap):
			holders = append(holders, holder)
		default:
			r.steps = append(r.steps[1:], r.steps[0])
			skippedCount++
		}
	}
	if len(holders) == 0 || !r.steps[0].isRewrite() {
		return holders
	}
	geometry, _ := segment.ChooseGeometry(len(clusterMap.Nodes), len(clusterMap.Nodes))
	freeBytes := int64(segment.GetStripeCapacity(geometry, clusterMap.Settings.ChunkSize)) - r.steps[0].estimate.ReadBytes
	for _, step := range r.steps[1:min(len(r.steps), compaction.MaxVictimCount)] {
		holder, _ := r.state.FindSegment(step.id) // A failed read only ends the batch.
		freeBytes -= step.estimate.ReadBytes
		if freeBytes < 0 || !step.isRewrite() || holder == nil || !r.isReady(holder, clusterMap) {
			break
		}
		holders = append(holders, holder)
	}
	return holders
}

// isFunded reports whether leveling may write cost bytes.
func (r *Rebalancer) isFunded(cost int64) bool {
	totals, allowance := r.state.GetTotals(), r.node.Budget.getAvailable()
	return cost <= totals.GetCompactionBudget()-totals.GetSealedLiveBytes()/levelingReserveDivisor &&
		(cost <= allowance.Bytes || allowance.IsLoadStopped) && r.runner.countRunning(jobCompaction) == 0
}

func (r *Rebalancer) startSteps(clusterMap *clustermap.Map, goal *clustermap.RebalanceGoal) {
	holders := r.selectBatch(clusterMap)
	cost := sumEstimates(r.steps[:len(holders)]).WrittenBytes
	// Leveling that lets a full cluster take writes again is paid like a request.
	isBudgeted := goal == nil && !errors.Is(r.runner.getSealError(), chunkstore.ErrFull)
	if len(holders) == 0 || isBudgeted && !r.isFunded(cost) {
		return
	}
	if r.node.rebalanceCount.Add(1) > maxNodeRebalanceCount {
		r.node.rebalanceCount.Add(-1)
		return
	}
	budgetedBytes := int64(0)
	if isBudgeted {
		budgetedBytes = cost
	}
	if goal == nil {
		bytesPerSecond := levelingRate * clustermap.GetMeanCapacity(clusterMap.Nodes) / float64(len(clusterMap.Shards))
		r.runner.postpone(jobRebalance, time.Duration(float64(cost)/bytesPerSecond*float64(time.Second)))
	}
	r.node.Budget.startJob(budgetedBytes)
	r.runner.start(task{kind: jobRebalance, segments: listRecords(holders), run: func() error {
		return r.term.RunWithoutHandover(func() error { return r.rebalanceSegments(holders, goal, isBudgeted) })
	}, finish: func(err error) {
		r.node.rebalanceCount.Add(-1)
		r.node.Budget.finishJob(budgetedBytes)
		if err != nil {
			r.steps = append(r.steps, r.steps[:len(holders)]...)
		}
		r.steps = r.steps[len(holders):]
		r.scheduleRebalance(r.term.Maps.GetMap())
	}})
}

// rebalanceSegments plans again, because nodes, fill levels and layouts may have changed.
func (r *Rebalancer) rebalanceSegments(holders []*state.Segment, goal *clustermap.RebalanceGoal, isBudgeted bool) error {
	planner := r.newPlanner(goal)
	var rewritten []state.SegmentRecord
	for _, holder := range holders {
		step := planner.planSegment(holder)
		r.term.Governor.Reserve(admission.Rebalance, step.estimate.WrittenBytes)
		if step.isRewrite() {
			rewritten = append(rewritten, holder.SegmentRecord)
		} else if len(step.moves) > 0 {
			if err := r.moveChunks(holder.Layout, step, isBudgeted); err != nil {
				return err
			}
		}
	}
	if len(rewritten) == 0 {
		return nil
	}
	if geometry, err := r.term.Stripes.ChooseGeometry(device.CauseRebalance); geometry != planner.groups.Geometry {
		return errors.Join(err, fmt.Errorf("%w for a stripe of %d chunks", stripe.ErrTooFewNodes, planner.groups.Geometry.GetWidth()))
	}
	isPart := func(record state.SegmentRecord) bool { return checkpoint.IsPart(record.Layout.ID) }
	if slices.ContainsFunc(rewritten, isPart) {
		rewritten = slices.DeleteFunc(rewritten, isPart)
		if err := r.checkpointer.replaceCheckpoint(device.CauseRebalance); err != nil || len(rewritten) == 0 {
			return err
		}
	}
	return r.relocator.rewriteSegments(rewritten, device.CauseRebalance)
}

func (r *Rebalancer) moveChunks(layout *segment.Layout, step rebalanceStep, isBudgeted bool) error {
	return r.repairer.replaceChunks(layout, func(write chunkstore.WriteID) (stripe.Written, state.Operation, error) {
		if !isBudgeted {
			written, err := r.term.Stripes.Move(layout, step.moves, write, device.CauseRebalance)
			return written, &state.ReplaceChunksOperation{Layout: written.Layout}, err
		}
		written, err := r.term.Stripes.Move(layout, step.moves, write, device.CauseLeveling)
		if err == nil {
			r.node.Budget.leveledBytes.Add(step.estimate.WrittenBytes)
		}
		return written, &state.MoveChunksOperation{Layout: written.Layout}, err
	})
}
