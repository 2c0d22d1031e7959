package jobs

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
)

// purgeCheckpoint replaces the checkpoint by a base, if it has the key or the attributes of a dead tile of
// target, or if its next run would. It returns the segments that must be freed.
func (c *Checkpointer) purgeCheckpoint(target purgeTarget) (dead []chunkstore.SegmentID, err error) {
	var manifest *checkpoint.Manifest
	err = c.runner.waitUntil(func() bool {
		manifest = c.state.GetCheckpointStatus().Manifest
		return c.runner.countRunning(jobCheckpoint) == 0
	})
	if err != nil {
		return nil, err
	}
	isRecovered := clustermap.GetGeneration(c.term.Number) > 0 && !manifest.IsOfGeneration(c.term.Number)
	if isRecovered || manifest.HasRecords() && c.mayHaveDeadRecord(manifest, target) {
		if err := c.replaceCheckpoint(device.CausePurge); err != nil {
			return nil, err
		}
	}
	c.state.RLock()
	defer c.state.RUnlock()
	for _, part := range state.SelectSegments(c.state.GetSegments().VisitResident, func(candidate *state.Segment) bool {
		return checkpoint.IsPart(candidate.Layout.ID) && candidate.LiveBytes == 0
	}) {
		dead = append(dead, part.Layout.ID)
	}
	return dead, nil
}

// mayHaveDeadRecord is also true after any error.
func (c *Checkpointer) mayHaveDeadRecord(manifest *checkpoint.Manifest, target purgeTarget) bool {
	pendingKeys, isComplete := c.state.GetKeyLog().ListKeys(manifest)
	snapshot := c.state.NewSnapshot()
	defer snapshot.Close()
	selection := state.PurgeTarget{Prefixes: target.prefixes, Matches: target.matches, HasName: target.hasName}
	isAffected := snapshot.MayHaveDeadRecord(selection, func(check state.RecordVisitor) error {
		for _, key := range pendingKeys {
			if err := check([]byte(key), nil); err != nil {
				return err
			}
		}
		return c.visitRuns(manifest.Runs, device.CausePurge, check)
	})
	// Another replica may have pending keys that this one lacks.
	return isAffected || !isComplete
}

// replaceCheckpoint writes a base, once no checkpoint is being written. After an error, the previous checkpoint stays.
func (c *Checkpointer) replaceCheckpoint(cause device.Cause) error {
	isStarted, isFinished := false, false
	var result error
	err := c.runner.waitUntil(func() bool {
		if !isStarted && c.runner.countRunning(jobCheckpoint) == 0 {
			isStarted, c.needsBase = true, true
			c.startRun(c.planRun(c.state.GetCheckpointStatus(), cause), func(err error) { isFinished, result = true, err })
		}
		return isFinished
	})
	if err != nil {
		return err
	}
	return result
}
